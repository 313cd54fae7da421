//! Random schemas and statements, written to find differences: many are at a limit, ill typed or badly spelt.

#[path = "generator/compound.rs"]
mod compound;
#[path = "generator/expression.rs"]
mod expression;
#[path = "generator/function.rs"]
mod function;
#[path = "generator/literal.rs"]
mod literal;
#[path = "generator/planned_write.rs"]
mod planned_write;
#[path = "generator/spelling.rs"]
mod spelling;

use super::{Parameter, Statement, dice::Dice};
use expression::Scope;
use literal::Class::{self, *};
use std::cell::RefCell;

pub const TABLES: [&str; 2] = ["t", "u"];

/// Both tables have these, after `id BIGINT PRIMARY KEY`.
const COLUMNS: [(&str, &str, Class); 20] = [
    ("big", "BIGINT", Integer),
    ("n", "INT", Integer),
    ("tiny", "SMALLINT", Integer),
    ("amount", "BIGINT", Integer),
    ("s", "TEXT", Text),
    ("\"Short\"", "VARCHAR(4)", Text),
    ("ok", "BOOLEAN", Boolean),
    ("at", "TIMESTAMPTZ", Time),
    ("plain", "TIMESTAMP", Time),
    ("whole", "TIMESTAMPTZ(0)", Time),
    ("ms", "TIMESTAMP(3)", Time),
    ("price", "NUMERIC(14, 2)", Number),
    ("rate", "DECIMAL(9, 4)", Number),
    ("units", "NUMERIC(6)", Number),
    ("due", "DATE", Date),
    ("ref", "UUID", Uuid),
    ("code", "CHAR(3)", Char),
    ("sign", "CHARACTER(2)", Char),
    ("raw", "BYTEA", Bytes),
    ("mood", "mood", Label),
];

/// What is known of a statement, for judging its outcome.
pub enum Shape {
    Query {
        /// Its FROM and WHERE.
        rows: String,
        /// Its GROUP BY and HAVING.
        groups: String,
        /// Its text with more rows in the answer, if it has a LIMIT or a HAVING.
        wider: Vec<String>,
        /// Whether only equal rows tie in its order.
        is_ordered: bool,
        /// Whether it groups, sorts or takes extremes.
        chooses_among_equals: bool,
    },
    Write {
        /// The FROM and WHERE of the rows that an UPDATE or a DELETE changes.
        filter: Option<String>,
    },
}

pub struct Generator {
    /// Whether its writes have `ON CONFLICT` and `RETURNING`.
    pub plans_writes: bool,
    dice: Dice,
    /// All of PostgreSQL's.
    keywords: Vec<String>,
    /// Those of the statement being written, or `None` if it is to have none.
    parameters: RefCell<Option<Vec<Parameter>>>,
}

impl Generator {
    pub fn new(seed: u64, keywords: Vec<String>) -> Self {
        Self { plans_writes: false, dice: Dice::new(seed), keywords, parameters: RefCell::default() }
    }

    pub fn schema(&self) -> Vec<String> {
        let dice = &self.dice;
        let scope = Scope::of_servers();
        let table = |name: &str| {
            let columns = COLUMNS.map(|(column, kind, class)| {
                let default =
                    dice.maybe(8, || format!(" DEFAULT {}", self.value(class, &Scope::default(), dice.below(2))));
                format!("{column} {kind}{}", default.unwrap_or_default())
            });
            let check = dice
                .maybe(if name == "u" { 80 } else { 0 }, || format!(", CHECK ({})", self.value(Boolean, &scope, 2)));
            format!("CREATE TABLE {name} (id BIGINT PRIMARY KEY, {}{})", columns.join(", "), check.unwrap_or_default())
        };
        let indexes = [
            "CREATE INDEX ON t (n, at) INCLUDE (amount, tiny)",
            "CREATE UNIQUE INDEX ON u (ok, lower(\"Short\"))",
            "CREATE INDEX ON t (code, due, price) INCLUDE (rate, ref, ms, whole)",
            "CREATE INDEX ON u (date_trunc('day', plain), ref) INCLUDE (price, units)",
        ];
        // Both views have the columns of the tables, so any expression can be asked of them.
        let names = COLUMNS.map(|(name, ..)| name).join(", ");
        let extremes = COLUMNS.map(|(name, _, class)| match class {
            Boolean | Bytes | Uuid | Label | Date => name.into(),
            Number => format!("sum({name}) AS {name}"),
            _ => format!("max({name}) AS {name}"),
        });
        let views = [
            format!("CREATE VIEW some_rows AS SELECT id + 1 AS id, {names} FROM t WHERE id <> 3"),
            format!(
                "CREATE VIEW totals AS SELECT count(*) AS id, {} FROM u GROUP BY ok, raw, ref, mood, due",
                extremes.join(", ")
            ),
        ];
        let definitions = ["CREATE TYPE mood AS ENUM ('sad', 'ok', 'Glad')".into(), table("t"), table("u")];
        definitions.iter().chain(&views).map(String::as_str).chain(indexes).map(spelling::plainly).collect()
    }

