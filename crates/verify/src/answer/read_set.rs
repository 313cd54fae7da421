//! The ranges that an answer depended on, which a transaction reports so that servers can check them at its commit.
//!
//! Too narrow a range would let a conflict through, and too wide a one aborts for nothing. Each table's range is its
//! scan's condition and [`Source::left_to_phone`], narrowed in two ways:
//! - A joined table is read only at the keys that reached it, whether or not they found a partner there.
//! - Once LIMIT is reached, the table that decides the order is read only up to the answer's last row. So are the keys
//!   that came from it, though more may have been fetched. If the client sorted the rows, it is read up to that row's first
//!   two sort keys, where [`Plan::rows_up_to`] can say so.
//!
//! Totals, groups and windows depend on every row that matches, so a limit does not narrow them.

use std::collections::{BTreeMap, btree_map::Entry};

use troth_model::{Condition, Cursor, Range, Value, row, wire};
use troth_sql::{Operand, Plan, Source, keys};

use super::{Row, join};

/// With more than this, the table counts as read at every key.
const KEY_BYTES_MAX: usize = keys::BYTES_MAX;

#[derive(Clone, Debug)]
pub struct ReadSetBuilder {
    /// The source that is read in the answer's order, if a limit may end that early.
    leader: Option<usize>,
    /// One for each source.
    keys: Vec<Keys>,
}

#[derive(Clone, Debug, Default)]
struct Keys {
    /// Each with the earliest place from which it was asked, if the first source leads.
    asked: BTreeMap<Vec<Value>, Option<Cursor>>,
    bytes: usize,
}

impl ReadSetBuilder {
    pub fn new(plan: &Plan) -> ReadSetBuilder {
        let is_limited = |source: &Source| source.scan.rows.as_ref().is_some_and(|rows| rows.limit.is_some());
        let leader = plan.sources.iter().position(is_limited).filter(|_| plan.windows.is_empty());
        ReadSetBuilder { leader, keys: plan.sources.iter().map(|_| Keys::default()).collect() }
    }

    /// Where a joined row stands in the leader's order.
    pub fn place(&self, plan: &Plan, row: &Row) -> Option<Cursor> {
        let Source { scan, slots, .. } = &plan.sources[self.leader?];
        let order = scan.rows.as_ref()?.order.clone();
        Some(Cursor { position: order.position(&row::cells(&row.values[slots.clone()])), order })
    }

    /// Notes that `rows` look for their partners in `source`.
    pub fn note_keys(&mut self, plan: &Plan, source: usize, rows: &[Row]) {
        for row in rows {
            let place = if self.leader == Some(0) { self.place(plan, row) } else { None };
            let Some(key) = join::key(row, plan.sources[source].join.keys.iter().map(|&(_, slot)| slot)) else {
                continue;
            };
            let Keys { asked, bytes: bytes @ ..=KEY_BYTES_MAX } = &mut self.keys[source] else { return };
            match asked.entry(key.into_iter().cloned().collect()) {
                Entry::Occupied(mut earlier) if is_after(earlier.get(), place.as_ref()) => drop(earlier.insert(place)),
                Entry::Occupied(_) => {}
                Entry::Vacant(new) => {
                    *bytes += new.key().iter().map(|value| wire::encode(value).len()).sum::<usize>();
                    new.insert(place);
                }
            }
        }
    }

    /// `last` is the place of the answer's last row, and `last_keys` its sort keys, if the limit was reached.
    pub fn ranges(&self, plan: &Plan, last: Option<&Cursor>, last_keys: &[Operand]) -> Vec<Range> {
        let page = if self.leader.is_none() { plan.rows_up_to(last_keys) } else { None };
        let range = |(n, (source, keys)): (usize, (&Source, &Keys))| {
            let at_keys = if n == 0 { Condition::TRUE } else { keys.condition(source, last)? };
            let mut conditions = vec![source.scan.condition.clone(), at_keys];
            conditions.extend_from_slice(&source.left_to_phone);
            if let Some((_, on_the_page)) = page.as_ref().filter(|(sorted, _)| *sorted == n) {
                conditions.push(on_the_page.clone());
            }
            let condition = Condition::And(conditions);
            Some(Range { table: source.scan.table, condition, last: last.filter(|_| self.leader == Some(n)).cloned() })
        };
        plan.sources.iter().zip(&self.keys).enumerate().filter_map(range).collect()
    }
}

impl Keys {
    /// `None` if no key reached the table.
    fn condition(&self, source: &Source, last: Option<&Cursor>) -> Option<Condition> {
        if self.bytes > KEY_BYTES_MAX {
            return Some(Condition::TRUE);
        }
        let keys: Vec<_> = self.asked.iter().filter(|(_, place)| !is_after(place, last)).map(|(key, _)| key).collect();
        let columns = Vec::from_iter(source.join.keys.iter().map(|&(column, _)| column));
        (!keys.is_empty()).then(|| keys::covering(&columns, &keys, keys::PARTS_MAX))
    }
}

fn is_after(place: &Option<Cursor>, other: Option<&Cursor>) -> bool {
    place.as_ref().zip(other).is_some_and(|(place, other)| place.passes(other))
}
