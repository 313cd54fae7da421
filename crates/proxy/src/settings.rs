//! SET and SHOW. A setting that would change what an answer means is fixed, and to set it otherwise is an error.

use super::{
    memory::Kept,
    problem::{Checked, Problem},
};
use std::{collections::BTreeMap, time::Duration};
use troth_sql::Zone;

/// Clients choose their catalogue queries by this, and `local` has the catalogues of this version.
pub const VERSION: &str = concat!("15.0 (Troth ", env!("CARGO_PKG_VERSION"), ")");

const SETTINGS_MAX: usize = 256;
const CHANGES_MAX: usize = 10_000;
const SETTING_BYTES_MAX: usize = 1024;
const MODES: [&str; 2] = ["transaction_isolation", "transaction_read_only"];
const LEVELS: [&str; 4] = ["read uncommitted", "read committed", "repeatable read", "serializable"];

/// See also [`is_zero_offset`].
const UTC_NAMES: &[&str] = &[
    "etc/utc",
    "gmt",
    "etc/gmt",
    "uct",
    "etc/uct",
    "universal",
    "etc/universal",
    "greenwich",
    "etc/greenwich",
    "zulu",
    "etc/zulu",
    "z",
    "local",
];

/// Each with the other spellings of its value. All are told to a client as it connects.
const FIXED: [(&str, &str, &[&str]); 12] = [
    ("server_version", VERSION, &[]),
    ("server_encoding", "UTF8", &[]),
    ("client_encoding", "UTF8", &["utf-8", "'utf-8'", "'utf8'", "unicode", "sql_ascii"]),
    ("DateStyle", "ISO, MDY", &["iso", "iso, ymd", "iso, dmy"]),
    ("TimeZone", "UTC", UTC_NAMES),
    ("integer_datetimes", "on", &[]),
    ("standard_conforming_strings", "on", &["true"]),
    ("is_superuser", "off", &[]),
    ("bytea_output", "hex", &[]),
    ("transform_null_equals", "off", &["false"]),
    ("array_nulls", "on", &["true"]),
    ("quote_all_identifiers", "off", &["false"]),
];

const USUAL: [(&str, &str); 14] = [
    ("IntervalStyle", "postgres"),
    ("application_name", ""),
    ("client_min_messages", "notice"),
    ("default_transaction_isolation", "read committed"),
    ("default_transaction_read_only", "off"),
    ("extra_float_digits", "1"),
    ("jit", "off"),
    ("max_identifier_length", "63"),
    ("max_index_keys", "32"),
    ("search_path", "\"$user\", public"),
    ("server_version_num", "150000"),
    ("statement_timeout", "0"),
    // With this, a query in a halt gets rows, where it would fail. It is off because they may lack later writes, and most
    // drivers hide the warning. Turn it on for reports. See journal/2027-01-10-the-last-known-state.md.
    ("troth.last_known", "off"),
    ("troth.show_warrant", "off"),
];

type Values = BTreeMap<String, String>;

/// Names are in lower case.
#[derive(Default)]
pub struct Settings<C = Changes> {
    pub user: String,
    pub database: String,
    /// What the client connected with, to which RESET goes back.
    first: Values,
    session: Values,
    /// They end with the transaction.
    local: Values,
    changes: C,
}

/// Each setting that the transaction has set, with the values that it had in `session` and in `local`.
type Changes = Vec<(String, [Option<String>; 2], Kept)>;

impl<C> Settings<C> {
    pub fn get(&self, name: &str) -> Checked<&str> {
        let usual = || USUAL.iter().find(|(known, _)| known.eq_ignore_ascii_case(name)).map(|(_, value)| *value);
        match self.local.get(name).or(self.session.get(name)) {
            _ if let Some((value, _)) = fixed(name) => Ok(value),
            Some(value) => Ok(value),
            None if name == "session_authorization" => Ok(&self.user),
            None if MODES.contains(&name) => self.get(&format!("default_{name}")),
            None => usual().ok_or_else(|| Problem::new("42704", format!("there is no setting `{name}`"))),
        }
    }

    /// Whether to give the setting this value would change nothing, in this transaction or after it.
    pub fn has_throughout(&self, name: &str, value: &str) -> bool {
        let Ok(value) = checked(name, value) else { return false };
        let mut given = self.local.get(name).into_iter().chain(self.session.get(name));
        (fixed(name).is_some() || !self.local.contains_key(name))
            && self.get(name).is_ok_and(|now| now == value)
            && given.all(|given| *given == value)
    }

    /// The schemas of the search path that exist.
    pub fn schemas(&self) -> Vec<&'static str> {
        let named = |name: &str| {
            let mut known = ["public", "pg_catalog", "information_schema"].into_iter();
            known.find(|known| name.eq_ignore_ascii_case(known) || name.trim_matches('"') == *known)
        };
        self.get("search_path").unwrap_or_default().split(',').map(str::trim).filter_map(named).collect()
    }
}

