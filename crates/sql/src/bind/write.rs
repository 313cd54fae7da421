//! INSERT, UPDATE, DELETE, GRANT, REVOKE and REPLACE. Servers run these, so each must fit what a statement can say.

use std::array;
use troth_model::{
    Catalogue, Column, ColumnId, Condition, Consent, Expression, Period, PublicKey, RuleKind, Signature, Statement,
    Table, TableId, Type, Value,
};

use super::value::{Typed, column_value};
use super::{Binder, find_columns, find_stored_table};
use crate::error::{Checked, ErrorKind, Mistake, Span};
use crate::pushdown::for_servers;
use crate::syntax::{Assigned, Delete, Expr, Form, Insert, Name, Target, Update};
use crate::{Formula, Kind, Operand, grammar};

impl<'a> Binder<'a> {
    /// The rows of an INSERT with VALUES. `other` gives what stands in a row for a value that is not constant, given its row,
    /// its column and the error.
    pub(super) fn inserted_rows<'i>(
        &mut self,
        insert: &'i Insert,
        table: &Table,
        other: &mut dyn FnMut(usize, ColumnId, &'i Expr, Mistake) -> Checked<Value>,
    ) -> Checked<Vec<Vec<Value>>> {
        let columns = inserted_columns(insert, table)?;
        let mut rows = Vec::with_capacity(insert.rows.len());
        let mut begins_with_integer = vec![false; table.declared().len()];
        for (&column, value) in columns.iter().zip(&insert.rows[0].0) {
            begins_with_integer[column] = matches!(value, Assigned::Value(Expr { form: Form::Integer(_), .. }));
        }
        for (values, span) in &insert.rows {
            let first = insert.rows[0].0.len();
            check_width(insert, table, values.len(), first, *span)?;
            let mut given = vec![None; table.declared().len()];
            columns.iter().zip(values).for_each(|(&column, value)| given[column] = Some(value));
            let row = table.declared().iter().zip(given).enumerate().map(|(place, (column, given))| {
                // The first row has shown that the column is given in unix seconds, though some may read as dates.
                let is_in_seconds = begins_with_integer[place]
                    && !rows.is_empty()
                    && column.kind.is_time()
                    && column.kind != Type::Date;
                let value = match given {
                    Some(Assigned::Value(value)) if column.is_identity() => {
                        return Err(chosen_identity(column, value.span));
                    }
                    Some(Assigned::Value(Expr { form: Form::Integer(seconds), span })) if is_in_seconds => {
                        self.fitting(&Operand::Int(*seconds), column, *span)
                    }
                    Some(Assigned::Value(value)) => self.stored(value, column).or_else(|mistake| {
                        self.depth = 0;
                        other(rows.len(), ColumnId((ColumnId::HIDDEN + place) as u8), value, mistake)
                    }),
                    _ => default_of(column, given.map_or(*span, Assigned::span)),
                }?;
                self.check_zone_of(&value, column, *span).map(|()| value)
            });
            let row = row.collect::<Checked<_>>()?;
            rows.push(row);
        }
        Ok(rows)
    }

    pub(super) fn insert(mut self, insert: &Insert, catalogue: &Catalogue) -> Checked<Statement> {
        let (id, table) = writable(catalogue, &insert.table)?;
        let rows = self.inserted_rows(insert, table, &mut |_, _, _, mistake| Err(mistake))?;
        Ok(Statement::Insert { table: id, rows })
    }

    pub(super) fn update(mut self, update: &'a Update, catalogue: &'a Catalogue) -> Checked<Statement> {
        let (id, table, condition) = self.target(&update.target, catalogue)?;
        self.knows_time = true;
        let columns = find_columns(table, update.set.iter().map(|(name, _)| name))?;
        let set = columns
            .into_iter()
            .zip(&update.set)
            .map(|(id, (_, assigned))| Ok((id, self.assigned(assigned, &table.columns[id.index()])?)));
        Ok(Statement::Update { table: id, set: set.collect::<Checked<_>>()?, condition })
    }

    #[inline(never)]
    pub(super) fn delete(mut self, delete: &'a Delete, catalogue: &'a Catalogue) -> Checked<Statement> {
        self.target(&delete.target, catalogue).map(|(table, _, condition)| Statement::Delete { table, condition })
    }

    /// Makes the table visible, and binds the WHERE.
    pub(super) fn target(
        &mut self,
        target: &'a Target,
        catalogue: &'a Catalogue,
    ) -> Checked<(TableId, &'a Table, Condition)> {
        let (id, table) = writable(catalogue, &target.table)?;
        self.see(&target.called.text, table);
        Ok((id, table, self.filter(target.rows.filter.as_ref())?))
    }

