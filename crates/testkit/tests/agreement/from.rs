//! A random FROM clause: one to three tables, at one moment.

use crate::{
    coverage::Feature,
    dialects::{Sql, both},
    expression::{Author, Like, Term},
    mirror::{self, Mirror},
    schema::Table,
    values::Kind,
};
use troth_testkit::TestChain;

/// A join on very many equal values has millions of rows, too many to compare. Phones with little memory stand in for that.
const JOINED_ROWS_MAX: i64 = 6000;

pub struct Sources<'a> {
    pub sql: Sql,
    /// SQLite's `WITH`, which makes each table as it was at that height.
    pub with: String,
    pub height: i64,
    /// What `*` stands for, unless a table of the network's own is among them.
    pub star: Option<Vec<Term<'a>>>,
    /// For each table, its columns and perhaps the hidden ones.
    pub columns: Vec<Vec<Term<'a>>>,
}

impl<'a> Author<'a> {
    pub fn sources(&self, tables: &'a [Table], mirror: &Mirror) -> Sources<'a> {
        let dice = self.dice;
        let count = dice.pick(&[1, 1, 1, 1, 1, 1, 2, 2, 2, 3]);
        let (height, as_of) = self.moment();
        let sources = loop {
            let (sql, with, star, columns) = (Sql::default(), String::new(), Some(Vec::new()), Vec::new());
            let mut sources = Sources { sql, with, height, star, columns };
            let mut aliases = ["a", "b", "c"][..count].iter();
            if aliases.all(|alias| self.add(&mut sources, alias, count > 1, &as_of, tables, mirror)) {
                break sources;
            }
        };
        let text = &sources.sql.troth;
        self.used.note_if(count == 2, Feature::JoinOfTwo);
        self.used.note_if(count == 3, Feature::JoinOfThree);
        self.used.note_if(text.contains("LEFT JOIN"), Feature::LeftJoin);
        self.used.note_if(text.contains("troth_receipts"), Feature::JoinToReceipts);
        self.used.note_if(text.contains("SYSTEM_TIME ALL"), Feature::EveryVersion);
        self.used.note_if(text.contains("AS OF HEIGHT"), Feature::AsOfHeight);
        self.used.note_if(text.contains("AS OF") && !text.contains("AS OF HEIGHT"), Feature::AsOfTime);
        sources
    }

    fn moment(&self) -> (i64, String) {
        let blocks_a_second = (1000 / TestChain::BLOCK_INTERVAL.as_millis()) as i64;
        match self.dice.below(100) {
            0..25 => {
                let height = self.dice.within(0..=self.height);
                (height, format!(" AS OF HEIGHT {}", self.given(Kind::Integer, &height.into()).troth))
            }
            25..35 if self.height >= blocks_a_second => {
                let seconds = self.dice.within(0..=self.height / blocks_a_second - 1);
                let time = self.given(Kind::Time, &(TestChain::FOUNDED.int() / 1000 + seconds).into());
                ((seconds + 1) * blocks_a_second - 1, format!(" FOR SYSTEM_TIME AS OF {}", time.troth))
            }
            _ => (self.height, String::new()),
        }
    }

    /// Returns false if the table has nothing to be joined on, or the join would be too large.
    fn add(
        &self,
        sources: &mut Sources<'a>,
        alias: &str,
        qualifies: bool,
        as_of: &str,
        tables: &'a [Table],
        mirror: &Mirror,
    ) -> bool {
        let (dice, earlier) = (self.dice, sources.columns.concat());
        let qualifier = if qualifies { format!("{alias}.") } else { String::new() };
        let version = |name| Term { sql: both!("{qualifier}{name}"), kind: Kind::Integer, like: Like::Version };
        let (troth, rows, columns) = if !earlier.is_empty() && dice.percent(8) {
            sources.star = None;
            let member = Term { sql: both!("{qualifier}member"), kind: Kind::Integer, like: Like::UpTo(3) };
            (format!("troth_receipts{as_of}"), mirror::receipts_at(sources.height), vec![version("_since"), member])
        } else {
            let table = &tables[dice.below(tables.len())];
            // An AS OF holds for the whole query, so only the first table has to say it.
            let every_version = (as_of.is_empty() || !earlier.is_empty()) && dice.percent(15);
            let mut columns = self.columns(table, &qualifier);
            sources.star.iter_mut().for_each(|star| star.extend(columns.clone()));
            columns.extend(
                dice.maybe(if every_version { 90 } else { 15 }, || ["_since", "_until"].map(version))
                    .into_iter()
                    .flatten(),
            );
            let when = if every_version { " FOR SYSTEM_TIME ALL" } else { as_of };
            (format!("{}{when}", table.name), mirror::rows_at(table, sources.height, every_version), columns)
        };
        sources.with += &format!("{} {alias} AS MATERIALIZED ({rows})", if earlier.is_empty() { "WITH" } else { "," });
        let source = Sql { troth: format!("{troth} {alias}"), sqlite: alias.into() };
        sources.columns.push(columns.clone());
        if earlier.is_empty() {
            sources.sql = source;
            return true;
        }

        let mut on = self.keys(&earlier, &columns, tables);
        let Some(Sql { sqlite: key, .. }) = on.first() else { return false };
        let (with, so_far, partner) = (&sources.with, &sources.sql.sqlite, &key[..1]);
        let is_small = |from: &str| {
            let pairs = format!("SELECT 1 FROM {from} JOIN {alias} ON {key} LIMIT {JOINED_ROWS_MAX}");
            mirror.number(&format!("{with} SELECT count(*) FROM ({pairs})")) < JOINED_ROWS_MAX
        };
        // The planner may start from either end.
        if !is_small(so_far) || !is_small(partner) {
            return false;
        }
        on.extend(dice.maybe(25, || self.condition(&dice.pick(&[columns.clone(), sources.columns.concat()]), 1)));
        let join = dice.pick(&["JOIN", "INNER JOIN", "LEFT JOIN", "LEFT JOIN"]);
        sources.sql = both!("{} {join} {} ON {}", sources.sql, source, Sql::join(on, " AND "));
        true
    }

    /// Pairs of equal columns, most often such as have values in common.
    fn keys(&self, earlier: &[Term], own: &[Term], tables: &[Table]) -> Vec<Sql> {
        let refers = |(child, n): (&Table, usize), (parent, m): (&Table, usize)| {
            child.foreign_key.as_ref().is_some_and(|(columns, to)| {
                tables[*to].name == parent.name && columns.iter().zip(&parent.primary_key).any(|pair| pair == (&n, &m))
            })
        };
        let is_promising = |(a, b): &(&Term, &Term)| match (a.like, b.like) {
            (Like::Column(one, n), Like::Column(other, m)) => {
                (one.name == other.name && n == m) || refers((one, n), (other, m)) || refers((other, m), (one, n))
            }
            (Like::Version, Like::Version) => true,
            _ => false,
        };
        let pairs = earlier.iter().flat_map(|a| own.iter().map(move |b| (a, b))).filter(|(a, b)| a.kind == b.kind);
        let (takes_any, most) = (self.dice.percent(30), self.dice.pick(&[1, 2, 2]));
        let keys = self.dice.some_of(most..=most, pairs.filter(|pair| takes_any || is_promising(pair)));
        keys.into_iter().map(|(a, b)| both!("{} = {}", a.sql, b.sql)).collect()
    }
}
