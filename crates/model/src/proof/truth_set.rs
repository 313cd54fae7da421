//! What a summary reveals of a condition: which of true, false and unknown it could be for the rows below.
//!
//! The answer may include a truth that no row has, but it must never leave out one that some row has. Everything that
//! a client believes about hidden rows rests on that.

use crate::{Bounds, Cell, Comparison, Condition, Summary, Value, like};
use std::cmp::Ordering;

/// How many of the rows below a node are wanted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Match {
    None,
    /// The summary cannot tell.
    Some,
    All,
}

/// How many of them are not.
impl std::ops::Not for Match {
    type Output = Self;

    #[inline]
    fn not(self) -> Self {
        match self {
            Self::None => Self::All,
            Self::Some => Self::Some,
            Self::All => Self::None,
        }
    }
}

#[derive(Clone, Copy)]
struct TruthSet {
    be_true: bool,
    be_false: bool,
    be_unknown: bool,
}

impl Condition {
    #[inline]
    pub fn judge(&self, summary: &Summary) -> Match {
        // An AND matches as much as its worst part, so the first part that matches nothing settles it.
        let mut matching = Match::All;
        for conjunct in self.conjuncts() {
            let could = conjunct.could(summary);
            if !could.be_true {
                return Match::None;
            }
            matching = if could.be_false | could.be_unknown { Match::Some } else { matching };
        }
        matching
    }

    #[inline(always)]
    fn could(&self, summary: &Summary) -> TruthSet {
        // Nearly all that is judged compares integers, and is spared a call.
        if let Self::Compare(column, comparison, Value::Int(value)) = self
            && let Some(&Bounds { nulls: 0, least: Cell::Int(least), greatest: Cell::Int(greatest), .. }) =
                summary.bounds(*column)
        {
            return compare(least, greatest, *comparison, *value);
        }
        self.could_in_general(summary)
    }

    fn could_in_general(&self, summary: &Summary) -> TruthSet {
        let column = match self {
            Self::And(parts) => return parts.iter().fold(TruthSet::TRUE, |all, part| all.and(part.could(summary))),
            Self::Or(parts) => {
                return parts.iter().fold(TruthSet::TRUE, |none, part| none.and(part.could(summary).not())).not();
            }
            Self::Not(inner) => return inner.could(summary).not(),
            Self::Formula(..) => return TruthSet::ANYTHING,
            Self::Compare(_, _, Value::Null) => return TruthSet::UNKNOWN,
            Self::In(_, values) if values.is_empty() => return TruthSet::TRUE.not(),
            Self::Compare(column, ..) | Self::In(column, _) | Self::IsNull(column) | Self::Like(column, _) => *column,
        };
        let Some(bounds) = summary.bounds(column) else { return TruthSet::ANYTHING };
        let (has_nulls, has_values) = (bounds.nulls > 0, bounds.least != Cell::Null);
        let for_values = match self {
            Self::Compare(_, comparison, value) if has_values => {
                compare(bounds.least, bounds.greatest, *comparison, value.cell())
            }
            Self::In(_, values) if has_values => among(bounds, values),
            Self::Like(_, pattern) if has_values => resembles(bounds, pattern),
            Self::IsNull(_) => return TruthSet { be_true: has_nulls, be_false: has_values, be_unknown: false },
            _ => return TruthSet::UNKNOWN,
        };
        TruthSet { be_unknown: for_values.be_unknown || has_nulls, ..for_values }
    }
}

#[inline(always)]
fn compare<T: Ord>(least: T, greatest: T, comparison: Comparison, value: T) -> TruthSet {
    let (below, at, above) = (least < value, (least <= value) & (value <= greatest), greatest > value);
    let could_be = |truth| {
        let is = |ordering| comparison.holds(ordering) == truth;
        (below & is(Ordering::Less)) | (at & is(Ordering::Equal)) | (above & is(Ordering::Greater))
    };
    TruthSet { be_true: could_be(true), be_false: could_be(false), be_unknown: false }
}

fn among(bounds: &Bounds, values: &[Value]) -> TruthSet {
    let first_within = values.get(values.partition_point(|value| value.cell() < bounds.least));
    let hit = first_within.is_some_and(|value| value.cell() <= bounds.greatest);
    let miss = !hit || bounds.least != bounds.greatest;
    // With a NULL in the list, a value that is not found is unknown, not false.
    let lists_null = values[0] == Value::Null;
    TruthSet { be_true: hit, be_false: miss && !lists_null, be_unknown: miss && lists_null }
}

fn resembles(bounds: &Bounds, pattern: &str) -> TruthSet {
    let (Cell::Bytes(least), Cell::Bytes(greatest)) = (bounds.least, bounds.greatest) else {
        return TruthSet::ANYTHING;
    };
    let (prefix, suffices) = like::prefix(pattern);
    let prefix = prefix.as_bytes();
    TruthSet {
        be_true: greatest >= prefix && (least < prefix || least.starts_with(prefix)),
        be_false: !(suffices && least.starts_with(prefix) && greatest.starts_with(prefix)),
        be_unknown: false,
    }
}

impl TruthSet {
    const TRUE: Self = Self { be_true: true, be_false: false, be_unknown: false };
    const UNKNOWN: Self = Self { be_true: false, be_false: false, be_unknown: true };
    const ANYTHING: Self = Self { be_true: true, be_false: true, be_unknown: true };

    #[inline]
    fn and(self, other: Self) -> Self {
        let not_false = |could: Self| could.be_true | could.be_unknown;
        Self {
            be_true: self.be_true & other.be_true,
            be_false: self.be_false | other.be_false,
            be_unknown: (self.be_unknown & not_false(other)) | (other.be_unknown & not_false(self)),
        }
    }

    #[inline]
    fn not(self) -> Self {
        Self { be_true: self.be_false, be_false: self.be_true, ..self }
    }
}
