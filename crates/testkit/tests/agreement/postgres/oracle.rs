//! PostgreSQL as an oracle. The tests of `troth proxy` include this module too.
//!
//! A seed makes a [`Case`]: tables, rows and statements from the `generator`. Each statement goes to PostgreSQL and to
//! an [`Engine`]. They must give the same columns, types and printed values, or Troth must refuse. Troth may answer
//! what PostgreSQL refuses only by one of the `extensions` that docs/sql.md lists.

#[path = "oracle/counts.rs"]
mod counts;
#[path = "../dice.rs"]
#[allow(clippy::duplicate_mod, reason = "the tests of the proxy have no other")]
mod dice;
#[path = "oracle/extensions.rs"]
mod extensions;
#[path = "oracle/generator.rs"]
mod generator;
#[path = "oracle/server.rs"]
mod server;
#[path = "oracle/wire.rs"]
mod wire;

pub use counts::Counts;
#[allow(unused_imports, reason = "the tests of imports do not use it")]
pub use dice::Dice;
pub use server::Server;
pub use wire::{Connection, oid};

use counts::Verdict;
use generator::{Generator, Shape, TABLES};
use std::{fmt::Display, sync::Mutex};

#[derive(Clone, Debug)]
pub struct Statement {
    pub text: String,
    pub parameters: Vec<Parameter>,
}

/// Its declared type, or 0, and its value as text.
type Parameter = (u32, Option<String>);

/// A write has no columns and no rows.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Answer {
    /// The name and the type of each.
    pub columns: Vec<(String, u32)>,
    pub rows: Vec<Vec<Option<String>>>,
}

#[derive(Clone, Debug)]
pub struct Failure {
    /// The SQLSTATE, if there is one.
    pub code: String,
    pub message: String,
}

pub type Outcome = Result<Answer, Failure>;

pub trait Engine {
    fn run(&mut self, statement: &Statement) -> Outcome;
}

pub struct Case<'a> {
    seed: u64,
    generator: Generator,
    postgres: &'a mut Connection,
    counts: &'a Mutex<Counts>,
}

impl<'a> Case<'a> {
    pub fn new(seed: u64, postgres: &'a mut Connection, counts: &'a Mutex<Counts>) -> Self {
        let keywords =
            postgres.ask("SELECT word FROM pg_get_keywords() ORDER BY 1").rows.into_iter().flatten().flatten();
        Self { seed, generator: Generator::new(seed, keywords.collect()), postgres, counts }
    }

    /// Gives its writes `ON CONFLICT` and `RETURNING`, or not.
    #[allow(dead_code, reason = "the tests of the proxy do not use it")]
    pub fn plan_writes(&mut self, plans_writes: bool) {
        self.generator.plans_writes = plans_writes;
    }

    /// Returns a schema that PostgreSQL now has, and that Troth will `read`.
    pub fn create_tables(&mut self, read: impl Fn(&str) -> Result<(), Failure>) -> String {
        loop {
            let definitions = self.generator.schema();
            let text = definitions.join(";\n");
            self.postgres.ask("DROP SCHEMA public CASCADE");
            self.postgres.ask("CREATE SCHEMA public");
            let theirs = definitions.iter().try_for_each(|one| self.postgres.run(&one.as_str().into()).map(drop));
            let verdict = match (read(&text), theirs) {
                (Ok(()), Ok(())) => return text,
                (Ok(()), Err(failure)) if !extensions::may_be_in_schema(&failure) => {
                    Verdict::Differs(format!("only PostgreSQL refuses: {failure:?}"))
                }
                _ => continue,
            };
            self.counts.lock().unwrap().add(self.seed, &text.as_str().into(), verdict);
        }
    }

    pub fn run(&mut self, troth: &mut dyn Engine, statements: u64, writes_percent: usize) {
        let first_rows = self.generator.first_rows().into_iter().map(|insert| (insert, Shape::Write { filter: None }));
        let others = (0..statements).map(|_| self.generator.statement(writes_percent));
        for (statement, shape) in Vec::from_iter(first_rows.chain(others)) {
            let verdict = self.judge(troth, &statement, &shape);
            // The tables may now differ, and then every later statement would.
            let is_over = matches!((&verdict, &shape), (Verdict::Differs(_), Shape::Write { .. }));
            self.counts.lock().unwrap().add(self.seed, &statement, verdict);
            if is_over {
                return;
            }
        }
    }