impl Settings {
    /// A copy that can only be read.
    pub fn snapshot(&self) -> Settings<()> {
        let [first, session, local] = [&self.first, &self.session, &self.local].map(Clone::clone);
        Settings { user: self.user.clone(), database: self.database.clone(), first, session, local, changes: () }
    }

    /// JDBC asks for the JVM's time zone unbidden, so a client may connect with any. See [`Self::zone`].
    pub fn new(parameters: &Values) -> Checked<Self> {
        let given = |name| parameters.get(name).map(String::as_str);
        let user = given("user").unwrap_or("troth");
        let mut settings =
            Self { user: user.into(), database: given("database").unwrap_or(user).into(), ..Self::default() };
        let options = given("options").unwrap_or_default().replace("\\ ", "\0");
        let options = options
            .split_whitespace()
            .filter_map(|option| option.trim_start_matches("-c").trim_start_matches("--").split_once('='));
        // As in PostgreSQL, a parameter overrides an option.
        for (name, value) in options.chain(parameters.iter().map(|(name, value)| (&name[..], &value[..]))) {
            if name.eq_ignore_ascii_case("timezone") && checked("timezone", value).is_err() {
                settings.session.insert("timezone".into(), "other".into());
            } else if !["user", "database", "options"].contains(&name) {
                settings.set(&name.to_lowercase().replace('-', "_"), Some(&value.replace('\0', " ")), false)?;
            }
        }
        Ok(Self { first: settings.session.clone(), changes: Vec::new(), ..settings })
    }

    pub fn reported(&self) -> impl Iterator<Item = (&str, String)> {
        self.all().filter(|(name, _)| fixed(name).is_some() || ["application_name", "IntervalStyle"].contains(name))
    }

    pub fn all(&self) -> impl Iterator<Item = (&str, String)> {
        let names = FIXED.iter().map(|(name, ..)| *name).chain(USUAL.map(|(name, _)| name));
        names.filter_map(|name| Some((name, self.get(&name.to_lowercase()).ok()?.into())))
    }

    /// Once it `is_too_late`, the transaction keeps its isolation level, and READ ONLY cannot be lifted.
    pub fn set_in_transaction(
        &mut self,
        name: &str,
        value: Option<&str>,
        is_local: bool,
        is_too_late: bool,
    ) -> Checked<()> {
        self.keep_modes();
        if is_too_late && MODES.contains(&name) {
            let wanted = value.map(|value| checked(name, value)).transpose()?;
            if !wanted.is_some_and(|wanted| wanted == "on" || self.get(name).is_ok_and(|now| now == wanted)) {
                return Err(Problem::new("25001", format!("{name} must be set before any query or savepoint")));
            }
        }
        self.set(name, value, is_local)
    }

    /// A transaction takes its modes from the defaults as it begins, so this comes before any change to those.
    fn keep_modes(&mut self) {
        for name in MODES {
            let value = self.get(name).expect("each mode has a default").to_owned();
            self.local.insert(name.into(), value);
        }
    }

    /// `None` resets it. A setting that means nothing here is only kept.
    fn set(&mut self, name: &str, value: Option<&str>, is_local: bool) -> Checked<()> {
        let value = value.filter(|value| name != "timezone" || !value.eq_ignore_ascii_case("local"));
        let value = value.map(|value| checked(name, value)).transpose()?.or_else(|| self.first.get(name).cloned());
        self.record(name)?;
        self.local.remove(name);
        let Some(value) = value else {
            self.session.remove(name);
            return Ok(());
        };
        let values = if is_local || name.starts_with("transaction_") { &mut self.local } else { &mut self.session };
        if values.len() >= SETTINGS_MAX || name.len() + value.len() > SETTING_BYTES_MAX {
            return Err(Problem::new("54000", "there are too many settings, or this one is too long"));
        }
        values.insert(name.into(), value);
        Ok(())
    }

    pub fn reset_all(&mut self) -> Checked<()> {
        self.keep_modes();
        let names = Vec::from_iter(self.session.keys().chain(self.local.keys()).cloned());
        names.iter().filter(|name| !MODES.contains(&name.as_str())).try_for_each(|name| self.set(name, None, false))
    }

    fn record(&mut self, name: &str) -> Checked<()> {
        if self.changes.len() == CHANGES_MAX || name.len() > SETTING_BYTES_MAX {
            return Err(Problem::new("54000", "this transaction has set too many settings, or this one is too long"));
        }
        let before = [self.session.get(name).cloned(), self.local.get(name).cloned()];
        let kept = Kept::new(128 + name.len() + before.iter().flatten().map(String::len).sum::<usize>())?;
        self.changes.push((name.into(), before, kept));
        Ok(())
    }

