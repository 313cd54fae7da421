//! A random SELECT.

use crate::{
    coverage::Feature,
    dialects::{Sql, both},
    expression::{Author, Like, Term},
    mirror::Mirror,
    schema::Table,
    values::Kind,
};

pub struct Select {
    /// SQLite's has no LIMIT or OFFSET, and shows the sort keys after the columns. See [`crate::expected`].
    pub sql: Sql,
    pub kinds: Vec<Kind>,
    pub height: i64,
    pub offset: usize,
    pub limit: Option<usize>,
    /// Whether it hands over one table's rows as they come, so that any memory is enough.
    pub streams: bool,
}

impl<'a> Author<'a> {
    pub fn select(&self, tables: &'a [Table], mirror: &Mirror) -> Select {
        let (dice, sources) = (self.dice, self.sources(tables, mirror));
        let all_columns = sources.columns.concat();
        // Work is moved into a scan only if it reads one table.
        let columns = || if dice.percent(60) { dice.pick(&sources.columns) } else { all_columns.clone() };
        let mut filter = dice.several(0..=dice.pick(&[1, 1, 2]), || self.condition(&columns(), 2));
        if let ([_], Like::Column(table, _)) = (&sources.columns[..], all_columns[0].like) {
            for indexed in dice.some_of(0..=1, table.index_conditions.iter().cloned()) {
                let other = self.condition(&all_columns, 0);
                filter.push(dice.pick(&[indexed.clone(), indexed.clone(), both!("({} OR {})", indexed, other)]));
            }
        }
        let filter = Sql::clause("WHERE", [Sql::join(filter, " AND ")]);

        let (mut outputs, mut sortable, mut grouping, mut star) = (Vec::new(), Vec::new(), Sql::default(), 0);
        let is_grouped = dice.percent(35);
        if is_grouped {
            (outputs, sortable, grouping) = self.groups(&columns(), &columns());
        } else {
            if let Some(declared) = sources.star.clone().filter(|_| dice.percent(30)) {
                (star, outputs) = (declared.len(), declared);
            }
            outputs.extend(dice.several((star == 0).into()..=3, || self.term(&all_columns)));
            let sorted = columns();
            sortable.extend(dice.several(3..=3, || dice.pick(&[dice.pick(&sorted), self.term(&sorted)])));
        }

        let distinct = if dice.percent(12) { "DISTINCT " } else { "" };
        if !distinct.is_empty() || dice.percent(20) {
            sortable = outputs.clone();
        }
        let sorts = dice.some_of(0..=3, sortable);
        let order = Sql::clause("ORDER BY", sorts.iter().map(|sort| self.sort(sort, &outputs, star)));
        let has_windows = dice.percent(15);
        if has_windows {
            self.used.note(Feature::Window);
            let totalled = outputs.clone();
            outputs.extend(dice.several(1..=2, || self.aggregate(dice.pick(&totalled), true)));
        }

        let count =
            |chance| dice.maybe(chance, || usize::from(dice.percent(85)) + dice.below(dice.pick(&[3, 12, 150])));
        let (limit, offset) = (count(50), count(12));
        let spelt =
            |keyword, n: Option<usize>| Sql::clause(keyword, n.map(|n| self.given(Kind::Integer, &(n as i64).into())));
        let page = both!("{}{}", spelt("LIMIT", limit), spelt("OFFSET", offset)).troth;
        self.used.note_if(!distinct.is_empty(), Feature::Distinct);
        self.used.note_if(!sorts.is_empty() && limit.is_some(), Feature::OrderWithLimit);
        self.used.note_if(offset.is_some(), Feature::Offset);

        let named = outputs.iter().enumerate().skip(star).map(|(n, output)| both!("{} AS o{n}", output.sql));
        let shown = Sql::join((star > 0).then(|| both!("*")).into_iter().chain(named), ", ").troth;
        let with_keys = Sql::join(outputs.iter().chain(&sorts).map(|term| term.sql.clone()), ", ").sqlite;
        let list = Sql { troth: shown, sqlite: with_keys };
        let sql = both!("SELECT {distinct}{} FROM {}{}{}{}", list, sources.sql, filter, grouping, order);
        let is_scanned = |sort: &Term| all_columns.iter().any(|one| one.sql == sort.sql);
        let keeps_rows = is_grouped || has_windows || !distinct.is_empty() || !page.is_empty();
        Select {
            streams: !keeps_rows && sources.columns.len() == 1 && sorts.iter().all(is_scanned),
            sql: Sql { troth: sql.troth + &page, sqlite: format!("{} {}", sources.with, sql.sqlite) },
            kinds: outputs.iter().map(|output| output.kind).collect(),
            height: sources.height,
            offset: offset.unwrap_or(0),
            limit,
        }
    }

