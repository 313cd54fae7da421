//! Lowers calls, and puts together the blocks that the evaluator runs.

use super::{
    Local, Scope, encoding, functions, qualified,
    runtime::too_much_work,
    value::{Table, Value},
};
use crate::problem::{Checked, Problem};
use sqlparser::ast::{
    DuplicateTreatment, Function, FunctionArgumentClause, FunctionArguments, OrderByExpr, OrderBySort, Query,
};
use std::{cell::RefCell, ops::Range};
use troth_sql::{
    Aggregate, Aggregation, Formula, Operand, Plan, SortKey, Sorted,
    host::{self, Block, CommonTable, Input, Origin, Relation, Test},
};

/// The calls in one select list that stand for more than one row, each with the slot that stands for it.
#[derive(Default)]
pub struct Calls {
    aggregates: RefCell<Vec<(usize, Aggregate)>>,
    sets: RefCell<Vec<(usize, SetCall)>>,
}

/// The name and the arguments of a function that gives rows.
pub type SetCall = (String, Vec<Formula>);

pub fn block(from: Input, plan: Plan) -> Relation {
    Relation::Select(Box::new(Block { from, plan, distinct_on: 0 }))
}

pub fn sort_key(by: Formula, written: &OrderByExpr) -> SortKey {
    let descending = written.options.sort == Some(OrderBySort::Desc);
    SortKey { by, descending, nulls_first: written.options.nulls_first.unwrap_or(descending) }
}

impl Local<'_> {
    fn slots(&self, count: usize) -> Checked<Range<usize>> {
        let first = self.next_slot.replace(self.next_slot.get() + count);
        if host::SLOTS.contains(&(first + count)) { Ok(first..first + count) } else { Err(too_much_work()) }
    }

    /// The table as a part of a FROM, and the slots of its columns.
    pub(super) fn input(&self, table: &Table) -> Checked<(Input, Range<usize>)> {
        let (mut relation, slots) = (table.relation.clone(), self.slots(table.fields.len())?);
        let arguments = relation.close();
        Ok((Origin::Derived { relation: relation.into(), arguments, slots: slots.clone() }.into(), slots))
    }

    /// A query of all the table's columns, whose plan `change` may alter.
    pub(super) fn over(&self, table: &Table, change: impl FnOnce(&mut Plan)) -> Checked<Relation> {
        let (from, slots) = self.input(table)?;
        let mut plan = Plan { outputs: slots.map(Formula::Slot).collect(), ..Plan::EMPTY };
        change(&mut plan);
        Ok(block(from, plan))
    }

    /// Has the relation worked out only once.
    pub(super) fn shared(&self, mut relation: Relation) -> Checked<Relation> {
        if !relation.close().is_empty() {
            return Err(Problem::unsupported("a WITH that reads an outer query"));
        }
        let mut common = self.common.borrow_mut();
        common.push(CommonTable { relation, uses: usize::MAX });
        Ok(Relation::Common(common.len() - 1))
    }

    /// A column for each call, in which the shorter ones end in NULLs, and then the numbers of the rows.
    pub(super) fn rows_of(&self, calls: Vec<SetCall>) -> Relation {
        let shapes = Vec::from_iter(calls.iter().map(|(name, arguments)| (name.clone(), arguments.len())));
        let function = self.runtime.function(format!("{shapes:?}"), move |runtime, mut operands| {
            let mut columns = Vec::new();
            for (name, count) in &shapes {
                let values = runtime.values(operands.split_off(..*count).unwrap_or_default())?;
                let column = runtime
                    .set(name, &values)?
                    .map_or_else(|| runtime.scalar(name, &values).map(|one| vec![one]), Ok)?;
                runtime.charge(columns.push_mut(column).iter().map(Value::size).sum::<usize>() * shapes.len())?;
            }
            let row = |n: usize| {
                columns
                    .iter()
                    .map(move |column| column.get(n).map_or(Operand::Null, Value::operand))
                    .chain([Value::from(n + 1).operand()])
            };
            Ok((0..columns.iter().map(Vec::len).max().unwrap_or(0)).flat_map(row).collect())
        });
        let width = calls.len() + 1;
        Relation::Generated {
            function: function.into(),
            arguments: calls.into_iter().flat_map(|(_, arguments)| arguments).collect(),
            width,
        }
    }

    /// Completes a SELECT whose `plan` reads the slots of its `calls`. It has `groups` if it is grouped: its keys and its HAVING.
    pub(super) fn select(
        &self,
        from: Input,
        mut plan: Plan,
        groups: Option<(Vec<Formula>, Formula)>,
        calls: Calls,
    ) -> Checked<Relation> {
        let (set_slots, mut sets): (Vec<_>, Vec<_>) = calls.sets.into_inner().into_iter().unzip();
        let mut results = Vec::from_iter(plan.outputs.iter_mut().chain(plan.order.iter_mut().map(|key| &mut key.by)));
        let mut inner = Plan { filter: plan.filter.take(), ..Plan::EMPTY };
        if let Some((mut keys, mut having)) = groups {
            let (slots, aggregates): (Vec<_>, _) = calls.aggregates.into_inner().into_iter().unzip();
            let arguments = sets.iter_mut().flat_map(|(_, arguments)| arguments);
            let on_groups = results.iter_mut().map(|result| &mut **result).chain(arguments).chain([&mut having]);
            on_groups.for_each(|formula| regroup(formula, &from, &slots, &mut keys));
            inner.aggregation = Some(Aggregation { keys, aggregates, having });
        }
        if sets.is_empty() {
            return Ok(block(from, Plan { filter: inner.filter, aggregation: inner.aggregation, ..plan }));
        }

        // Rows are multiplied after they are grouped and numbered. So an inner block works out all that does not depend on that.
        let made = self.slots(sets.len())?;
        let first = self.next_slot.get();
        let mut hoist = |formula: &mut Formula| {
            inner.outputs.push(std::mem::replace(formula, Formula::Slot(first + inner.outputs.len())));
        };
        sets.iter_mut().flat_map(|(_, arguments)| arguments).for_each(&mut hoist);
        while let Some(formula) = results.pop() {
            match formula {
                _ if formula.reads_only(&|slot| !set_slots.contains(&slot)) => hoist(formula),
                Formula::Slot(slot) => *slot = made.start + set_slots.iter().take_while(|other| *other != slot).count(),
                _ => results.extend(formula.parts_mut()),
            }
        }
        let slots = [self.slots(inner.outputs.len())?, made];
        let inputs = [block(from, inner), self.rows_of(sets)].into_iter().zip(slots).map(|(mut relation, slots)| {
            Input::from(Origin::Derived { arguments: relation.close(), relation: relation.into(), slots })
        });
        Ok(block(Input::product(inputs, Vec::new()), plan))
    }
}

