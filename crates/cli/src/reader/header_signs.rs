//! What the names in a header say against the defaults for a unit or a time zone.

use super::{
    Mapping,
    field::Field,
    is_identifier,
    layout::Layout,
    number,
    record::{Record, is_alike},
};
use anyhow::{Result, bail};
use regex::Regex;
use std::sync::LazyLock;
use troth_model::Table;

static SMALL_UNIT: LazyLock<Regex> =
    LazyLock::new(|| Regex::new(r"(?i)pence|penn|cent|minor|micro|paise|¥|JPY|KRW").expect("the pattern is sound"));
static UTC: LazyLock<Regex> =
    LazyLock::new(|| Regex::new(r"(?i)^(etc/)?(utc|gmt|z)?[-+0:]*$").expect("the pattern is sound"));

pub fn check(names: &[String], first_rows: &[Record], layout: &Layout, table: &Table, mapping: &Mapping) -> Result<()> {
    if mapping.options.verbatim {
        return Ok(());
    }
    for field in layout.fields.iter().filter(|field| field.lacks_unit() && !is_identifier(table, field.place)) {
        for name in field.sources.iter().map(|&source| &names[source]) {
            let is_the_columns = |currency: &str| field.column.name.to_uppercase().contains(number::code_of(currency));
            if number::currency_in(name).is_some_and(|currency| !is_the_columns(currency)) && !SMALL_UNIT.is_match(name)
            {
                bail!(
                    "{name:?} names a currency, and {} may count smaller units, as pence are; state the unit in the \
                     mapping, as multiply = 100 or multiply = 1",
                    field.column.name
                );
            }
        }
    }
    let is_skipped = |name: &str| mapping.options.skip_column.iter().any(|skipped| is_alike(skipped, name));
    let has_clock = |field: &Field| first_rows.iter().any(|row| field.has_clock_without_zone(row));
    for (source, name) in names.iter().enumerate().filter(|(_, name)| !is_skipped(name)) {
        let mut zones = first_rows.iter().filter_map(|row| row.str(source).ok()).filter(|zone| !UTC.is_match(zone));
        if ["time zone", "timezone", "tz"].iter().any(|usual| is_alike(usual, name))
            && !layout.stores(source)
            && layout.fields.iter().any(has_clock)
            && let Some(zone) = zones.next()
        {
            bail!(
                "times with no offset are read as UTC, but {name:?} says {zone}; give --time-zone, even if it is UTC"
            );
        }
    }
    Ok(())
}
