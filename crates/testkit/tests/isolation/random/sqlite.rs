//! The same tables in SQLite, with no constraints. Each rule is a query instead, which shares nothing with Troth's way.

use rusqlite::{Connection, params_from_iter, types::Value};
use std::collections::BTreeMap;

pub type Rows = Vec<Vec<Value>>;
/// The rows of each table. A row starts with its id and ends with its version.
pub type State = BTreeMap<&'static str, Rows>;

pub const TABLES: [(&str, &str); 2] =
    [("funds", "id, charity, budget"), ("entries", "id, charity, fund, kind, amount, party, voucher")];

/// Each finds a row if its rule is broken.
const AFTER_EACH_STATEMENT: [(&str, &str); 7] = [
    ("funds_pkey", "SELECT 1 FROM funds GROUP BY id HAVING count(*) > 1"),
    ("entries_pkey", "SELECT 1 FROM entries GROUP BY id HAVING count(*) > 1"),
    ("funds_owned", "SELECT 1 FROM written, signer WHERE name = 'funds' AND charity <> member"),
    ("entries_owned", "SELECT 1 FROM written, signer WHERE name = 'entries' AND charity <> member"),
    ("in_budget", "SELECT 1 FROM funds WHERE budget < 0"),
    ("one_voucher", "SELECT 1 FROM entries GROUP BY voucher HAVING count(voucher) > 1"),
    (
        "in_own_fund",
        "SELECT 1 FROM entries WHERE fund NOT NULL AND (fund, charity) NOT IN (SELECT id, charity FROM funds)",
    ),
];
const AT_THE_END: [(&str, &str); 2] = [
    ("solvent", "SELECT 1 FROM entries GROUP BY fund HAVING sum(iif(kind = 'payment', -amount, amount)) < 0"),
    ("few_large", "SELECT 1 FROM entries WHERE amount > 95 GROUP BY charity, party HAVING count(*) > 2"),
];

pub struct Sqlite(Connection);

impl Sqlite {
    pub fn new() -> Self {
        let mut schema = "CREATE TABLE signer (member, version); CREATE TABLE written (name, id, charity);".to_string();
        for (name, columns) in TABLES {
            let note = |row| format!("INSERT INTO written VALUES ('{name}', {row}.id, {row}.charity);");
            let stamp = format!("UPDATE {name} SET _since = (SELECT version FROM signer) WHERE rowid = new.rowid;");
            let (old, new) = (note("old"), note("new"));
            schema += &format!(
                "CREATE TABLE {name} ({columns}, _since);
                 CREATE TRIGGER {name}_i AFTER INSERT ON {name} WHEN new._since IS NULL BEGIN {new} {stamp} END;
                 CREATE TRIGGER {name}_u AFTER UPDATE OF {columns} ON {name} BEGIN {old} {new} {stamp} END;
                 CREATE TRIGGER {name}_d AFTER DELETE ON {name} BEGIN {old} END;"
            );
        }
        let sqlite = Self(Connection::open_in_memory().unwrap());
        sqlite.run(&schema);
        sqlite
    }

    /// Forgets all else. What is written next is written by `member`, at `version`.
    pub fn start(&self, state: &State, member: i64, version: i64) {
        self.run("BEGIN; DELETE FROM funds; DELETE FROM entries; DELETE FROM written; DELETE FROM signer");
        for (table, rows) in state.iter().filter(|(_, rows)| !rows.is_empty()) {
            let gaps = vec!["?"; rows[0].len()].join(",");
            let mut insert = self.0.prepare(&format!("INSERT INTO {table} VALUES ({gaps})")).unwrap();
            rows.iter().for_each(|row| assert_eq!(insert.execute(params_from_iter(row)), Ok(1)));
        }
        self.run(&format!("INSERT INTO signer VALUES ({member}, {version}); COMMIT"));
    }

    pub fn state(&self) -> State {
        TABLES.map(|(table, _)| (table, self.rows(&format!("SELECT * FROM {table} ORDER BY id")))).into()
    }

    /// Returns the rules that the statement broke.
    pub fn write(&self, sql: &str) -> Vec<&'static str> {
        self.run(sql);
        self.broken(&AFTER_EACH_STATEMENT)
    }

    pub fn guard(&self, claim: &str) -> Vec<&'static str> {
        // In a guard the sum of no rows is 0, as SQLite's `total` is.
        self.broken(&[("a guard failed", &format!("SELECT 1 WHERE ({}) IS NOT TRUE", claim.replace("sum(", "total(")))])
    }

    pub fn end(&self) -> Vec<&'static str> {
        self.broken(&AT_THE_END)
    }

    fn broken(&self, rules: &[(&'static str, &str)]) -> Vec<&'static str> {
        rules.iter().filter(|(_, sql)| !self.rows(sql).is_empty()).map(|(name, _)| *name).collect()
    }

    /// What Troth would show, which leaves `_since` out of a `*`.
    pub fn select(&self, sql: &str) -> Rows {
        self.columns(sql, |name| name != "_since")
    }

    pub fn rows(&self, sql: &str) -> Rows {
        self.columns(sql, |_| true)
    }

    fn columns(&self, sql: &str, is_shown: fn(&str) -> bool) -> Rows {
        let mut statement = self.0.prepare(sql).unwrap_or_else(|error| panic!("{error}: {sql}"));
        let shown: Vec<_> =
            (0..statement.column_count()).filter(|&n| is_shown(statement.column_name(n).unwrap())).collect();
        let rows = statement.query_map([], |row| shown.iter().map(|&n| row.get(n)).collect());
        rows.and_then(Iterator::collect).unwrap_or_else(|error| panic!("{error}: {sql}"))
    }

    fn run(&self, sql: &str) {
        self.0.execute_batch(sql).unwrap_or_else(|error| panic!("{error}: {sql}"));
    }
}
