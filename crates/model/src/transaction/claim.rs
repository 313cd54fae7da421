//! Claims about totals, which servers check as a transaction commits. Nothing is read beforehand, so nothing conflicts.

use crate::{
    Cell, ColumnId, Comparison, Condition, Expression, Height, Measure, Range, Scalar, Table, TableId, Undefined,
    Version, row,
};
use borsh::{BorshDeserialize, BorshSerialize};

/// One number about the rows that meet a condition. Unlike in a query, a sum of no rows is 0.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Figure {
    pub condition: Condition,
    /// `None` counts the rows.
    pub measure: Option<Measure>,
}

/// A comparison of figures. In its expressions, column `n` stands for the `n`th figure.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Claim {
    pub left: Expression,
    pub comparison: Comparison,
    pub right: Expression,
}

/// A statement that rejects its transaction unless the claim is true at that point of it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Guard {
    pub figures: Vec<(TableId, Figure)>,
    pub claim: Claim,
}

impl Guard {
    /// A receipt does not say which guard failed, but has both its sides. A client's own guards add this to both, to be told
    /// from an ASSERT.
    pub const COUNT_MARK: i64 = -0x7472_6f74_6800_0000;
    /// No table has this many rows.
    pub const COUNT_MAX: u64 = 1 << 40;

    /// Checks a count that the client has read or foreseen. It fails only if another write came first, which is a conflict.
    pub fn of_count(table: TableId, condition: Condition, count: u64) -> Self {
        let marked = |count: i64| Expression::Value((Self::COUNT_MARK + count).into());
        let left =
            Expression::Arithmetic(crate::Operator::Add, Expression::Column(ColumnId(0)).into(), marked(0).into());
        let claim = Claim { left, comparison: Comparison::Equal, right: marked(count as i64) };
        Self { figures: vec![(table, Figure { condition, measure: None })], claim }
    }

    /// Checks that no live row of `range` was written after `height`.
    pub fn of_no_new_row(range: &Range, height: Height) -> Self {
        let is_new = Condition::Compare(ColumnId::SINCE, Comparison::Greater, Version::end_of(height).0.into());
        Self::of_count(range.table, Condition::And(vec![range.condition.clone(), is_new]), 0)
    }
}

/// A rule that the claim is true of each group of a table's rows, after every transaction that touches the group.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Balance {
    pub group_by: Vec<ColumnId>,
    /// Only counts and sums, since those can be kept up to date as rows come and go.
    pub figures: Vec<Figure>,
    pub claim: Claim,
}

/// Why a claim does not hold.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Unmet<'a> {
    /// What the two sides came to. NULL makes no claim true.
    NotTrue([Scalar<'a>; 2]),
    Undefined(Undefined),
}

impl Figure {
    /// How many of its digits are decimal places.
    pub fn scale(&self, table: &Table) -> u8 {
        let measure = self.measure.filter(|measure| !matches!(measure, Measure::Count(_)));
        measure.and_then(|measure| table.columns.get(measure.column().index())).map_or(0, |column| column.kind.scale())
    }

    /// What `row` adds to a count or a sum. Servers refuse a row for which the condition is undefined.
    pub fn share_of(&self, row: &[Cell]) -> i128 {
        match self.measure {
            _ if !self.condition.selects(row) => 0,
            None => 1,
            Some(Measure::Sum(column)) => row::cell(row, column).int().unwrap_or(0).into(),
            Some(measure) => (row::cell(row, measure.column()) != Cell::Null).into(),
        }
    }
}

impl Claim {
    pub fn check<'a>(&'a self, figures: &[Scalar<'a>]) -> Result<(), Unmet<'a>> {
        let figure = |n: ColumnId| figures.get(n.index()).copied().unwrap_or(Scalar::Null);
        let side = |side: &'a Expression| side.evaluate_with(&figure).map_err(Unmet::Undefined);
        let sides = [side(&self.left)?, side(&self.right)?];
        let is_true = !sides.contains(&Scalar::Null) && self.comparison.holds(sides[0].cmp(&sides[1]));
        if is_true { Ok(()) } else { Err(Unmet::NotTrue(sides)) }
    }
}
