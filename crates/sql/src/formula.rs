//! An expression whose names are resolved and whose types agree, and its value for one row.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::{mem, slice};

use troth_model::{Cell, Comparison, Operator, Period, TextFunction, Undefined, like, time};

use crate::callee::Callee;
use crate::period::CYCLE_SECONDS;
use crate::{Operand, ValueError};

#[derive(Clone, Debug)]
pub enum Formula {
    /// A place in the row. See [`crate::Plan`] for what the row holds.
    Slot(usize),
    Constant(Operand),
    /// The number or the time whose digits an integer holds, as a cell does. This many of them are decimal places.
    Scaled(u8, Box<Formula>),
    /// On integers of up to 128 bits. [`Formula::Within`] holds the result to the range of its type.
    Arithmetic(Operator, Box<[Formula; 2]>),
    /// Arithmetic on NUMERICs.
    Numeric(Operator, Box<[Formula; 2]>),
    /// The number itself, or an overflow if its digits, read without the point, are outside the range.
    Within(RangeInclusive<i128>, Box<Formula>),
    /// The date or the time itself, or an overflow if it is outside the years that Troth knows.
    InCalendar(Box<Formula>),
    /// A divisor in a condition on rows. See `Formula::ignore_errors_of_rows`.
    NullIfZero(Box<Formula>),
    StartOf(Period, Box<Formula>),
    Absolute(Box<Formula>),
    /// To this many decimal places.
    Rounded(i8, Box<Formula>),
    /// At most this many characters of a text.
    Truncated(u32, Box<Formula>),
    Text(TextFunction, Box<Formula>),
    Coalesce(Vec<Formula>),
    /// A condition and its value, for each branch; then the value if none holds.
    Case(Vec<Formula>),
    Compare(Comparison, Box<[Formula; 2]>),
    /// The list is sorted and not empty.
    In(Box<Formula>, Vec<Operand>),
    Like(Box<Formula>, String),
    IsNull(Box<Formula>),
    Not(Box<Formula>),
    And(Vec<Formula>),
    Or(Vec<Formula>),
    /// Whatever no scan can evaluate.
    Call(Arc<Callee>, Vec<Formula>),
}

impl Formula {
    pub const TRUE: Formula = Formula::And(Vec::new());

    /// The number whose digits are `digits`, with `scale` decimal places.
    pub(crate) fn scaled(digits: Formula, scale: u8) -> Formula {
        if scale == 0 { digits } else { Formula::Scaled(scale, Box::new(digits)) }
    }

    /// The reverse of `scaled`. The digits sort and group as the number does.
    pub fn unscaled(&self) -> (&Formula, u8) {
        if let Formula::Scaled(scale, digits) = self { (digits, *scale) } else { (self, 0) }
    }

    /// Whether it is true of `row`, as WHERE, ON and HAVING demand.
    pub fn holds(&self, row: &[impl Clone + Into<Operand>]) -> Result<bool, ValueError> {
        Ok(self.evaluate(row)?.truth() == Some(true))
    }

    pub fn evaluate(&self, row: &[impl Clone + Into<Operand>]) -> Result<Operand, ValueError> {
        match self {
            Formula::Slot(slot) => Ok(row.get(*slot).cloned().map_or(Operand::Null, Into::into)),
            Formula::Constant(constant) => Ok(constant.clone()),
            Formula::Coalesce(choices) => {
                let mut values = choices.iter().map(|choice| choice.evaluate(row));
                values.find(|value| *value != Ok(Operand::Null)).unwrap_or(Ok(Operand::Null))
            }
            Formula::Case(_) => self.chosen(row)?.evaluate(row),
            Formula::Call(callee, parts) => callee.evaluate(parts, &|part| part.evaluate(row)),
            Formula::And(parts) => decided_by(false, parts, row),
            Formula::Or(parts) => decided_by(true, parts, row),
            _ => {
                let parts = self.parts();
                let first = parts[0].evaluate(row)?;
                self.apply(first, parts.get(1).map_or(Ok(Operand::Null), |second| second.evaluate(row))?)
            }
        }
    }

    /// The value that a `CASE` takes for `row`. Any other formula is its own.
    pub fn chosen(&self, row: &[impl Clone + Into<Operand>]) -> Result<&Formula, ValueError> {
        static NULL: Formula = Formula::Constant(Operand::Null);
        let Formula::Case(parts) = self else { return Ok(self) };
        for branch in parts.chunks(2) {
            if branch.len() == 1 || branch[0].holds(row)? {
                return Ok(&branch[branch.len() - 1]);
            }
        }
        Ok(&NULL)
    }

