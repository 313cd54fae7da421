//! The last step of a statement's import: the table is read again, and must equal the file in count and sum, day by day.
//!
//! It pairs no line with a row. It leaves out only what the comparison has reported as excused.

use super::{Import, overlap::State, period::Period, reconcile::Excused, snapshot::Snapshot};
use anyhow::{Result, bail};
use std::collections::{BTreeMap, HashSet};
use troth_model::{Datum, Decimal, Value, time::DAY};

impl Import<'_> {
    pub async fn prove(&self, snapshot: Snapshot<'_>, period: &Period<'_>, excused: &Excused) -> Result<()> {
        let source = period.source;
        // For each day, the count and the sum of the file, and those of the table.
        let mut days = BTreeMap::<_, [(u64, i128); 2]>::new();
        let mut add = |side: usize, row: &[Value]| {
            let (count, sum) = &mut days.entry(source.day_of(self.table, row)).or_default()[side];
            *count += 1;
            *sum += source.amount_place.and_then(|place| row[place].cell().int()).map_or(0, i128::from);
        };
        for line in source.lines.items() {
            let line = line?;
            line.row.iter().filter(|_| !excused.lines.contains(&line.number)).for_each(|row| add(0, row));
        }
        let mut seen = HashSet::new();
        period.for_each_row(&self.rows_of(snapshot, period).await?, self.home, |stored, is_own| {
            let key = stored.key(self.table);
            if is_own && stored.state != State::Gone && !excused.rows.contains(&key) && seen.insert(key) {
                add(1, &stored.version.row);
            }
        })?;
        let Some((day, [file, table])) = days.into_iter().find(|(_, [file, table])| file != table) else {
            return Ok(());
        };
        let scale = source.amount_place.map_or(0, |place| self.table.declared()[place].kind.scale());
        let [file, table] =
            [file, table].map(|(count, digits)| format!("{count} with the sum {}", Decimal { digits, scale }));
        bail!(
            "the file was sent, but the table does not equal it. Of the entries of {}, the file has {file}, and the \
             table has {table}. Others may have written meanwhile, so run this again to compare the two",
            day.map_or("no day".into(), |day| Datum::Date(day * DAY).to_string())
        )
    }
}
