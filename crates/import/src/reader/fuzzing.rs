//! For `troth-fuzz`: every value that is read from a file fits its column.

use super::{Mapping, Rows};
use anyhow::Result;
use troth_model::{Table, Value};

/// Returns how many lines were sound.
pub fn read_rows(table: &Table, mapping: &str, file: &[u8]) -> Result<usize> {
    let mapping = Mapping::parse(mapping, table)?;
    let (mut rows, mut count) = (Rows::open(file, table, &mapping, &std::env::temp_dir())?, 0);
    while rows.advance()? {
        let Ok(row) = rows.row() else { continue };
        for (column, value) in table.declared().iter().zip(row) {
            let fits = if *value == Value::Null { column.nullable } else { column.kind.admits(value.cell()) };
            assert!(fits || column.is_placeholder(value.cell()), "{value:?} in {}", column.name);
        }
        count += 1;
    }
    Ok(count)
}
