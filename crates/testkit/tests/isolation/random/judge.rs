//! Holds each read and each ending to what SQLite makes of the same statements.
//!
//! What a read covered is worked out here from its SQL. The ranges that the client sent are never looked at.

use super::{
    Coverage,
    sqlite::{Rows, Sqlite, State},
    steps::{Read, Step},
};
use rusqlite::types::Value;
use troth_model::{Ending, Height, Receipt, Version};

/// A transaction as its client saw it.
#[derive(Debug, Default)]
pub struct Record {
    pub member: i64,
    /// Each step so far, and the rows if it was a read.
    pub steps: Vec<(Step, Rows)>,
    pub height: Option<Height>,
    /// A write here must abort it.
    surely_read: Vec<Area>,
    /// A write anywhere else must not, unless to a row that it writes itself.
    perhaps_read: Vec<Area>,
    saw_own_writes: bool,
}

/// A table, and a condition on its rows, which it calls `a`.
type Area = (&'static str, String);

/// The rows that a committed transaction took out, and those that it put in.
struct Commit {
    receipt: Receipt,
    old: State,
    new: State,
}

pub struct Judge {
    pub coverage: Coverage,
    /// After the last transaction that it was shown.
    pub state: State,
    /// The state at each height.
    pub states: Vec<State>,
    commits: Vec<Commit>,
    sqlite: Sqlite,
}

impl Record {
    pub fn of(member: i64) -> Self {
        Self { member, ..Self::default() }
    }
}

impl Judge {
    pub fn new(state: State) -> Self {
        let states = vec![state.clone(); 2];
        Self { coverage: Coverage::new(), state, states, commits: Vec::new(), sqlite: Sqlite::new() }
    }

    /// The record's last step must show the state at the read height, with the transaction's own writes on top.
    pub fn read(&mut self, record: &mut Record) {
        let [before @ .., (Step::Read(read), shown)] = &record.steps[..] else { panic!("it is not a read") };
        self.sqlite.start(&self.states[record.height.unwrap().0 as usize], record.member, 0);
        let (without_writes, mut areas) = (self.sqlite.select(&read.sql), self.areas(read, true));
        let (mut writes, mut is_doomed) = (Vec::new(), false);
        for (step, _) in before {
            if let Step::Write { sql, table, touches } = step {
                is_doomed |= !self.sqlite.write(sql).is_empty();
                writes.push((*table, touches.clone()));
            }
        }
        // Two rows with one key have no right order. If it commits after all, the replay will judge this read.
        assert!(
            is_doomed || *shown == self.sqlite.select(&read.sql),
            "{record:#?}\n{:?}",
            self.sqlite.select(&read.sql)
        );

        writes.retain(|(table, _)| areas.iter().any(|(read, _)| read == table));
        if writes.is_empty() && read.shape != "page of a join" {
            record.surely_read.extend(areas.clone());
        } else {
            // Where such a read ends is not worked out here. The replay still shows if it ended too soon.
            areas.extend(self.areas(read, false));
            self.sqlite.start(&self.states[record.height.unwrap().0 as usize], record.member, 0);
            areas.extend(self.areas(read, false));
        }
        self.note(&format!("read: {}", read.shape), true);
        self.note("read: after its own writes", !writes.is_empty());
        self.note("read: changed by its own writes", *shown != without_writes);
        record.saw_own_writes |= *shown != without_writes;
        record.perhaps_read.extend(areas.into_iter().chain(writes));
    }

    fn areas(&self, Read { table, condition, page, join, .. }: &Read, ends_with_page: bool) -> Vec<Area> {
        let mut own = condition.clone();
        if let Some(page) = page.as_ref().filter(|_| ends_with_page) {
            let (order, skipped) = (&page.order, page.rows - 1);
            let sort: Vec<_> = order.split([' ', ',']).collect();
            let last = format!(
                "SELECT quote({}), id FROM {table} a WHERE {condition} ORDER BY {order} LIMIT 1 OFFSET {skipped}",
                sort[0]
            );
            if let Some([Value::Text(value), Value::Integer(id)]) = self.sqlite.rows(&last).first().map(Vec::as_slice) {
                let (column, before) = (sort[0], if sort[1] == "ASC" { "<" } else { ">" });
                let (null, not_null) =
                    if sort[3] == "FIRST" { (column, value.as_str()) } else { (value.as_str(), column) };
                own += &format!(
                    " AND ({column} {before} {value} OR {null} IS NULL AND {not_null} NOT NULL \
                     OR {column} IS {value} AND id <= {id})"
                );
            }
        }
        let partners = join.map(|[other, theirs, column]| {
            let values = self.sqlite.rows(&format!("SELECT group_concat({column}) FROM {table} a WHERE {own}"));
            (other, format!("{theirs} IN ({})", if let Value::Text(list) = &values[0][0] { list } else { "" }))
        });
        [(*table, own)].into_iter().chain(partners).collect()
    }

    /// Transactions come here in the order of their blocks.
    pub fn ending(&mut self, record: &Record, receipt: Receipt) {
        let since_read =
            |commit: &&Commit| record.height.is_some_and(|height| commit.receipt.version.height() > height);
        let rivals: Vec<_> = self.commits.iter().filter(since_read).collect();
        if let Ending::Aborted(reason) = &receipt.ending {
            let winner = rivals.into_iter().find(|commit| reason.to_string().starts_with(&named(&commit.receipt)));
            let winner = winner.unwrap_or_else(|| panic!("no such commit came between: {reason}\n{record:#?}"));
            let (cause, height) = (self.cause(record, winner, &reason.to_string()), winner.receipt.version.height());
            self.note(&format!("aborted: for a row that {cause}"), true);
            return self.note(
                if height == receipt.version.height() {
                    "aborted: within its block"
                } else {
                    "aborted: by an earlier block"
                },
                true,
            );
        }

        let mut changes = State::new();
        for (table, rows) in rivals.iter().flat_map(|commit| commit.old.iter().chain(&commit.new)) {
            changes.entry(table).or_default().extend(rows.iter().cloned());
        }
        assert!(!self.meets(&changes, &record.surely_read), "{receipt:?} despite {changes:?}\n{record:#?}");
        let broken = self.replay(record, receipt.version, receipt.ending == Ending::Committed);
        if let Ending::Rejected(reason) = &receipt.ending {
            let rule = broken.iter().find(|rule| reason.to_string().starts_with(**rule));
            let rule = rule.unwrap_or_else(|| panic!("{reason}, but SQLite finds {broken:?} broken\n{record:#?}"));
            return self.note(&format!("rejected: {rule}"), true);
        }
        assert!(broken.is_empty(), "it committed, but broke {broken:?}\n{record:#?}");

        let before = std::mem::replace(&mut self.state, self.sqlite.state());
        let (old, new) = (only_in(&before, &self.state), only_in(&self.state, &before));
        let is_unseen =
            |(table, rows): (_, &Rows)| changes.get(table).into_iter().flatten().any(|row| rows.contains(row));
        assert!(!old.iter().any(is_unseen), "it overwrote a row that came after its reads\n{record:#?}");
        self.commits.push(Commit { receipt, old, new });
        let was_written = |(table, _): &Area| changes.get(table).is_some_and(|rows| !rows.is_empty());
        self.note("committed", true);
        self.note("committed: past a write to a table that it read", record.surely_read.iter().any(was_written));
        self.note("committed: with a read changed by its own writes", record.saw_own_writes);
    }

    /// Runs the transaction alone on the newest state, and returns the first rules that it breaks.
    fn replay(&self, record: &Record, version: Version, checks_reads: bool) -> Vec<&'static str> {
        self.sqlite.start(&self.state, record.member, version.0);
        for (step, shown) in &record.steps {
            let broken = match step {
                Step::Write { sql, .. } => self.sqlite.write(sql),
                Step::Guard(claim) => self.sqlite.guard(claim),
                Step::Read(Read { sql, .. }) => {
                    assert!(
                        !checks_reads || *shown == self.sqlite.select(sql),
                        "no longer true at the commit: {sql}\n{record:#?}"
                    );
                    continue;
                }
            };
            if !broken.is_empty() {
                return broken;
            }
        }
        self.sqlite.end()
    }

    /// Why the row that `reason` names is a real conflict.
    fn cause(&self, record: &Record, winner: &Commit, reason: &str) -> &'static str {
        let is_named = |table: &str, id: &Value| {
            let Value::Integer(id) = id else { panic!("an id is a number") };
            reason.ends_with(&format!("row of {table} with id = {id}"))
        };
        let [old, new] = [&winner.old, &winner.new].map(|rows| {
            let mut rows = rows.clone();
            rows.iter_mut().for_each(|(table, rows)| rows.retain(|row| is_named(table, &row[0])));
            rows
        });
        match [&old, &new].map(|rows| self.meets(rows, &record.perhaps_read)) {
            [true, true] => "changed",
            [true, false] => "left",
            [false, true] => "entered",
            [false, false] => {
                self.replay(record, Version(0), false);
                let is_overwritten = |(table, rows): (&&str, &Rows)| {
                    let written = self.sqlite.rows(&format!("SELECT id FROM written WHERE name = '{table}'"));
                    rows.iter().any(|row| written.contains(&vec![row[0].clone()]) && self.state[table].contains(row))
                };
                assert!(
                    new.iter().any(is_overwritten),
                    "no real conflict: {reason}\n{old:?} became {new:?}\n{record:#?}"
                );
                "it wrote"
            }
        }
    }

    fn meets(&self, rows: &State, areas: &[Area]) -> bool {
        self.sqlite.start(rows, 0, 0);
        areas.iter().any(|(table, area)| !self.sqlite.rows(&format!("SELECT 1 FROM {table} a WHERE {area}")).is_empty())
    }

    fn note(&mut self, what: &str, it_happened: bool) {
        if it_happened {
            *self.coverage.entry(what.into()).or_default() += 1;
        }
    }
}

fn named(Receipt { id, version, .. }: &Receipt) -> String {
    format!("transaction {id}, at height {} position {},", version.height(), version.position())
}

fn only_in(one: &State, other: &State) -> State {
    one.iter()
        .map(|(&table, rows)| (table, rows.iter().filter(|row| !other[table].contains(row)).cloned().collect()))
        .collect()
}