    fn judge(&mut self, troth: &mut dyn Engine, statement: &Statement, shape: &Shape) -> Verdict {
        let ours = troth.run(statement);
        self.postgres.ask("BEGIN");
        let theirs = self.postgres.run(statement);
        self.postgres.ask(if ours.is_ok() { "COMMIT" } else { "ROLLBACK" });
        let has_written =
            ours.as_ref().is_ok_and(|answer| answer.columns.is_empty() || matches!(shape, Shape::Write { .. }));
        let mut verdict = match (ours, theirs) {
            (Err(_), Err(failure)) => Verdict::BothRefused(failure),
            (Err(failure), Ok(_)) => Verdict::OnlyTrothRefused(failure),
            (Ok(ours), Ok(theirs)) => compare(ours, theirs, shape),
            (Ok(_), Err(failure)) => match extensions::find(statement, shape, &failure, troth, self.postgres) {
                Some(extension) => Verdict::OnlyPostgresRefused(extension),
                None => Verdict::Differs(format!("only PostgreSQL refuses: {failure:?}")),
            },
        };
        if let Some(difference) = has_written.then(|| self.synchronise(troth)).flatten()
            && matches!(verdict, Verdict::BothAnswered { .. })
        {
            verdict = Verdict::Differs(difference);
        }
        verdict
    }

    /// Gives PostgreSQL the rows that Troth has. Returns how they differed, if they did.
    fn synchronise(&mut self, troth: &mut dyn Engine) -> Option<String> {
        let mut difference = None;
        for table in TABLES {
            let all = format!("SELECT * FROM {table} ORDER BY id");
            let ours = troth.run(&all.as_str().into()).expect("a whole table can be read").rows;
            let theirs = self.postgres.ask(&all).rows;
            if ours == theirs {
                continue;
            }
            self.postgres.ask(&format!("DELETE FROM {table}"));
            for row in &ours {
                let marks = Vec::from_iter((1..=row.len()).map(|n| format!("${n}"))).join(", ");
                let parameters = row.iter().map(|value| (0, value.clone())).collect();
                let insert = Statement { text: format!("INSERT INTO {table} VALUES ({marks})"), parameters };
                // A row that PostgreSQL refuses shows as a difference after the next write.
                let _ = self.postgres.run(&insert);
            }
            difference = Some(format!("Troth leaves {ours:?}\n  PostgreSQL leaves {theirs:?}"));
        }
        difference
    }
}

fn compare(mut ours: Answer, mut theirs: Answer, shape: &Shape) -> Verdict {
    // Troth reports labels and VARCHAR as text.
    for (_, kind) in ours
        .columns
        .iter_mut()
        .chain(&mut theirs.columns)
        .filter(|(_, kind)| *kind == oid::VARCHAR || *kind >= oid::FIRST_USER)
    {
        *kind = oid::TEXT;
    }
    // Troth shows a floating-point number as a decimal, and those have only one zero.
    let values = theirs.rows.iter_mut().flat_map(|row| row.iter_mut().zip(&theirs.columns));
    for (zero, _) in values.filter(|(value, (_, kind))| *kind == oid::FLOAT8 && value.as_deref() == Some("-0")) {
        *zero = Some("0".into());
    }
    let is_same = |ours: &mut Answer, theirs: &mut Answer| {
        if !matches!(shape, Shape::Query { is_ordered: true, .. }) {
            ours.rows.sort();
            theirs.rows.sort();
        }
        ours == theirs
    };
    // Of equal numbers, such as 1.0 and 1.00, PostgreSQL shows whichever its plan meets first or last.
    let may_choose = matches!(shape, Shape::Query { chooses_among_equals: true, .. });
    if is_same(&mut ours, &mut theirs) || (may_choose && is_same(&mut trimmed(&ours), &mut trimmed(&theirs))) {
        Verdict::BothAnswered { rows: ours.rows.len() }
    } else {
        Verdict::Differs(format!("Troth gives {ours:?}\n  PostgreSQL gives {theirs:?}"))
    }
}

/// Drops the zeros at the end of each decimal number.
fn trimmed(answer: &Answer) -> Answer {
    let mut answer = answer.clone();
    let values = answer.rows.iter_mut().flat_map(|row| row.iter_mut().zip(&answer.columns));
    for number in values.filter(|(_, (_, kind))| *kind == oid::NUMERIC).filter_map(|(value, _)| value.as_mut()) {
        if number.contains('.') {
            *number = number.trim_end_matches('0').trim_end_matches('.').into();
        }
    }
    answer
}

impl Failure {
    pub fn of(message: impl Display) -> Self {
        Self { code: String::new(), message: message.to_string() }
    }
}

impl From<&str> for Statement {
    fn from(text: &str) -> Self {
        Self { text: text.into(), parameters: Vec::new() }
    }
}
