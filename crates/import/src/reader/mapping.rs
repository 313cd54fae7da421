//! A saved mapping: a TOML file that says how one kind of export is written, and which of its columns fill the table's.

use super::Options;
use anyhow::{Context, Result, anyhow, bail, ensure};
use clap::{Args, FromArgMatches};
use serde::{Deserialize, Deserializer, de::Error};
use std::{collections::BTreeMap, num::NonZeroI64, path::Path};
use troth_model::{Column, Decimal, Table};
use troth_terminal::files;

#[derive(Clone, Default)]
pub struct Mapping {
    pub options: Options,
    /// By the names of the table's columns. If there are none, the file's columns fill those of the same names.
    pub(super) columns: BTreeMap<String, Rule>,
    /// A line is read only if each of these columns of the file holds one of its texts.
    pub(super) only: BTreeMap<String, Choices>,
    /// A line is left out if any of these does.
    pub(super) except: BTreeMap<String, Choices>,
    /// A line is bad unless each of these does.
    pub(super) require: BTreeMap<String, Choices>,
}

/// How one column of the table is filled.
#[derive(Clone, Default, Deserialize)]
#[serde(default, deny_unknown_fields, rename_all = "kebab-case")]
pub struct Rule {
    /// Columns of the file, whose fields are joined by spaces.
    pub from: Texts,
    pub value: Option<Text>,
    pub default: Option<Text>,
    pub translate: BTreeMap<String, Text>,
    /// The translated values that mean money going out, where amounts have no signs.
    pub outgoing: Option<Vec<Text>>,
    /// A column of the file that holds money going out.
    pub minus: Option<String>,
    pub multiply: Option<NonZeroI64>,
    pub absolute: bool,
    pub positive: Option<Text>,
    pub negative: Option<Text>,
    /// Makes an id. The text keeps the ids of different sources apart.
    pub make_id: Option<String>,
    pub owner_digits: Option<u8>,
}

/// A string, or a number, boolean or date as TOML writes it.
#[derive(Clone)]
pub struct Text(pub String);

/// One text, or a list.
#[derive(Clone, Default)]
pub struct Texts(pub Vec<String>);

/// What a filter compares a field with.
#[derive(Clone)]
pub struct Choices {
    pub texts: Vec<String>,
    /// Those that are numbers with no quotes. TOML does not keep how they were written.
    pub numbers: Vec<Decimal>,
    /// The others.
    pub quoted: Vec<String>,
}

impl Mapping {
    /// Without a file, the mapping has only the options. Those that are `given` override the file's.
    pub fn read(path: Option<&Path>, given: &Options, table: &Table) -> Result<Self> {
        let mut mapping = match path {
            Some(path) => Self::parse(&files::text(path)?, table).with_context(|| path.display().to_string())?,
            None => Self::default(),
        };
        mapping.options = given.clone().or(mapping.options);
        Ok(mapping)
    }

    pub(super) fn parse(text: &str, table: &Table) -> Result<Self> {
        let mut keys: toml::Table = text.parse()?;
        let mut filter = |name| {
            let section = keys.remove(name).map(toml::Value::try_into).transpose();
            section.map(Option::unwrap_or_default).with_context(|| format!("[{name}]"))
        };
        let (only, except, require) = (filter("only")?, filter("except")?, filter("require")?);
        let rules: Option<toml::Table> = keys.remove("columns").map(toml::Value::try_into).transpose()?;
        let mut columns = BTreeMap::new();
        for (name, rule) in rules.unwrap_or_default() {
            let Some((_, column)) = table.visible_columns().find(|(_, column)| column.name == name) else {
                bail!("{} has no column {name:?}; under [columns], name some of: {}", table.name, column_names(table));
            };
            let rule = Rule::parse(rule, column).with_context(|| format!("column {name}"))?;
            columns.insert(name, rule);
        }
        ensure!(columns.values().filter(|rule| rule.make_id.is_some()).count() < 2, "only one column may have make-id");
        Ok(Self { options: options(keys)?, columns, only, except, require })
    }

    pub fn has_filters(&self) -> bool {
        !(self.only.is_empty() && self.except.is_empty())
    }

    /// The names by which the header is recognised.
    pub(super) fn expected_names<'a>(&'a self, table: &'a Table) -> Vec<&'a str> {
        let own = table.visible_columns().map(|(_, column)| &column.name).filter(|_| self.columns.is_empty());
        let mapped = self.columns.values().flat_map(|rule| rule.from.0.iter().chain(&rule.minus));
        let filtered = self.only.keys().chain(self.except.keys()).chain(self.require.keys());
        own.chain(mapped).chain(filtered).map(String::as_str).collect()
    }

