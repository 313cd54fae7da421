//! A SELECT as a plan that is right but plain: every scan takes its whole table. `pushdown` then makes it cheap.

use troth_model::{Catalogue, Height, Moment, Value, Versions};

use super::value::column_value;
use super::{Binder, find_stored_table};
use crate::error::{Checked, ErrorKind, Span};
use crate::syntax::{self, Expr, Form, Item, JoinKind, On, Order, Select, SystemTime};
use crate::{Aggregation, Formula, Heading, Join, Kind, Operand, Plan, SortKey, Source, Window, pushdown};

/// For the select list, GROUP BY and ORDER BY. PostgreSQL's limit is about the same.
pub(super) const LIST_MAX: usize = 1600;

impl<'a> Binder<'a> {
    pub(super) fn select(self, select: &'a Select, catalogue: &'a Catalogue) -> Checked<Plan> {
        // What only a compound query can have is refused anywhere else with one of these.
        let may_be_compound = |kind| matches!(kind, ErrorKind::Unsupported | ErrorKind::UnknownFunction);
        let declared = self.unbound.cloned();
        match self.blank().plain(select, catalogue) {
            Ok(Some(plan)) => Ok(plan),
            Err(mistake) if !may_be_compound(mistake.kind()) => Err(mistake),
            _ => {
                self.unbound.into_iter().zip(declared).for_each(|(unbound, declared)| unbound.reset_to(&declared));
                self.compound(select, catalogue)
            }
        }
    }

    /// `None` if it takes more than one plan. This is all that a donor's query runs, and it decides the scans of saved answers.
    fn plain(mut self, select: &'a Select, catalogue: &'a Catalogue) -> Checked<Option<Plan>> {
        let is_plain = |join: &syntax::Join| {
            !matches!(join.kind, JoinKind::Right | JoinKind::Full) && matches!(join.on, On::Always | On::Condition(_))
        };
        let is_small =
            select.with.is_empty() && select.distinct_on.is_empty() && select.joins.len() < pushdown::TABLES_MAX;
        let Some(from) = select.from.as_ref().filter(|_| is_small && select.joins.iter().all(is_plain)) else {
            return Ok(None);
        };
        let mut plan = Plan::EMPTY;
        self.source(from, catalogue, &mut plan)?;
        let mut before_comma = 0;
        for join in &select.joins {
            if join.kind == JoinKind::Comma {
                before_comma = self.tables.len();
            }
            self.source(&join.source, catalogue, &mut plan)?;
            self.hidden_tables = before_comma;
            let on = self.on_rows(if let On::Condition(on) = &join.on { Some(on) } else { None })?;
            self.hidden_tables = 0;
            plan.sources[self.tables.len() - 1].join = Join { keys: Vec::new(), on, left: join.kind == JoinKind::Left };
        }
        // A compound query checks that a table has AS OF wherever it is named, or nowhere.
        let is_repeated =
            |(n, source): (usize, &Source)| plan.sources[..n].iter().any(|other| other.scan.table == source.scan.table);
        if plan.as_of != Moment::Now
            && self.dialect >= crate::Dialect::V4
            && plan.sources.iter().enumerate().any(is_repeated)
        {
            return Ok(None);
        }
        self.results(select, &mut plan)?;

        for (source, named) in plan.sources.iter_mut().zip(&self.tables) {
            source.reads_versions = named.is_dated || named.shows_all_versions;
        }
        if pushdown::push(
            &mut plan,
            self.tables.iter().map(|named| named.table).collect(),
            catalogue.rules(),
            self.dialect,
        )
        .is_err()
        {
            return Ok(None);
        }
        if !pushdown::fits_in_request(&plan) {
            let hint = "use IN for a list of values, or ask in several queries";
            return Err(select.span.mistake("the conditions are too long to send", hint).of(ErrorKind::TooComplex));
        }
        Ok(Some(plan).filter(|plan| self.dialect == crate::Dialect::V1 || !pushdown::rereads_tables(plan, catalogue)))
    }

    pub(super) fn optional(&mut self, condition: Option<&Expr>) -> Checked<Formula> {
        condition.map_or(Ok(Formula::TRUE), |condition| self.condition(condition))
    }

