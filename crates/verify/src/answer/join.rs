//! Joins. The rows in hand decide the next table's condition, so a server can neither steer a join nor thin it.
//!
//! Links let the server work that condition out itself, and then the whole join is one reply. If a linked piece is cut
//! short, its batch waits, and asks for the rest with the keys spelt out.

use std::collections::BTreeMap;

use troth_model::{Condition, Cursor, Link, Request, Scan, Value, wire};
use troth_sql::{Plan, Source};

use super::{AnswerBudget, AnswerError, Row};
use crate::Piece;

/// Pairs that fail the join's condition take no memory, but there can be as many as the square of the reply's rows. So
/// one piece is good for this many bytes of pairs, and for a few pairs for each row in hand.
const TRIED_BYTES_FREE: usize = 32 << 20;
const TRIES_PER_ROW: usize = 4;

/// Joined rows that await their partners in one table.
#[derive(Clone, Debug)]
pub struct Batch {
    /// That table's place among the plan's sources.
    pub source: usize,
    rows: Vec<Row>,
    /// For each row, whether it has met a partner.
    matched: Vec<bool>,
    /// Where the pieces so far have ended.
    ends: Vec<Cursor>,
}

impl Batch {
    pub fn new(source: usize, rows: Vec<Row>) -> Batch {
        Batch { source, matched: vec![false; rows.len()], rows, ends: Vec::new() }
    }

    pub fn len(&self) -> usize {
        self.rows.len()
    }

    pub fn rows(&self) -> &[Row] {
        &self.rows
    }

    pub fn ends(&self) -> &[Cursor] {
        &self.ends
    }

    /// Joins the batch with one piece of its table. Whatever of the batch needs more pieces goes back to `waiting`.
    pub fn meet(
        mut self,
        mut piece: Piece,
        plan: &Plan,
        budget: AnswerBudget,
        waiting: &mut Vec<Batch>,
    ) -> Result<Vec<Row>, AnswerError> {
        let (source, end) = (&plan.sources[self.source], piece.end.take());
        let partners = Row::all_of(piece, source);
        let mut by_key = BTreeMap::<_, Vec<&Row>>::new();
        for partner in &partners {
            let key = key(partner, source.join.keys.iter().map(|(column, _)| column.index()));
            key.into_iter().for_each(|key| by_key.entry(key).or_default().push(partner));
        }

        let (mut joined, mut joined_bytes) = (Vec::new(), 0usize);
        let bytes_in_hand = self.rows.iter().chain(&partners).map(Row::bytes).sum();
        let mut tried_bytes = 0usize;
        for n in 0..self.rows.len() {
            // A row is copied for each of its partners, which can multiply far beyond the size of the reply.
            // The rows that there is no room or no time for will ask for this piece again.
            if joined_bytes.saturating_sub(bytes_in_hand) > budget.memory_bytes / 4
                || tried_bytes.saturating_sub(TRIED_BYTES_FREE) / TRIES_PER_ROW > bytes_in_hand
            {
                waiting.push(self.split_off(n));
                break;
            }
            let (row, matched) = (&self.rows[n], &mut self.matched[n]);
            let key = key(row, source.join.keys.iter().map(|&(_, slot)| slot));
            let pairs =
                key.and_then(|key| by_key.get(&key)).into_iter().flatten().map(|partner| row.beside(partner, source));
            for pair in pairs {
                let bytes = pair.bytes();
                tried_bytes = tried_bytes.saturating_add(bytes);
                if !source.join.on.holds(&pair.values)? {
                    continue;
                }
                joined_bytes += bytes;
                budget.allow_memory(joined_bytes.saturating_sub(bytes_in_hand))?;
                *matched = true;
                joined.push(pair);
            }
            // Only the last piece can prove that a row has no partner.
            if source.join.left && !*matched && end.is_none() {
                joined.push(row.clone());
            }
        }
        if let Some(end) = end {
            self.ends.retain(|earlier| !end.passes(earlier));
            self.ends.push(end);
            waiting.push(self);
        }
        Ok(joined)
    }

    fn scans(&self, plan: &Plan) -> Vec<Scan> {
        let scan = joined_scan(self.source, self.source, &self.rows, plan);
        followed_by_links(Scan { after: self.ends.clone(), ..scan }, self.source, &self.rows, plan)
    }

    fn split_off(&mut self, at: usize) -> Batch {
        let (rows, matched) = (self.rows.split_off(at), self.matched.split_off(at));
        Batch { source: self.source, rows, matched, ends: self.ends.clone() }
    }
}

/// What the last batch needs next. It is first halved until its keys fit in a request.
pub fn scans_for_last(waiting: &mut Vec<Batch>, plan: &Plan) -> Vec<Scan> {
    while let Some(batch) = waiting.last_mut() {
        let scans = batch.scans(plan);
        if batch.rows.len() == 1 || wire::encode(&scans).len() <= Request::BYTES_MAX * 3 / 4 {
            return scans;
        }
        let half = batch.split_off(batch.rows.len() / 2);
        waiting.push(half);
    }
    Vec::new()
}

/// `scan`, which is of the source `first`, and then the scans of the later sources, linked to it.
pub fn followed_by_links(scan: Scan, first: usize, rows: &[Row], plan: &Plan) -> Vec<Scan> {
    let followers = (first + 1..plan.sources.len()).map(|source| joined_scan(source, first, rows, plan));
    [scan].into_iter().chain(followers).collect()
}

/// The scan of `source`, in a query that starts at the source `first`. Keys from before that are spelt out from `rows`.
fn joined_scan(source: usize, first: usize, rows: &[Row], plan: &Plan) -> Scan {
    let Source { scan, join, .. } = &plan.sources[source];
    let (mut conditions, mut links) = (vec![scan.condition.clone()], Vec::new());
    for &(column, slot) in &join.keys {
        let mut in_query = (0..).zip(&plan.sources[first..]);
        match in_query.find_map(|(n, earlier)| Some((n, earlier.column_at(slot)?))) {
            Some((source, source_column)) => links.push(Link { column, source, source_column }),
            None => {
                let values = rows.iter().map(|row| &row.values[slot]).filter(|value| **value != Value::Null);
                conditions.push(Condition::among(column, values.cloned().collect()));
            }
        }
    }
    Scan { condition: Condition::And(conditions), links, ..scan.clone() }
}

/// `None` if any part is NULL, which equals nothing.
pub fn key(row: &Row, places: impl Iterator<Item = usize>) -> Option<Vec<&Value>> {
    places.map(|place| row.values.get(place).filter(|value| **value != Value::Null)).collect()
}