/// Turns a formula over rows into one over groups. The check has shown that any column outside the keys follows from them.
fn regroup(formula: &mut Formula, from: &Input, aggregates: &[usize], keys: &mut Vec<Formula>) {
    if matches!(formula, Formula::Slot(slot) if from.has_slot(*slot)) && !keys.contains(formula) {
        keys.push(formula.clone());
    }
    let key = keys.iter().position(|key| key == formula).map(|n| aggregates.len() + n);
    match key.or_else(|| aggregates.iter().position(|&slot| Formula::Slot(slot) == *formula)) {
        Some(place) => *formula = Formula::Slot(place),
        None => formula.parts_mut().iter_mut().for_each(|part| regroup(part, from, aggregates, keys)),
    }
}

impl Scope<'_> {
    pub fn call(&self, call: &Function) -> Checked<Formula> {
        let (name, arguments) = (qualified(&call.name).1, || self.formulas(functions::arguments(call)));
        Ok(match (&call.args, self.calls) {
            (FunctionArguments::Subquery(query), _) if name == "array" => self.array_of_rows(query)?,
            (_, Some(calls)) if functions::AGGREGATES.contains(&&*name) => self.aggregate(&name, call, calls)?,
            // pgcli groups by the rows of the second, which the proxy lacks. It fails like any unknown function.
            (_, Some(calls)) if functions::is_set(&name) && name != "regexp_split_to_table" => {
                let (slot, call) = (self.local.slots(1)?.start, (name, arguments()?));
                calls.sets.borrow_mut().push((slot, call));
                Formula::Slot(slot)
            }
            _ if name == "coalesce" => Formula::Coalesce(arguments()?),
            _ => self.scalar(&name, arguments()?),
        })
    }

    pub fn scalar(&self, name: &str, arguments: Vec<Formula>) -> Formula {
        let own = name.to_owned();
        self.local.runtime.call(format!("{name}()"), arguments, move |runtime, values| runtime.scalar(&own, values))
    }

    /// The values of the query's first column, as an array.
    pub fn array_of_rows(&self, query: &Query) -> Checked<Formula> {
        let gathered = self.local.over(&self.query(query)?, |plan| {
            let item = self.as_bytes("item", plan.outputs.swap_remove(0), |value| Some(value.encoded()));
            let aggregates =
                vec![Aggregate::new(troth_sql::Function::Sorted(Sorted::Concatenation), item, Formula::TRUE)];
            plan.aggregation = Some(Aggregation { keys: Vec::new(), aggregates, having: Formula::TRUE });
            plan.outputs = vec![Formula::Coalesce(vec![Formula::Slot(0), Formula::Constant("".into())])];
        })?;
        Ok(self.of_bytes("items", host::subquery(gathered, Test::Value), items))
    }

    fn aggregate(&self, name: &str, call: &Function, calls: &Calls) -> Checked<Formula> {
        use troth_sql::Function::{Count, Max, Min, Sum};
        let mut arguments = self.formulas(functions::arguments(call))?.into_iter();
        let value = arguments.next().unwrap_or(Value::Int(1).constant());
        let filter = call.filter.as_ref().map_or(Ok(Formula::TRUE), |filter| self.condition(filter))?;
        let text = |formula| self.as_bytes("text", formula, |value| value.text().map(String::into_bytes));
        let joined = troth_sql::Function::Sorted(Sorted::Concatenation);
        let (function, argument) = match name {
            "count" => (Count, value),
            "sum" => (Sum, value),
            "min" | "bool_and" => (Min, value),
            "max" | "bool_or" => (Max, value),
            "string_agg" => (joined, text(value)),
            _ => (joined, self.as_bytes("item", value, |value| Some(value.encoded()))),
        };
        let mut aggregate = Aggregate {
            parameter: arguments.next().map_or(Formula::NULL, text),
            ..Aggregate::new(function, argument, filter)
        };
        if let FunctionArguments::List(list) = &call.args {
            aggregate.distinct = list.duplicate_treatment == Some(DuplicateTreatment::Distinct);
            if let [FunctionArgumentClause::OrderBy(order)] = &list.clauses[..] {
                aggregate.order = self.sort_keys(order)?;
            }
        }
        let slot = self.local.slots(1)?.start;
        calls.aggregates.borrow_mut().push((slot, aggregate));
        Ok(match name {
            "string_agg" => {
                self.of_bytes("text", Formula::Slot(slot), |bytes| String::from_utf8_lossy(bytes).into_owned().into())
            }
            "array_agg" => self.of_bytes("items", Formula::Slot(slot), items),
            _ => Formula::Slot(slot),
        })
    }

    pub fn sort_keys(&self, order: &[OrderByExpr]) -> Checked<Vec<SortKey>> {
        order.iter().map(|key| Ok(sort_key(self.formula(&key.expr)?, key))).collect()
    }

    /// A value in the form in which the evaluator concatenates it with others.
    fn as_bytes(&self, form: &str, value: Formula, bytes_of: fn(&Value) -> Option<Vec<u8>>) -> Formula {
        let function = self.local.runtime.function(format!("bytes of {form}"), move |runtime, operands| {
            Ok(Vec::from_iter(bytes_of(&runtime.values(operands)?[0]).map(Operand::Bytes)))
        });
        function.of(vec![value])
    }

    fn of_bytes(&self, form: &str, bytes: Formula, value_of: fn(&[u8]) -> Value) -> Formula {
        let function = self.local.runtime.function(format!("{form} of bytes"), move |runtime, operands| {
            let [Operand::Bytes(bytes)] = operands else { return Ok(Vec::new()) };
            runtime.charge(bytes.len() / 32).map(|()| vec![value_of(bytes).operand()])
        });
        function.of(vec![bytes])
    }
}

fn items(mut bytes: &[u8]) -> Value {
    encoding::read_list(&mut bytes).into()
}