    /// WHERE or ON.
    pub(super) fn on_rows(&mut self, condition: Option<&Expr>) -> Checked<Formula> {
        let aggregates = self.aggregates.take();
        let mut formula = self.optional(condition)?;
        self.aggregates = aggregates;
        formula.ignore_errors_of_rows();
        let divides = self.dialect >= crate::Dialect::V6 && formula.has(&|part| matches!(part, Formula::NullIfZero(_)));
        Ok(if divides { super::division::failing_on_zero(formula) } else { formula })
    }

    fn count(&mut self, expr: Option<&Expr>) -> Checked<Option<u64>> {
        let Some(expr) = expr else { return Ok(None) };
        match self.blank().constant(expr, &Kind::INTEGER)?.to_value() {
            Some(Value::Null) => Ok(None),
            Some(Value::Int(n @ 0..)) => Ok(Some(n.unsigned_abs())),
            _ => {
                let hint = "write a whole number of 0 or more that fits in 64 bits";
                Err(expr.span.mistake("this is not a count", hint).of(ErrorKind::InvalidArgument))
            }
        }
    }

    fn source(&mut self, written: &'a syntax::Source, catalogue: &'a Catalogue, plan: &mut Plan) -> Checked<()> {
        let own_name = written.table().ok_or_else(|| written.span.unsupported("this is not a table", "name one"))?;
        let (id, table) = find_stored_table(catalogue, own_name)?;
        let name = written.alias.as_ref().unwrap_or(own_name);
        if self.tables.iter().any(|named| named.name == name.text) {
            return Err(duplicate_alias(name));
        }
        let source = plan.sources.push_mut(Source::new(id, table, self.see(&name.text, table).start));
        self.choose_versions(written, source);
        self.as_of(written.time.as_ref(), &mut plan.as_of)
    }

    /// `source` is the table that was last made visible.
    pub(super) fn choose_versions(&mut self, written: &syntax::Source, source: &mut Source) {
        let named = self.tables.last_mut().expect("it has been made visible");
        named.is_aliased = written.alias.is_some();
        if let Some(SystemTime::All) = written.time {
            (source.scan.versions, named.shows_all_versions) = (Versions::All, true);
        }
    }

    pub(super) fn as_of(&mut self, time: Option<&SystemTime>, as_of: &mut Moment) -> Checked<()> {
        match time {
            None | Some(SystemTime::All) => Ok(()),
            Some(SystemTime::AsOfHeight(height)) => {
                let moment = self.count(Some(height))?.map(|height| Moment::Height(Height(height)));
                self.set_moment(as_of, moment, height.span)
            }
            Some(SystemTime::AsOfTime(time)) => self.set_moment(as_of, self.moment(time)?.map(Moment::Time), time.span),
        }
    }

    /// The select list, WHERE, HAVING, ORDER BY and GROUP BY. That is PostgreSQL's order, which decides the type of a
    /// parameter that is used twice. Returns how many of the sort keys DISTINCT ON names.
    pub(super) fn results(&mut self, select: &Select, plan: &mut Plan) -> Checked<usize> {
        plan.distinct = select.distinct;
        let distinct_on = self.unpaged(select, plan)?;
        plan.offset = self.count(select.offset.as_ref())?.unwrap_or(0);
        plan.limit = self.count(select.limit.as_ref())?;
        Ok(distinct_on)
    }

