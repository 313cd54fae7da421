//! An erasure in plain words, and the rows that it would reach.

use super::{fetch::Source, words::spelt_out};
use anyhow::{Result, bail};
use troth_client::words::{inert, number};
use troth_model::{Catalogue, ColumnId, Datum, Erasure, Table};
use troth_sql::{quoted_name, spell};

const ROWS_LISTED_MAX: usize = 50;
const ROWS_COUNTED_MAX: usize = 1000;

/// `before` are the tables that the proposal finds, and `after` those that its other changes leave.
///
/// Validators accept only an erasure of a table and of columns that exist, and those keep their numbers.
pub fn in_words(erasure: &Erasure, before: &[Table], after: &[Table]) -> String {
    let subject = |table: &Table| {
        let (columns, condition) = (spell::names(table, &erasure.columns), spell::condition(table, &erasure.condition));
        format!("{columns} from the rows of {} where {condition}", quoted_name(&table.name))
    };
    let place = usize::from(erasure.table.0);
    let (now, formerly) = (subject(&after[place]), before.get(place).map(subject));
    let renamed = formerly.filter(|formerly| *formerly != now);
    format!(
        "Erase {now}.{} {} Those values then read as empty at every height, and nobody can bring them back.",
        renamed.map_or_else(String::new, |formerly| format!(" By the names before this proposal, that is {formerly}.")),
        if names_versions(erasure) {
            "It reaches just the versions that meet this condition."
        } else {
            "It reaches every version of each row that has ever met this condition, even if the row no longer does."
        }
    )
}

fn names_versions(Erasure { condition, .. }: &Erasure) -> bool {
    condition.mentions(ColumnId::SINCE) || condition.mentions(ColumnId::UNTIL)
}

/// What `erasure`, which is called `name`, would do today. A proposal must stay readable however costly its condition is,
/// so a failure is only told.
pub async fn reach(source: &mut impl Source, name: &str, erasure: &Erasure, catalogue: &Catalogue) -> String {
    let rows = match rows_reached(source, erasure, &catalogue.tables()[usize::from(erasure.table.0)]).await {
        Ok(rows) => rows,
        Err(error) => return format!("{name} reaches rows that could not be listed: {}", inert(&error.to_string())),
    };
    let count = match rows.len() {
        0 => "no row".into(),
        1 => "1 row".into(),
        count if count > ROWS_COUNTED_MAX => format!("over {} rows", number(ROWS_COUNTED_MAX as u64)),
        count => format!("{} rows", number(count as u64)),
    };
    let listed = String::from_iter(rows.iter().take(ROWS_LISTED_MAX).map(|row| format!("\n  {}", inert(row))));
    let rest = if rows.len() > ROWS_LISTED_MAX { "\n  and more" } else { "" };
    spelt_out(&format!(
        "{name} reaches the rows that have met its condition by then. Today that is {count}.{listed}{rest}"
    ))
}

/// Each by its key. Those that no longer meet the condition come first, since nobody expects them.
async fn rows_reached(source: &mut impl Source, erasure: &Erasure, table: &Table) -> Result<Vec<String>> {
    let names = Vec::from_iter(table.primary_key.iter().map(|id| quoted_name(&table.columns[id.index()].name)));
    let (key, texts) = (names.join(", "), String::from_iter(names.iter().map(|name| format!(", {name}::text"))));
    let sql = format!(
        "SELECT count(*) > count(_until){texts} FROM {} FOR SYSTEM_TIME ALL WHERE {} GROUP BY {key} ORDER BY {key} LIMIT {}",
        quoted_name(&table.name),
        spell::condition(table, &erasure.condition),
        ROWS_COUNTED_MAX + 1
    );
    let mut rows = source.select(&sql, &[]).await?.rows;
    rows.sort_by_key(|row| row.first() == Some(&Datum::Boolean(true)));
    let in_words = |row: &Vec<Datum>| {
        let [Datum::Boolean(is_present), values @ ..] = &row[..] else { bail!("the answer has other columns") };
        let pairs =
            Vec::from_iter(names.iter().zip(values).map(|(name, value)| format!("{name} {:?}", value.to_string())));
        let remark = match (is_present, names_versions(erasure)) {
            (true, _) => "",
            (false, true) => ", only in earlier versions",
            (false, false) => ", although it has since been deleted or no longer meets the condition",
        };
        Ok(format!("The row with {}{remark}", pairs.join(" and ")))
    };
    rows.iter().map(in_words).collect()
}
