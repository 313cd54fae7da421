//! The same tables in SQLite. It enforces their constraints itself, and a trigger keeps the old versions.

use crate::{exact, schema::Table, strict};
use rusqlite::{Connection, Error, ErrorCode, functions::FunctionFlags, params_from_iter, types::Value};
use std::sync::{
    Arc, Mutex,
    atomic::{AtomicI64, Ordering::Relaxed},
};

pub struct Mirror {
    sqlite: Connection,
    /// What SQL's `version()` gives: that of the running transaction.
    version: Arc<AtomicI64>,
    met_overflow: Arc<Mutex<strict::Overflow>>,
}

impl Mirror {
    pub fn new(schema: &str, tables: &[Table]) -> Self {
        let mirror = Self {
            sqlite: Connection::open_in_memory().unwrap(),
            version: Arc::default(),
            met_overflow: Arc::default(),
        };
        let version = mirror.version.clone();
        let flags = FunctionFlags::empty();
        mirror.sqlite.create_scalar_function("version", 0, flags, move |_| Ok(version.load(Relaxed))).unwrap();
        strict::teach(&mirror.sqlite, mirror.met_overflow.clone()).unwrap();
        exact::teach(&mirror.sqlite).unwrap();
        mirror
            .run("PRAGMA case_sensitive_like = ON; PRAGMA temp_store = MEMORY; CREATE TABLE receipts (_since, member)");
        mirror.run(schema);
        for table in tables {
            let old: String = table.columns.iter().map(|column| format!("old.{}, ", column.name)).collect();
            let name = &table.name;
            mirror.run(&format!(
                "CREATE TABLE {name}_past AS SELECT *, _since AS _until FROM {name};
                 CREATE TRIGGER {name}_keeps AFTER DELETE ON {name} WHEN old._since < version()
                 BEGIN INSERT INTO {name}_past VALUES ({old} old._since, version()); END"
            ));
        }
        mirror
    }

    /// Adds a row to the first state, unless it breaks a rule.
    pub fn load(&self, table: &Table, row: &[Value]) -> bool {
        let insert = format!("INSERT INTO {} VALUES ({}0)", table.name, "?, ".repeat(row.len()));
        keeps_the_rules(self.sqlite.execute(&insert, params_from_iter(row)).map(drop), &insert)
    }

    /// Returns how many rows the statements put in and took out, unless one breaks a rule. Call [`Self::end`] next.
    pub fn attempt(&self, version: i64, member: u8, statements: &[&str]) -> Option<u64> {
        self.version.store(version, Relaxed);
        *self.met_overflow.lock().unwrap() = strict::Overflow::None;
        // An UPDATE is several statements here, so foreign keys are checked after the last of them.
        self.run(&format!("PRAGMA foreign_keys = OFF; INSERT INTO receipts VALUES ({version}, {member}); BEGIN"));
        let changes_before = self.sqlite.total_changes();
        let succeeds = |sql: &&str| {
            keeps_the_rules(self.sqlite.execute_batch(sql), sql)
                && self.number("SELECT count(*) FROM pragma_foreign_key_check") == 0
        };
        statements.iter().all(succeeds).then(|| self.sqlite.total_changes() - changes_before)
    }

    /// Whether the last attempt passed over a row for which a WHERE overflows.
    pub fn met_overflow(&self) -> strict::Overflow {
        *self.met_overflow.lock().unwrap()
    }

    pub fn end(&self, commits: bool) {
        self.run(if commits { "COMMIT" } else { "ROLLBACK" });
    }

    pub fn rows(&self, sql: &str) -> Vec<Vec<Value>> {
        let mut statement = self.sqlite.prepare(sql).unwrap_or_else(|error| panic!("{error}: {sql}"));
        let columns = statement.column_count();
        let rows = statement.query_map([], |row| (0..columns).map(|n| row.get(n)).collect());
        rows.and_then(Iterator::collect).unwrap_or_else(|error| panic!("{error}: {sql}"))
    }

    pub fn number(&self, sql: &str) -> i64 {
        self.sqlite.query_one(sql, [], |row| row.get(0)).unwrap_or_else(|error| panic!("{error}: {sql}"))
    }

    fn run(&self, sql: &str) {
        self.sqlite.execute_batch(sql).unwrap_or_else(|error| panic!("{error}: {sql}"));
    }
}

/// A query for the table as it was at `height`, when nobody knew yet which versions would end later.
pub fn rows_at(table: &Table, height: i64, every_version: bool) -> String {
    let (name, columns) = (&table.name, table.all_names());
    format!(
        "SELECT {columns}, _since, iif(_until >> 16 <= {height}, _until, NULL) AS _until \
         FROM (SELECT *, NULL AS _until FROM {name} UNION ALL \
               SELECT * FROM {name}_past WHERE {every_version} OR _until >> 16 > {height}) \
         WHERE _since >> 16 <= {height}"
    )
}

pub fn receipts_at(height: i64) -> String {
    format!("SELECT * FROM receipts WHERE _since >> 16 <= {height}")
}

/// Any other failure is a mistake in this test.
fn keeps_the_rules(result: Result<(), Error>, sql: &str) -> bool {
    let Err(error) = result else { return true };
    let broke_one = error.sqlite_error_code() == Some(ErrorCode::ConstraintViolation);
    assert!(broke_one || error.to_string().contains(exact::OVERFLOW), "{error}: {sql}");
    false
}
