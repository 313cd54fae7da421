//! Set operations and VALUES, whose columns each take the type that their parts share.

use super::{Bound, window};
use crate::bind::Binder;
use crate::bind::value::mismatch;
use crate::error::{Checked, Span};
use crate::relation::{Block, Input, Origin, Relation, SetOperator};
use crate::syntax::{Expr, Form, Item, Select};
use crate::{Formula, Heading, Kind, Plan};

impl Binder<'_> {
    pub(super) fn values(&mut self, rows: &[Vec<Expr>], span: Span) -> Checked<(Relation, Vec<Heading>)> {
        if let Some(odd) = rows.iter().find(|row| row.len() != rows[0].len()) {
            return Err(odd[0].span.mistake("this row has another length than the first", "give each as many values"));
        }
        let (mut formulas, mut headings) = (vec![Vec::new(); rows.len()], Vec::new());
        for n in 0..rows[0].len() {
            let (column, kind) = self.choices(&Vec::from_iter(rows.iter().map(|row| &row[n])))?;
            formulas.iter_mut().zip(column).for_each(|(row, (formula, _))| row.push(formula));
            headings.push(Heading { name: format!("column{}", n + 1), kind });
        }
        formulas.iter().flatten().try_for_each(|formula| window::forbid(formula, span))?;
        Ok((Relation::Values(formulas), headings))
    }

    pub(super) fn set_operations(
        &mut self,
        written_first: &Select,
        others: &[(SetOperator, Select)],
    ) -> Checked<(Relation, Vec<Heading>)> {
        let (mut first, mut sides) = (self.query(written_first)?, Vec::new());
        let mut headings = first.headings.clone();
        for (operator, written) in others {
            let mut side = self.query(written)?;
            if sides.is_empty() {
                self.type_literals(written_first, &mut first, &side.headings)?;
                headings.clone_from(&first.headings);
            }
            self.type_literals(written, &mut side, &headings)?;
            for (heading, other) in headings.iter_mut().zip(&side.headings) {
                heading.kind = self.shared_kind(&heading.kind, &other.kind, written.span)?;
            }
            sides.push((*operator, side));
        }
        let sides = sides.into_iter().map(|(operator, side)| (operator, as_side(side, &headings))).collect();
        Ok((Relation::Set(as_side(first, &headings).into(), sides), headings))
    }

    /// Gives the NULLs and quoted texts that a side selects the types of the `other` side's columns.
    pub(super) fn type_literals(&mut self, written: &Select, side: &mut Bound, other: &[Heading]) -> Checked<()> {
        if side.headings.len() != other.len() {
            return Err(written.span.mistake(
                "the sides of this set operation have different numbers of columns",
                "select as many in each",
            ));
        }
        // To sort or to group by such a column has made it text already.
        let is_used = |n: usize| {
            written.group_by.iter().any(|key| matches!(key.form, Form::Integer(number) if number == n as i128 + 1))
        };
        let Relation::Select(block) = &mut side.relation else { return Ok(()) };
        if written.distinct || !written.order_by.is_empty() || written.items.len() != other.len() {
            return Ok(());
        }
        for (n, item) in written.items.iter().enumerate() {
            if let Item::Value { value, .. } = item
                && !self.has_own_type(value)
                && !is_used(n)
            {
                (block.plan.outputs[n], side.headings[n].kind) = self.value(value, &other[n].kind)?;
            }
        }
        Ok(())
    }

    /// The type of a column that holds values of both types.
    pub(super) fn shared_kind(&self, one: &Kind, other: &Kind, span: Span) -> Checked<Kind> {
        let shared = one.with(other).ok_or_else(|| mismatch(span, other, one))?;
        self.check_conversion(&(Formula::TRUE, one.clone()), other, span)?;
        if shared.is_char() && one != other {
            return Err(span.unsupported(
                "these values are not all CHARs of one length",
                "cast the CHAR with ::text, which drops its padding",
            ));
        }
        Ok(shared)
    }
}

/// Each side has numbered its own arguments. This one takes those of the whole operation, and has its types.
fn as_side(Bound { relation, headings, arguments }: Bound, shared: &[Heading]) -> Relation {
    let columns = headings.into_iter().zip(shared).enumerate();
    let outputs = Vec::from_iter(
        columns.map(|(n, (own, shared))| crate::bind::cast::widened((Formula::Slot(n), own.kind), &shared.kind)),
    );
    let is_in_place = |(n, argument): (usize, &Formula)| argument.callee() == Some(&crate::callee::Callee::Argument(n));
    if arguments.iter().enumerate().all(is_in_place) && outputs.iter().all(|output| output.parts().is_empty()) {
        return relation;
    }
    let from = Input::product(
        [Origin::Derived { relation: relation.into(), arguments, slots: 0..shared.len() }.into()],
        Vec::new(),
    );
    Relation::Select(Box::new(Block { from, plan: Plan { outputs, ..Plan::EMPTY }, distinct_on: 0 }))
}
