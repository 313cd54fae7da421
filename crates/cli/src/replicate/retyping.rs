//! Changes the types of a replica's columns, which is seldom needed: a new column has [the widest type](widest_type) that it can
//! come to. But Troth 0.3.0 gave columns their declared types and no collation, and an enumeration becomes text if it gains a
//! label that PostgreSQL refuses.
//!
//! No value changes, so each change is a transaction of its own, at the height that the replica holds.

use super::{
    ddl::{Level, beside_readers},
    layout::{HeldColumn, Layout, widest_type},
    psql::Psql,
};
use crate::{
    dump::{
        portable::has_long_label,
        postgres::{COLLATE, Export},
    },
    show,
};
use anyhow::Result;
use std::{
    io::{self, BufWriter, Seek, Write},
    thread,
    time::Duration,
};
use troth_model::{Catalogue, Type};

/// The sessions whose snapshots may show an earlier height. Another `troth replicate` that waits for this one reads nothing.
const OLDER_READERS: &str =
    "SELECT pid FROM pg_stat_activity WHERE datname = current_database() AND usesysid IS NOT NULL
    AND pid <> pg_backend_pid() AND age(backend_xmin) >= (SELECT age(xmin) FROM troth.replica)
    AND pid NOT IN (SELECT pid FROM pg_locks WHERE locktype = 'advisory' AND NOT granted);";

/// Gives Troth's collation to each column of text that lacks it, unless the database's own orders text alike.
pub fn collate(psql: &mut Psql) -> Result<()> {
    const HINT: &str = "Until then the column sorts otherwise than the ledger's, though its rows stay up to date. \
                        Drop what depends on it, run troth replicate again, and then make that anew.";
    if psql.run("SELECT 'a' > 'B' AND '_' > 'Z';")? == [["t"]] {
        return Ok(());
    }
    let is_plain_text = |kind: &str| kind == "TEXT" || kind.contains("CHAR(") && kind.ends_with(')');
    let mut layout = Layout::read(psql)?;
    for (table_id, table) in layout.0.clone() {
        for (&id, HeldColumn { name, kind }) in table.columns.iter().filter(|(_, it)| is_plain_text(&it.kind)) {
            let kind = format!("{kind}{COLLATE}");
            let change = format!("ALTER TABLE {} ALTER {name} TYPE {kind};\n", table.sql_name());
            layout.column_mut(table_id, id).kind = kind;
            psql.run(&beside_readers(&(change + &layout.recording()), Level::Warning(HINT)))?;
            layout = Layout::read(psql)?;
        }
    }
    Ok(())
}

/// Changes each column that could not hold all the values of its column in the `exports`.
pub fn widen(layout: &mut Layout, exports: &[Export], catalogue: &Catalogue, psql: &mut Psql) -> Result<()> {
    let narrow = layout.held_columns(exports, catalogue).filter(|(_, _, held, column)| !can_hold(held, &column.kind));
    for (table_id, id, held, kind) in Vec::from_iter(narrow.map(|it| (it.0, it.1, it.2.clone(), it.3.kind.clone()))) {
        let (table, wider) = (layout.0[&table_id].sql_name(), widest_type(&kind));
        let change = format!("ALTER TABLE {table} ALTER {} TYPE {wider};\n", held.name);
        layout.column_mut(table_id, id).kind = wider;
        let change = change + &layout.recording();
        if held.is_enumeration() || kind.is_integer() {
            rewrite(&table, &change, psql)?;
        } else {
            psql.run(&beside_readers(&change, Level::Error))?;
        }
    }
    Ok(())
}

fn can_hold(held: &HeldColumn, kind: &Type) -> bool {
    if held.is_enumeration() {
        return !has_long_label(kind);
    }
    let own = held.kind.trim_end_matches(COLLATE);
    own == kind.to_string() || own == widest_type(kind).trim_end_matches(COLLATE)
}

/// Makes a `change` for which PostgreSQL rewrites the table, so that every older snapshot would find it empty.
///
/// Frozen rows are visible to all snapshots, so the rows are copied back as such. They are those of the present height, so this
/// first waits for the readers that see an earlier one.
fn rewrite(table: &str, change: &str, psql: &mut Psql) -> Result<()> {
    let readers = psql.run(OLDER_READERS)?.concat();
    if !readers.is_empty() {
        let readers = readers.join(", ");
        show::note(&format!("A column of {table} must change its type once these sessions have committed: {readers}"));
    }
    while !psql.run(OLDER_READERS)?.is_empty() {
        thread::sleep(Duration::from_millis(200));
    }
    // Each line starts with a tab, so that no row can pass for the end of psql's output.
    let mut rows = BufWriter::new(tempfile::tempfile()?);
    psql.run_into(&format!("COPY (SELECT '', * FROM {table}) TO stdout;"), &mut rows)?;
    let mut rows = rows.into_inner()?;
    rows.rewind()?;
    // FREEZE needs a TRUNCATE outside any block.
    psql.run(&format!("BEGIN;\n{}", beside_readers(&format!("TRUNCATE {table};\n{change}"), Level::Error)))?;
    writeln!(psql, "TRUNCATE {table};\nCOPY {table} FROM stdin (FREEZE);")?;
    for line in io::BufRead::lines(io::BufReader::new(rows)) {
        writeln!(psql, "{}", &line?[1..])?;
    }
    psql.run("\\.\nCOMMIT;").map(drop)
}
