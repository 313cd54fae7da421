//! What Tab offers in the shell.

use rustyline::{Context, Helper, Highlighter, Hinter, Validator, completion::Completer};
use std::collections::BTreeSet;
use troth_model::Catalogue;
use troth_sql::quoted_name;

const KEYWORDS: &str = "SELECT DISTINCT FROM WHERE BETWEEN LIKE NULL JOIN LEFT GROUP HAVING ORDER LIMIT OFFSET \
                        EXPLAIN INSERT INTO VALUES UPDATE DELETE ASSERT EXISTS FILTER GRANT REVOKE \
                        PROPOSE APPROVE ENACT BEGIN COMMIT ROLLBACK";

#[derive(Helper, Highlighter, Hinter, Validator)]
pub struct Names {
    tables: BTreeSet<String>,
    others: BTreeSet<String>,
}

impl Names {
    pub fn new(catalogue: &Catalogue) -> Self {
        let columns =
            catalogue.tables().iter().flat_map(|table| &table.columns).map(|column| quoted_name(&column.name));
        Self {
            tables: catalogue.tables().iter().map(|table| quoted_name(&table.name)).collect(),
            others: columns.chain(KEYWORDS.split(' ').map(String::from)).collect(),
        }
    }
}

impl Completer for Names {
    type Candidate = String;

    fn complete(&self, line: &str, cursor: usize, _: &Context) -> rustyline::Result<(usize, Vec<String>)> {
        let before = line[..cursor].trim_end_matches(|letter: char| letter.is_alphanumeric() || letter == '_');
        let typed = line[before.len()..cursor].to_lowercase();
        let previous = before.split_whitespace().last().unwrap_or_default().to_lowercase();
        let wants_table = ["from", "join", "into", "update", r"\d"].contains(&previous.as_str());
        let names = if wants_table { &self.tables } else { &self.others };
        let matches = names.iter().filter(|name| name.trim_start_matches('"').to_lowercase().starts_with(&typed));
        // The user may have typed the opening quote already.
        let rest = |name: &String| name.strip_prefix('"').filter(|_| before.ends_with('"')).unwrap_or(name).to_owned();
        Ok((before.len(), matches.map(rest).collect()))
    }
}
