//! The usual scan, whose condition is only ranges of integers that its index summarises.
//!
//! Such a scan is judged straight from encoded summaries, and a range that holds for all the rows of a node is not tested
//! again below it. The verdicts are exactly those of [`Requirement::need`], which defines them and judges every other scan.

use super::judge::Scope;
use smallvec::SmallVec;
use std::cmp::Ordering;
use troth_model::{ColumnId, Comparison, Condition, Cursor, Match, Measure, Need, Part, Requirement, Sort, Value};
use troth_trie::{PackedRow, PackedSummary, PaddedRow, Shape};

pub struct Ranges {
    /// At most one for each slot.
    ranges: SmallVec<[Range; 4]>,
    /// The scan's order with the slot of each sort, if the scan has a limit. None of those columns can be NULL.
    sorts: SmallVec<[(Sort, usize); 4]>,
    /// What the totals need of a subtree that lies wholly in the piece, if that does not depend on its summary.
    need_of_totals: Option<Need>,
    /// How many columns a row has up to the last that is tested or sorted by, if those are all integers.
    packed_columns: Option<usize>,
}

/// The values from `least` to `greatest`. It is empty if conditions contradict each other.
struct Range {
    column: ColumnId,
    slot: usize,
    least: i64,
    greatest: i64,
}

impl Ranges {
    /// `None` if the scan is of another kind, or the piece is only a part of it.
    /// The trie holds live rows, and its layout [suits](PackedSummary::suits).
    pub fn new(requirement: &Requirement, part: &Part, shape: &Shape) -> Option<Self> {
        let (scan, layout) = (requirement.scan, shape.layout());
        let slot_of = |column: ColumnId| layout.slots.iter().position(|slot| slot.column == column);
        let mut ranges = SmallVec::<[Range; 4]>::new();
        let mut add = |conjunct: &Condition| {
            let Condition::Compare(column, comparison, Value::Int(value)) = *conjunct else { return None };
            let new = Range::new(column, slot_of(column)?, comparison, value)?;
            match ranges.iter_mut().find(|range| range.slot == new.slot) {
                Some(old) => (old.least, old.greatest) = (old.least.max(new.least), old.greatest.min(new.greatest)),
                None => ranges.push(new),
            }
            Some(())
        };
        let mut are_all_ranges = scan.after.is_empty() && requirement.end.is_none() && part.earlier.is_empty();
        for condition in requirement.conditions().into_iter().chain([&part.own]) {
            condition.for_each_conjunct(&mut |conjunct| are_all_ranges &= add(conjunct).is_some());
        }

        let sorts = scan.rows.iter().filter(|rows| rows.limit.is_some()).flat_map(|rows| &rows.order.0);
        let with_slot = |sort: &Sort| Some((*sort, slot_of(sort.column).filter(|&n| !layout.slots[n].nullable)?));
        let is_in_summary = |measure: &Measure| {
            layout.slot(measure.column()).is_some_and(|slot| slot.summed || !matches!(measure, Measure::Sum(_)))
        };
        let need_of_totals = scan.totals.as_ref().map_or(Some(Need::Nothing), |totals| {
            (totals.group_by.is_empty() && totals.measures.iter().all(is_in_summary)).then_some(Need::Summary)
        });
        let sorts: SmallVec<_> = sorts.map(with_slot).collect::<Option<_>>()?;
        let used = ranges.iter().map(|range| range.column).chain(sorts.iter().map(|(sort, _): &(Sort, _)| sort.column));
        let columns = &shape.table.columns[..used.map(|column| column.index() + 1).max().unwrap_or(0)];
        let packed_columns = columns.iter().all(|column| !column.kind.holds_bytes()).then_some(columns.len());
        are_all_ranges.then_some(Self { ranges, sorts, need_of_totals, packed_columns })
    }

    /// Whether [`Self::need`] always has an answer.
    #[inline]
    pub fn judges_every_node(&self) -> bool {
        self.need_of_totals.is_some()
    }

