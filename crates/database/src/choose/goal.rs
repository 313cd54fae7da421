//! What a scan asks of its table, in terms of sets of columns.

use troth_model::{ColumnId, Comparison, Condition, Match, Period, Requirement, Sort, Summary, Totals, Value};

/// A set of columns, with a bit for each.
pub type Columns = u128;

/// A stranger may name a column that no table has. Its set is empty.
pub fn set_of(columns: impl IntoIterator<Item = ColumnId>) -> Columns {
    columns.into_iter().fold(0, |set, column| set | 1u128.checked_shl(column.0.into()).unwrap_or(0))
}

/// How the rows themselves are wanted.
#[derive(Clone, Copy)]
pub struct Listing<'a> {
    pub sorts: &'a [Sort],
    pub limit: Option<u64>,
}

#[derive(Default)]
pub struct Goal<'a> {
    /// With the columns that each tests.
    conjuncts: Vec<(&'a Condition, Columns)>,
    pub listing: Option<Listing<'a>>,
    pub totals: Option<&'a Totals>,
    /// The columns that summaries could rule rows out by.
    pub tested: Columns,
    /// Those among them that are tested together, as in `a = 1 OR b = 2`. No key narrows such a search by itself.
    pub entangled: Columns,
    /// Those that must equal one value.
    pub equal: Columns,
    /// The same, and those that must be NULL.
    pub pinned: Columns,
    /// Those that must be among a list of values.
    pub listed: Columns,
    /// The columns that are grouped by or measured.
    pub totalled: Columns,
    /// The first column of the order that is not pinned, if there is one.
    pub sorted_by: Columns,
}

impl<'a> Goal<'a> {
    /// `implied` is what links and the height add to `condition`.
    pub fn new(
        condition: &'a Condition,
        implied: &'a Condition,
        listing: Option<Listing<'a>>,
        totals: Option<&'a Totals>,
    ) -> Self {
        let mut goal = Self { conjuncts: Vec::with_capacity(8), listing, totals, ..Self::default() };
        condition.for_each_conjunct(&mut |part| goal.add(part));
        // A height is left out. It rules out few rows, and the later pages of an answer name one where the first did not.
        implied.for_each_conjunct(&mut |part| {
            if matches!(part, Condition::In(..)) {
                goal.add(part);
            }
        });
        if let Some(Totals { group_by, measures, .. }) = totals {
            goal.totalled = set_of(group_by.iter().map(|by| by.column).chain(measures.iter().map(|one| one.column())));
        }
        let mut sorts = listing.iter().flat_map(|listing| listing.sorts).map(|sort| set_of([sort.column]));
        goal.sorted_by = sorts.find(|column| column & goal.pinned == 0).unwrap_or(0);
        goal
    }

    pub fn of(requirement: &'a Requirement) -> Self {
        let ([own, implied], scan) = (requirement.conditions(), requirement.scan);
        let listing = scan.rows.as_ref().map(|rows| Listing { sorts: &rows.order.0, limit: rows.limit });
        Self::new(own, implied, listing, scan.totals.as_ref())
    }

    /// Asks only for the rows that meet `condition` as well.
    pub fn narrow(&mut self, condition: &'a Condition) {
        condition.for_each_conjunct(&mut |part| self.add(part));
    }

    fn add(&mut self, conjunct: &'a Condition) {
        let columns = tested_by(conjunct);
        self.conjuncts.push((conjunct, columns));
        self.tested |= columns;
        match conjunct {
            Condition::Compare(_, Comparison::Equal, _) => self.equal |= columns,
            Condition::In(_, values) if values.len() == 1 => self.equal |= columns,
            Condition::In(..) => self.listed |= columns,
            Condition::IsNull(_) => self.pinned |= columns,
            _ if columns.count_ones() > 1 => self.entangled |= columns,
            _ => {}
        }
        self.pinned |= self.equal;
    }

    pub fn limit(&self) -> Option<u64> {
        self.listing?.limit
    }

    /// Whether a time in `column` is tested for nothing but lying in whole periods.
    pub fn takes_whole(&self, period: Period, column: ColumnId) -> bool {
        self.conjuncts.iter().filter(|(_, columns)| columns & set_of([column]) != 0).all(|(conjunct, _)| {
            let edge = match conjunct {
                Condition::Compare(_, Comparison::Less | Comparison::GreaterOrEqual, Value::Int(at)) => *at,
                Condition::Compare(_, Comparison::LessOrEqual | Comparison::Greater, Value::Int(at)) => {
                    at.saturating_add(1)
                }
                _ => return false,
            };
            period.start(edge) == edge
        })
    }

    /// How many of the rows of `summary` meet the conditions, and the columns of those that it leaves undecided.
    pub fn judge(&self, summary: &Summary) -> (Match, Columns) {
        let mut verdict = (Match::All, 0);
        for (conjunct, columns) in &self.conjuncts {
            match conjunct.judge(summary) {
                Match::None => return (Match::None, 0),
                Match::Some => verdict = (Match::Some, verdict.1 | columns),
                Match::All => {}
            }
        }
        verdict
    }

    /// Roughly how many comparisons it takes to judge one node.
    pub fn size(&self) -> usize {
        let totals = self.totals.map_or(0, |totals| totals.group_by.len() + totals.measures.len());
        totals + self.conjuncts.iter().map(|(part, _)| part.size()).sum::<usize>()
    }
}

/// Summaries say nothing of a formula, so its columns do not count.
pub fn tested_by(condition: &Condition) -> Columns {
    match condition {
        Condition::And(parts) | Condition::Or(parts) => parts.iter().fold(0, |set, part| set | tested_by(part)),
        Condition::Not(inner) => tested_by(inner),
        Condition::Compare(column, ..)
        | Condition::In(column, _)
        | Condition::IsNull(column)
        | Condition::Like(column, _) => set_of([*column]),
        Condition::Formula(..) => 0,
    }
}
