//! Random expressions. Brackets are often left out, so precedence decides what they mean and whether they are well typed.

use super::{
    COLUMNS, Generator,
    literal::Class::{self, *},
};

/// What an expression may use.
#[derive(Clone, Default)]
pub struct Scope {
    /// Columns, or the keys of a group.
    terms: Vec<(String, Class)>,
    /// Present if aggregates are allowed: what they may use.
    rows: Option<Box<Scope>>,
    /// Whether servers are to evaluate it. They lack CASE and most functions, so those are seldom tried.
    is_for_servers: bool,
}

impl Scope {
    /// Each qualifier is empty, or such as `t.`.
    pub fn of(qualifiers: &[&str]) -> Self {
        let columns = COLUMNS.iter().map(|(name, _, class)| (*name, *class)).chain([("id", Integer)]);
        let terms =
            columns.flat_map(|(name, class)| qualifiers.iter().map(move |table| (format!("{table}{name}"), class)));
        Self { terms: terms.collect(), ..Self::default() }
    }

    pub fn of_servers() -> Self {
        Self { is_for_servers: true, ..Self::of(&[""]) }
    }

    pub fn grouped_by(&self, keys: Vec<(String, Class)>) -> Self {
        let terms = keys.into_iter().map(|(key, class)| (format!("( {key} )"), class)).collect();
        Self { terms, rows: Some(Box::new(self.clone())), is_for_servers: false }
    }
}

impl Generator {
    pub fn value(&self, class: Class, scope: &Scope, depth: usize) -> String {
        let dice = &self.dice;
        let class = if dice.percent(1) { self.class() } else { class };
        if depth == 0 {
            return self.leaf(class, scope);
        }
        let part = |class| self.operand(class, scope, depth - 1);
        let other = |class| if dice.percent(55) { self.literal(class, false) } else { part(class) };
        let is_rich = !scope.is_for_servers || dice.percent(5);
        match (class, dice.below(100)) {
            _ if is_rich && let Some(call) = self.call(class, &part, &other) => call,
            (_, 0..7) if is_rich => {
                let otherwise = dice.maybe(70, || format!(" ELSE {}", other(class))).unwrap_or_default();
                format!("CASE WHEN {} THEN {}{otherwise} END", self.value(Boolean, scope, 1), other(class))
            }
            (_, 7..13) if is_rich => format!("coalesce ( {} , {} )", part(class), other(class)),
            (_, 13..25) => {
                let from = match class {
                    _ if is_rich && dice.percent(25) => {
                        dice.pick(&[self.class(), if class == Text { self.class() } else { Float }])
                    }
                    Integer if is_rich => Number,
                    Time | Date => dice.pick(&[Time, Date]),
                    Text | Char => dice.pick(&[class, class, Text, Char]),
                    _ => class,
                };
                match (self.type_of(class).0, dice.percent(70)) {
                    (name, true) => format!("{}::{name}", part(from)),
                    (name, false) => format!("CAST ( {} AS {name} )", part(from)),
                }
            }
            (Integer | Number, 25..32) => format!("{} {}", dice.pick(&["-", "-", "+"]), part(class)),
            (Integer | Number, 32..36) if is_rich => format!("abs ( {} )", part(class)),
            (Number, 36..48) if is_rich || dice.percent(40) => {
                let places =
                    dice.pick(&["", " , 0", " , 1", " , 2", " , 2", " , -1", " , 18", " , '1'", " , 1::bigint"]);
                format!("round ( {}{places} )", part(Number))
            }
            (Integer, 42..48) => {
                format!(
                    "{} ( {} )",
                    dice.pick(&["length", "char_length", "octet_length"]),
                    part(dice.pick(&[Text, Char]))
                )
            }
            (Text, 25..60) => {
                format!(
                    "{} ( {} )",
                    dice.pick(&["lower", "upper", "trim", "ltrim", "rtrim"]),
                    part(dice.pick(&[Text, Text, Char]))
                )
            }
            (Integer, 36..42) => format!("{} - {}", part(Date), other(Date)),
            (Integer | Number, _) => {
                let sides = dice.some_of(2..=2, [part(class), other(class)]);
                format!("{} {} {}", sides[0], dice.pick(&["+", "-", "*", "/", "/", "%"]), sides[1])
            }
            (Date, _) if is_rich || dice.percent(40) => {
                let days = dice.pick(&[self.literal(Integer, true), format!("{}::int", part(Integer))]);
                dice.pick(&[format!("{} + {days}", part(Date)), format!("{} - {days}", part(Date))])
            }
            (Time, 25..30) => {
                format!("{} {} {}", part(Time), dice.pick(&["+", "-"]), other(dice.pick(&[Integer, Time])))
            }
            (Time, _) => {
                let unit = dice.pick(&["hour", "day", "week", "MONTH", "quarter", "year"]);
                format!("date_trunc ( '{unit}' , {} )", part(dice.pick(&[Time, Time, Date])))
            }
            (Boolean, _) => self.condition(scope, depth),
            _ => self.leaf(class, scope),
        }
    }

