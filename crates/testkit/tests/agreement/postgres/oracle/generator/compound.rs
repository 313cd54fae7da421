//! Random compound queries. Every relation has the same columns, so that any can stand for a table in another.
//!
//! They are well typed and cannot fail, or few would be answered. Whatever depends on an order is given a total one.

use super::{Generator, Shape, spelling};

const COLUMNS: [&str; 7] = ["id", "n", "tiny", "s", "price", "due", "ok"];
const NUMBERS: [&str; 6] = ["id", "id", "n", "n", "tiny", "price"];

/// The aliases in sight, the names of the relations that WITH has added, and how much deeper queries may be nested.
#[derive(Clone, Default)]
struct Sight {
    own: Vec<String>,
    outer: Vec<String>,
    common: Vec<String>,
    depth: usize,
}

impl Sight {
    fn inner(&self) -> Sight {
        Sight { own: Vec::new(), outer: [&self.outer[..], &self.own].concat(), depth: self.depth - 1, ..self.clone() }
    }
}

impl Generator {
    pub fn compound(&self) -> (String, Shape) {
        self.parameters.take();
        let is_ordered = self.dice.percent(30);
        let mut text = self.relation(&Sight { depth: self.dice.pick(&[1, 1, 2, 2, 3]), ..Sight::default() });
        if is_ordered {
            text = format!("SELECT * FROM ( {text} ) z {}", self.total_order());
        }
        let (rows, groups, wider) = Default::default();
        (spelling::plainly(&text), Shape::Query { rows, groups, wider, is_ordered, chooses_among_equals: true })
    }

    /// A query that has the `COLUMNS`.
    fn relation(&self, sight: &Sight) -> String {
        let dice = &self.dice;
        match dice.below(if sight.depth == 0 { 70 } else { 100 }) {
            0..70 => self.block(sight),
            70..88 => {
                let operator = || {
                    dice.pick(&[
                        "UNION",
                        "UNION ALL",
                        "UNION ALL",
                        "INTERSECT",
                        "INTERSECT ALL",
                        "EXCEPT",
                        "EXCEPT ALL",
                    ])
                };
                let side = || format!("( {} )", self.relation(&sight.inner()));
                side() + &dice.several(1..=2, || format!(" {} {}", operator(), side())).concat()
            }
            _ => {
                let (name, mut sight) = (format!("w{}", sight.depth), sight.inner());
                let mut query = self.relation(&Sight { outer: Vec::new(), ..sight.clone() });
                let is_recursive = dice.percent(25);
                if is_recursive {
                    let columns =
                        COLUMNS.map(|column| if column == "id" { "r.id + 2".into() } else { format!("r.{column}") });
                    let (all, join) = (
                        dice.pick(&["", "ALL"]),
                        dice.pick(&["", "JOIN u ON u.id = r.id", "LEFT JOIN t ON t.id = r.n"]),
                    );
                    let first = format!("SELECT id::bigint , {} FROM ( {query} ) r", COLUMNS[1..].join(" , "));
                    query = format!(
                        "{first} UNION {all} SELECT {} FROM {name} r {join} WHERE r.id BETWEEN 0 AND 5",
                        columns.join(" , ")
                    );
                }
                sight.common.extend([name.clone(), name.clone(), name.clone()]);
                format!(
                    "WITH {}{name} AS ( {query} ) {}",
                    if is_recursive { "RECURSIVE " } else { "" },
                    self.block(&sight)
                )
            }
        }
    }