    fn unpaged(&mut self, select: &Select, plan: &mut Plan) -> Checked<usize> {
        self.aggregates = Some(Vec::new());
        let mut spans = Vec::new();
        let mut untyped = Vec::new();
        for item in &select.items {
            if let Item::Value { value, .. } = item
                && self.is_untyped_parameter(value)
            {
                untyped.push(value);
            }
            let span = self.item(item, plan)?;
            spans.resize(plan.outputs.len(), span);
            if plan.outputs.len().max(select.group_by.len()).max(select.order_by.len()) > LIST_MAX {
                return Err(select
                    .span
                    .mistake(format!("a list has more than {LIST_MAX} entries"), "shorten it")
                    .of(ErrorKind::TooComplex));
            }
        }
        plan.filter = self.on_rows(select.filter.as_ref())?;
        let mut having = self.optional(select.having.as_ref())?;
        for order in &select.order_by {
            let output = output_named(&order.by, plan)?;
            let by = match output {
                Some(output) => self.copy(&plan.outputs[output], order.by.span)?,
                None => self.value(&order.by, &Kind::TEXT)?.0,
            };
            let is_by = |(n, output): (usize, &Formula)| *output == by && !plan.is_window(n);
            if select.distinct && output.is_none() && !plan.outputs.iter().enumerate().any(is_by) {
                return Err(order
                    .by
                    .span
                    .mistake("DISTINCT rows have no such value to sort by", "select it too")
                    .of(ErrorKind::InvalidColumnReference));
            }
            plan.order.push(sort_key(by, order));
        }
        let distinct_on = if select.distinct_on.is_empty() { 0 } else { self.distinct_on(&select.distinct_on, plan)? };
        untyped.into_iter().try_for_each(|parameter| self.deferred(parameter, &Kind::TEXT).map(drop))?;
        let aggregates = self.aggregates.take().unwrap_or_default();
        if aggregates.is_empty() && select.group_by.is_empty() && select.having.is_none() {
            // Such rows come in the order that a server chooses, so it would decide whether 1.0 or 1.00 is shown.
            let has_decimals = plan.headings.iter().zip(&plan.outputs).any(|(heading, output)| {
                heading.kind == Kind::Numeric
                    && !matches!(output, Formula::Constant(_) | Formula::Rounded(..) | Formula::Scaled(..))
            });
            if select.distinct && !plan.windows.is_empty() && has_decimals {
                let problem = "DISTINCT with OVER () cannot show numbers whose decimal places vary";
                return Err(select.span.mistake(problem, "round them, or use GROUP BY").of(ErrorKind::Unsupported));
            }
            return Ok(distinct_on);
        }

        let keys = select.group_by.iter().map(|key| self.group_key(key, plan)).collect::<Checked<_>>()?;
        let mut groups = Aggregation { keys, aggregates, having: Formula::TRUE };
        let windows = plan.windows.iter_mut().flat_map(|Window { output, aggregate }| {
            [&mut aggregate.argument, &mut aggregate.filter].map(|formula| (formula, spans[*output]))
        });
        let order = plan
            .order
            .iter_mut()
            .enumerate()
            .map(|(n, key)| (&mut key.by, select.order_by.get(n).map_or(select.span, |order| order.by.span)));
        let formulas = plan.outputs.iter_mut().zip(spans.iter().copied()).chain(windows).chain(order);
        for (formula, span) in formulas.chain(select.having.as_ref().map(|written| (&mut having, written.span))) {
            self.regroup(formula, span, &mut groups)?;
        }
        plan.aggregation = Some(Aggregation { having, ..groups });
        Ok(distinct_on)
    }

    pub(super) fn item(&mut self, item: &Item, plan: &mut Plan) -> Checked<Span> {
        let (value, alias) = match item {
            Item::Value { value, alias } => (value, alias),
            Item::Star { table, span } if self.nesting.is_some() => {
                return self.all_columns(table.as_ref(), *span, plan);
            }
            Item::Star { table, span } => {
                for named in self.tables_called(table.as_ref())? {
                    for (id, column) in named.table.visible_columns() {
                        self.note_name(named.table, Some(id), false);
                        let (value, kind) = column_value(named.slots.start + id.index(), &column.kind);
                        plan.outputs.push(value);
                        plan.headings.push(Heading { name: column.name.clone(), kind });
                    }
                }
                return Ok(*span);
            }
        };
        let (formula, kind) = match &value.form {
            Form::Call(call) if self.nesting.is_none() && call.over.as_ref().is_some_and(|over| over.is_empty()) => {
                let (aggregate, kind) = self.aggregate(call, value.span)?;
                plan.windows.push(Window { output: plan.outputs.len(), aggregate });
                (Formula::Constant(Operand::Null), kind)
            }
            _ if self.is_untyped_parameter(value) => (Formula::Constant(Operand::Null), Kind::TEXT),
            _ => self.value(value, &Kind::TEXT)?,
        };
        let name = alias.as_ref().map_or_else(|| self.heading(value, &kind), |alias| &alias.text);
        plan.outputs.push(formula);
        plan.headings.push(Heading { name: name.to_owned(), kind });
        Ok(value.span)
    }