    fn condition(&self, scope: &Scope, depth: usize) -> String {
        let dice = &self.dice;
        let class = if scope.is_for_servers { dice.pick(&[Integer, Number, self.class()]) } else { self.class() };
        let part = |class| self.operand(class, scope, depth - 1);
        let other = || {
            let class = match class {
                Time | Date => dice.pick(&[Time, Date]),
                Char => dice.pick(&[Char, Char, Char, Text]),
                _ => class,
            };
            if dice.percent(70) { self.literal(class, false) } else { part(class) }
        };
        let not = dice.pick(&["", "", "NOT "]);
        match dice.below(100) {
            0..20 => format!("{} {} {}", part(Boolean), dice.pick(&["AND", "OR"]), part(Boolean)),
            20..26 => format!("NOT {}", part(Boolean)),
            26..34 => format!("{} {}", part(class), dice.pick(&["IS NULL", "IS NOT NULL", "ISNULL", "NOTNULL"])),
            34..42 => format!("{} {not}BETWEEN {} AND {}", part(class), other(), other()),
            42..54 => format!("{} {not}IN ( {} )", part(class), dice.several(1..=3, other).join(" , ")),
            64..70 => {
                let pieces = r"a a b B é . ^ $ * + ? | ( ) (a|b) (?:a) [a-b] [^a] [B-a] [a-] [é%] [\s] \w \W \s \\ \. {2} {1,2} {1,} [ ] - {";
                let pattern = dice.several(0..=4, || dice.pick(&Vec::from_iter(pieces.split(' ')))).concat();
                format!(
                    "{} {} '{pattern}'",
                    part(dice.pick(&[Text, Text, Char])),
                    dice.pick(&["~", "~", "~*", "!~", "!~*"])
                )
            }
            54..64 => {
                let escape =
                    dice.pick(&["", "", "", " ESCAPE '!'", " ESCAPE ''", " ESCAPE '%'", " ESCAPE 'é'", " ESCAPE NULL"]);
                format!("{} {not}LIKE {}{escape}", part(dice.pick(&[Text, Text, Char])), self.literal(Text, false))
            }
            _ => {
                let sides = dice.some_of(2..=2, [part(class), other()]);
                format!("{} {} {}", sides[0], dice.pick(&["=", "=", "<>", "!=", "<", "<=", ">", ">="]), sides[1])
            }
        }
    }

    fn operand(&self, class: Class, scope: &Scope, depth: usize) -> String {
        let depth = depth.saturating_sub(self.dice.percent(30).into());
        let value = self.value(class, scope, depth);
        if depth > 0 && self.dice.percent(if class == Boolean { 80 } else { 70 }) {
            format!("( {value} )")
        } else {
            value
        }
    }

    fn leaf(&self, class: Class, scope: &Scope) -> String {
        let dice = &self.dice;
        let fits = |(_, own): &&(String, Class)| *own == class || (*own, class) == (Integer, Number);
        match dice.some_of(1..=1, scope.terms.iter().filter(fits)).pop() {
            Some((term, _)) if dice.percent(if scope.rows.is_some() { 40 } else { 85 }) => term.clone(),
            _ if scope.rows.is_some() && dice.percent(90) => self.aggregate(class, scope),
            // A column that is not grouped by.
            _ if let Some(rows) = scope.rows.as_ref().filter(|_| dice.percent(30)) => self.leaf(class, rows),
            _ if class == Date && dice.percent(70) => format!("{}::date", self.leaf(Time, scope)),
            _ => self.literal(class, true),
        }
    }

    /// In a scope that is not grouped, it is of that scope's own rows, as a window is.
    pub fn aggregate(&self, class: Class, scope: &Scope) -> String {
        let dice = &self.dice;
        let rows = scope.rows.as_deref().unwrap_or(scope);
        let (function, class) = match class {
            Number => dice.pick(&[
                ("sum", Integer),
                ("sum", Integer),
                ("sum", Number),
                ("avg", Integer),
                ("avg", Number),
                ("max", Number),
                (dice.pick(&["stddev", "stddev_pop", "variance", "var_pop"]), Number),
            ]),
            Integer => dice.pick(&[("count", self.class()), ("count", Integer), ("sum", Integer), ("min", Integer)]),
            Boolean if dice.percent(30) => (dice.pick(&["bool_and", "bool_or", "every"]), Boolean),
            Interval => (dice.pick(&["sum", "avg", "max"]), Interval),
            Boolean if dice.percent(90) => return format!("( {} > 1 )", self.aggregate(Number, scope)),
            _ => (dice.pick(&["min", "max"]), class),
        };
        let argument = match function == "count" && dice.percent(50) {
            true => "*".into(),
            false => format!(
                "{}{}",
                if dice.percent(15) { "DISTINCT " } else { "" },
                self.value(class, rows, dice.pick(&[0, 0, 1]))
            ),
        };
        let filter = dice.maybe(15, || format!(" FILTER ( WHERE {} )", self.value(Boolean, rows, 1)));
        format!("{function} ( {argument} ){}", filter.unwrap_or_default())
    }
}
