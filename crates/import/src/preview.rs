//! What `--dry-run` prints: the first rows as they would be stored, and totals to compare with the file's source.

use super::groups::Groups;
use crate::reader::is_identifier;
use std::{collections::BTreeMap, io};
use troth_model::{Cell, Column, Datum, Decimal, Table, Type, Value};
use troth_terminal::show::{Format, Sheet, Style};

const ROWS_SHOWN: u64 = 10;

/// Of the values in one column that are not NULL.
struct Total {
    count: u64,
    sum: i128,
    least: i64,
    greatest: i64,
}

/// The place of a column, and perhaps that of an enumeration with one of its labels.
type Subject = (usize, Option<(usize, i64)>);

/// Returns the number of rows.
pub fn print(table: &Table, filled_places: &[usize], mut groups: Groups) -> io::Result<u64> {
    let columns = table.declared();
    let places = |is_wanted: &dyn Fn(usize) -> bool| {
        Vec::from_iter(filled_places.iter().copied().filter(|&place| is_wanted(place)))
    };
    let amounts = places(&|place| columns[place].kind.is_number() && !is_identifier(table, place));
    let times = places(&|place| columns[place].kind.is_time());
    let enumerations = places(&|place| matches!(columns[place].kind, Type::Enum { .. }));

    let mut first_rows = Sheet::new(Format::Table, table.visible_columns().map(|(_, column)| &column.name));
    let mut totals = BTreeMap::<Subject, Total>::new();
    let mut count = 0;
    while let Some(group) = groups.read()? {
        for row in group.readable.rows.iter().filter(|_| group.unreadable_lines == 0) {
            count += 1;
            if count <= ROWS_SHOWN {
                let cells = table
                    .visible_columns()
                    .map(|(id, column)| (column, &row[id.index() - troth_model::ColumnId::HIDDEN]));
                first_rows.push(&Vec::from_iter(cells.map(shown)))?;
            }
            let labels = enumerations.iter().filter_map(|&place| Some((place, row[place].cell().int()?)));
            let by_label = labels.flat_map(|label| amounts.iter().map(move |&place| (place, Some(label))));
            for subject in amounts.iter().chain(&times).map(|&place| (place, None)).chain(by_label) {
                let Value::Int(n) = row[subject.0] else { continue };
                totals.entry(subject).or_insert(Total { count: 0, sum: 0, least: n, greatest: n }).add(n);
            }
        }
    }
    first_rows.print(Style::default())?;
    if !totals.is_empty() {
        let mut sheet = Sheet::new(Format::Table, ["column", "rows", "sum", "least", "greatest"]);
        totals.iter().try_for_each(|(&subject, total)| sheet.push(&total.row(columns, subject)))?;
        sheet.print(Style::default())?;
    }
    Ok(count)
}

fn shown((column, value): (&Column, &Value)) -> Datum {
    let is_generated = column.is_placeholder(value.cell());
    if is_generated { Datum::Text("(generated)".into()) } else { Datum::new(&column.kind, value.cell()) }
}

impl Total {
    fn add(&mut self, n: i64) {
        self.count += 1;
        self.sum += i128::from(n);
        self.least = self.least.min(n);
        self.greatest = self.greatest.max(n);
    }

    fn row(&self, columns: &[Column], (place, label): Subject) -> [Datum; 5] {
        let datum = |place: usize, n| Datum::new(&columns[place].kind, Cell::Int(n));
        let Column { name, kind, .. } = &columns[place];
        let name = match label {
            Some((by, label)) => format!("{name} where {} = {}", columns[by].name, datum(by, label)),
            None => name.clone(),
        };
        let sum = Datum::Decimal(Decimal { digits: self.sum, scale: kind.scale() });
        let sum = if kind.is_number() { sum } else { Datum::Null };
        [
            Datum::Text(name),
            Datum::Integer(self.count.into()),
            sum,
            datum(place, self.least),
            datum(place, self.greatest),
        ]
    }
}
