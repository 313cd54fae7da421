//! Percentiles from the counts and bounds of summaries.
//!
//! A proof divides the rows of a group into *spans*: sealed subtrees and single rows, each with its number of values and the
//! least and the greatest of them. If every value were its span's least, the value at each rank could only fall, and if every
//! value were its span's greatest, it could only rise. So where those two agree, they are the true value at that rank.
//!
//! The server thus suggests a value by where it stops opening the trie, and the counts on each side prove it. It need open only
//! the subtrees that straddle that value, and among many equal values only the largest of those. The client never searches.

use crate::{Bucket, ColumnId, Group, Measure, Scan, Table, Tally, Totals, Value, Wanted, sorting};
use borsh::{BorshDeserialize, BorshSerialize};

/// The place that `percentile_disc` or `percentile_cont` names among sorted values.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Percentile {
    /// The bits of a 64-bit float from 0 to 1.
    pub fraction: u64,
    pub is_continuous: bool,
    pub descending: bool,
}

impl Percentile {
    /// The most that one scan may ask for.
    pub const PER_SCAN_MAX: usize = 16;

    /// Returns the ranks of the two values that it lies between, and how far it is from the first towards the second.
    /// Rank 0 is the least of `count` values, of which there must be at least one. The arithmetic is PostgreSQL's.
    pub fn place(self, count: u64) -> ([u64; 2], f64) {
        let (fraction, last) = (f64::from_bits(self.fraction), count - 1);
        let place = if self.is_continuous { fraction * last as f64 } else { (fraction * count as f64).ceil() - 1.0 };
        let rank = |place: f64| (place as u64).min(last);
        let ranks = [place, place.ceil()].map(|place| if self.descending { last - rank(place) } else { rank(place) });
        (ranks, place.fract())
    }

    /// The ranks whose values decide the `percentiles` of `count` values, each once.
    pub fn ranks(percentiles: &[Self], count: u64) -> Vec<u64> {
        let mut ranks = Vec::from_iter(percentiles.iter().filter(|_| count > 0).flat_map(|one| one.place(count).0));
        sorting::sort(&mut ranks);
        ranks.dedup();
        ranks
    }
}

/// Some integers, of which only their number and their bounds are known.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Span {
    pub count: u64,
    pub least: i64,
    pub greatest: i64,
}

impl Span {
    /// Reads the totals that a [`SpanScan`] has found of one subtree or row. It is `None` if all its values are NULL.
    pub fn of(group: &Group) -> Option<Self> {
        match group.tallies[..] {
            [Tally::Count(count), Tally::Min(Value::Int(least)), Tally::Max(Value::Int(greatest))] => {
                Some(Self { count, least, greatest })
            }
            _ => None,
        }
    }

    /// The least and the greatest that the value at `rank` among all `spans` can be. It is `None` past the last rank.
    pub fn bounds_at(spans: &mut [Self], rank: u64) -> Option<[i64; 2]> {
        let mut value_by = |end: fn(&Self) -> i64| {
            sorting::sort_by(spans, |a, b| end(a).cmp(&end(b)));
            at_rank(spans.iter().map(|span| (end(span), span.count)), rank)
        };
        Some([value_by(|span| span.least)?, value_by(|span| span.greatest)?])
    }
}

/// The value at `rank` among ascending `values`, each of which comes with how often it occurs.
pub fn at_rank<T>(values: impl IntoIterator<Item = (T, u64)>, rank: u64) -> Option<T> {
    let mut passed = 0u64;
    values.into_iter().find_map(|(value, count)| {
        passed = passed.saturating_add(count);
        (passed > rank).then_some(value)
    })
}

/// What a scan that wants [`Wanted::Percentiles`] may be proven by.
pub struct SpanScan<'a> {
    /// It groups by all but the ranked column, and measures that column's count, its least and its greatest value.
    pub scan: Scan,
    pub column: ColumnId,
    pub percentiles: &'a [Percentile],
}

impl SpanScan<'_> {
    /// Spans are only of integers. `table` is the scan's.
    pub fn ranks_integers(&self, table: &Table) -> bool {
        table.columns.get(self.column.index()).is_some_and(|column| !column.kind.holds_bytes())
    }
}

impl Scan {
    /// It is `None` unless the scan asks for nothing but percentiles, and is at its start. A piece that has an end must not be
    /// proven by spans either, since a rank is among all the rows of a group.
    #[inline(never)]
    pub fn by_spans(&self) -> Option<SpanScan<'_>> {
        let Totals { group_by, measures, wanted: Wanted::Percentiles(percentiles) } = self.only_totals()? else {
            return None;
        };
        let (ranked, others) = group_by.split_last()?;
        let column = ranked.column;
        let is_plain = ranked.bucket == Bucket::Value && column.index() >= ColumnId::HIDDEN && measures.is_empty();
        (is_plain && self.after.is_empty() && percentiles.len() <= Percentile::PER_SCAN_MAX).then(|| {
            let measures = vec![Measure::Count(column), Measure::Min(column), Measure::Max(column)];
            let totals = Some(Totals { group_by: others.into(), measures, wanted: Wanted::All });
            SpanScan { scan: Scan { totals, ..self.clone() }, column, percentiles }
        })
    }
}

#[cfg(test)]
proptest::proptest! {
    #[test]
    fn the_true_value_at_each_rank_lies_within_the_bounds(
        parts in proptest::collection::vec(proptest::collection::vec(-5..5i64, 1..5), 1..8),
    ) {
        let span = |part: &Vec<i64>| {
            Span { count: part.len() as u64, least: *part.iter().min().unwrap(), greatest: *part.iter().max().unwrap() }
        };
        let (mut spans, mut values) = (Vec::from_iter(parts.iter().map(span)), parts.concat());
        values.sort_unstable();
        for (rank, value) in (0..).zip(&values) {
            let [least, greatest] = Span::bounds_at(&mut spans, rank).unwrap();
            assert!((least..=greatest).contains(value));
        }
        assert_eq!(Span::bounds_at(&mut spans, values.len() as u64), None);
    }
}
