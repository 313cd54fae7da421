//! Random values and conditions, well typed in both dialects.

use crate::{
    coverage::{Coverage, Feature},
    dialects::{Sql, both},
    dice::Dice,
    schema::Table,
    values::Kind,
};
use rusqlite::types::Value;
use std::cell::RefCell;
use troth_model::{Datum, time};

pub const PERIODS: [&str; 6] = ["hour", "day", "week", "month", "quarter", "year"];

/// Writes one query, transaction or schema.
pub struct Author<'a> {
    pub dice: &'a Dice,
    pub height: i64,
    /// Otherwise servers work it out, which rules out CASE, coalesce and parameters.
    pub is_query: bool,
    pub parameters: RefCell<Vec<Datum>>,
    pub used: Coverage,
}

#[derive(Clone)]
pub struct Term<'a> {
    pub sql: Sql,
    pub kind: Kind,
    pub like: Like<'a>,
}

/// What a term is worth comparing with.
#[derive(Clone, Copy)]
pub enum Like<'a> {
    Column(&'a Table, usize),
    Period(&'static str, &'a Table, usize),
    Version,
    /// A count, a height or a truth.
    UpTo(i64),
}

impl<'a> Author<'a> {
    pub fn new(dice: &'a Dice, height: i64, is_query: bool) -> Self {
        Self { dice, height, is_query, parameters: RefCell::default(), used: Coverage::default() }
    }