    pub(super) fn grant(mut self, key: &Expr, name: &Expr, proof: &Expr) -> Checked<Statement> {
        let key = self.key(key)?;
        let hint = "write the 128 hex digits that `troth key prove` prints, in single quotes";
        let proof = Signature(self.hex(proof, "this is not a proof of possession", hint)?);
        match self.constant(name, &Kind::TEXT)? {
            Operand::Null => {
                Err(name.span.mistake("a key needs a name", "say whose it is, in single quotes").of(ErrorKind::NotNull))
            }
            name => Ok(Statement::Authorise { key, name: Kind::TEXT.show(name).to_string(), proof }),
        }
    }

    pub(super) fn revoke(mut self, key: &Expr) -> Checked<Statement> {
        Ok(Statement::Revoke { key: self.key(key)? })
    }

    pub(super) fn replace(mut self, old: &Expr, new: &Expr, signed: &[Expr]) -> Checked<Statement> {
        let (old, new, mut consents) = (self.key(old)?, self.key(new)?, Vec::new());
        for expr in signed {
            let hint = "write the 192 hex digits that `troth key consent` prints, in single quotes";
            let (key, signature) = self.key_and_signature(expr, "this is not a consent", hint)?;
            consents.push(Consent { key, signature });
        }
        Ok(Statement::Replace { old, new, consents })
    }

    pub(super) fn key(&mut self, expr: &Expr) -> Checked<PublicKey> {
        let hint = "write the 64 hex digits that `troth key show` prints, in single quotes";
        self.hex(expr, "this is not a public key", hint).map(PublicKey)
    }

    pub(super) fn key_and_signature(
        &mut self,
        expr: &Expr,
        problem: &str,
        hint: &str,
    ) -> Checked<(PublicKey, Signature)> {
        let bytes: [u8; 96] = self.hex(expr, problem, hint)?;
        Ok((PublicKey(array::from_fn(|n| bytes[n])), Signature(array::from_fn(|n| bytes[32 + n]))))
    }

    pub(super) fn hex<const N: usize>(&mut self, expr: &Expr, problem: &str, hint: &str) -> Checked<[u8; N]> {
        let text = Kind::TEXT.show(self.constant(expr, &Kind::TEXT)?).to_string();
        grammar::hex_bytes(&text).ok_or_else(|| expr.span.mistake(problem, hint).of(ErrorKind::InvalidText))
    }

    /// A condition on the one table in sight, which servers are to judge.
    pub fn filter(&mut self, filter: Option<&Expr>) -> Checked<Condition> {
        let Some(filter) = filter else { return Ok(Condition::TRUE) };
        self.lowering()
            .for_scan(&for_servers(self.condition(filter)?), self.dialect)
            .or_else(|| self.lacks_values().then_some(Condition::Or(Vec::new())))
            .ok_or_else(|| beyond_servers(filter.span))
    }

    /// A constant that `column` can hold, or a placeholder.
    pub fn stored(&mut self, expr: &Expr, column: &Column) -> Checked<Value> {
        if let Some(placeholder) = self.placeholder(expr, column)? {
            return Ok(placeholder);
        }
        let constant = self.constant(expr, &Kind::of(&column.kind))?;
        self.fitting(&constant, column, expr.span)
    }

    pub(super) fn assigned(&mut self, assigned: &Assigned, column: &Column) -> Checked<Expression> {
        let span = &assigned.span();
        let typed = match assigned {
            _ if column.is_identity() => return Err(chosen_identity(column, *span)),
            Assigned::Default(_) if !column.has_generated_default() => {
                return Ok(Expression::Value(column.default.clone()));
            }
            Assigned::Default(_) if column.kind.is_time() => {
                self.check_zone_of(&column.default, column, *span)?;
                column_value(ColumnId::NOW.index(), &Type::NOW)
            }
            Assigned::Default(_) => self.generated("gen_random_uuid", *span)?,
            Assigned::Selected { .. } => return Err(beyond_servers(*span)),
            Assigned::Value(expr) => self.convertible(expr, &Kind::of(&column.kind))?,
        };
        let formula = for_column(typed, column);
        if let Formula::Constant(constant) = &formula {
            // As in PostgreSQL, only a row can break NOT NULL.
            let value = if constant.is_null() { Ok(Value::Null) } else { self.fitting(constant, column, *span) };
            return value.map(Expression::Value);
        }
        let lowered = self.lowering().assignment(formula, &column.kind, self.rules);
        lowered
            .or_else(|| self.lacks_values().then_some(Expression::Value(Value::Null)))
            .ok_or_else(|| beyond_servers(*span))
    }

