//! How far a long answer has come. It is only for display, so a server that distorts it gains nothing.

use troth_verify::Piece;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Progress {
    /// Of the replies so far, from all servers.
    pub received_bytes: u64,
    /// A guess at what is still to come. It assumes that every row which may still match costs as much as those of the
    /// last page, so it can be far too high, above all with a `LIMIT`.
    pub remaining_bytes: u64,
}

pub(super) fn remaining_bytes(pieces: &[Piece]) -> u64 {
    let remaining = |Piece { cost, end, .. }: &Piece| {
        let bytes = (cost.bytes as u64).saturating_mul(cost.rows_ahead).checked_div(cost.rows_passed);
        bytes.filter(|_| end.is_some()).unwrap_or(0)
    };
    pieces.iter().map(remaining).fold(0, u64::saturating_add)
}
