//! The currencies that the formats of a sheet's cells show. A cell's value is a bare number.

use crate::reader::number;
use anyhow::Result;
use calamine::{NumberFormat, Xlsx};
use regex::Regex;
use std::{
    collections::BTreeMap,
    io::{Read, Seek},
    ops::Range,
    sync::{Arc, LazyLock},
};

/// Runs of cells that stand below each other, by their column and first row. Each has the row after it, and its currency.
#[derive(Default)]
pub struct Currencies(BTreeMap<(u64, u64), (u64, Arc<str>)>);

impl Currencies {
    pub fn of_xlsx(xlsx: &mut Xlsx<impl Read + Seek>, sheet: &str) -> Result<Self> {
        let (mut cells, mut this) = (xlsx.worksheet_cells_reader(sheet)?, Self::default());
        let by_style = Vec::from_iter(cells.styles().iter().map(|style| shown_by(style.number_format.as_ref()?)));
        if by_style.iter().any(Option::is_some) {
            while let Some((row, column, style)) = cells.next_style_id()? {
                let rows = row.into()..u64::from(row) + 1;
                by_style[style].as_ref().inspect(|currency| this.add(rows, column.into(), currency));
            }
        }
        Ok(this)
    }

    /// Rows and columns count from 0, and the rows of a column must come in order.
    pub fn add(&mut self, rows: Range<u64>, column: u64, currency: &Arc<str>) {
        match self.0.range_mut((column, 0)..(column, rows.start)).next_back() {
            Some((_, (end, above))) if *end == rows.start && above == currency => *end = rows.end,
            _ => _ = self.0.insert((column, rows.start), (rows.end, currency.clone())),
        }
    }

    pub fn at(&self, row: u64, column: u64) -> Option<Arc<str>> {
        let (_, (end, currency)) = self.0.range((column, 0)..=(column, row)).next_back()?;
        (row < *end).then(|| currency.clone())
    }
}

fn shown_by(format: &NumberFormat) -> Option<Arc<str>> {
    /// Those below it are built in. They are written with a dollar, and show the currency of whoever opens the file.
    const FIRST_OWN_FORMAT: u32 = 164;
    static TAGGED: LazyLock<Regex> = LazyLock::new(|| Regex::new(r"\[\$([^-\]]+)").expect("the pattern is sound"));
    /// Colours, locales, the characters that only leave a space, and the marks of quoting.
    static UNSEEN: LazyLock<Regex> =
        LazyLock::new(|| Regex::new(r#"\[.*?\]|[_*].|["\\]"#).expect("the pattern is sound"));
    if let Some(tag) = TAGGED.captures(&format.format_code) {
        return Some(tag[1].trim().into());
    }
    let seen = UNSEEN.replace_all(&format.format_code, "");
    let is_built_in = format.format_id.is_some_and(|id| id < FIRST_OWN_FORMAT);
    number::currency_in(&seen).filter(|&currency| !is_built_in || currency != "$").map(Arc::from)
}
