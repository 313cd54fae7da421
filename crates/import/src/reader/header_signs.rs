//! Asks for a unit or a time zone that the file leaves open. A mapping states each once, for all later files.

use super::{Mapping, column_at, is_identifier, keys, layout::Layout, record::Record, record::is_alike};
use anyhow::{Result, bail};
use regex::Regex;
use std::sync::LazyLock;
use troth_model::Table;

static SMALL_UNIT: LazyLock<Regex> = LazyLock::new(|| pattern(r"(?i)pence|penn|cents|minor|micro|paise|¥|JPY|KRW"));
static UTC: LazyLock<Regex> = LazyLock::new(|| pattern(r"(?i)^(etc/)?(utc|gmt|z)?[-+0:]*$"));
static HEADING_OF_UTC: LazyLock<Regex> = LazyLock::new(|| pattern(r"(?i)(utc|gmt)[-+0:) ]*$"));
static WORD_FOR_ZONE: LazyLock<Regex> = LazyLock::new(|| pattern(r"(?i)zon|tz|fuseau|fuso|strefa|offset"));

fn pattern(text: &str) -> Regex {
    Regex::new(text).expect("the pattern is sound")
}

/// A mapping must say what a column of whole numbers counts, since 25 pounds look just like 25 pence.
pub fn check_units(layout: &Layout, table: &Table, mapping: &Mapping) -> Result<()> {
    let is_key = |place| is_identifier(table, place) || keys(table).any(|key| key == [column_at(place)]);
    let mut read = layout.fields.iter().filter(|field| !field.is_constant() && !is_key(field.place));
    match read.find(|field| field.lacks_unit() && !SMALL_UNIT.is_match(&field.heading)) {
        Some(field) if !mapping.columns.is_empty() && !mapping.options.verbatim => bail!(
            "{:?} may count other units than the column {}, as pounds differ from pence; in the mapping, add \
             multiply = 100 to the rule of {1} if so, or multiply = 1 if the units are the same",
            field.heading,
            field.column.name
        ),
        _ => Ok(()),
    }
}

/// Watches the columns whose names speak of zones. A file's first rows may all be of the winter, when London keeps UTC.
pub struct Zones {
    columns: Vec<(usize, String)>,
    /// Says where the file first names another zone than UTC.
    other: Option<String>,
}

impl Zones {
    pub fn new(names: Vec<String>, layout: &Layout, mapping: &Mapping) -> Self {
        let is_skipped = |name: &str| mapping.options.skip_column.iter().any(|skipped| is_alike(skipped, name));
        let columns =
            names.into_iter().enumerate().filter(|(source, name)| !layout.stores(*source) && !is_skipped(name));
        Self { columns: columns.filter(|(_, name)| WORD_FOR_ZONE.is_match(name)).collect(), other: None }
    }

    pub fn see(&mut self, row: &Record) {
        for (source, name) in &self.columns {
            if let Some(zone) = row.str(*source).ok().filter(|zone| self.other.is_none() && !UTC.is_match(zone)) {
                self.other = Some(format!("{name:?} says {zone}"));
            }
        }
    }

    /// Call it after the last row. Without a mapping, a time is in UTC unless the file says otherwise.
    pub fn check(&self, layout: &Layout, mapping: &Mapping) -> Result<()> {
        let local =
            layout.fields.iter().find(|field| field.has_local_time() && !HEADING_OF_UTC.is_match(&field.heading));
        match (local, &self.other) {
            (Some(_), Some(other)) => bail!("times have no offset, and {other}; give --time-zone, even if it is UTC"),
            (Some(field), None) if !mapping.columns.is_empty() => bail!(
                "the times under {:?} name no zone; give --time-zone, or put a line such as time-zone = \
                 \"Europe/London\" at the top of the mapping. Troth 0.2.1 read them as \"UTC\"",
                field.heading
            ),
            _ => Ok(()),
        }
    }
}
