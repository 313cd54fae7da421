//! EXPLAIN. The server picks the index, so the only way to know is to ask, and to look at the proofs that come.

use std::collections::BTreeSet;
use std::mem;

use troth_model::{Catalogue, ColumnId, Condition, Datum, Era, Index, Rules, Scan, Table, Type, sorting};
use troth_sql::{Formula, Heading, Kind, Plan};

use super::advice;
use crate::Piece;

/// Enough to see how a query goes, without paying for all of a costly one.
const REPLIES_MAX: usize = 8;

#[derive(Clone, Debug)]
pub struct Explanation {
    pub headings: Vec<Heading>,
    /// One for each source.
    usages: Vec<Usage>,
    rules: &'static Rules,
    replies: usize,
    cut_short: bool,
}

#[derive(Clone, Debug, Default)]
struct Usage {
    table: Option<Table>,
    /// Servers may differ in their choice.
    indexes: BTreeSet<u8>,
    pieces: usize,
    rows_wanted: usize,
    rows_sent: usize,
    seals: usize,
    bytes: usize,
    /// How many rows of the index its pieces have got past, and how many the last one left.
    rows_passed: u64,
    rows_ahead: u64,
}

impl Explanation {
    pub fn new(plan: &Plan, catalogue: &Catalogue) -> Explanation {
        let heading = |kind: Type| move |name: &str| Heading { name: name.to_owned(), kind: Kind::Of(kind.clone()) };
        let (text, number) = (heading(Type::Text { chars_max: None }), heading(Type::Integer));
        let numbers = ["pieces", "rows_wanted", "rows_sent", "seals", "proof_bytes"].map(&number);
        let headings = ["table", "index"]
            .map(&text)
            .into_iter()
            .chain(numbers)
            .chain([text("why"), number("expected_bytes"), text("index_that_would_help")])
            .collect();
        let usages = plan
            .sources
            .iter()
            .map(|source| Usage { table: catalogue.table(source.scan.table).cloned(), ..Usage::default() });
        Explanation { headings, usages: usages.collect(), rules: catalogue.rules(), replies: 0, cut_short: false }
    }

    pub fn record(&mut self, first_source: usize, pieces: &[Piece]) {
        self.replies += 1;
        for (usage, Piece { rows, cost, .. }) in self.usages[first_source..].iter_mut().zip(pieces) {
            usage.indexes.extend((0..Catalogue::INDEXES_MAX as u8).filter(|index| cost.indexes >> index & 1 == 1));
            usage.pieces += 1;
            usage.rows_wanted += rows.len();
            usage.rows_sent += cost.rows;
            usage.seals += cost.seals;
            usage.bytes += cost.bytes;
            usage.rows_passed = usage.rows_passed.saturating_add(cost.rows_passed);
            usage.rows_ahead = cost.rows_ahead;
        }
    }

    /// Whether to stop asking although more remains.
    pub fn ends_early(&mut self, more_remains: bool) -> bool {
        self.cut_short = more_remains && self.replies >= REPLIES_MAX;
        self.cut_short
    }

    pub fn is_cut_short(&self) -> bool {
        self.cut_short
    }

    /// One row for each table, in the order in which they were read.
    pub fn take(&mut self, plan: &Plan) -> Vec<Vec<Datum>> {
        let rows = mem::take(&mut self.usages).into_iter().zip(&plan.sources).enumerate().map(|(place, (usage, source))| {
            let used = usage.table.iter().flat_map(|table| {
                usage.indexes.iter().filter_map(move |&index| Some((table, table.indexes.get(usize::from(index))?)))
            });
            let names: Vec<&str> = used.clone().map(|(_, index)| index.name.as_str()).collect();
            let keys: Vec<ColumnId> = source.join.keys.iter().map(|&(column, _)| column).collect();
            let mut reasons: Vec<String> = used.flat_map(|(table, index)| reasons(&source.scan, &keys, table, index)).collect();
            let is_wasteful = usage.rows_sent + usage.seals > usage.rows_wanted / 2 * 3 + 256 * usage.pieces;
            if reasons.is_empty() && is_wasteful {
                reasons.push("what is asked for lies scattered in this index: one that starts with the columns compared would help".into());
            }
            if plan.filter != Formula::TRUE || source.join.on != Formula::TRUE {
                reasons.push("part of the condition is checked on the client, once the rows have been sent".into());
            }
            if self.cut_short {
                reasons.push(format!("these are only the first {REPLIES_MAX} replies, and more remain"));
            }
            let why = if reasons.is_empty() { "the index suits the query".to_owned() } else { reasons.join("; ") };
            let numbers = [usage.pieces, usage.rows_wanted, usage.rows_sent, usage.seals, usage.bytes];
            let names = [source.name.clone(), names.join(", ")].map(Datum::Text);
            let rest = if self.cut_short { usage.rows_ahead as f64 / usage.rows_passed.max(1) as f64 } else { 0.0 };
            let expected_bytes = Datum::Integer(((usage.bytes as f64 * (1.0 + rest)) as i64).into());
            let advice = usage.table.as_ref().filter(|_| is_wasteful).and_then(|table| advice::for_source(plan, place, table, self.rules));
            let last = [Datum::Text(why), expected_bytes, advice.map_or(Datum::Null, Datum::Text)];
            names.into_iter().chain(numbers.map(|n| Datum::Integer(n as i128))).chain(last).collect()
        });
        rows.collect()
    }
}

/// What the scan needs to know of rows that the index's summaries do not tell.
fn reasons(scan: &Scan, keys: &[ColumnId], table: &Table, index: &Index) -> Vec<String> {
    if index.is_view() {
        return vec![format!("the materialized view {} has the totals", index.name)];
    }
    let (mut compared, mut has_formula) = (keys.to_vec(), false);
    columns_of(&scan.condition, &mut compared, &mut has_formula);
    let sorted =
        scan.rows.iter().filter(|rows| rows.limit.is_some()).flat_map(|rows| &rows.order.0).map(|sort| sort.column);
    let totalled = scan.totals.iter().flat_map(|totals| {
        totals.group_by.iter().map(|by| by.column).chain(totals.measures.iter().map(|measure| measure.column()))
    });
    let unknown = |column: &ColumnId| index.layout(Era::History).slot(*column).is_none();
    let needs: [(Vec<_>, _); 3] = [
        (compared.into_iter().filter(unknown).collect(), "to be ruled out"),
        (sorted.filter(unknown).collect(), "to be sorted"),
        (totalled.filter(unknown).collect(), "to be added up"),
    ];
    let lacks = needs.into_iter().filter(|(columns, _)| !columns.is_empty()).map(|(mut columns, purpose)| {
        sorting::sort(&mut columns);
        columns.dedup();
        let names: Vec<&str> = columns.iter().map(|column| table.columns[column.index()].name.as_str()).collect();
        format!("{} does not summarise {}, so rows are sent {purpose}", index.name, names.join(" or "))
    });
    lacks
        .chain(has_formula.then(|| "only a plain column compared with a constant rules out whole subtrees".to_owned()))
        .collect()
}

fn columns_of(condition: &Condition, columns: &mut Vec<ColumnId>, has_formula: &mut bool) {
    match condition {
        Condition::And(parts) | Condition::Or(parts) => {
            parts.iter().for_each(|part| columns_of(part, columns, has_formula))
        }
        Condition::Not(inner) => columns_of(inner, columns, has_formula),
        Condition::Compare(column, ..)
        | Condition::In(column, _)
        | Condition::IsNull(column)
        | Condition::Like(column, _) => columns.push(*column),
        Condition::Formula(..) => *has_formula = true,
    }
}
