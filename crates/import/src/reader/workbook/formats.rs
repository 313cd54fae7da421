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

/// What one format adds to a number.
#[derive(Default, PartialEq)]
pub struct Shown {
    currency: Option<Arc<str>>,
    mark: Option<Sign>,
}

impl Formats {
    pub fn of_xlsx(xlsx: &mut Xlsx<impl Read + Seek>, sheet: &str) -> Result<Self> {
        let (mut cells, mut this) = (xlsx.worksheet_cells_reader(sheet)?, Self::default());
        let formats = cells.styles().iter().map(|style| style.number_format.as_ref());
        let shown = |format: &NumberFormat| Shown::by(&format.format_code, format.format_id);
        let by_style = Vec::from_iter(formats.map(|format| format.map(shown).unwrap_or_default()));
        if by_style.iter().any(|shown| *shown != Shown::default()) {
            while let Some((row, column, style)) = cells.next_style_id()? {
                this.add(row, column, &by_style[style]);
            }
        }
        Ok(this)
    }

    /// If only negative numbers have the mark `of_negatives`, the column's marks only show the signs that its values have.
    pub fn forget_marks_of_signs(&mut self, column: u64, of_negatives: Sign) {
        if self.marks.0.range((column, 0)..=(column, u64::MAX)).all(|(_, (_, mark))| *mark != of_negatives) {
            self.marks.0.retain(|&(other, _), _| other != column);
        }
    }

    pub fn add(&mut self, row: u32, column: u32, Shown { currency, mark }: &Shown) {
        let rows = row.into()..u64::from(row) + 1;
        currency.as_ref().inspect(|currency| self.currencies.add(rows.clone(), column.into(), currency));
        mark.inspect(|mark| self.marks.add(rows, column.into(), mark));
    }
}

impl Shown {
    pub fn by(code: &str, id: Option<u32>) -> Self {
        Self { currency: currency_of(code, id), mark: mark_of(code) }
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
fn mark_of(code: &str) -> Option<Sign> {
    // A condition may put the section for negative numbers first.
    if ["[<0]", "[<=0]", "[=0]", "[<-", "[<=-"].iter().any(|it| code.split(';').next().unwrap_or(code).contains(it)) {
        return None;
    }
    let seen = UNSEEN.replace_all(code, "");
    let of_positive = seen.split(';').next()?.trim();
    if of_positive.starts_with(['-', '−']) || of_positive.starts_with('(') && of_positive.ends_with(')') {
        return Some(Sign::Minus);
    }
    let mut marks = seen.split(';').map(mark_in);
    marks.next()?.filter(|&mark| marks.next().is_none_or(|of_negative| of_negative == Some(mark)))
}

fn currency_of(code: &str, id: Option<u32>) -> Option<Arc<str>> {
    /// Those below it are built in. They are written with a dollar, and show the currency of whoever opens the file.
    const FIRST_OWN_FORMAT: u32 = 164;
    static TAGGED: LazyLock<Regex> = LazyLock::new(|| Regex::new(r"\[\$([^-\]]+)").expect("the pattern is sound"));
    if let Some(tag) = TAGGED.captures(code) {
        return Some(tag[1].trim().into());
    }
    let seen = UNSEEN.replace_all(code, "");
    let is_built_in = id.is_some_and(|id| id < FIRST_OWN_FORMAT);
    number::currency_in(&seen).filter(|&currency| !is_built_in || currency != "$").map(Arc::from)
}
