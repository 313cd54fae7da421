//! A *compound* query: one that no single [`Plan`] can answer, such as one with subqueries, windows or a UNION.
//!
//! It is a tree of relations. [`crate::Evaluation`] works it out from plain plans, which are all read at one height.

use std::mem;
use std::sync::Arc;

use troth_model::{Catalogue, Comparison};

use crate::host::HostFunction;
use crate::{Aggregate, Formula, Function, Operand, Plan, SortKey, Source};

#[derive(Debug, PartialEq, Eq)]
pub struct Compound {
    pub(crate) root: Relation,
    pub(crate) common: Vec<CommonTable>,
    pub catalogue: Catalogue,
    pub(crate) dialect: crate::Dialect,
    pub uses_now: bool,
    /// See [`crate::Sql::now`].
    pub(crate) now: Option<troth_model::Timestamp>,
}

/// A query of a WITH. It sees no outer query.
#[derive(Debug, PartialEq, Eq)]
pub struct CommonTable {
    pub relation: Relation,
    pub uses: usize,
}

/// Its formulas may read *arguments*, which are the values of an outer query.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Relation {
    Select(Box<Block>),
    Values(Vec<Vec<Formula>>),
    /// The first value, the last and the step.
    Series(Vec<Formula>),
    /// The rows of `width` values that a host's function makes.
    Generated {
        function: Arc<HostFunction>,
        arguments: Vec<Formula>,
        width: usize,
    },
    Set(Box<Relation>, Vec<(SetOperator, Relation)>),
    /// The common table with this number.
    Common(usize),
    /// The rows of `first`, and then those that `step` makes of the newest rows, until it makes none.
    Recursive {
        first: Box<Relation>,
        step: Box<Relation>,
        keeps_copies: bool,
    },
    /// The newest rows of the innermost recursive relation.
    Newest,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SetOperator {
    pub kind: SetKind,
    pub keeps_copies: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SetKind {
    Union,
    Intersect,
    Except,
}

/// One SELECT.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Block {
    pub from: Input,
    /// What is done with the joined rows. It has no sources.
    pub plan: Plan,
    /// For DISTINCT ON, how many of the first sort keys tell rows apart.
    pub distinct_on: usize,
}

/// A part of a FROM clause. Each has a `filter`: conditions that all its rows must meet.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Input {
    pub origin: Origin,
    pub filter: Vec<Formula>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Origin {
    Table(Box<Source>, Option<Partial>),
    /// Its columns lie at `slots`. Only the arguments of a LATERAL one read other inputs.
    Derived {
        relation: Arc<Relation>,
        arguments: Vec<Formula>,
        slots: std::ops::Range<usize>,
    },
    /// Every combination of their rows. Of no inputs, that is one row.
    Product(Vec<Input>),
    /// A LEFT JOIN, or a FULL one.
    Outer {
        sides: Box<[Input; 2]>,
        on: Vec<Formula>,
        is_full: bool,
    },
}

/// Has a table read as groups, by all that the query needs of it. Each key and aggregate is listed with the slot that it fills.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Partial {
    /// Those that are not plain columns.
    pub keys: Vec<(usize, Formula)>,
    pub aggregates: Vec<(usize, Aggregate)>,
}

