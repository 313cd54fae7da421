//! Constants and parameters. Most are plain, and the rest lie at the edge of a range or of what is valid.

use super::{Dice, Generator, spelling::quoted};
use Class::*;

/// A family of types that PostgreSQL compares with each other.
#[derive(Clone, Copy, PartialEq)]
pub enum Class {
    Integer,
    /// An integer or a NUMERIC.
    Number,
    Text,
    Boolean,
    Time,
    Date,
    Bytes,
    Label,
    Uuid,
    Char,
    Interval,
    Float,
}

const LETTERS: [&str; 14] = ["a", "a", "b", "B", "%", "_", "\\", "'", " ", "é", "中", "--", "\"", "!"];

/// A tab sorts before the spaces that pad a CHAR.
const CHAR_LETTERS: [&str; 6] = ["a", "a", "b", " ", "é", "\t"];

impl Generator {
    pub fn class(&self) -> Class {
        self.dice.pick(&[
            Integer, Integer, Number, Number, Number, Number, Text, Text, Boolean, Boolean, Time, Time, Date, Date,
            Bytes, Label, Uuid, Char, Char, Interval, Float,
        ])
    }

    /// A value that a column of this type can hold.
    pub fn stored(&self, kind: &str, class: Class) -> String {
        let dice = &self.dice;
        let bits = match kind {
            "INT" => 32,
            "SMALLINT" => 16,
            _ => 64,
        };
        match class {
            _ if dice.percent(12) => "NULL".into(),
            Integer if dice.percent(2) => (dice.pick(&[i64::MIN, i64::MAX]) >> (64 - bits)).to_string(),
            Integer if dice.percent(25) => (dice.within(-99_999..=9_999_999) >> ((64 - bits) / 5)).to_string(),
            Integer => dice.within(-3..=12).to_string(),
            Char => quoted(&dice.several(0..=2, || dice.pick(&CHAR_LETTERS)).concat()),
            Text => quoted(&dice.several(0..=if kind == "TEXT" { 6 } else { 2 }, || dice.pick(&LETTERS)).concat()),
            _ => quoted(&plain_text(dice, class)),
        }
    }

    /// `is_typed` rules out most constants that would take their type from what they meet.
    pub fn literal(&self, class: Class, is_typed: bool) -> String {
        let dice = &self.dice;
        let text = if dice.percent(10) { odd_text(dice, class) } else { plain_text(dice, class) };
        let (name, oid) = self.type_of(class);
        if let Some(parameters) = self.parameters.borrow_mut().as_mut().filter(|_| dice.percent(50)) {
            if parameters.is_empty() || dice.percent(95) {
                let oid = if dice.percent(if is_typed { 95 } else { 40 }) { oid } else { 0 };
                parameters.push((oid, Some(text).filter(|_| dice.percent(95))));
            }
            return format!("${}", parameters.len());
        }
        let is_untyped = dice.percent(if is_typed { 3 } else { 75 });
        match class {
            _ if dice.percent(3) => {
                if is_untyped {
                    "NULL".into()
                } else {
                    format!("NULL::{name}")
                }
            }
            Integer | Number if dice.percent(85) => text.replace(' ', ""),
            Boolean if dice.percent(70) => dice.pick(&["true", "false"]).into(),
            Time if dice.percent(3) => dice.pick(&["1772323200", "0", "20260301"]).into(),
            Bytes if dice.percent(10) => "x'61'".into(),
            Text if dice.percent(15) => {
                let escapes =
                    ["a", "\\\\", "\\'", "''", "\\n", "\\t", "\\%", "\\b", "\\x41", "\\101", "\\u00e9", "\\é", "\\q"];
                format!("E'{}'", dice.several(0..=2, || dice.pick(&escapes)).concat())
            }
            Text if dice.percent(3) => dice.pick(&["$$a$$", "'a'\n'b'", "U&'a'", "N'a'", "B'1'"]).into(),
            Text => quoted(&text),
            _ if is_untyped => quoted(&text),
            Time | Date | Interval if dice.percent(50) => format!("{name} {}", quoted(&text)),
            _ => format!("{}::{name}", quoted(&text)),
        }
    }

    /// The name of a type of this class, and the OID with which a driver would declare it.
    pub fn type_of(&self, class: Class) -> (&'static str, u32) {
        use super::super::oid::*;
        self.dice.pick(match class {
            Integer => &[("bigint", INT8), ("int8", INT8), ("int", INT4), ("integer", INT4), ("smallint", INT2)][..],
            Number => {
                &[("numeric", NUMERIC), ("numeric", NUMERIC), ("decimal(12,2)", NUMERIC), ("numeric(3)", NUMERIC)]
            }
            Text => &[("text", TEXT), ("varchar", TEXT), ("varchar(2)", TEXT), ("character varying(1)", TEXT)],
            Boolean => &[("bool", BOOL), ("boolean", BOOL)],
            Time => &[
                ("timestamptz", TIMESTAMPTZ),
                ("timestamp", TIMESTAMP),
                ("timestamp with time zone", TIMESTAMPTZ),
                ("timestamptz(2)", TIMESTAMPTZ),
                ("timestamp(0) without time zone", TIMESTAMP),
            ],
            Interval => &[("interval", INTERVAL)],
            Float => &[("float8", FLOAT8), ("double precision", FLOAT8)],
            Uuid => &[("uuid", UUID)],
            Char => &[("char(3)", BPCHAR), ("character(2)", BPCHAR), ("char", BPCHAR)],
            Date => &[("date", DATE)],
            Bytes => &[("bytea", BYTEA)],
            Label => &[("mood", 0), ("public.mood", 0), ("\"mood\"", TEXT)],
        })
    }
}

