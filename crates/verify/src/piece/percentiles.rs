//! Checking a proof of percentiles. [`Span`]'s module says why counts and bounds are enough.

use super::{Piece, Proofs};
use crate::Rejection;
use std::collections::BTreeMap;
use troth_model::{Group, Percentile, Requirement, Span, SpanScan, Table, Value, proof::PieceHead};

impl Proofs<'_> {
    /// Checks a whole piece of a scan that wants percentiles. In its groups, the least value of each span stands for all the
    /// span's values. It stays a function so that crates/wasm/deferred.txt can name it.
    #[inline(never)]
    pub(super) fn piece_of_percentiles(
        &mut self,
        asked: Requirement,
        head: PieceHead,
        table: &Table,
    ) -> Result<Piece, Rejection> {
        let by_spans = asked.scan.by_spans().filter(|by| by.ranks_integers(table) && head.end.is_none());
        let Some(SpanScan { scan, percentiles, .. }) = by_spans else {
            return self.piece(asked, head, table, None, None);
        };
        let (mut groups, mut spans) = (BTreeMap::<_, Group>::new(), BTreeMap::<_, Vec<Span>>::new());
        let mut add_leaf = |key: Vec<Value>, leaf: Group| {
            let span = Span::of(&leaf);
            let values = span.map(|span| (Value::Int(span.least), span.count));
            let nulls = (Value::Null, leaf.rows - span.map_or(0, |span| span.count));
            for (value, rows) in values.into_iter().chain([nulls]).filter(|(_, rows)| *rows > 0) {
                let none = Group { rows: 0, tallies: Vec::new(), distinct: 0 };
                groups.entry([&key[..], &[value]].concat()).or_insert(none).rows += rows;
            }
            spans.entry(key).or_default().extend(span);
        };
        let piece = self.piece(asked.applied_to(&scan), head, table, None, Some(&mut add_leaf))?;
        for spans in spans.values_mut() {
            for rank in Percentile::ranks(percentiles, spans.iter().map(|span| span.count).sum()) {
                if Span::bounds_at(spans, rank).is_none_or(|[least, greatest]| least != greatest) {
                    return Err(Rejection::UnsettledPercentile);
                }
            }
        }
        Ok(Piece { groups, ..piece })
    }
}
