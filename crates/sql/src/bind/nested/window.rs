//! Functions OVER a window.

use crate::bind::aggregate::is_aggregate;
use crate::bind::select::sort_key;
use crate::bind::value::Typed;
use crate::bind::{Binder, function};
use crate::callee::Callee;
use crate::error::{Checked, ErrorKind, Span};
use crate::relation::{Bound, Frame, FrameUnit, WindowCall, WindowFunction};
use crate::syntax::{Call, Expr, Name, Order, Over};
use crate::{Formula, Kind, Operand};

/// A window, with the parts that it takes from the one that it builds on.
#[derive(Clone, Copy, Default)]
struct Window<'w> {
    partition: &'w [Expr],
    order: &'w [Order],
    frame: Option<&'w Frame<Expr>>,
}

const NAMED_WINDOWS_MAX: usize = 32;

pub fn forbid(formula: &Formula, span: Span) -> Checked<()> {
    if formula.has_window() {
        let hint = "use it in a select list or in ORDER BY, and put a query around that one to go on with it";
        return Err(span.mistake("a window function cannot be used here", hint).of(ErrorKind::Grouping));
    }
    Ok(())
}

impl Binder<'_> {
    #[inline(never)]
    pub(in crate::bind) fn window(&mut self, call: &Call, span: Span) -> Checked<Typed> {
        let (Some(nesting), Some(over)) = (&self.nesting, &call.over) else {
            return Err(span.unsupported("OVER cannot be used here", "use it in a query"));
        };
        let named = nesting.windows.clone();
        let (keys, template) = self.keys_and_frame(resolved(over, &named)?, span)?;
        let mut called = |function, mut parts: Vec<Formula>| {
            let call = WindowCall { function, arguments: parts.len(), ..template.clone() };
            parts.extend_from_slice(&keys);
            Callee::Window(call).of(parts)
        };
        let (formula, kind) = if is_aggregate(&call.function.text) {
            self.total(call, span, &mut |one| {
                called(WindowFunction::Aggregate(one.function), vec![one.argument, one.filter])
            })?
        } else {
            self.positional(call, span, &mut called)?
        };
        let has_inner = |part: &Formula| {
            matches!(part.callee(), Some(Callee::Window(_))) && part.parts().iter().any(Formula::has_window)
        };
        if formula.has(&has_inner) {
            forbid(&formula, span)?;
        }
        Ok((formula, kind))
    }

    /// Checks the WINDOW clause, even where nothing uses it.
    pub(super) fn check_windows(&mut self) -> Checked<()> {
        let named = self.nesting().windows.clone();
        for (n, (name, over)) in named.iter().enumerate() {
            if n == NAMED_WINDOWS_MAX || named[..n].iter().any(|(earlier, _)| earlier.text == name.text) {
                return Err(name.span.mistake("this window is named twice, or is one too many", "drop it"));
            }
            self.aggregates = Some(Vec::new());
            self.keys_and_frame(resolved(over, &named[..n])?, name.span)?;
        }
        Ok(())
    }

    /// The functions that go by the places of rows.
    fn positional(
        &mut self,
        call: &Call,
        span: Span,
        called: &mut dyn FnMut(WindowFunction, Vec<Formula>) -> Formula,
    ) -> Checked<Typed> {
        use WindowFunction::*;
        let name = call.function.text.as_str();
        let arguments =
            call.arguments.as_deref().filter(|_| !call.distinct && call.filter.is_none() && call.order.is_empty());
        let (function, parts, kind) = match (name, arguments.ok_or_else(|| function::unknown(name, span))?) {
            ("row_number", []) => (RowNumber, vec![], Kind::INTEGER),
            ("rank", []) => (Rank, vec![], Kind::INTEGER),
            ("dense_rank", []) => (DenseRank, vec![], Kind::INTEGER),
            ("percent_rank", []) => (PercentRank, vec![], Kind::Float),
            ("cume_dist", []) => (CumulativeShare, vec![], Kind::Float),
            ("ntile", [count]) if let count @ Formula::Constant(_) = self.integer(count, &Kind::INTEGER_32)? => {
                (Tile, vec![count], Kind::INTEGER_32)
            }
            ("first_value" | "last_value", [value]) => {
                let (value, kind) = self.typed(value)?;
                (if name == "first_value" { FirstValue } else { LastValue }, vec![value], kind)
            }
            ("nth_value", [value, number]) => {
                let (value, kind) = self.typed(value)?;
                (NthValue, vec![value, self.integer(number, &Kind::INTEGER_32)?], kind)
            }
            ("lag" | "lead", [value, rest @ ..]) if rest.len() <= 2 => {
                self.typed(value)?;
                let (values, kind) = self.choices(&Vec::from_iter([value].into_iter().chain(rest.get(1))))?;
                let mut parts = Vec::from_iter(values.into_iter().map(|(value, _)| value));
                if let Some(distance) = rest.first() {
                    parts.insert(1, self.integer(distance, &Kind::INTEGER_32)?);
                }
                (if name == "lag" { Lag } else { Lead }, parts, kind)
            }
            _ => return Err(function::unknown(name, span)),
        };
        Ok((called(function, parts), kind))
    }

    /// The keys of the partition and of the order, and a call that lacks only its function and its arguments.
    fn keys_and_frame(&mut self, window: Window, span: Span) -> Checked<(Vec<Formula>, WindowCall)> {
        let (mut keys, mut order, mut kinds) = (Vec::new(), Vec::new(), Vec::new());
        for key in window.partition {
            keys.push(self.value(key, &Kind::TEXT)?.0);
        }
        for written in window.order {
            let (by, kind) = self.value(&written.by, &Kind::TEXT)?;
            order.push(sort_key(Formula::NULL, written));
            keys.push(by);
            kinds.push(kind);
        }
        let frame = match window.frame {
            None => Frame::DEFAULT,
            Some(Frame { unit, start, end }) => {
                let is_backwards =
                    rank(start) > rank(end) || matches!(start, Bound::Last) || matches!(end, Bound::First);
                if is_backwards || (*unit == FrameUnit::Groups && order.is_empty()) {
                    return Err(
                        span.mistake("this frame ends before it starts, or has GROUPS without ORDER BY", "change it")
                    );
                }
                Frame { unit: *unit, start: self.bound(start, *unit, &kinds)?, end: self.bound(end, *unit, &kinds)? }
            }
        };
        Ok((
            keys,
            WindowCall {
                function: WindowFunction::RowNumber,
                arguments: 0,
                partition: window.partition.len(),
                order,
                frame,
            },
        ))
    }

    /// `kinds` are the types of the sort keys.
    fn bound(&mut self, bound: &Bound<Expr>, unit: FrameUnit, kinds: &[Kind]) -> Checked<Bound<Operand>> {
        let (side, written): (fn(_) -> _, _) = match bound {
            Bound::First => return Ok(Bound::First),
            Bound::Current => return Ok(Bound::Current),
            Bound::Last => return Ok(Bound::Last),
            Bound::Preceding(offset) => (Bound::Preceding, offset),
            Bound::Following(offset) => (Bound::Following, offset),
        };
        let widest = match (unit, kinds) {
            (FrameUnit::Rows | FrameUnit::Groups, _) => Kind::INTEGER,
            (_, [key]) if key.is_integer() && self.has_own_type(written) => Kind::INTEGER,
            (_, [key]) if key.is_integer() => key.clone(),
            (_, [key]) if key.is_number() => Kind::Numeric,
            (_, [key]) if key.is_time() => {
                self.refuse_outside_utc(*key == Kind::TIME, written.span).map(|()| Kind::Interval)?
            }
            _ => {
                return Err(written
                    .span
                    .unsupported("a RANGE with a distance needs one sort key, of numbers or of times", "use ROWS"));
            }
        };
        let is_distance = |offset: &Operand| {
            offset.interval().map_or(*offset >= 0.into(), |by| by.months >= 0 && by.days >= 0 && by.micros >= 0)
        };
        match self.blank().integer(written, &widest)? {
            Formula::Constant(offset) if is_distance(&offset) || offset.is_null() && self.lacks_values() => {
                Ok(side(offset))
            }
            _ => Err(written
                .span
                .mistake("this is not a distance", "write a constant of 0 or more")
                .of(ErrorKind::InvalidArgument)),
        }
    }
}

fn rank<T>(bound: &Bound<T>) -> u8 {
    match bound {
        Bound::First => 0,
        Bound::Preceding(_) => 1,
        Bound::Current => 2,
        Bound::Following(_) => 3,
        Bound::Last => 4,
    }
}

fn resolved<'w>(over: &'w Over, named: &'w [(Name, Over)]) -> Checked<Window<'w>> {
    let own = Window { partition: &over.partition, order: &over.order, frame: over.frame.as_ref() };
    let Some(Name { text, span }) = &over.base else { return Ok(own) };
    let place = named.iter().position(|(name, _)| name.text == *text);
    let place = place.ok_or_else(|| span.mistake(format!("there is no window `{text}`"), "declare it with WINDOW"))?;
    let base = resolved(&named[place].1, &named[..place])?;
    if over.is_bare {
        return Ok(base);
    }
    if !own.partition.is_empty() || base.frame.is_some() || (!own.order.is_empty() && !base.order.is_empty()) {
        return Err(
            span.mistake("a window can only add an order and a frame to one that has none", "write it out in full")
        );
    }
    Ok(Window { partition: base.partition, order: if own.order.is_empty() { base.order } else { own.order }, ..own })
}