fn plain_text(dice: &Dice, class: Class) -> String {
    let day = || {
        format!(
            "{}-{}",
            dice.pick(&["2026", "2026", "2026", "2024", "1969"]),
            dice.pick(&["01-01", "02-28", "03-01", "03-01", "03-02", "12-31"])
        )
    };
    match class {
        Number if dice.percent(50) => {
            format!(
                "{}.{}",
                dice.within(-2..=dice.pick(&[9, 20_000])),
                dice.pick(&["0", "5", "00", "25", "001", "3333"])
            )
        }
        Integer | Number => {
            dice.pick(&[dice.within(-2..=12), dice.within(1..=7), 100, dice.within(1..=30_000)]).to_string()
        }
        Text => dice.several(0..=3, || dice.pick(&LETTERS)).concat(),
        Boolean => dice.pick(&["t", "false", "yes", "off", "1", "N"]).into(),
        Time | Date if dice.percent(50) => day(),
        Time | Date => {
            let clock = dice.pick(&[
                "00:00",
                "00:00:00",
                "12:30:15",
                "23:59:59",
                "23:00",
                "12:30:15.5",
                "12:30:15.25",
                "23:59:59.999999",
                "00:00:00.0005",
            ]);
            format!(
                "{}{}{clock}{}",
                day(),
                dice.pick(&[" ", "T"]),
                dice.pick(&["", "", "Z", "+00", "-05", "+05:30", " +0100"])
            )
        }
        Bytes => format!("\\x{}", dice.several(0..=2, || dice.pick(&["00", "61", "fF"])).concat()),
        Uuid => format!("{}-0000-4000-8000-00000000000{}", dice.pick(&["00000000", "a0Ee00ff"]), dice.within(0..=3)),
        Char => dice.several(0..=3, || dice.pick(&CHAR_LETTERS)).concat(),
        Float => plain_text(dice, Number),
        Interval => {
            let units = dice.some_of(1..=2, ["year", "months", "weeks", "day", "hours", "min", "seconds"]);
            let count = || dice.pick(&["1", "1", "2", "3", "24", "30", "-1", "-13", "1.5", "0.33"]);
            Vec::from_iter(units.iter().map(|unit| format!("{} {unit}", count()))).join(" ")
        }
        Label => dice.pick(&["sad", "ok", "Glad"]).into(),
    }
}

fn odd_text(dice: &Dice, class: Class) -> String {
    let among = |choices: &str| dice.pick(&Vec::from_iter(choices.split('|'))).to_owned();
    match class {
        Number if dice.percent(50) => among("1e3|1.50E+1|25e-3|.5|5.|-.5|1.e1|0.0|-0.00|9999.9999|0.00001|1e20|1e|1.2.3|NaN|1e-40|2.5|+1.5"),
        Integer | Number if dice.percent(75) => {
            let edge = dice.pick(&[1i128 << 15, 1 << 31, 1 << 63, 1 << 32, 10_000, 100_000_000, 1 << 100]);
            (dice.pick(&[1, -1]) * edge + i128::from(dice.within(-1..=0))).to_string()
        }
        Integer | Number => among("0|-0|007|+5| 5 |5\u{a0}|1_000|0x10||1.0|- 1"),
        Text | Char => among("abcd  |abcde|%%|a\\|\u{a0}|a\nb|/* a|1|2026-03-01|t|ok"),
        Boolean => among("tr| true |o|2||TRUE|of|y"),
        Time | Date if dice.percent(40) => {
            among("2026|20260301|260301|1772323200|2026-060|2026-02-30|2026-3-1|0001-01-01|9998-12-31|0000-01-01|infinity|epoch|| 2026-03-01 |2026-03|2026-0301|+2026-03-01|2026-03-01Z|03/01/2026")
        }
        Time | Date => [
            among("2026-03-01|2026-03-01|20260301|0001-01-01|9998-12-31"),
            among(" |T|t|  |_"),
            among("00:00|23:59:59|24:00:00|12|1200|12:00:60|12:60|1:2:3|12:00:00.000|12:00:00.5|23:59:59.9999995|12:00:00.0000005|12:00:00.0000025|12:00:00.123456789|12:00.0|12:00:00.|12:00:00,0"),
            among("||z| Z| UTC|utc|+15:59|+16|-0530|+1|+01:00:30|+01:60| PST|+01[Europe/Paris]|\u{2212}05| -05|+"),
        ]
        .concat(),
        Bytes => among("61|ab||\\x6|\\x 61| \\x61|\\X61|\\141|\\xzz|\\x61 "),
        Uuid => among("{00000000000040008000000000000001}|0000-0000-0000-4000-8000-0000-0000-0002|0000000000004000800000000000001|{00000000000040008000000000000001| 00000000000040008000000000000001|00-000000000040008000000000000001|00000000000040008000000000000001-|"),
        Float => among("1e15|1e-5|0.0001|123456789012345678|.1|1e|NaN|inf| 2.5 "),
        Interval => among(
            "5|1 day 5|5 1 day|1 5|1 day 1 day|1d 2h|1d2h|1 day ago|ago|1 day 02:03|-1 day +02:03:04.5|-00:30|1 hour 02:00|25:00|1:60|1:2.5|\
             P1Y2M3DT4H5M6S|PT90M|P1.5W|P|p1d|1-2|1 2:03|@ 1 day|1 mon -1 day|2 DECADES|0.0000005 s|1.5 us|1 ms 1.5 s|3000000000 days||1 ago",
        ),
        Label => among("glad| ok||OK"),
    }
}