    fn block(&self, sight: &Sight) -> String {
        let dice = &self.dice;
        let (rows, sight) = self.rows(sight);
        let keys = dice.maybe(30, || dice.some_of(0..=2, COLUMNS));
        let (mut items, mut grouped) = (Vec::new(), Vec::new());
        for name in COLUMNS {
            let column = format!("{}.{name}", dice.pick(&sight.own));
            let is_integer = NUMBERS[..5].contains(&name);
            items.push(match &keys {
                Some(keys) if keys.contains(&name) => {
                    grouped.push_mut(if is_integer && dice.percent(30) { column + " % 3" } else { column }).clone()
                }
                Some(_) if is_integer && dice.percent(8) => {
                    format!("sum ( count ( * ) ) OVER ( ORDER BY min ( {column} ) )::bigint")
                }
                Some(_) => self.total(name, &format!("{}.{name}", sight.own.last().unwrap()), &sight),
                None if is_integer && dice.percent(12) => self.window(&sight),
                None if is_integer && sight.depth > 0 && dice.percent(12) => self.scalar(&sight),
                None if is_integer && dice.percent(15) => column + " % 3",
                None => column,
            });
        }
        let list =
            Vec::from_iter(items.iter().zip(COLUMNS).map(|(item, name)| format!("{item} AS {name}"))).join(" , ");
        let mut rest = format!("{list} {rows}");
        if !grouped.is_empty() {
            rest += &format!(" GROUP BY {}", grouped.join(" , "));
        }
        if keys.is_some() && dice.percent(25) {
            let is_nested = sight.depth > 0 && dice.percent(50);
            let bound = if is_nested { self.scalar(&Sight { own: Vec::new(), ..sight }) } else { "1".into() };
            rest += &format!(" HAVING count ( * ) {} {bound}", self.comparison());
        }
        match dice.below(100) {
            0..8 => format!("SELECT DISTINCT {rest}"),
            8..16 => {
                let order = self.total_order();
                format!("SELECT DISTINCT ON ( {} ) {rest} {order}", order.split(' ').nth(2).unwrap())
            }
            16..30 => {
                let page = dice.pick(&[
                    "LIMIT 1",
                    "LIMIT 3",
                    "LIMIT 0",
                    "LIMIT 4 OFFSET 1",
                    "OFFSET 2 ROWS FETCH FIRST 3 ROWS ONLY",
                ]);
                format!("SELECT {rest} {} {page}", self.total_order())
            }
            _ => format!("SELECT {rest}"),
        }
    }

    fn total_order(&self) -> String {
        let keys = self.dice.some_of(7..=7, 1..=COLUMNS.len());
        format!("ORDER BY {}", Vec::from_iter(keys.iter().map(|key| format!("{key}{}", self.direction()))).join(" , "))
    }