    pub(super) fn fitting(
        &self,
        constant: &Operand,
        Column { name, kind, nullable, .. }: &Column,
        span: Span,
    ) -> Checked<Value> {
        if constant.is_null() && !nullable && self.unbound.is_none() {
            return Err(span.mistake(format!("`{name}` may not be NULL"), "give it a value").of(ErrorKind::NotNull));
        }
        converted(constant, kind).filter(|value| kind.admits(value.cell())).ok_or_else(|| {
            let hint = match misfit(kind) {
                ErrorKind::TextTooLong => "shorten it",
                ErrorKind::TimeOutOfRange => "write a time between the years 1 and 9998",
                _ => &*format!("write {}", kind.spelling()),
            };
            span.mistake(format!("this does not fit `{name}`, which is of type {kind}"), hint).of(misfit(kind))
        })
    }
}

/// Drops the time of day from a value that is assigned to a DATE.
pub(super) fn for_column((formula, kind): Typed, column: &Column) -> Formula {
    let has_time = column.kind == Type::Date && kind != Kind::Date && !matches!(formula, Formula::Constant(_));
    if has_time { Formula::StartOf(Period::Day, formula.into()) } else { formula }
}

/// The value as a column of this type would store it. The column may yet not admit it.
pub fn converted(value: &Operand, kind: &Type) -> Option<Value> {
    match (value, kind) {
        (Operand::Bytes(text), Type::Char { .. }) => kind.parse_literal(&String::from_utf8_lossy(text)),
        _ => value.decimal().map_or(value.to_value(), |number| kind.fit(number)),
    }
}

/// The error for a value that a column of this type cannot hold.
pub fn misfit(kind: &Type) -> ErrorKind {
    match kind {
        Type::Text { .. } | Type::Char { .. } => ErrorKind::TextTooLong,
        _ if kind.is_time() => ErrorKind::TimeOutOfRange,
        _ => ErrorKind::NumberOutOfRange,
    }
}

/// The places among the declared columns of those that an INSERT names.
pub(super) fn inserted_columns(insert: &Insert, table: &Table) -> Checked<Vec<usize>> {
    Ok(match &insert.columns {
        Some(names) => find_columns(table, names)?.iter().map(|column| column.index() - ColumnId::HIDDEN).collect(),
        None => table.visible_columns().map(|(column, _)| column.index() - ColumnId::HIDDEN).collect(),
    })
}

/// Without a list of columns, the last ones may be left to their defaults, if the `first` row has left as many.
pub(super) fn check_width(insert: &Insert, table: &Table, values: usize, first: usize, span: Span) -> Checked<()> {
    let visible = table.visible_columns().count();
    let wanted = insert.columns.as_ref().map_or(visible.min(first), Vec::len);
    if values != wanted {
        let problem = format!("this row has {values} values for {wanted} columns");
        let kind = if values > visible { ErrorKind::TooManyValues } else { ErrorKind::Syntax };
        return Err(span.mistake(problem, "give one value for each column").of(kind));
    }
    Ok(())
}

pub(super) fn writable<'a>(catalogue: &'a Catalogue, name: &Name) -> Checked<(TableId, &'a Table)> {
    let (id, table) = of_members(catalogue, name)?;
    super::refuse_dropped(table, name).map(|()| (id, table))
}

/// A table that the members have declared, even if they have dropped it since.
pub(super) fn of_members<'a>(catalogue: &'a Catalogue, name: &Name) -> Checked<(TableId, &'a Table)> {
    let (id, table) = find_stored_table(catalogue, name)?;
    if table.rules.iter().any(|rule| rule.kind == RuleKind::System) {
        return Err(name
            .span
            .mistake(format!("only the network writes to {}", table.name), "read it with SELECT")
            .of(ErrorKind::Forbidden));
    }
    Ok((id, table))
}

pub(super) fn default_of(column: &Column, span: Span) -> Checked<Value> {
    if column.default == Value::Null && !column.nullable {
        return Err(span
            .mistake(format!("`{}` has no default and may not be NULL", column.name), "give it a value")
            .of(ErrorKind::NotNull));
    }
    Ok(column.default.clone())
}

pub(super) fn chosen_identity(column: &Column, span: Span) -> Mistake {
    let problem = format!("validators generate `{}`, so that no member can take another's id", column.name);
    span.mistake(problem, "leave the column out, or insert DEFAULT").of(ErrorKind::Forbidden)
}

pub fn beyond_servers(span: Span) -> Mistake {
    span.mistake(
        "servers cannot work this out",
        "use columns, constants and arithmetic, without CASE, coalesce, abs, very deep nesting or the division of a NUMERIC; only a CHECK can use text functions",
    )
    .of(ErrorKind::Unsupported)
}
