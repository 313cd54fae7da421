//! Writes with `ON CONFLICT` or `RETURNING`.

use super::{Boolean, COLUMNS, Generator, Scope, Shape, TABLES};

impl Generator {
    pub(super) fn planned_write(&self) -> (String, Shape) {
        let (text, shape) = if self.dice.percent(60) { self.upsert() } else { self.write() };
        let item = || match self.dice.pick(&COLUMNS) {
            _ if self.dice.percent(40) => "*".into(),
            (.., class) => self.value(class, &Scope::of(&[""]), self.dice.below(2)),
        };
        let returning = self.dice.maybe(85, || format!(" RETURNING {}", self.dice.several(1..=2, item).join(" , ")));
        (format!("{text}\n{}", self.respelt(&returning.unwrap_or_default())), shape)
    }

    fn upsert(&self) -> (String, Shape) {
        let dice = &self.dice;
        let (table, columns) = (dice.pick(&TABLES), dice.some_of(1..=3, COLUMNS));
        let row = || {
            let values = Vec::from_iter(columns.iter().map(|(_, kind, class)| self.stored(kind, *class)));
            format!("( {} , {} )", dice.within(1..=40), values.join(" , "))
        };
        let names = Vec::from_iter(columns.iter().map(|(name, ..)| *name)).join(" , ");
        let rows = dice.several(1..=3, row).join(" , ");
        let target = dice.pick(&["( id )".to_owned(), format!("ON CONSTRAINT {table}_pkey")]);
        let action = if dice.percent(25) {
            format!("{} DO NOTHING", if table == "t" && dice.percent(50) { "" } else { &target })
        } else {
            let scope = Scope::of(&[&format!("{table}."), "excluded."]);
            let set = columns.iter().map(|(name, _, class)| {
                let computed = dice.maybe(40, || self.value(*class, &scope, dice.below(3)));
                format!("{name} = {}", computed.unwrap_or(format!("excluded.{name}")))
            });
            let set = Vec::from_iter(set).join(" , ");
            let filter = dice.maybe(25, || format!(" WHERE {}", self.value(Boolean, &scope, 1)));
            format!("{target} DO UPDATE SET {set}{}", filter.unwrap_or_default())
        };
        let text = format!("INSERT INTO {table} ( id , {names} ) VALUES {rows} ON CONFLICT {action}");
        (self.respelt(&text), Shape::Write { filter: None })
    }
}