    fn direction(&self) -> &'static str {
        self.dice.pick(&["", "", " DESC", " NULLS FIRST", " DESC NULLS LAST"])
    }

    fn comparison(&self) -> &'static str {
        self.dice.pick(&["=", "<>", "<", "<=", ">", ">="])
    }

    /// FROM and WHERE.
    fn rows(&self, sight: &Sight) -> (String, Sight) {
        let (dice, mut sight, mut text) = (&self.dice, sight.clone(), String::from("FROM"));
        let (mut conditions, mut after_comma) = (Vec::new(), 0);
        for n in 0..dice.pick(&[1, 1, 1, 2, 2, 3]) {
            let join = if n == 0 {
                ""
            } else {
                dice.pick(&["JOIN", "JOIN", "LEFT JOIN", "LEFT JOIN", "RIGHT JOIN", "FULL JOIN", ","])
            };
            after_comma = if join == "," { n } else { after_comma };
            let is_lateral = ["JOIN", "LEFT JOIN", ","].contains(&join) && dice.percent(30);
            let source = match dice.below(100) {
                0..35 if sight.depth > 0 && is_lateral => format!("LATERAL ( {} )", self.relation(&sight.inner())),
                0..35 if sight.depth > 0 => format!("( {} )", self.relation(&Sight { own: Vec::new(), ..sight.clone() }.inner())),
                35..38 => "( SELECT g AS id , v.* FROM generate_series ( 1 , 6 , 2 ) g CROSS JOIN \
                    ( VALUES ( 2 , 1 , 'a' , 2.00 , DATE '2026-03-01' , true ) , ( NULL , 3 , NULL , 0.50 , NULL , false ) ) \
                    v ( n , tiny , s , price , due , ok ) )".into(),
                38..41 => {
                    let join = dice.pick(&["JOIN", "LEFT JOIN", "RIGHT JOIN", "FULL JOIN"]);
                    format!("( SELECT t.id , n , u.tiny , t.s , u.price , u.due , ok FROM ( t {join} u USING ( ok , n ) ) )")
                }
                _ => dice.pick(&[&["t", "t", "u", "some_rows", "totals"].map(String::from)[..], &sight.common].concat()),
            };
            let (alias, earlier) = (format!("a{}{n}", sight.depth), sight.own.clone());
            sight.own.push(alias.clone());
            text += &format!(" {join} {source} {alias}");
            if join == "," {
                conditions.push(self.link(&alias, &dice.pick(&earlier), true));
            } else if n > 0 {
                text += &format!(" ON {}", self.link(&alias, &dice.pick(&earlier[after_comma..]), join != "FULL JOIN"));
                let near = Sight {
                    own: sight.own[after_comma..].into(),
                    depth: if join == "JOIN" { sight.depth } else { 0 },
                    ..sight.clone()
                };
                text.extend(dice.maybe(25, || format!(" AND {}", self.test(&near))));
            }
        }
        conditions.extend(dice.maybe(45, || self.test(&sight)));
        if !sight.outer.is_empty() && dice.percent(70) {
            conditions.push(self.link(&dice.pick(&sight.own), &dice.pick(&sight.outer), true));
        }
        (if conditions.is_empty() { text } else { format!("{text} WHERE {}", conditions.join(" AND ")) }, sight)
    }

    fn link(&self, one: &str, other: &str, may_be_unequal: bool) -> String {
        let dice = &self.dice;
        let comparison = if may_be_unequal && dice.percent(15) { self.comparison() } else { "=" };
        let same = dice.maybe(35, || dice.pick(&COLUMNS));
        format!(
            "{one}.{} {comparison} {other}.{}",
            same.unwrap_or(dice.pick(&NUMBERS)),
            same.unwrap_or(dice.pick(&NUMBERS))
        )
    }

    fn number(&self, sight: &Sight) -> String {
        format!("{}.{}", self.dice.pick(&sight.own), self.dice.pick(&NUMBERS[..5]))
    }

    fn test(&self, sight: &Sight) -> String {
        let (dice, number, not) = (&self.dice, self.number(sight), self.dice.pick(&["", "NOT "]));
        let subquery = |list: &dyn Fn(&Sight) -> String| {
            let (rows, inner) = self.rows(&sight.inner());
            format!("( SELECT {} {rows} )", list(&inner))
        };
        match dice.below(if sight.depth == 0 { 45 } else { 100 }) {
            0..25 => format!("{number} {} {}", self.comparison(), dice.within(0..=7)),
            25..30 => format!("{number} IS {not}NULL"),
            30..35 => format!("{not}{}.ok", dice.pick(&[&sight.own[..], &sight.outer].concat())),
            35..41 => format!("( {} OR {} )", self.test(sight), self.test(sight)),
            41..45 => {
                let shared = self.test(&Sight { depth: 0, ..sight.clone() });
                format!("( {shared} AND {number} > 3 OR {} < 3 AND {shared} )", self.number(sight))
            }
            45..60 => format!("{not}EXISTS {}", subquery(&|_| dice.pick(&["1", "*"]).into())),
            60..75 => format!("{number} {not}IN {}", subquery(&|inner| self.number(inner))),
            75..80 => {
                let pair = |sight: &Sight| format!("{} , {}.ok", self.number(sight), dice.pick(&sight.own));
                format!("( {} ) {not}IN {}", pair(sight), subquery(&pair))
            }
            80..88 => format!(
                "{number} {} {} {}",
                self.comparison(),
                dice.pick(&["ANY", "ALL"]),
                subquery(&|inner| self.number(inner))
            ),
            _ => format!("{number} {} {}", self.comparison(), self.scalar(sight)),
        }
    }

    /// A subquery that gives at most one integer.
    fn scalar(&self, sight: &Sight) -> String {
        let (rows, inner) = self.rows(&sight.inner());
        match self.dice.percent(70) {
            true => format!("( SELECT {} {rows} )", self.total("id", &self.number(&inner), &inner)),
            false => format!("( SELECT {} {rows} ORDER BY 1{} LIMIT 1 )", self.number(&inner), self.direction()),
        }
    }

    /// An aggregate of `value` that can stand for the column `name`.
    fn total(&self, name: &str, value: &str, sight: &Sight) -> String {
        let dice = &self.dice;
        let filter = dice.maybe(8, || format!(" FILTER ( WHERE {} )", self.test(&Sight { depth: 0, ..sight.clone() })));
        let filter = filter.filter(|_| sight.outer.is_empty()).unwrap_or_default();
        let (within, fraction) = (
            format!("WITHIN GROUP ( ORDER BY {value}{} ){filter}", self.direction()),
            dice.pick(&["0", "0.5", "0.9", "1"]),
        );
        match (name, dice.below(100)) {
            ("ok", _) => format!("{} ( {value} ){filter}", dice.pick(&["bool_and", "bool_or"])),
            (_, 0..2) => format!("percentile_disc ( {fraction} ) {within}"),
            (_, 2..4) => format!("mode ( ) {within}"),
            ("s", 4..14) => format!(
                "string_agg ( {}{value} , ',' ORDER BY {value}{} ){filter}",
                dice.pick(&["", "DISTINCT "]),
                self.direction()
            ),
            ("price", 4..14) => format!("( percentile_cont ( {fraction} ) {within} )::numeric(30,2)"),
            ("price", 14..40) => format!("round ( avg ( {value} ){filter} , 2 )"),
            ("price", 40..70) => format!("sum ( {value} ){filter}"),
            ("s" | "due" | "price", _) | (_, 70..) => format!("{} ( {value} ){filter}", dice.pick(&["min", "max"])),
            (_, 4..30) => format!("count ( * ){filter}"),
            (_, 30..50) => format!("count ( {}{value} ){filter}", dice.pick(&["", "", "", "DISTINCT "])),
            _ => format!("( sum ( {value} ){filter} )::bigint"),
        }
    }

    fn window(&self, sight: &Sight) -> String {
        let (dice, number) = (&self.dice, self.number(sight));
        let partition = dice
            .maybe(50, || format!("PARTITION BY {}.{}", dice.pick(&sight.own), dice.pick(&["ok", "due", "n"])))
            .unwrap_or_default();
        let frame = |unit: &str, distance: &str| {
            let bounds = ["UNBOUNDED PRECEDING", "@ PRECEDING", "CURRENT ROW", "@ FOLLOWING", "UNBOUNDED FOLLOWING"];
            let start = dice.below(4);
            let [start, end] = [start, start.max(1 + dice.below(4))]
                .map(|n| bounds[n].replace('@', &distance.replace('@', dice.pick(&["0", "1", "2"]))));
            dice.maybe(70, || format!("{unit} BETWEEN {start} AND {end}")).unwrap_or_default()
        };
        let aggregate = format!("{} ( {number} )", dice.pick(&["sum", "count", "min", "max", "avg"]));
        let (function, order) = if dice.percent(50) {
            let (key, distance) =
                dice.pick(&[(self.number(sight), "@"), (format!("{}.due", sight.own[0]), "INTERVAL '@' MONTH")]);
            let function = dice.pick(&[
                &*aggregate,
                &aggregate,
                &aggregate,
                "rank ( )",
                "dense_rank ( )",
                "100 * percent_rank ( )",
                "100 * cume_dist ( )",
            ]);
            (
                function.to_owned(),
                format!("{key}{} {}", self.direction(), dice.pick(&[frame("RANGE", distance), frame("GROUPS", "@")])),
            )
        } else {
            // Only equal rows tie in this order. Each window has its own order of those, so the rest is the same for all.
            let all = sight.own.iter().flat_map(|alias| COLUMNS.map(|column| format!("{alias}.{column}")));
            let calls = [
                "row_number ( )",
                "ntile ( 3 )",
                "lag ( @ )",
                "lead ( @ , 2 , 0 )",
                "first_value ( @ )",
                "last_value ( @ )",
                "nth_value ( @ , 2 )",
            ];
            let function = if dice.percent(30) { aggregate } else { dice.pick(&calls).replace('@', &number) };
            (function, format!("{} {}", Vec::from_iter(all).join(" , "), frame("ROWS", "@")))
        };
        format!("( {function} OVER ( {partition} ORDER BY {order} ) )::bigint")
    }
}
