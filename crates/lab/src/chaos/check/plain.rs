//! The plain database: Openhand's tables in SQLite, and a log of how each row looked before and after each write.

use crate::chaos::record::{Range, Rows};
use rusqlite::{Connection, ErrorCode, Result, types::ValueRef};

const SCHEMA: &str = "
    PRAGMA foreign_keys = ON;
    CREATE TABLE funds (id INTEGER PRIMARY KEY, charity INTEGER, budget INTEGER CHECK (budget >= 0));
    CREATE TABLE entries (id INTEGER PRIMARY KEY, charity INTEGER, fund INTEGER REFERENCES funds, kind TEXT,
                          amount INTEGER, at INTEGER, party INTEGER, memo TEXT);
    CREATE INDEX by_fund ON entries (fund, kind, amount, at);
    CREATE INDEX by_party ON entries (party, fund);
    CREATE TABLE now AS SELECT 0 AS version;";

pub struct Plain(Connection);

impl Plain {
    pub fn new() -> Result<Self> {
        let database = Connection::open_in_memory()?;
        database.execute_batch(SCHEMA)?;
        for table in ["funds", "entries"] {
            let log = |row| format!("INSERT INTO {table}_touched SELECT * FROM now, {table} WHERE id = {row}.id;");
            let (old, new) = (log("old"), log("new"));
            database.execute_batch(&format!(
                "CREATE TABLE {table}_touched AS SELECT * FROM now, {table};
                 CREATE INDEX {table}_by_version ON {table}_touched (version);
                 CREATE TRIGGER {table}_inserted AFTER INSERT ON {table} BEGIN {new} END;
                 CREATE TRIGGER {table}_updating BEFORE UPDATE ON {table} BEGIN {old} END;
                 CREATE TRIGGER {table}_updated AFTER UPDATE ON {table} BEGIN {new} END;
                 CREATE TRIGGER {table}_deleting BEFORE DELETE ON {table} BEGIN {old} END;"
            ))?;
        }
        Ok(Self(database))
    }

    /// Whether the statements break no rule. They take effect only if so, and if `keep`.
    pub fn run(&mut self, statements: &[String], version: i64, keep: bool) -> Result<bool> {
        let transaction = self.0.transaction()?;
        transaction.execute("UPDATE now SET version = ?", [version])?;
        for statement in statements {
            let passed = match statement.strip_prefix("ASSERT") {
                // In a guard the sum of no rows is 0, which is SQLite's `total`.
                Some(claim) => {
                    transaction
                        .query_row(&format!("SELECT {}", claim.replace("sum(", "total(")), [], |row| row.get(0))?
                }
                None => match transaction.execute(statement, []) {
                    Err(error) if error.sqlite_error_code() == Some(ErrorCode::ConstraintViolation) => false,
                    result => result.map(|_| true)?,
                },
            };
            if !passed {
                return Ok(false);
            }
        }
        if keep { transaction.commit().map(|()| true) } else { Ok(true) }
    }

    /// The first version after `version` that put a row into the range, changed one there, or took one out.
    pub fn conflict(&self, Range { table, condition }: &Range, version: i64) -> Result<Option<i64>> {
        let sql = format!("SELECT min(version) FROM {table}_touched WHERE version > ? AND ({condition})");
        self.0.query_row(&sql, [version], |row| row.get(0))
    }

    pub fn ask(&self, sql: &str) -> Result<Rows> {
        let mut query = self.0.prepare(sql)?;
        let columns = query.column_count();
        let rows = query.query_map([], |row| (0..columns).map(|column| row.get_ref(column).map(text)).collect())?;
        Ok(Rows::new(&rows.collect::<Result<Vec<_>>>()?))
    }
}

fn text(value: ValueRef) -> String {
    match value {
        ValueRef::Null => "NULL".into(),
        ValueRef::Integer(n) => n.to_string(),
        ValueRef::Real(n) => n.to_string(),
        ValueRef::Text(bytes) | ValueRef::Blob(bytes) => String::from_utf8_lossy(bytes).into(),
    }
}
