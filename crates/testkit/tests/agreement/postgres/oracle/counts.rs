//! How the statements ended. A Troth that refused everything would never differ, so the shares are checked too.

use super::{Failure, Statement};
use std::{cmp::Reverse, collections::BTreeMap};

pub enum Verdict {
    BothAnswered {
        rows: usize,
    },
    BothRefused(Failure),
    OnlyTrothRefused(Failure),
    /// By the extension of this name.
    OnlyPostgresRefused(&'static str),
    Differs(String),
}

#[derive(Default)]
pub struct Counts {
    statements: usize,
    both_answered: usize,
    with_rows: usize,
    /// By PostgreSQL's SQLSTATE.
    both_refused: BTreeMap<String, usize>,
    /// By the plain words of Troth's message.
    only_troth_refused: BTreeMap<String, usize>,
    only_postgres_refused: BTreeMap<&'static str, usize>,
    differences: Vec<String>,
}

impl Counts {
    pub fn add(&mut self, seed: u64, statement: &Statement, verdict: Verdict) {
        self.statements += 1;
        match verdict {
            Verdict::BothAnswered { rows } => {
                self.both_answered += 1;
                self.with_rows += usize::from(rows > 0);
            }
            Verdict::BothRefused(failure) => *self.both_refused.entry(failure.code).or_default() += 1,
            Verdict::OnlyTrothRefused(Failure { message, .. }) => {
                let words = message.split(' ').filter(|word| word.chars().all(char::is_alphabetic)).take(9);
                *self.only_troth_refused.entry(Vec::from_iter(words).join(" ")).or_default() += 1;
            }
            Verdict::OnlyPostgresRefused(extension) => *self.only_postgres_refused.entry(extension).or_default() += 1,
            Verdict::Differs(how) => self.differences.push(format!("seed {seed}: {statement:?}\n  {how:.1500}")),
        }
    }

    pub fn assert_agreement(mut self) {
        let both_refused: usize = self.both_refused.values().sum();
        let only_troth: usize = self.only_troth_refused.values().sum();
        let only_postgres: usize = self.only_postgres_refused.values().sum();
        let mut reasons = Vec::from_iter(&self.only_troth_refused);
        reasons.sort_by_key(|(_, count)| Reverse(**count));
        reasons.truncate(12);
        println!("{} statements, {} differences", self.statements, self.differences.len());
        println!("both answered: {}, of which {} with rows", self.both_answered, self.with_rows);
        println!("both refused: {both_refused}, with {:?}", self.both_refused);
        println!("only Troth refused: {only_troth}, mostly {reasons:?}");
        println!("only PostgreSQL refused: {only_postgres}, by the extensions {:?}", self.only_postgres_refused);

        self.differences.sort_by_key(String::len);
        self.differences.truncate(30);
        assert!(self.differences.is_empty(), "the shortest differences:\n{}", self.differences.join("\n"));
        let percent = |count: usize| 100 * count / self.statements;
        assert!(percent(self.with_rows) >= 25, "too few statements gave rows");
        assert!(percent(both_refused) >= 10, "too few statements were wrong");
        assert!(percent(only_troth) < 10, "Troth refuses too much that PostgreSQL answers");
        assert!(percent(only_postgres) < 5, "Troth answers too much that PostgreSQL refuses");
    }
}
