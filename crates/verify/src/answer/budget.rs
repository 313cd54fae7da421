//! How much one answer may take of a client. Past that it is refused: a part is never passed off as the whole.

use super::AnswerError;
use crate::Piece;

/// The most that the rows of one reply may come to. A select list can copy each value 1,600 times, and wasm traps once it
/// is out of addresses.
const MADE_BYTES_MAX: usize = 32 << 20;
/// The same for the rows that are made of all groups. Each group is freed as its row is made.
pub(super) const GROUP_ROWS_BYTES_MAX: usize = 48 << 20;

/// Neither bound limits the size of a result, as long as its rows can be handed over as they come.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct AnswerBudget {
    /// For rows and groups that must wait for later pieces. The reply in hand comes on top of this.
    pub memory_bytes: usize,
    /// The most proof to take in between one final row and the next.
    pub proof_bytes: u64,
}

impl Default for AnswerBudget {
    fn default() -> AnswerBudget {
        AnswerBudget { memory_bytes: 32 << 20, proof_bytes: 256 << 20 }
    }
}

impl AnswerBudget {
    /// A compound query holds whole tables in memory. It may take as much as suits a device that can take its proofs.
    pub(super) fn for_compound(self) -> AnswerBudget {
        let following = usize::try_from(self.proof_bytes.saturating_mul(2)).unwrap_or(usize::MAX);
        AnswerBudget { memory_bytes: self.memory_bytes.max(following.min(usize::MAX / 4)), ..self }
    }

    pub(super) fn allow_memory(self, bytes: usize) -> Result<(), AnswerError> {
        if bytes > self.memory_bytes { Err(AnswerError::TooLarge(self.memory_bytes)) } else { Ok(()) }
    }

    pub(super) fn allow_proof(self, bytes: u64) -> Result<(), AnswerError> {
        if bytes > self.proof_bytes { Err(AnswerError::TooCostly(self.proof_bytes)) } else { Ok(()) }
    }
}

/// How much the rows of a reply may add to the groups or the output, which hold `held_bytes` already.
pub(super) fn room_for_rows(held_bytes: usize) -> usize {
    if held_bytes > MADE_BYTES_MAX / 2 { MADE_BYTES_MAX / 2 } else { MADE_BYTES_MAX }
}

/// Takes `bytes` from the `room` for rows.
pub(super) fn spend(room: &mut usize, bytes: usize) -> Result<(), AnswerError> {
    *room = room.checked_sub(bytes).ok_or(AnswerError::TooLarge(MADE_BYTES_MAX))?;
    Ok(())
}

/// What a reply counts for: its proofs, and about a header and a certificate.
pub(super) fn charge(pieces: &[Piece]) -> u64 {
    1024 + pieces.iter().map(|piece| piece.cost.bytes as u64).sum::<u64>()
}
