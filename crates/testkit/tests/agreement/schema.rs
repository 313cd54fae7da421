//! Random tables, with random keys, indexes and constraints.

use crate::{
    dialects::{Sql, both},
    dice::Dice,
    expression::{Author, PERIODS},
    values::{Domain, Kind, LABELS, Spread},
};
use rusqlite::types::Value;
use troth_model::time;

pub struct Table {
    pub name: String,
    pub columns: Vec<Column>,
    pub primary_key: Vec<usize>,
    /// Some columns, and the number of the table whose primary key they hold.
    pub foreign_key: Option<(Vec<usize>, usize)>,
    /// Rows that it has held, or was offered. Conditions and new rows borrow their values, and so hit something.
    pub known: Vec<Vec<Value>>,
    /// The conditions of its partial indexes. Queries borrow them, and so can use those indexes.
    pub index_conditions: Vec<Sql>,
}

#[derive(Clone)]
pub struct Column {
    pub name: String,
    pub domain: Domain,
    /// How many rows in a hundred are NULL. `None` if none may be.
    pub nulls: Option<usize>,
    pub chars_max: Option<usize>,
    pub default: Value,
}

pub fn tables(dice: &Dice) -> Vec<Table> {
    let mut tables = Vec::new();
    for _ in 0..dice.within(1..=3) {
        tables.push(Table::new(dice, &tables));
    }
    tables
}

pub fn definitions(author: &Author, tables: &[Table]) -> Sql {
    let labels = Sql::join(LABELS.map(|label| Kind::Text.literal(&label.to_owned().into())), ", ").troth;
    let labels = Sql { troth: format!("CREATE TYPE label AS ENUM ({labels});"), sqlite: String::new() };
    Sql::join([labels].into_iter().chain(tables.iter().map(|table| table.definition(author, tables))), "\n")
}

impl Table {
    fn new(dice: &Dice, earlier: &[Table]) -> Self {
        // One column has values enough to tell thousands of rows apart.
        let varied = dice.pick(&[Kind::Integer, Kind::Integer, Kind::Integer, Kind::Text, Kind::Time, Kind::Bytes]);
        let mut columns = vec![Column::new(dice, varied, dice.pick(&[Spread::Many, Spread::Many, Spread::Wild]))];
        columns.extend(dice.several(1..=6, || {
            let kind = dice.pick(&[dice.pick(&Kind::OF_COLUMNS), dice.pick(&[Kind::Integer, Kind::Time, Kind::Text])]);
            let kind = if dice.percent(20) { Kind::Integer } else { kind };
            Column::new(dice, kind, dice.pick(&[Spread::NearlyAllEqual, Spread::Few, Spread::Many, Spread::Wild]))
        }));
        let others = dice.some_of(0..=dice.pick(&[0, 2]), 1..columns.len());
        let primary_key = dice.some_of(3..=3, others.into_iter().chain([0]));
        for &n in &primary_key {
            (columns[n].nulls, columns[n].domain.is_short, columns[n].default) = (None, true, Value::Null);
        }

        let foreign_key = dice.maybe(45, || {
            let parent = dice.below(earlier.len() + 1);
            let (key, theirs) = earlier.get(parent).map_or((&primary_key, &columns), |t| (&t.primary_key, &t.columns));
            let nulls = (parent == earlier.len() || dice.percent(50)).then_some(15);
            let own: Vec<_> = key.iter().map(|&n| Column { nulls, ..theirs[n].clone() }).collect();
            let first = columns.len();
            columns.extend(own);
            ((first..columns.len()).collect(), parent)
        });
        columns.iter_mut().enumerate().for_each(|(n, column)| column.name = format!("c{n}"));
        let (name, known) = (format!("t{}", earlier.len()), Vec::new());
        let table = Self { name, columns, primary_key, foreign_key, known, index_conditions: Vec::new() };
        Self { index_conditions: dice.several(0..=2, || table.index_condition(dice)), ..table }
    }

    /// One that is within the limit on its size, towards which all that follows a `%` counts fourfold.
    fn index_condition(&self, dice: &Dice) -> Sql {
        let author = Author::new(dice, 0, false);
        let columns = author.columns(self, "");
        let conditions =
            std::iter::repeat_with(|| author.logic(1, &|| author.test(&dice.pick(&columns), &columns, true)));
        let is_small =
            |sql: &Sql| sql.troth.len() < 100 && sql.troth.split('%').skip(1).all(|rest| rest.starts_with('\''));
        conditions.into_iter().find(is_small).expect("they never run out")
    }

    /// It may well break a rule.
    pub fn new_row(&self, dice: &Dice, tables: &[Table]) -> Vec<Value> {
        let mut row: Vec<_> = self.columns.iter().map(|column| column.draw(dice)).collect();
        if let Some((own, parent)) = &self.foreign_key
            && let Some(parent_row) = tables[*parent].known_row(dice)
        {
            for (&own, &theirs) in own.iter().zip(&tables[*parent].primary_key) {
                if row[own] != Value::Null {
                    row[own] = parent_row[theirs].clone();
                }
            }
        }
        row
    }

    pub fn known_row(&self, dice: &Dice) -> Option<&Vec<Value>> {
        self.known.get(dice.below(self.known.len().max(1)))
    }