    /// Unlike in ORDER BY, a table's column goes before an alias of the same name.
    fn group_key(&mut self, key: &Expr, plan: &Plan) -> Checked<Formula> {
        let has_column = |name: &str| match &self.nesting {
            Some(nesting) => nesting.has_column(name),
            None => self.tables.iter().any(|named| named.table.column(name).is_some()),
        };
        let is_column = matches!(&key.form, Form::Column { name, .. } if has_column(&name.text));
        let is_plain =
            |output: usize| plan.outputs[output].reads_only(&|slot| slot < self.width()) && !plan.is_window(output);
        match if is_column { None } else { output_named(key, plan)? } {
            Some(output) if is_plain(output) => self.copy(&plan.outputs[output], key.span),
            Some(_) => Err(key
                .span
                .mistake("rows cannot be grouped by an aggregate", "group by columns or periods")
                .of(ErrorKind::Grouping)),
            None => Ok(self.value(key, &Kind::TEXT)?.0),
        }
    }

    /// A query shows one height, so an AS OF on any table is the whole query's.
    fn set_moment(&self, as_of: &mut Moment, moment: Option<Moment>, span: Span) -> Checked<()> {
        let moment = moment.or(self.unbound.and(Some(*as_of))).ok_or_else(|| {
            span.mistake("the network has no such moment", "write a height, or a time since it began")
                .of(ErrorKind::InvalidArgument)
        })?;
        if ![Moment::Now, moment].contains(as_of) {
            return Err(span
                .mistake("all the tables of a query are read at one height", "give AS OF once")
                .of(ErrorKind::Unsupported));
        }
        *as_of = moment;
        Ok(())
    }
}

pub fn duplicate_alias(name: &syntax::Name) -> crate::error::Mistake {
    name.span
        .mistake(format!("two tables are called `{}`", name.text), "give one an alias with AS")
        .of(ErrorKind::DuplicateAlias)
}

pub fn sort_key(by: Formula, order: &Order) -> SortKey {
    SortKey { by, descending: order.descending, nulls_first: order.nulls_first.unwrap_or(order.descending) }
}

/// The place of the output that `expr` means, if it is a number or a bare name from the select list.
pub fn output_named(expr: &Expr, plan: &Plan) -> Checked<Option<usize>> {
    match &expr.form {
        Form::Integer(number) => {
            let output = usize::try_from(*number).ok().and_then(|number| number.checked_sub(1));
            let hint = || format!("count from 1 to {}", plan.outputs.len());
            output.filter(|output| *output < plan.outputs.len()).map(Some).ok_or_else(|| {
                expr.span.mistake(format!("there is no column {number}"), hint()).of(ErrorKind::InvalidColumnReference)
            })
        }
        Form::Null | Form::Boolean(_) | Form::Decimal(_) | Form::Text(_) => Err(expr
            .span
            .mistake("a constant neither sorts nor groups rows", "name a column, in double quotes if it needs any")),
        Form::Column { table: None, name, .. } => {
            let mut outputs = (0..plan.outputs.len()).filter(|&output| plan.headings[output].name == name.text);
            let first = outputs.next();
            let window = |n| plan.windows.iter().find(|window| window.output == n).map(|window| &window.aggregate);
            let meaning = |output: usize| (&plan.outputs[output], &plan.headings[output].kind, window(output));
            if outputs.any(|other| Some(meaning(other)) != first.map(meaning)) {
                let problem = format!("more than one selected column is called `{}`", name.text);
                return Err(name
                    .span
                    .mistake(problem, "use its number, or its table's name")
                    .of(ErrorKind::AmbiguousColumn));
            }
            Ok(first)
        }
        _ => Ok(None),
    }
}