/// A query within an expression. The parts of its formula are the values that it tests, and then its arguments.
#[derive(Debug, PartialEq, Eq)]
pub struct Subquery {
    pub relation: Relation,
    pub test: Test,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Test {
    Value,
    Exists,
    /// Whether the comparison holds for any of its rows, which have this many columns.
    Any(Comparison, usize),
}

impl Test {
    pub fn width(self) -> usize {
        if let Test::Any(_, width) = self { width } else { 0 }
    }
}

/// A function OVER a window. The parts of its formula are its arguments, the partition's keys, and the sort keys.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct WindowCall {
    pub function: WindowFunction,
    pub arguments: usize,
    pub partition: usize,
    /// Only their directions count.
    pub order: Vec<SortKey>,
    pub frame: Frame<Operand>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum WindowFunction {
    /// Its arguments are the value and the FILTER.
    Aggregate(Function),
    RowNumber,
    Rank,
    DenseRank,
    PercentRank,
    CumulativeShare,
    Tile,
    Lag,
    Lead,
    FirstValue,
    LastValue,
    NthValue,
}

#[derive(Clone, Debug)]
pub struct Frame<T> {
    pub unit: FrameUnit,
    pub start: Bound<T>,
    pub end: Bound<T>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FrameUnit {
    Rows,
    Range,
    Groups,
}

#[derive(Clone, Debug)]
pub enum Bound<T> {
    First,
    Preceding(T),
    Current,
    Following(T),
    Last,
}

/// A frame of a month is not one of 30 days, though those are equal operands.
impl PartialEq for Frame<Operand> {
    fn eq(&self, other: &Self) -> bool {
        let is_same = |a: &Bound<Operand>, b: &Bound<Operand>| match (a, b) {
            (Bound::Preceding(a), Bound::Preceding(b)) | (Bound::Following(a), Bound::Following(b)) => a.is_same_as(b),
            _ => mem::discriminant(a) == mem::discriminant(b),
        };
        self.unit == other.unit && is_same(&self.start, &other.start) && is_same(&self.end, &other.end)
    }
}

impl Eq for Frame<Operand> {}

impl<T> Frame<T> {
    pub const DEFAULT: Self = Frame { unit: FrameUnit::Range, start: Bound::First, end: Bound::Current };
}

impl From<Origin> for Input {
    fn from(origin: Origin) -> Input {
        Input { origin, filter: Vec::new() }
    }
}

impl Input {
    /// An inner join. Products within it are dissolved, so that all their tables can be joined in any order.
    pub fn product(inputs: impl IntoIterator<Item = Input>, mut filter: Vec<Formula>) -> Input {
        let mut factors = Vec::new();
        for input in inputs {
            if let Origin::Product(inner) = input.origin {
                factors.extend(inner);
                filter.extend(input.filter);
            } else {
                factors.push(input);
            }
        }
        Input { origin: Origin::Product(factors), filter }
    }

    pub fn parts(&self) -> &[Input] {
        match &self.origin {
            Origin::Table(..) | Origin::Derived { .. } => &[],
            Origin::Product(factors) => factors,
            Origin::Outer { sides, .. } => &sides[..],
        }
    }

    pub fn has_slot(&self, slot: usize) -> bool {
        match &self.origin {
            Origin::Table(source, _) => source.slots.contains(&slot),
            Origin::Derived { slots, .. } => slots.contains(&slot),
            _ => self.parts().iter().any(|part| part.has_slot(slot)),
        }
    }

    /// Its own and those of its parts.
    pub fn formulas_mut(&mut self) -> Vec<&mut Formula> {
        let (own, parts): (&mut [Formula], &mut [Input]) = match &mut self.origin {
            Origin::Table(..) => (&mut [], &mut []),
            Origin::Derived { arguments, .. } => (arguments, &mut []),
            Origin::Product(factors) => (&mut [], factors),
            Origin::Outer { sides, on, .. } => (on, &mut sides[..]),
        };
        self.filter.iter_mut().chain(own).chain(parts.iter_mut().flat_map(Input::formulas_mut)).collect()
    }
}

impl Block {
    pub fn formulas_mut(&mut self) -> Vec<&mut Formula> {
        let [on_rows, on_groups] = self.plan.formulas_mut();
        [self.from.formulas_mut(), on_rows, on_groups].into_iter().flatten().collect()
    }

    pub fn has_windows(&self) -> bool {
        self.plan.results().any(Formula::has_window)
    }

    /// Whether its order decides which rows it gives.
    pub fn picks_rows(&self) -> bool {
        self.plan.limit.is_some() || self.plan.offset > 0 || self.distinct_on > 0
    }
}
