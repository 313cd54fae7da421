//! How much one answer may take of a phone. Past that it is refused: a part is never passed off as the whole.

use super::AnswerError;
use crate::Piece;

/// The most that the rows of one reply may come to. A select list can copy each value 1,600 times, and wasm traps once it
/// is out of addresses. This is twice what the widest reply takes if each column is named once.
const MADE_BYTES_MAX: usize = 512 << 20;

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
    pub(super) fn allow_memory(self, bytes: usize) -> Result<(), AnswerError> {
        if bytes > self.memory_bytes { Err(AnswerError::TooLarge(self.memory_bytes)) } else { Ok(()) }
    }

    pub(super) fn allow_proof(self, bytes: u64) -> Result<(), AnswerError> {
        if bytes > self.proof_bytes { Err(AnswerError::TooCostly(self.proof_bytes)) } else { Ok(()) }
    }
}

pub(super) fn allow_made(bytes: usize) -> Result<(), AnswerError> {
    if bytes > MADE_BYTES_MAX { Err(AnswerError::TooLarge(MADE_BYTES_MAX)) } else { Ok(()) }
}

/// What a reply counts for: its proofs, and about a header and a certificate.
pub(super) fn charge(pieces: &[Piece]) -> u64 {
    1024 + pieces.iter().map(|piece| piece.cost.bytes as u64).sum::<u64>()
}
