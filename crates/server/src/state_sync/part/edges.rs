//! Where to cut a table into parts that can be fetched side by side.
//!
//! Equal ranges of ids would not do: one row with an extreme id would put all the others into one part. So ranges are
//! halved until proven counts say that they are small. A poor cut costs only time, since a part may be of any size.

use std::{collections::BinaryHeap, ops::RangeInclusive};

/// A table is cut into parts of at least this many rows, and into at most `PARTS_MAX`.
const PART_ROWS: u64 = 50_000;
const PARTS_MAX: u64 = 32;
/// Each halving takes a round trip. It takes 64 to get past rows whose ids are the powers of two.
const HALVINGS_MAX: usize = 192;

/// How many rows some range holds, and the least and the greatest of their ids.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Extent {
    pub rows: u64,
    pub least: i64,
    pub greatest: i64,
}

/// The first id of each part but the first, in ascending order. `measure` gives `None` for an empty range.
pub async fn find<E, F: Future<Output = Result<Option<Extent>, E>>>(
    whole: Extent,
    measure: impl Fn(RangeInclusive<i64>) -> F,
) -> Result<Vec<i64>, E> {
    let part_rows = whole.rows.div_ceil(PARTS_MAX).max(PART_ROWS);
    let mut open = BinaryHeap::from([whole]);
    let mut extents = Vec::new();
    for _ in 0..HALVINGS_MAX {
        let Some(largest @ Extent { rows, least, greatest }) = open.pop() else { break };
        if rows <= part_rows || least >= greatest {
            extents.push(largest);
            continue;
        }
        let middle = least.wrapping_add_unsigned(greatest.abs_diff(least) / 2);
        let (lower, upper) = tokio::try_join!(measure(least..=middle), measure(middle + 1..=greatest))?;
        open.extend(lower.into_iter().chain(upper));
    }

    extents.extend(open);
    extents.sort_by_key(|extent| extent.least);
    let mut edges = Vec::new();
    let mut rows_in_part = 0;
    for extent in extents {
        if rows_in_part >= part_rows {
            edges.push(extent.least);
            rows_in_part = 0;
        }
        rows_in_part += extent.rows;
    }
    Ok(edges)
}

#[tokio::test]
async fn extreme_ids_do_not_put_a_table_into_one_part() {
    let powers = (0..63).flat_map(|bit| [1i64 << bit, -1 << bit]);
    let mut ids: Vec<i64> = (0..1_000_000).chain(powers).chain([i64::MIN, i64::MAX]).collect();
    ids.sort();
    let extent = |range: RangeInclusive<i64>| {
        let within = &ids[ids.partition_point(|id| id < range.start())..ids.partition_point(|id| id <= range.end())];
        Some(Extent { rows: within.len() as u64, least: *within.first()?, greatest: *within.last()? })
    };
    let whole = extent(i64::MIN..=i64::MAX).unwrap();
    let edges = find(whole, |range| std::future::ready(Ok::<_, ()>(extent(range)))).await.unwrap();
    let sizes = ids.chunk_by(|a, b| edges.partition_point(|edge| edge <= a) == edges.partition_point(|edge| edge <= b));
    assert!(sizes.map(<[_]>::len).all(|rows| rows as u64 <= 2 * PART_ROWS), "{edges:?}");
}
