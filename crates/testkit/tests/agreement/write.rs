//! A random INSERT, UPDATE or DELETE. Many break a rule.

use crate::{
    dialects::{Sql, both},
    expression::{Author, Like, Term},
    schema::Table,
    values::Kind,
};
use rusqlite::types::Value;

impl<'a> Author<'a> {
    /// Also returns the rows that it offers to the table.
    pub fn write(&self, table: &'a Table, tables: &[Table]) -> (Sql, Vec<Vec<Value>>) {
        let name = &table.name;
        match self.dice.below(100) {
            0..45 => self.insert(table, tables),
            45..83 => (self.update(table), Vec::new()),
            _ => (both!("DELETE FROM {name}{}", self.filter(table, 85)), Vec::new()),
        }
    }

    fn insert(&self, table: &Table, tables: &[Table]) -> (Sql, Vec<Vec<Value>>) {
        let dice = self.dice;
        let fits = |row: &Vec<Value>| table.columns.iter().zip(row).all(|(column, value)| column.admits(value));
        let new_row = || std::iter::repeat_with(|| table.new_row(dice, tables)).find(fits).expect("it never ends");
        let mut rows = dice.several(1..=dice.pick(&[1, 3, 3, 25]), new_row);
        // This brings back a deleted row, or repeats a key.
        rows.extend(table.known_row(dice).filter(|_| dice.percent(15)).cloned());

        let is_given = |&n: &usize| !table.columns[n].admits(&table.columns[n].default) || dice.percent(85);
        let given = dice.some_of(99..=99, (0..table.columns.len()).filter(is_given));
        let values = |row: &Vec<Value>| {
            both!("({}", Sql::join(given.iter().map(|&n| table.columns[n].domain.kind.literal(&row[n])), ", "))
        };
        let (name, names) = (&table.name, table.names(given.clone()));
        let since = |troth: &str, sqlite: &str| Sql { troth: troth.into(), sqlite: sqlite.into() };
        let list = Sql::join(rows.iter().map(|row| both!("{}{})", values(row), since("", ", version()"))), ", ");
        (both!("INSERT INTO {name} ({names}{}) VALUES {}", since("", ", _since"), list), rows)
    }

    /// SQLite checks keys after each row, so there `SET id = id + 1` may collide with itself. The standard checks after
    /// the statement, as Troth does. So SQLite takes all the old rows out before it puts the new ones in.
    fn update(&self, table: &'a Table) -> Sql {
        let (name, filter) = (&table.name, self.filter(table, 55));
        let mut new: Vec<_> = table.columns.iter().map(|column| column.name.clone()).collect();
        let mut set = Vec::new();
        for n in self.dice.some_of(1..=2, 0..table.columns.len()) {
            let Sql { troth, sqlite } = self.new_value(table, n);
            set.push(format!("{} = {troth}", table.columns[n].name));
            new[n] = sqlite;
        }
        let (Sql { troth, sqlite }, set, new) = (filter, set.join(", "), new.join(", "));
        Sql {
            troth: format!("UPDATE {name} SET {set}{troth}"),
            sqlite: format!(
                "CREATE TEMP TABLE updated AS SELECT {new}, version() FROM {name}{sqlite}; DELETE FROM {name}{sqlite}; \
                 INSERT INTO {name} SELECT * FROM updated; DROP TABLE updated"
            ),
        }
    }

    fn new_value(&self, table: &'a Table, n: usize) -> Sql {
        let (dice, column, columns) = (self.dice, &table.columns[n], self.columns(table, ""));
        let Term { sql, kind, .. } = columns[n].clone();
        let narrow = |wide: Sql| Sql { sqlite: format!("narrow({})", wide.sqlite), ..wide };
        let (step, like_it) = (dice.pick(&[1, -1, 2, 86_400]), columns.iter().filter(|other| other.kind == kind));
        match (kind, dice.below(100)) {
            (Kind::Integer, 0..15) => {
                narrow(sql.exactly(dice.pick(&['-', '*']), self.partner(&columns[n], &columns, 100)))
            }
            (Kind::Integer | Kind::Time, 0..45) => narrow(sql.exactly('+', both!("{step}"))),
            (Kind::Boolean, 0..45) => both!("NOT {}", sql),
            (_, 45..60) if !column.domain.is_short => dice.pick(&Vec::from_iter(like_it)).sql.clone(),
            (_, 60..65) if column.admits(&column.default) => {
                Sql { troth: "DEFAULT".into(), ..kind.literal(&column.default) }
            }
            _ => {
                let value =
                    table.known_row(dice).filter(|_| dice.percent(40)).map_or(column.draw(dice), |row| row[n].clone());
                if column.admits(&value) { kind.literal(&value) } else { sql }
            }
        }
    }

    /// With that `chance` it is about one known row, so that tables do not soon end up empty or all alike.
    fn filter(&self, table: &'a Table, chance: usize) -> Sql {
        let (dice, mut columns) = (self.dice, self.columns(table, ""));
        if let Some(row) = table.known_row(dice).filter(|_| dice.percent(chance)) {
            let equal = |&n: &usize| both!("{} = {}", columns[n].sql, columns[n].kind.literal(&row[n]));
            return both!(" WHERE {}", Sql::join(table.primary_key.iter().map(equal), " AND "));
        }
        columns.push(Term { sql: both!("_since"), kind: Kind::Integer, like: Like::Version });
        let conditions = dice.several(dice.percent(95).into()..=3, || self.condition(&columns, 1));
        Sql::clause(
            "WHERE",
            (!conditions.is_empty()).then(|| Sql::strictly_joined(conditions, "AND").through("selects")),
        )
    }
}