    /// Tells apart mappings that take different rows from one file, such as its gifts and its fees.
    ///
    /// It is part of the name of an import's record, so it must not change, and it is empty if there is no mapping.
    pub fn identity(&self) -> Vec<u8> {
        if self.columns.is_empty() && self.only.is_empty() {
            return Vec::new();
        }
        let columns = self.columns.iter().map(|(name, rule)| {
            (name, &rule.from.0, &rule.minus, rule.value.as_ref().map(|text| &text.0), &rule.make_id)
        });
        let only = self.only.iter().map(|(name, choices)| (name, &choices.texts));
        troth_model::wire::encode(&(Vec::from_iter(columns), Vec::from_iter(only)))
    }
}

pub fn column_names(table: &Table) -> String {
    Vec::from_iter(table.visible_columns().map(|(_, column)| column.name.as_str())).join(", ")
}

/// Reads each key as the flag of the same name.
fn options(keys: toml::Table) -> Result<Options> {
    let command = Options::augment_args(clap::Command::new("").no_binary_name(true).disable_help_flag(true));
    let known = Vec::from_iter(command.get_arguments().filter_map(clap::Arg::get_long));
    let mut flags = Vec::new();
    for (key, value) in keys {
        ensure!(
            known.contains(&key.as_str()),
            "{key:?} is unknown; a mapping has [columns], [only], [except], [require] and the options {}",
            known.join(", ")
        );
        match value {
            toml::Value::Boolean(is_set) => flags.extend(is_set.then(|| format!("--{key}"))),
            value => flags.extend(value.try_into::<Texts>()?.0.iter().map(|text| format!("--{key}={text}"))),
        }
    }
    let matches = command.try_get_matches_from(flags).and_then(|matches| Options::from_arg_matches(&matches));
    matches.map_err(|error| anyhow!("{}", error.to_string().trim_start_matches("error: ").trim_end()))
}

impl Rule {
    fn parse(value: toml::Value, column: &Column) -> Result<Self> {
        let keys = match value {
            toml::Value::Table(keys) => keys,
            toml::Value::String(_) | toml::Value::Array(_) => toml::Table::from_iter([("from".into(), value)]),
            _ => bail!("write the name of a column of the file, or {{ value = {value} }} for a constant"),
        };
        let rule: Self = keys.clone().try_into()?;
        let (kind, allowed): (_, &[_]) = if rule.make_id.is_some() {
            ("make-id", &["make-id", "from", "owner-digits"])
        } else if rule.value.is_some() {
            ("value", &["value"])
        } else if rule.from.0.is_empty() {
            bail!("give it from, value or make-id");
        } else if rule.positive.is_some() || rule.negative.is_some() {
            ("positive and negative", &["from", "minus", "default", "positive", "negative"])
        } else if !rule.translate.is_empty() {
            ("translate", &["from", "translate", "outgoing", "default"])
        } else if column.kind.is_number() {
            ("a column of numbers", &["from", "minus", "default", "multiply", "absolute"])
        } else {
            ("a column that holds no numbers", &["from", "default"])
        };
        if let Some(key) = keys.keys().find(|key| !allowed.contains(&key.as_str())) {
            bail!("{key} does not go with {kind}");
        }
        ensure!(rule.from.0.len() == 1 || !allowed.contains(&"minus"), "a number is read from one column of the file");
        Ok(rule)
    }
}

impl<'de> Deserialize<'de> for Text {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        match toml::Value::deserialize(deserializer)? {
            toml::Value::String(text) => Ok(Self(text)),
            toml::Value::Array(_) | toml::Value::Table(_) => Err(D::Error::custom("expected a text or a number")),
            other => Ok(Self(other.to_string())),
        }
    }
}

impl<'de> Deserialize<'de> for Texts {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let texts = one_or_more(deserializer)?.into_iter().map(|value| Text::deserialize(value).map(|text| text.0));
        texts.collect::<Result<_, _>>().map(Self).map_err(D::Error::custom)
    }
}

impl<'de> Deserialize<'de> for Choices {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let values = one_or_more(deserializer)?;
        let texts = Texts::deserialize(toml::Value::Array(values.clone())).map_err(D::Error::custom)?.0;
        let (mut numbers, mut quoted) = (Vec::new(), Vec::new());
        for (value, text) in values.iter().zip(&texts) {
            match Decimal::parse(text).filter(|_| !value.is_str()) {
                Some(number) => numbers.push(number),
                None => quoted.push(text.clone()),
            }
        }
        Ok(Self { texts, numbers, quoted })
    }
}

fn one_or_more<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<toml::Value>, D::Error> {
    Ok(match toml::Value::deserialize(deserializer)? {
        toml::Value::Array(values) => values,
        one => vec![one],
    })
}