    /// The value of an operator that always evaluates all of its one or two parts.
    fn apply(&self, first: Operand, second: Operand) -> Result<Operand, ValueError> {
        let zero = Operand::Int(0);
        Ok(match (self, &first) {
            (Formula::IsNull(_), _) => Some(first.is_null()).into(),
            (_, Operand::Null) => first,
            (Formula::Scaled(scale, _), _) => first.scaled(*scale),
            (Formula::Arithmetic(operator, _), _) => first.apply(*operator, &second)?,
            (Formula::Numeric(operator, _), _) => first.apply_numeric(*operator, &second)?,
            (Formula::Within(range, _), _) if first.decimal().is_some_and(|n| range.contains(&n.digits)) => first,
            (Formula::InCalendar(_), _)
                if first.decimal().and_then(|seconds| time::checked(seconds.floor())).is_some() =>
            {
                first
            }
            (Formula::Within(..) | Formula::InCalendar(_), _) => return Err(Undefined::Overflow.into()),
            (Formula::NullIfZero(_), _) if first == zero => Operand::Null,
            (Formula::Absolute(_), _) if first < zero => zero.apply_numeric(Operator::Subtract, &first)?,
            (Formula::NullIfZero(_) | Formula::Absolute(_), _) => first,
            (Formula::StartOf(period, _), _) if let Some(seconds) = first.decimal() => {
                let seconds = i64::try_from(seconds.floor()).map_err(|_| Undefined::Overflow)?;
                // A computed time may be beyond the calendar, but its place in a cycle is not.
                let within = seconds % CYCLE_SECONDS;
                Operand::Int(i128::from(seconds - within) + i128::from(period.start(within)))
            }
            (Formula::Rounded(places, _), _) if let Some(number) = first.decimal() => number.rounded(*places)?.into(),
            (Formula::Truncated(length, _), Operand::Bytes(text)) => {
                Operand::Bytes(String::from_utf8_lossy(text).chars().take(*length as usize).collect::<String>().into())
            }
            (Formula::Text(function, _), Operand::Bytes(text)) => function.apply(Cell::Bytes(text)).into(),
            (Formula::Compare(comparison, _), _) => {
                (!second.is_null()).then(|| comparison.holds(first.cmp(&second))).into()
            }
            (Formula::In(_, list), _) => {
                Some(list.binary_search(&first).is_ok()).filter(|&found| found || !list[0].is_null()).into()
            }
            (Formula::Like(_, pattern), Operand::Bytes(text)) => Some(like::matches(pattern, text)).into(),
            (Formula::Not(_), _) => first.truth().map(|truth| !truth).into(),
            _ => return Err(Undefined::WrongType.into()),
        })
    }

    /// Gives a query's WHERE or ON the meaning that it has in a scan, so that moving it there changes nothing.
    ///
    /// A proof hides most rows, and a hidden row cannot raise an error. So in these conditions an integer is not held
    /// to the range of its type, and dividing by zero gives NULL. From dialect 6 on, the binder brings that error back.
    pub(crate) fn ignore_errors_of_rows(&mut self) {
        use Operator::{Divide, Remainder};
        self.parts_mut().iter_mut().for_each(Formula::ignore_errors_of_rows);
        match self {
            Formula::Within(_, number) => *self = mem::replace(number, Formula::TRUE),
            Formula::Arithmetic(Divide | Remainder, sides) | Formula::Numeric(Divide | Remainder, sides) if !matches!(&sides[1], Formula::Constant(divisor) if *divisor != Operand::Int(0)) =>
            {
                sides[1] = Formula::NullIfZero(Box::new(mem::replace(&mut sides[1], Formula::TRUE)));
            }
            _ => {}
        }
    }

    /// Whether it is a condition of a query that fails if it divides by zero.
    pub(crate) fn fails_on_zero(&self) -> bool {
        self.has(&|part| match part {
            Formula::Arithmetic(Operator::Divide | Operator::Remainder, sides)
            | Formula::Numeric(Operator::Divide | Operator::Remainder, sides) => {
                matches!(sides[1].callee(), Some(Callee::OnClient))
            }
            _ => false,
        })
    }

    /// Adds the conditions that this one joins by AND.
    pub(crate) fn split_into(self, conjuncts: &mut Vec<Formula>) {
        match self {
            Formula::And(parts) => parts.into_iter().for_each(|part| part.split_into(conjuncts)),
            other => conjuncts.push(other),
        }
    }

    /// Whether `test` passes for every slot that the formula reads.
    pub fn reads_only(&self, test: &impl Fn(usize) -> bool) -> bool {
        match self {
            Formula::Slot(slot) => test(*slot),
            _ => self.parts().iter().all(|part| part.reads_only(test)),
        }
    }

    /// Whether `test` passes for the formula, or for anything in it.
    pub(crate) fn has(&self, test: &dyn Fn(&Formula) -> bool) -> bool {
        test(self) || self.parts().iter().any(|part| part.has(test))
    }

    /// Whether its value can be worked out without a row.
    pub(crate) fn is_constant(&self) -> bool {
        !self.has(&|part| matches!(part, Formula::Slot(_)) || part.callee().is_some_and(Callee::is_pending))
    }