    pub fn first_rows(&self) -> Vec<Statement> {
        let insert = |table: &str, id: i64| {
            let values = COLUMNS.map(|(_, kind, class)| self.stored(kind, class));
            spelling::plainly(&format!("INSERT INTO {table} VALUES ({id}, {})", values.join(", "))).as_str().into()
        };
        TABLES.into_iter().flat_map(|table| (1..=8).map(move |id| insert(table, id))).collect()
    }

    pub fn statement(&self, writes_percent: usize) -> (Statement, Shape) {
        self.parameters.replace(self.dice.maybe(30, Vec::new));
        let (text, shape) = if self.dice.percent(writes_percent) {
            if self.plans_writes { self.planned_write() } else { self.write() }
        } else if self.dice.percent(20) {
            self.compound()
        } else {
            self.select()
        };
        (Statement { text, parameters: self.parameters.take().unwrap_or_default() }, shape)
    }

    fn select(&self) -> (String, Shape) {
        let dice = &self.dice;
        let (from, scope) = self.from();
        if dice.percent(3) {
            let text = self.respelt(&format!("SELECT {}", self.value(self.class(), &Scope::default(), 2)));
            return (
                text,
                Shape::Query {
                    rows: String::new(),
                    groups: String::new(),
                    wider: Vec::new(),
                    is_ordered: true,
                    chooses_among_equals: false,
                },
            );
        }
        let term = |scope: &Scope| self.value(self.class(), scope, dice.pick(&[0, 1, 1, 2, 2, 3]));
        let keys = dice.maybe(30, || dice.several(0..=2, || (self.class(), dice.below(2))));
        let keys = keys.map(|keys| {
            Vec::from_iter(keys.into_iter().map(|(class, depth)| (self.value(class, &scope, depth), class)))
        });
        let shown = keys.clone().map_or_else(|| scope.clone(), |keys| scope.grouped_by(keys));

        let mut items = dice.several(1..=dice.pick(&[1, 1, 3]), || term(&shown) + &self.alias());
        items.extend(dice.maybe(6, || self.aggregate(Number, &shown) + " OVER ( )"));
        let distinct = dice.pick(&["DISTINCT ", "ALL ", "", "", "", "", "", "", "", ""]);
        let list = format!("SELECT {distinct}{}", items.join(" , "));
        let rows = format!("FROM {from}{}", self.filter(&scope, 45));
        let keys = keys.map(|keys| Vec::from_iter(keys.into_iter().map(|(key, _)| self.reference(key))));
        let mut groups = keys
            .iter()
            .filter(|keys| !keys.is_empty())
            .map(|keys| format!(" GROUP BY {}", keys.join(" , ")))
            .collect::<String>();
        groups.extend(keys.as_ref().and(dice.maybe(30, || format!(" HAVING {}", self.value(Boolean, &shown, 2)))));

        let is_mutated = dice.percent(10);
        let mut parts = [list, rows, groups];
        if is_mutated {
            let part = dice.below(2);
            parts[part] = self.mutated(&parts[part]);
        }
        let is_ordered = !is_mutated && dice.percent(40);
        let order = is_ordered.then(|| {
            let first = dice.maybe(if distinct == "DISTINCT " { 10 } else { 50 }, || self.reference(term(&shown)));
            let sorts = first.into_iter().chain((1..=items.len()).map(|n| n.to_string())).map(|key| {
                key + dice.pick(&["", "", " ASC", " DESC"]) + dice.pick(&["", "", " NULLS FIRST", " NULLS LAST"])
            });
            format!(" ORDER BY {}", Vec::from_iter(sorts).join(" , "))
        });
        let [list, rows, groups] = parts.map(|part| self.respelt(&part));
        let text = format!("{list} {rows} {groups}{}", self.respelt(&order.unwrap_or_default()));
        let page = (is_ordered && dice.percent(40)).then(|| self.page());
        let chooses_among_equals =
            keys.is_some() || is_ordered || distinct == "DISTINCT " || text.to_uppercase().contains("OVER");
        // PostgreSQL may test a part of HAVING on rows before WHERE or a join has ruled them out.
        let unjoined = Some("t CROSS JOIN u").filter(|_| from.contains("JOIN"));
        let unfiltered = [&*from].into_iter().chain(unjoined).filter(|_| groups.contains("HAVING"));
        let unfiltered = unfiltered.map(|from| format!("{list} FROM {} {groups}", spelling::plainly(from)));
        let wider = page.is_some().then(|| text.clone()).into_iter().chain(unfiltered).collect();
        (text + &page.unwrap_or_default(), Shape::Query { rows, groups, wider, is_ordered, chooses_among_equals })
    }

