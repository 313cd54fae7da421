//! What the formats of a sheet's cells add to their values, which are bare numbers in single cells.

use super::merges::Merges;
use crate::reader::number::{self, Sign};
use anyhow::Result;
use calamine::{NumberFormat, Xlsx};
use regex::Regex;
use std::{
    collections::BTreeMap,
    io::{Read, Seek},
    ops::Range,
    sync::{Arc, LazyLock},
};

/// Colours, locales, the characters that only leave a space, and the marks of quoting.
static UNSEEN: LazyLock<Regex> = LazyLock::new(|| Regex::new(r#"\[.*?\]|[_*].|["\\]"#).expect("the pattern is sound"));

#[derive(Default)]
pub struct Formats {
    pub currencies: Runs<Arc<str>>,
    /// CR or DR, or a minus on a positive number.
    pub marks: Runs<Sign>,
    pub merges: Merges,
}

/// Runs of cells that stand below each other, by their column and first row. Each has the row after it, and what it shows.
pub struct Runs<T>(BTreeMap<(u64, u64), (u64, T)>);

impl Formats {
    pub fn of_xlsx(xlsx: &mut Xlsx<impl Read + Seek>, sheet: &str) -> Result<Self> {
        let (mut cells, mut this) = (xlsx.worksheet_cells_reader(sheet)?, Self::default());
        let formats = cells.styles().iter().map(|style| style.number_format.as_ref());
        let by_style = Vec::from_iter(formats.map(|format| (format.and_then(currency_of), format.and_then(mark_of))));
        if by_style.iter().any(|shown| *shown != (None, None)) {
            while let Some((row, column, style)) = cells.next_style_id()? {
                let (rows, (currency, mark)) = (row.into()..u64::from(row) + 1, &by_style[style]);
                currency.as_ref().inspect(|currency| this.currencies.add(rows.clone(), column.into(), currency));
                mark.inspect(|mark| this.marks.add(rows, column.into(), mark));
            }
        }
        Ok(this)
    }
}

impl<T> Default for Runs<T> {
    fn default() -> Self {
        Self(BTreeMap::new())
    }
}

impl<T: Clone + PartialEq> Runs<T> {
    /// Rows and columns count from 0, and the rows of a column must come in order.
    pub fn add(&mut self, rows: Range<u64>, column: u64, shown: &T) {
        match self.0.range_mut((column, 0)..(column, rows.start)).next_back() {
            Some((_, (end, above))) if *end == rows.start && above == shown => *end = rows.end,
            _ => _ = self.0.insert((column, rows.start), (rows.end, shown.clone())),
        }
    }

    pub fn at(&self, row: u64, column: u64) -> Option<T> {
        let (_, (end, shown)) = self.0.range((column, 0)..=(column, row)).next_back()?;
        (row < *end).then(|| shown.clone())
    }
}

/// The CR or DR in a format, or in a number as it is shown.
pub fn mark_in(text: &str) -> Option<Sign> {
    text.split(|letter: char| !letter.is_alphabetic()).find_map(|word| match word {
        "CR" | "Cr" | "cr" => Some(Sign::Credit),
        "DR" | "Dr" | "dr" => Some(Sign::Debit),
        _ => None,
    })
}

/// A format that marks negative numbers otherwise than positive ones only shows the sign that the value has.
fn mark_of(format: &NumberFormat) -> Option<Sign> {
    let seen = UNSEEN.replace_all(&format.format_code, "");
    let of_positive = seen.split(';').next()?.trim();
    if of_positive.starts_with(['-', '−']) || of_positive.starts_with('(') && of_positive.ends_with(')') {
        return Some(Sign::Minus);
    }
    let mut marks = seen.split(';').map(mark_in);
    marks.next()?.filter(|&mark| marks.next().is_none_or(|of_negative| of_negative == Some(mark)))
}

fn currency_of(format: &NumberFormat) -> Option<Arc<str>> {
    /// Those below it are built in. They are written with a dollar, and show the currency of whoever opens the file.
    const FIRST_OWN_FORMAT: u32 = 164;
    static TAGGED: LazyLock<Regex> = LazyLock::new(|| Regex::new(r"\[\$([^-\]]+)").expect("the pattern is sound"));
    if let Some(tag) = TAGGED.captures(&format.format_code) {
        return Some(tag[1].trim().into());
    }
    let seen = UNSEEN.replace_all(&format.format_code, "");
    let is_built_in = format.format_id.is_some_and(|id| id < FIRST_OWN_FORMAT);
    number::currency_in(&seen).filter(|&currency| !is_built_in || currency != "$").map(Arc::from)
}