    /// What to show, what may be sorted by, and the GROUP BY and HAVING.
    fn groups(&self, grouped: &[Term<'a>], totalled: &[Term<'a>]) -> (Vec<Term<'a>>, Vec<Term<'a>>, Sql) {
        let dice = self.dice;
        // Two periods of one time must be served by one grouping of it.
        let time = dice.some_of(1..=1, grouped.iter().filter(|column| column.kind == Kind::Time).cloned());
        let keys = match time.is_empty() || dice.percent(80) {
            true => dice.several(0..=2, || self.term(grouped)),
            false => dice.several(2..=2, || self.period(&time[0])),
        };
        let integers = totalled.iter().filter(|column| column.kind == Kind::Integer);
        let totalled = Vec::from_iter(integers.cycle().take(totalled.len()).chain(totalled).cloned());
        let filters = dice.pick(&[0, 0, 30, 100]);
        let totals = dice.several(1..=4, || {
            let total = self.aggregate(self.term(&totalled), false);
            let Some(filter) = dice.maybe(filters, || self.condition(&totalled, 1)) else { return total };
            self.used.note(Feature::Filter);
            Term { sql: both!("{} FILTER (WHERE {})", total.sql, filter), ..total }
        });
        let all = [&keys[..], &totals].concat();
        let having = dice.maybe(25, || self.logic(1, &|| self.test(&dice.pick(&all), &all, true)));
        self.used.note(if keys.is_empty() { Feature::Totals } else { Feature::GroupBy });
        self.used.note_if(having.is_some(), Feature::Having);

        // SQLite sees that a query is of totals only if it shows one.
        let shown = [dice.some_of(1..=2, keys.clone()), dice.some_of(keys.is_empty().into()..=4, totals)].concat();
        let group_by = Sql::clause("GROUP BY", keys.into_iter().map(|key| key.sql));
        (shown, all, both!("{}{}", group_by, Sql::clause("HAVING", having)))
    }

    fn aggregate(&self, Term { sql, kind, like }: Term<'a>, is_window: bool) -> Term<'a> {
        let (over, distinct) =
            if is_window { (" OVER ()", "") } else { ("", if self.dice.percent(12) { "DISTINCT " } else { "" }) };
        let call = |name: &str| both!("{name}({distinct}{}){over}", sql);
        let exact = |name: &str| Sql { troth: call(name).troth, sqlite: call(&format!("exact_{name}")).sqlite };
        let (sql, kind, like) = match (kind, self.dice.below(100)) {
            (Kind::Integer | Kind::Wide, 0..35) => (exact("sum"), Kind::Wide, like),
            (Kind::Integer | Kind::Wide, 35..55) => (exact("avg"), Kind::Mean, like),
            (_, 0..15 | 55..70) => (both!("count(*){over}"), Kind::Integer, Like::UpTo(5)),
            (_, 15..25 | 70..80) => (call("count"), Kind::Integer, Like::UpTo(5)),
            _ => (call(self.dice.pick(&["min", "max"])), kind, like),
        };
        Term { sql, kind, like }
    }

    /// Troth puts NULL last when ascending unless told otherwise, and SQLite first.
    fn sort(&self, by: &Term, outputs: &[Term], unnamed: usize) -> Sql {
        let (dice, descending) = (self.dice, self.dice.percent(45));
        let troth = match outputs.iter().position(|output| output.sql == by.sql) {
            Some(n) if dice.percent(30) => (n + 1).to_string(),
            Some(n) if n >= unnamed && dice.percent(50) => format!("o{n}"),
            _ => by.sql.troth.clone(),
        };
        let direction = if descending { " DESC" } else { dice.pick(&["", " ASC"]) };
        let said = dice.maybe(30, || dice.percent(50));
        let nulls = |first| if first { " NULLS FIRST" } else { " NULLS LAST" };
        Sql {
            troth: format!("{troth}{direction}{}", said.map_or("", nulls)),
            sqlite: format!("{}{direction}{}", by.sql.sqlite, nulls(said.unwrap_or(descending))),
        }
    }
}