    /// Roughly the work to copy it.
    pub fn size(&self) -> usize {
        let of_constant =
            |constant: &Operand| if let Operand::Bytes(bytes) = constant { 1 + bytes.len() / 16 } else { 1 };
        let own = match self {
            Formula::Constant(constant) => of_constant(constant),
            Formula::In(_, constants) => constants.iter().map(of_constant).sum(),
            Formula::Like(_, pattern) => 1 + pattern.len() / 16,
            _ => 1,
        };
        own + self.parts().iter().map(Formula::size).sum::<usize>()
    }

    pub(crate) fn callee(&self) -> Option<&Callee> {
        if let Formula::Call(callee, _) = self { Some(callee) } else { None }
    }

    pub(crate) fn parts(&self) -> &[Formula] {
        use Formula::*;
        match self {
            Slot(_) | Constant(_) => &[],
            Arithmetic(_, sides) | Numeric(_, sides) | Compare(_, sides) => &sides[..],
            Within(_, one)
            | Scaled(_, one)
            | InCalendar(one)
            | NullIfZero(one)
            | StartOf(_, one)
            | Absolute(one)
            | Rounded(_, one)
            | Truncated(_, one)
            | Text(_, one)
            | In(one, _)
            | Like(one, _)
            | IsNull(one)
            | Not(one) => slice::from_ref(one),
            Coalesce(parts) | Case(parts) | And(parts) | Or(parts) | Call(_, parts) => parts,
        }
    }

    pub fn parts_mut(&mut self) -> &mut [Formula] {
        use Formula::*;
        match self {
            Slot(_) | Constant(_) => &mut [],
            Arithmetic(_, sides) | Numeric(_, sides) | Compare(_, sides) => &mut sides[..],
            Within(_, one)
            | Scaled(_, one)
            | InCalendar(one)
            | NullIfZero(one)
            | StartOf(_, one)
            | Absolute(one)
            | Rounded(_, one)
            | Truncated(_, one)
            | Text(_, one)
            | In(one, _)
            | Like(one, _)
            | IsNull(one)
            | Not(one) => slice::from_mut(one),
            Coalesce(parts) | Case(parts) | And(parts) | Or(parts) | Call(_, parts) => parts,
        }
    }
}

/// Formulas are equal if one can stand for the other. `n * 2` and `n * 2.0` are not, though 2 and 2.0 are equal operands.
/// Nor can a month stand for 30 days.
impl PartialEq for Formula {
    fn eq(&self, other: &Formula) -> bool {
        use Formula::*;
        let is_same_operation = match (self, other) {
            (Slot(a), Slot(b)) => a == b,
            (Constant(a), Constant(b)) => a.is_same_as(b),
            (Arithmetic(a, _), Arithmetic(b, _)) | (Numeric(a, _), Numeric(b, _)) => a == b,
            (Scaled(a, _), Scaled(b, _)) => a == b,
            (Within(a, _), Within(b, _)) => a == b,
            (StartOf(a, _), StartOf(b, _)) => a == b,
            (Rounded(a, _), Rounded(b, _)) => a == b,
            (Truncated(a, _), Truncated(b, _)) => a == b,
            (Text(a, _), Text(b, _)) => a == b,
            (Compare(a, _), Compare(b, _)) => a == b,
            (In(_, a), In(_, b)) => a == b,
            (Like(_, a), Like(_, b)) => a == b,
            (Call(a, _), Call(b, _)) => a.is_same_as(b),
            (
                InCalendar(_) | NullIfZero(_) | Absolute(_) | Coalesce(_) | Case(_) | IsNull(_) | Not(_) | And(_)
                | Or(_),
                _,
            ) => mem::discriminant(self) == mem::discriminant(other),
            _ => false,
        };
        is_same_operation && self.parts() == other.parts()
    }
}

impl Eq for Formula {}

/// What holds just if `comparison` does not.
pub(crate) fn opposite(comparison: Comparison) -> Comparison {
    match comparison {
        Comparison::Less => Comparison::GreaterOrEqual,
        Comparison::LessOrEqual => Comparison::Greater,
        Comparison::Equal => Comparison::NotEqual,
        Comparison::NotEqual => Comparison::Equal,
        Comparison::GreaterOrEqual => Comparison::Less,
        Comparison::Greater => Comparison::LessOrEqual,
    }
}

/// One false part decides an AND, and one true part an OR.
fn decided_by(decisive: bool, parts: &[Formula], row: &[impl Clone + Into<Operand>]) -> Result<Operand, ValueError> {
    let mut truth = Some(!decisive);
    for part in parts {
        match part.evaluate(row)?.truth() {
            Some(found) if found == decisive => return Ok(Some(found).into()),
            Some(_) => {}
            None => truth = None,
        }
    }
    Ok(truth.into())
}
