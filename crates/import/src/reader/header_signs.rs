//! What the names in a header say against the defaults for a unit or a time zone.

use super::{
    Mapping,
    field::Field,
    is_identifier,
    layout::Layout,
    number,
    record::{Record, is_alike, split_camel_case},
};
use anyhow::{Result, bail};
use regex::Regex;
use std::sync::LazyLock;
use troth_model::Table;

static SMALL_UNIT: LazyLock<Regex> =
    LazyLock::new(|| Regex::new(r"(?i)pence|penn|cent|minor|micro|paise|¥|JPY|KRW").expect("the pattern is sound"));
static UTC: LazyLock<Regex> =
    LazyLock::new(|| Regex::new(r"(?i)^(etc/)?(utc|gmt|z)?[-+0:]*$").expect("the pattern is sound"));
/// A zone other than UTC, by its abbreviation, its name or its offset.
static ZONE: LazyLock<Regex> = LazyLock::new(|| {
    let pattern = r"(?x) (?: ^ | [\W_] ) (?:
          (?: [PMCE]T | EST | WEST | [ECW]AT | IST | [AHN][SD]T | ICT | PHT | WIB )
        | (?i: [PMC][SD]T | EDT | AK[SD]T | BST | [CE]ES?T | MES?Z | MSK | SAST | [JK]ST | SGT | HKT | PKT | BRT
            | A[ECW][SD]T | NZ[SD]T | (?: pacific | mountain | central | eastern ) (?: \ \w+ )? (?: \ time | \) )
            | (?: africa | america | asia | atlantic | australia | europe | indian | pacific | us ) / \w+
            | at_est | (?: new \ york | los \ angeles | chicago | london | paris | berlin | sydney ) (?: \ time | \) )
            | (?: utc | gmt ) \ ? [-+−] \ ? [0:]* [1-9] [0-9]* )
        | [-+] (?: 0[1-9] | 1[0-4] ) :? [0-9]{2}
        ) (?: $ | [\W_] )";
    Regex::new(pattern).expect("the pattern is sound")
});
static WORD_FOR_ZONE: LazyLock<Regex> =
    LazyLock::new(|| Regex::new(r"(?i)zon|tz|fuseau|fuso|strefa|offset").expect("the pattern is sound"));
/// Any other zone may be one of sales or fares.
static WORD_FOR_TIME: LazyLock<Regex> =
    LazyLock::new(|| Regex::new(r"(?i)time|zeit|tijd|tid|hora|czas|tz|fus|offset").expect("the pattern is sound"));
static OFFSET: LazyLock<Regex> =
    LazyLock::new(|| Regex::new(r"(?i)(utc|gmt|tz|zone).?offset").expect("the pattern is sound"));
/// The French for "and", and the short form of "estimated".
static NO_ZONE: LazyLock<Regex> =
    LazyLock::new(|| Regex::new(r"(?i)et[\W_]heure|^est\.").expect("the pattern is sound"));

/// The rows of a whole file that bear on its zone. Its first rows may all be of the winter, when London keeps UTC.
pub struct ZoneWitnesses {
    /// The fields whose names speak of zones.
    sources: Vec<usize>,
    has_clock: bool,
    pub rows: Vec<Record>,
}

impl ZoneWitnesses {
    const ROWS_MAX: usize = 100;

    pub fn new(names: &[String]) -> Self {
        let sources = (0..names.len()).filter(|&source| WORD_FOR_ZONE.is_match(&names[source])).collect();
        Self { sources, has_clock: false, rows: Vec::new() }
    }

    /// Keeps the first row with a time of day, and the first with each zone.
    pub fn see(&mut self, fields: &[Field], row: &Record) {
        let is_first_clock = !self.has_clock && fields.iter().any(|field| field.has_clock_without_zone(row));
        let is_new = |&source: &usize| self.rows.iter().all(|kept| kept.bytes(source) != row.bytes(source));
        if is_first_clock || self.rows.len() < Self::ROWS_MAX && self.sources.iter().any(is_new) {
            self.has_clock |= is_first_clock;
            self.rows.push(row.clone());
        }
    }
}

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
    let clocks = layout.fields.iter().filter(|field| has_clock(field)).flat_map(|field| &field.sources);
    let headings = Vec::from_iter(clocks.map(|&source| &names[source]));
    if let Some(name) = headings.iter().find(|name| ZONE.is_match(&NO_ZONE.replace(&split_camel_case(name), ""))) {
        bail!("times with no offset are read as UTC, but {name:?} names a zone; give --time-zone, even if it is UTC");
    }
    let are_called_utc = headings.iter().all(|name| name.to_uppercase().contains("UTC"));
    for (source, name) in names.iter().enumerate().filter(|(_, name)| !is_skipped(name)) {
        let mut zones = first_rows.iter().filter_map(|row| row.str(source).ok()).filter(|zone| !UTC.is_match(zone));
        let is_of_times =
            WORD_FOR_TIME.is_match(name) || zones.clone().any(|zone| ZONE.is_match(&zone.replace("WEST", "")));
        let is_usual = ["time zone", "timezone", "tz"].iter().any(|usual| is_alike(usual, name));
        if (is_usual || WORD_FOR_ZONE.is_match(name) && !are_called_utc)
            && !layout.stores(source)
            && !headings.is_empty()
            && let Some(zone) =
                zones.find(|zone| is_usual || OFFSET.is_match(name) || is_of_times && ZONE.is_match(zone))
        {
            bail!(
                "times with no offset are read as UTC, but {name:?} says {zone}; give --time-zone, even if it is UTC"
            );
        }
    }
    Ok(())
}