    pub fn names(&self, columns: impl IntoIterator<Item = usize>) -> String {
        columns.into_iter().map(|n| self.columns[n].name.as_str()).collect::<Vec<_>>().join(", ")
    }

    pub fn all_names(&self) -> String {
        self.names(0..self.columns.len())
    }

    fn definition(&self, author: &Author, tables: &[Table]) -> Sql {
        let (dice, name, key) = (author.dice, &self.name, self.names(self.primary_key.clone()));
        let mut parts: Vec<_> = self.columns.iter().map(Column::definition).collect();
        parts.push(Sql {
            troth: format!("PRIMARY KEY ({key}){}", self.include(dice)),
            sqlite: format!("_since INTEGER DEFAULT 0, PRIMARY KEY ({key})"),
        });
        parts.extend(dice.maybe(25, || {
            let columns = self.names(dice.some_of(1..=3, 0..self.columns.len()));
            both!("UNIQUE ({columns})")
        }));
        parts.extend(dice.maybe(35, || {
            let columns = author.columns(self, "");
            let parts = vec![author.condition(&columns, 1), author.condition(&columns, 1)];
            both!("CHECK ({})", Sql::strictly_joined(parts, "OR").through("meets"))
        }));
        parts.extend(self.foreign_key.iter().map(|(own, parent)| {
            let (own, parent) = (self.names(own.clone()), &tables[*parent].name);
            both!("FOREIGN KEY ({own}) REFERENCES {parent}")
        }));
        let Sql { troth, sqlite } = both!("CREATE TABLE {name} ({})", Sql::join(parts, ", "));
        let mut indexes = dice.several(0..=3, || self.index(dice, "")).concat();
        indexes.extend(self.index_conditions.iter().map(|sql| self.index(dice, &format!(" WHERE {}", sql.troth))));
        Sql { troth: format!("{troth};{indexes}"), sqlite: format!("{sqlite} STRICT, WITHOUT ROWID;") }
    }

    /// SQLite gets none of these: they may change the cost of an answer, and nothing else.
    fn index(&self, dice: &Dice, condition: &str) -> String {
        let term = |column: &Column| match column.domain.kind {
            Kind::Time if dice.percent(50) => format!("{}({})", dice.pick(&PERIODS), column.name),
            Kind::Integer if dice.percent(40) => format!("magnitude({})", column.name),
            _ => column.name.clone(),
        };
        let numbers = self.columns.iter().filter(|column| !matches!(column.domain.kind, Kind::Text | Kind::Bytes));
        let key = dice.several(1..=3, || match dice.some_of(2..=2, numbers.clone())[..] {
            [first, second] if dice.percent(25) => format!("interleave({}, {})", term(first), term(second)),
            _ => term(&dice.pick(&self.columns)),
        });
        format!("\nCREATE INDEX ON {} ({}){}{condition};", self.name, key.join(", "), self.include(dice))
    }

    fn include(&self, dice: &Dice) -> String {
        let columns = || self.names(dice.some_of(1..=6, 0..self.columns.len()));
        dice.maybe(50, || format!(" INCLUDE ({})", columns())).unwrap_or_default()
    }
}

impl Column {
    fn new(dice: &Dice, kind: Kind, spread: Spread) -> Self {
        let domain = Domain { kind, spread, stem: dice.pick(&[0, 0, 0, 7, 62, 70]), is_short: false };
        let chars_max = dice.maybe(20, || domain.stem + 5).filter(|_| kind == Kind::Text);
        let nulls = dice.maybe(60, || dice.pick(&[0, 3, 25, 25, 95]));
        let mut column = Self { name: String::new(), domain, nulls, chars_max, default: Value::Null };
        column.default = dice.maybe(30, || column.draw(dice)).filter(|value| column.admits(value)).into();
        column
    }

    pub fn draw(&self, dice: &Dice) -> Value {
        if dice.percent(self.nulls.unwrap_or(0)) { Value::Null } else { self.domain.draw(dice) }
    }

    pub fn admits(&self, value: &Value) -> bool {
        match value {
            Value::Null => self.nulls.is_some(),
            Value::Text(text) => self.chars_max.is_none_or(|most| text.chars().count() <= most),
            _ => true,
        }
    }

    fn definition(&self) -> Sql {
        let (name, kind, (first, last)) = (&self.name, self.domain.kind, time::SECONDS.into_inner());
        let (troth, sqlite) = match (kind, self.chars_max) {
            (_, Some(most)) => (format!("VARCHAR({most})"), format!("TEXT CHECK (length({name}) <= {most})")),
            (Kind::Text, _) => ("TEXT".into(), "TEXT".into()),
            (Kind::Bytes, _) => ("BYTEA".into(), "BLOB".into()),
            (Kind::Time, _) => ("TIMESTAMPTZ(0)".into(), format!("INT CHECK ({name} BETWEEN {first} AND {last})")),
            (Kind::Boolean, _) => ("BOOLEAN".into(), "INT".into()),
            (Kind::Label, _) => ("label".into(), "INT".into()),
            _ => ("BIGINT".into(), "INT".into()),
        };
        let not_null = if self.nulls.is_some() { "" } else { " NOT NULL" };
        let default = (self.default != Value::Null).then(|| kind.literal(&self.default));
        both!("{name} {}{not_null}{}", Sql { troth, sqlite }, Sql::clause("DEFAULT", default))
    }
}