    /// `qualifier` is empty, or such as `a.`.
    pub fn columns(&self, table: &'a Table, qualifier: &str) -> Vec<Term<'a>> {
        let term = |n: usize| {
            let (name, kind) = (&table.columns[n].name, table.columns[n].domain.kind);
            Term { sql: both!("{qualifier}{name}"), kind, like: Like::Column(table, n) }
        };
        (0..table.columns.len()).map(term).collect()
    }

    /// Mostly a plain column, since those are what summaries prune and total.
    pub fn term(&self, columns: &[Term<'a>]) -> Term<'a> {
        let (dice, column) = (self.dice, self.dice.pick(columns));
        let Term { sql, kind, like } = column.clone();
        let operand = || self.partner(&column, columns, 50);
        match (kind, like, dice.below(100)) {
            (Kind::Time, _, 0..40) => self.period(&column),
            (_, Like::Version, 0..50) => {
                let (troth, sqlite) = (format!("height({})", sql.troth), format!("({} >> 16)", sql.sqlite));
                Term { sql: Sql { troth, sqlite }, kind, like: Like::UpTo(self.height) }
            }
            (Kind::Integer, _, 0..8) => {
                Term { sql: self.widened(sql).exactly(dice.pick(&['+', '-']), operand()), kind: Kind::Wide, like }
            }
            (Kind::Integer, _, 8..11) => {
                let factor = dice.pick(&[-1, 0, 3, 1_000_000]);
                Term { sql: self.widened(sql).exactly('*', both!("{factor}")), kind: Kind::Wide, like }
            }
            (Kind::Integer, _, 11..16) => {
                let (operator, by) = (dice.pick(&['/', '%']), dice.pick(&[2, 3, -7, 1000]));
                Term { sql: both!("({} {operator} {by})", sql), kind, like: Like::UpTo(3) }
            }
            (.., 90..93) if self.is_query => Term { sql: both!("coalesce({}, {})", sql, operand()), kind, like },
            (.., 93..96) if self.is_query => {
                let otherwise = Sql::clause("ELSE", dice.maybe(60, operand));
                Term {
                    sql: both!("CASE WHEN {} THEN {}{} END", self.condition(columns, 0), sql, otherwise),
                    kind,
                    like,
                }
            }
            (.., 96..98) if self.is_query => {
                Term { sql: both!("({})", self.condition(columns, 0)), kind: Kind::Boolean, like: Like::UpTo(1) }
            }
            _ => column,
        }
    }

    /// BIGINT's arithmetic overflows, which PostgreSQL is the oracle for. NUMERIC's is exact.
    fn widened(&self, number: Sql) -> Sql {
        if self.is_query { Sql { troth: format!("{}::numeric", number.troth), ..number } } else { number }
    }

    pub fn period(&self, time: &Term<'a>) -> Term<'a> {
        let (Like::Column(table, n), period) = (time.like, self.dice.pick(&PERIODS)) else { unreachable!("a column") };
        self.used.note(Feature::Period);
        let sql = time.sql.clone().start_of(period, self.dice.percent(30));
        Term { sql, kind: Kind::Time, like: Like::Period(period, table, n) }
    }

    pub fn condition(&self, columns: &[Term<'a>], depth: usize) -> Sql {
        self.logic(depth, &|| {
            let term = self.term(columns);
            let is_column = columns.iter().any(|column| column.sql == term.sql);
            let test = self.test(&term, columns, is_column || self.is_query);
            if term.kind == Kind::Wide && !self.is_query { test.unless_overflow_of(&term.sql) } else { test }
        })
    }

    pub fn logic(&self, depth: usize, test: &dyn Fn() -> Sql) -> Sql {
        let parts = || self.dice.several(2..=3, || self.logic(depth - 1, test));
        let joined = |word| match self.is_query {
            true => Sql::join(parts(), &format!(" {word} ")),
            false => Sql::strictly_joined(parts(), word),
        };
        match self.dice.below(100) {
            0..25 if depth > 0 => both!("({})", joined("AND")),
            25..50 if depth > 0 => both!("({})", joined("OR")),
            50..62 if self.is_query => both!("NOT ({})", self.logic(depth, test)),
            50..62 => {
                let inner = self.logic(depth, test);
                Sql { troth: format!("NOT ({})", inner.troth), ..inner.through("strict_not") }
            }
            _ => test(),
        }
    }

    /// One comparison of `term` with constants, or with one of `others`.
    pub fn test(&self, term: &Term<'a>, others: &[Term<'a>], may_be_tested_for_null: bool) -> Sql {
        let (dice, sql) = (self.dice, &term.sql);
        let not = if dice.percent(25) { " NOT" } else { "" };
        match (term.kind, dice.below(100)) {
            (_, 0..12) if may_be_tested_for_null => both!("{} IS{not} NULL", sql),
            (Kind::Text, 12..45) => self.like(term, not),
            (Kind::Boolean, 12..45) => sql.clone(),
            (_, 45..57) => both!("{}{not} BETWEEN {} AND {}", sql, self.constant(term), self.partner(term, others, 10)),
            (_, 57..72) => {
                let list = dice.several(1..=dice.pick(&[3, 3, 12]), || self.partner(term, others, 2));
                both!("{}{not} IN ({})", sql, Sql::join(list, ", "))
            }
            _ => {
                let comparison = dice.pick(&["=", "=", "<>", "<", "<=", ">", ">="]);
                let sides = dice.some_of(2..=2, [sql.clone(), self.partner(term, others, 12)]);
                both!("{} {comparison} {}", sides[0], sides[1])
            }
        }
    }

    fn like(&self, term: &Term, not: &str) -> Sql {
        self.used.note(Feature::Like);
        let dice = self.dice;
        let text = if let Value::Text(text) = self.value_like(term) { text } else { String::new() };
        let (escape, length) = (dice.pick(&['\\', '\\', '!']), text.chars().count().min(80));
        let mut parts: Vec<_> = text
            .chars()
            .take(length - dice.below(length.min(3) + 1))
            .map(
                |letter| if ['%', '_', escape].contains(&letter) { format!("{escape}{letter}") } else { letter.into() },
            )
            .collect();
        if dice.percent(40) {
            let from = dice.below(parts.len() + 1);
            let to = (from + dice.pick(&[1, 1, 80])).min(parts.len());
            parts.splice(from..to, [dice.pick(&["%", "_"]).to_owned()]);
        }
        let pattern = self.given(Kind::Text, &(parts.concat() + dice.pick(&["%", "%", "%", "", "_"])).into());
        // Troth escapes with a backslash unless told otherwise, and SQLite with nothing.
        let sqlite = format!(" ESCAPE '{escape}'");
        let troth = if escape == '\\' { String::new() } else { sqlite.clone() };
        both!("{}{not} LIKE {}{}", term.sql, pattern, Sql { troth, sqlite })
    }

    /// With that `chance`, one of `others` that is of the same kind as `term`. Otherwise a constant.
    pub fn partner(&self, term: &Term, others: &[Term], chance: usize) -> Sql {
        let other = self.dice.some_of(1..=1, others.iter().filter(|other| other.kind == term.kind)).pop();
        other.filter(|_| self.dice.percent(chance)).map_or_else(|| self.constant(term), |other| other.sql.clone())
    }

    pub fn constant(&self, term: &Term) -> Sql {
        let (dice, value) = (self.dice, self.value_like(term));
        match (term.kind, term.like, &value) {
            (Kind::Wide | Kind::Mean, _, Value::Integer(n)) if self.is_query && dice.percent(15) => {
                let wide = i128::from(*n) * 3;
                Sql { troth: wide.to_string(), sqlite: format!("'{wide}'") }.exact()
            }
            (Kind::Wide | Kind::Mean, ..) => self.given(Kind::Integer, &value).exact(),
            // Troth takes a period compared with a number like 2026 for a mistake.
            (_, Like::Period(period, ..), _) if dice.percent(70) || matches!(value, Value::Integer(1..3600)) => {
                self.given(Kind::Time, &value).start_of(period, false)
            }
            _ => self.given(term.kind, &value),
        }
    }

    fn value_like(&self, term: &Term) -> Value {
        let dice = self.dice;
        let value = match term.like {
            _ if dice.percent(3) => Value::Null,
            Like::UpTo(most) => Value::Integer(dice.within(0..=most)),
            Like::Version => Value::Integer(dice.within(0..=self.height) << 16 | dice.within(0..=1)),
            Like::Column(table, n) | Like::Period(_, table, n) => match table.known_row(dice) {
                Some(row) if row[n] != Value::Null && dice.percent(80) => row[n].clone(),
                _ => table.columns[n].domain.draw(dice),
            },
        };
        match (term.kind, value) {
            (Kind::Integer, Value::Integer(n)) if dice.percent(15) => n.saturating_add(dice.within(-1..=1)).into(),
            (Kind::Time, Value::Integer(n)) if dice.percent(15) => (n - 1).max(*time::SECONDS.start()).into(),
            (_, value) => value,
        }
    }

    /// As a literal, or as a bound parameter.
    pub fn given(&self, kind: Kind, value: &Value) -> Sql {
        let literal = kind.literal(value);
        if !self.is_query || self.dice.percent(80) {
            return literal;
        }
        self.used.note(Feature::Parameter);
        self.parameters.borrow_mut().push(kind.datum(value));
        Sql { troth: format!("${}", self.parameters.borrow().len()), ..literal }
    }
}