    fn from(&self) -> (String, Scope) {
        let dice = &self.dice;
        if dice.percent(80) {
            let (from, qualifiers): (_, &[_]) = dice.pick(&[
                ("t", &["", "", "", "t.", "public.t."][..]),
                ("u", &[""]),
                ("public.t", &[""]),
                (dice.pick(&["some_rows v", "totals v"]), &["", "v."]),
                ("\"t\" AS x", &["", "x.", "\"x\".", "", "", "x.", "", "", "x.", "public.x."]),
            ]);
            return (from.into(), Scope::of(qualifiers));
        }
        let scope = Scope::of(&["t.", "u."]);
        let key = dice.pick(&[
            "t.id = u.id",
            "t.n = u.tiny",
            "u.id = t.tiny",
            "t.s = u.\"Short\"",
            "t.at = u.plain",
            "t.price = u.price",
            "t.units = u.tiny",
            "t.due = u.whole",
            "t.ref = u.ref",
            "t.code = u.sign",
        ]);
        let more = dice.maybe(40, || format!(" AND {}", self.value(Boolean, &scope, 1))).unwrap_or_default();
        let third = dice
            .maybe(10, || dice.pick(&[" JOIN t v ON v.id = u.n", " , t v JOIN u w ON w.id = t.id AND v.id = w.id"]));
        let join = dice.pick(&["JOIN", "LEFT JOIN", "LEFT OUTER JOIN", "INNER JOIN"]);
        (format!("t {join} u ON {key}{more}{}", third.unwrap_or_default()), scope)
    }

    fn filter(&self, scope: &Scope, chance: usize) -> String {
        let condition = || format!(" WHERE {}", self.value(Boolean, scope, self.dice.pick(&[1, 1, 2, 2, 3])));
        self.dice.maybe(chance, condition).unwrap_or_default()
    }

    fn alias(&self) -> String {
        match self.dice.below(100) {
            0..3 => format!(" {}", self.dice.pick(&self.keywords)),
            3..5 => format!(" AS {}", self.dice.pick(&self.keywords)),
            5..25 => self.dice.pick(&[" a", " AS a", " n", " AS \"A\"\"b\"", " É", " a$1", " AS at"]).into(),
            _ => String::new(),
        }
    }

    /// For GROUP BY and ORDER BY, which may also name a selected column.
    fn reference(&self, expression: String) -> String {
        self.dice.maybe(10, || self.dice.pick(&["1", "2", "a", "n", "at", "( 1 )", "0"]).into()).unwrap_or(expression)
    }

    fn page(&self) -> String {
        let count = || {
            self.dice.pick(&[
                "0",
                "1",
                "2",
                "3",
                "5",
                "1 + 1",
                "NULL",
                "'2'",
                "-1",
                "2.0",
                "2.5",
                "9223372036854775808",
            ])
        };
        match self.dice.below(4) {
            0 => format!(" LIMIT {} OFFSET {}", count(), count()),
            1 => format!(" OFFSET {} LIMIT ALL", count()),
            _ => format!(" LIMIT {}", count()),
        }
    }

    fn write(&self) -> (String, Shape) {
        let dice = &self.dice;
        let table = dice.pick(&TABLES);
        let scope = Scope::of_servers();
        let columns = dice.some_of(1..=2, COLUMNS);
        let assigned = |class, scope: &Scope| {
            if dice.percent(8) { "DEFAULT".into() } else { self.value(class, scope, dice.pick(&[0, 1, 1, 2])) }
        };
        if dice.percent(35) {
            let row = || {
                let values = Vec::from_iter(columns.iter().map(|(.., class)| assigned(*class, &Scope::default())));
                format!("( {} , {} )", dice.within(1..=40), values.join(" , "))
            };
            let names = Vec::from_iter(columns.iter().map(|(name, ..)| *name)).join(" , ");
            let text = format!("INSERT INTO {table} ( id , {names} ) VALUES {}", dice.several(1..=2, row).join(" , "));
            let text = if dice.percent(8) { self.mutated(&text) } else { text };
            return (self.respelt(&text), Shape::Write { filter: None });
        }
        let (head, filter) = if dice.percent(85) {
            let mut set =
                Vec::from_iter(columns.iter().map(|(name, _, class)| format!("{name} = {}", assigned(*class, &scope))));
            set.extend(dice.maybe(3, || format!("id = id {}", dice.pick(&["+ 1", "- 1", "/ 2"]))));
            let one_row = dice.maybe(55, || format!(" WHERE id = {}", dice.within(1..=9)));
            (format!("UPDATE {table} SET {}", set.join(" , ")), one_row.unwrap_or_else(|| self.filter(&scope, 90)))
        } else {
            (format!("DELETE FROM {table}"), format!(" WHERE id > 6 AND ( {} )", self.value(Boolean, &scope, 2)))
        };
        let filter = self.respelt(&filter);
        (format!("{} {filter}", self.respelt(&head)), Shape::Write { filter: Some(format!("FROM {table} {filter}")) })
    }
}
