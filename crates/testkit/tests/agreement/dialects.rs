//! One meaning, as Troth spells it and as SQLite does. All that differs between the two is bridged in SQLite's text.

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Sql {
    pub troth: String,
    pub sqlite: String,
}

/// `format!` in both dialects. Each `{}` takes an [`Sql`], and each `{name}` is the same in both.
macro_rules! both {
    ($format:literal $(, $part:expr)*) => {{
        let parts: &[&$crate::dialects::Sql] = &[$(&$part),*];
        let text = format!($format $(, { let _ = stringify!($part); $crate::dialects::GAP })*);
        $crate::dialects::Sql::fill(&text, parts)
    }};
}
pub(crate) use both;

/// No SQL holds this.
pub const GAP: char = '\0';

impl Sql {
    pub fn fill(text: &str, parts: &[&Sql]) -> Self {
        let mut filled = Self::default();
        for (between, part) in text.split(GAP).zip(parts.iter().copied().chain([&Self::default()])) {
            filled.troth.extend([between, &part.troth]);
            filled.sqlite.extend([between, &part.sqlite]);
        }
        filled
    }

    pub fn join(parts: impl IntoIterator<Item = Sql>, between: &str) -> Self {
        let (troth, sqlite): (Vec<_>, Vec<_>) = parts.into_iter().map(|part| (part.troth, part.sqlite)).unzip();
        Self { troth: troth.join(between), sqlite: sqlite.join(between) }
    }

    /// Such as ` GROUP BY a, b`, or nothing if there are no parts.
    pub fn clause(keyword: &str, parts: impl IntoIterator<Item = Sql>) -> Self {
        let list = Self::join(parts, ", ");
        if list.troth.is_empty() { list } else { both!(" {keyword} {}", list) }
    }

    /// As a number that cannot overflow, which in Troth it is already. See [`crate::exact`].
    pub fn exact(self) -> Self {
        Self { sqlite: format!("exact({})", self.sqlite), ..self }
    }

    pub fn exactly(self, operator: char, right: Sql) -> Self {
        Self {
            troth: format!("({} {operator} {})", self.troth, right.troth),
            sqlite: format!("exactly({}, '{operator}', {})", self.sqlite, right.sqlite),
        }
    }

    /// The first second of the period that this time falls in, by SQLite's own calendar.
    pub fn start_of(self, period: &str, as_date_trunc: bool) -> Self {
        let Self { troth, sqlite: time } = self;
        let months_into_quarter = format!("(strftime('%m', {time}, 'unixepoch') - 1) % 3");
        let moves = match period {
            "hour" => format!("'start of day', strftime('+%H hours', {time}, 'unixepoch')"),
            "week" => "'start of day', '-6 days', 'weekday 1'".into(),
            "quarter" => format!("'start of month', '-' || ({months_into_quarter}) || ' months'"),
            _ => format!("'start of {period}'"),
        };
        Self {
            troth: if as_date_trunc {
                format!("date_trunc('{period}', {troth})")
            } else {
                format!("{period}({troth})")
            },
            sqlite: format!("unixepoch({time}, 'unixepoch', {moves})"),
        }
    }
}