    /// `None` if the row has to be decoded to be tested and ranked.
    #[inline(always)]
    pub fn packed_row<'r>(&self, row: PaddedRow<'r>) -> Option<PackedRow<'r>> {
        PackedRow::new(row, self.packed_columns?)
    }

    /// Whether a row lies in the piece, given the scope of a node above it.
    #[inline(always)]
    pub fn selects(&self, row: &PackedRow, above: Scope) -> bool {
        self.unsettled(above).all(
            #[inline(always)]
            |(_, range)| (range.least..=range.greatest).contains(&row.integer(range.column)),
        )
    }

    /// The row's rank in one of the scan's sorts.
    #[inline(always)]
    pub fn rank_of_row(&self, row: &PackedRow, sort: usize) -> i64 {
        let (sort, _) = self.sorts[sort];
        if sort.descending { !row.integer(sort.column) } else { row.integer(sort.column) }
    }

    /// Each range that `scope` leaves open, with its number.
    #[inline(always)]
    fn unsettled(&self, scope: Scope) -> impl Iterator<Item = (u32, &Range)> {
        let (mut bits, ranges) = (scope.unsettled, &self.ranges[..]);
        std::iter::from_fn(move || {
            let n = bits.trailing_zeros();
            bits &= bits.wrapping_sub(1);
            Some((n, ranges.get(n as usize)?))
        })
    }

    /// How much of a node lies in the piece, given that of a node above it.
    #[inline]
    pub fn scope(&self, summary: &PackedSummary, above: Scope) -> Scope {
        let mut unsettled = 0;
        for (n, range) in self.unsettled(above) {
            let Some((least, greatest)) = summary.bounds(range.slot) else { return Scope::of(Match::None) };
            if (greatest < range.least) | (least > range.greatest) {
                return Scope::of(Match::None);
            }
            let is_settled = (least >= range.least) & (greatest <= range.greatest) & !summary.has_nulls(range.slot);
            unsettled |= u32::from(!is_settled) << n;
        }
        Scope { in_piece: if unsettled == 0 { Match::All } else { Match::Some }, unsettled }
    }

    /// [`Requirement::need_given`], or `None` if that depends on the rest of the summary.
    #[inline]
    pub fn need(&self, requirement: &Requirement, in_piece: Match, summary: &PackedSummary) -> Option<Need> {
        let shown = match (&requirement.scan.rows, &requirement.last) {
            _ if in_piece == Match::None => return Some(Need::Nothing),
            (None, _) => Match::None,
            (Some(_), Some(last)) => in_piece.min(self.up_to(last, summary)),
            (Some(_), None) => in_piece,
        };
        match shown {
            Match::All => Some(Need::Everything),
            Match::None if in_piece == Match::All || requirement.scan.totals.is_none() => self.need_of_totals,
            Match::None | Match::Some => Some(Need::Open),
        }
    }

    /// The ranks in one of the scan's sorts that no row of `summary` comes before and after.
    #[inline(always)]
    pub fn ranks(&self, summary: &PackedSummary, sort: usize) -> (i64, i64) {
        let (sort, slot) = self.sorts[sort];
        let (least, greatest) = summary.bounds(slot).expect("a sorted column has no NULLs");
        if sort.descending { (!greatest, !least) } else { (least, greatest) }
    }

    /// How many rows of `summary` come no later than `last`, which is a row's position in the scan's order.
    #[inline]
    fn up_to(&self, last: &Cursor, summary: &PackedSummary) -> Match {
        let (mut start, mut end) = (Ordering::Equal, Ordering::Equal);
        for (sort, limit) in last.ranks().enumerate() {
            let (first_rank, last_rank) = self.ranks(summary, sort);
            (start, end) = (start.then(first_rank.cmp(&limit.lead())), end.then(last_rank.cmp(&limit.lead())));
            if start.is_ne() & end.is_ne() {
                break;
            }
        }
        match (start, end) {
            (Ordering::Greater, _) => Match::None,
            (_, Ordering::Greater) => Match::Some,
            _ => Match::All,
        }
    }
}

impl Range {
    fn new(column: ColumnId, slot: usize, comparison: Comparison, value: i64) -> Option<Self> {
        let (least, greatest) = match comparison {
            Comparison::Less => (i64::MIN, value.checked_sub(1)?),
            Comparison::LessOrEqual => (i64::MIN, value),
            Comparison::Equal => (value, value),
            Comparison::GreaterOrEqual => (value, i64::MAX),
            Comparison::Greater => (value.checked_add(1)?, i64::MAX),
            Comparison::NotEqual => return None,
        };
        Some(Self { column, slot, least, greatest })
    }
}