    /// How many changes the transaction has made.
    pub fn changes(&self) -> usize {
        self.changes.len()
    }

    /// Undoes all but the transaction's first `kept` changes.
    pub fn roll_back_to(&mut self, kept: usize) {
        for (name, before, _) in self.changes.drain(kept..).rev() {
            for (values, value) in [&mut self.session, &mut self.local].into_iter().zip(before) {
                values.remove(&name);
                values.extend(value.map(|value| (name.clone(), value)));
            }
        }
    }

    pub fn commit(&mut self) {
        self.changes.clear();
    }

    pub fn end_transaction(&mut self) {
        self.local.clear();
    }

    /// Times are shown in UTC all the same, each with its offset, and the client is told so.
    pub fn zone(&self) -> Zone {
        let zone = self.local.get("timezone").or(self.session.get("timezone"));
        if zone.is_some_and(|zone| zone != "UTC") { Zone::Other } else { Zone::Utc }
    }

    pub fn has_iso_intervals(&self) -> bool {
        self.get("intervalstyle").is_ok_and(|style| style == "iso_8601")
    }

    pub fn is_on(&self, name: &str) -> bool {
        self.get(name).is_ok_and(|value| value == "on")
    }

    pub fn is_repeatable(&self) -> bool {
        self.get("transaction_isolation").is_ok_and(|level| LEVELS[2..].contains(&level))
    }

    pub fn statement_timeout(&self) -> Option<Duration> {
        duration(self.get("statement_timeout").ok()?).filter(|timeout| !timeout.is_zero())
    }
}

fn fixed(name: &str) -> Option<(&'static str, &'static [&'static str])> {
    FIXED.iter().find(|(known, ..)| known.eq_ignore_ascii_case(name)).map(|&(_, value, others)| (value, others))
}

/// The value as SHOW will give it.
pub fn checked(name: &str, value: &str) -> Checked<String> {
    let word = value.to_lowercase();
    let shown = match name {
        "timezone" if is_zero_offset(&word) => Some("UTC"),
        _ if let Some((fixed, others)) = fixed(name) => {
            let is_same = fixed.eq_ignore_ascii_case(value) || others.contains(&word.as_str());
            return if is_same {
                Ok(fixed.into())
            } else {
                Err(Problem::new("0A000", format!("{name} is always {fixed}")))
            };
        }
        "troth.warrant" => None,
        "intervalstyle" if matches!(&*word, "postgres_verbose" | "sql_standard") => {
            return Err(Problem::new("0A000", "IntervalStyle is always postgres or iso_8601"));
        }
        "intervalstyle" => matches!(&*word, "postgres" | "iso_8601").then_some(&word[..]),
        "transaction_isolation" | "default_transaction_isolation" => {
            LEVELS.contains(&word.as_str()).then_some(&word[..])
        }
        "transaction_read_only" | "default_transaction_read_only" | "troth.last_known" | "troth.show_warrant" => {
            troth_model::Type::Boolean.parse(value).ok().map(|truth| if truth == 1.into() { "on" } else { "off" })
        }
        "statement_timeout" => duration(&word).and(Some(&word[..])),
        // Below 1, PostgreSQL rounds the floating-point numbers that it shows.
        "extra_float_digits" => matches!(value, "1" | "2" | "3").then_some(value),
        _ => Some(value),
    };
    shown.map(String::from).ok_or_else(|| Problem::new("22023", format!("{name} cannot be set to that")))
}

/// Such as `0`, `-00:00`, `utc+0` or `0 hours`.
fn is_zero_offset(zone: &str) -> bool {
    let offset = ["utc", "gmt", "etc/gmt"].into_iter().find_map(|name| zone.strip_prefix(name)).unwrap_or(zone);
    let digits = offset.strip_prefix(['+', '-']).unwrap_or(offset);
    let digits =
        [" hours", " hour", " minutes"].into_iter().find_map(|unit| digits.strip_suffix(unit)).unwrap_or(digits);
    digits.split([':', '.']).all(|part| !part.is_empty() && part.bytes().all(|digit| digit == b'0'))
}

fn duration(text: &str) -> Option<Duration> {
    let (number, unit) = text.split_at(text.find(|letter: char| !letter.is_ascii_digit()).unwrap_or(text.len()));
    let units = [("", 1), ("ms", 1), ("s", 1000), ("min", 60_000), ("h", 3_600_000)];
    let (_, millis) = units.iter().find(|(known, _)| *known == unit.trim())?;
    Some(Duration::from_millis(u64::from(number.parse::<u32>().ok()?) * millis))
}
