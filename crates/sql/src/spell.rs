//! A table's rules as SQL again. The catalogue keeps them only as servers run them.

use troth_model::{
    Balance, ColumnId, Condition, Datum, Expression, Figure, Measure, Operator, Table, Type, Value, Width,
};

pub fn names(table: &Table, columns: &[ColumnId]) -> String {
    columns.iter().map(|&column| name(table, column)).collect::<Vec<_>>().join(", ")
}

pub fn balance(table: &Table, Balance { group_by, figures, claim }: &Balance) -> String {
    let side = |side| expression(side, &|n| (figure(table, &figures[n.index()]), Width::Bits64));
    let (left, sign, right) = (side(&claim.left), claim.comparison, side(&claim.right));
    format!("FOR EACH ({}) CHECK ({left} {sign} {right})", names(table, group_by))
}

pub fn condition(table: &Table, written: &Condition) -> String {
    let name = |column| name(table, column);
    let constant = |column: ColumnId, value| constant(&table.columns[column.index()].kind, value);
    let joined = |parts: &[Condition], word| {
        let part = |part: &Condition| match part {
            Condition::And(_) | Condition::Or(_) => format!("({})", condition(table, part)),
            _ => condition(table, part),
        };
        parts.iter().map(part).collect::<Vec<_>>().join(word)
    };
    match written {
        Condition::And(parts) if parts.is_empty() => "true".into(),
        Condition::Or(parts) if parts.is_empty() => "false".into(),
        Condition::And(parts) => joined(parts, " AND "),
        Condition::Or(parts) => joined(parts, " OR "),
        Condition::Not(inner) => format!("NOT ({})", condition(table, inner)),
        Condition::Compare(column, how, value) => format!("{} {} {}", name(*column), how, constant(*column, value)),
        Condition::In(column, values) => {
            let values: Vec<_> = values.iter().map(|value| constant(*column, value)).collect();
            format!("{} IN ({})", name(*column), values.join(", "))
        }
        Condition::IsNull(column) => format!("{} IS NULL", name(*column)),
        Condition::Like(column, pattern) => format!("{} LIKE {}", name(*column), quoted(pattern)),
        Condition::Formula(left, how, right) => {
            let column = |id: ColumnId| match table.columns[id.index()].kind {
                Type::Integer16 => (name(id), Width::Bits16),
                Type::Integer32 => (name(id), Width::Bits32),
                _ => (name(id), Width::Bits64),
            };
            format!("{} {} {}", expression(left, &column), how, expression(right, &column))
        }
    }
}

pub fn constant(kind: &Type, value: &Value) -> String {
    match Datum::new(kind, value.cell()) {
        Datum::Null => "NULL".into(),
        plain @ (Datum::Integer(_) | Datum::Boolean(_)) => plain.to_string(),
        other => quoted(&other.to_string()),
    }
}

fn figure(table: &Table, Figure { condition: filter, measure }: &Figure) -> String {
    let call = match *measure {
        None => "count(*)".into(),
        Some(Measure::Count(column)) => format!("count({})", name(table, column)),
        Some(Measure::Sum(column)) => format!("sum({})", name(table, column)),
        Some(Measure::Min(column)) => format!("min({})", name(table, column)),
        Some(Measure::Max(column)) => format!("max({})", name(table, column)),
    };
    if *filter == Condition::TRUE { call } else { format!("{call} FILTER (WHERE {})", condition(table, filter)) }
}

/// `column` gives the text and the width of each column.
fn expression(written: &Expression, column: &impl Fn(ColumnId) -> (String, Width)) -> String {
    let operand = |operand: &Expression| match operand {
        Expression::Arithmetic(..) | Expression::Bounded(..) => format!("({})", expression(operand, column)),
        _ => expression(operand, column),
    };
    match written {
        Expression::Column(id) => column(*id).0,
        Expression::Value(value @ Value::Bytes(_)) => constant(&Type::Bytes, value),
        Expression::Value(value) => constant(&Type::Integer, value),
        Expression::StartOf(period, time) => {
            format!("{}({})", format!("{period:?}").to_lowercase(), expression(time, column))
        }
        Expression::Arithmetic(operator, left, right) | Expression::Bounded(_, operator, left, right) => {
            let sign = match operator {
                Operator::Add => '+',
                Operator::Subtract => '-',
                Operator::Multiply => '*',
                Operator::Divide => '/',
                Operator::Remainder => '%',
            };
            let text = format!("{} {sign} {}", operand(left), operand(right));
            // A cast to a narrower type rejects the rows for which it overflows, so it must be shown.
            let is_narrowed = greatest(written, column) < greatest(left, column).max(greatest(right, column));
            match written {
                Expression::Bounded(Width::Bits16, ..) if is_narrowed => format!("({text})::smallint"),
                Expression::Bounded(Width::Bits32, ..) if is_narrowed => format!("({text})::integer"),
                _ => text,
            }
        }
    }
}

/// The greatest value of the expression's integer type.
fn greatest(written: &Expression, column: &impl Fn(ColumnId) -> (String, Width)) -> i128 {
    let width = match written {
        Expression::Column(id) => column(*id).1,
        Expression::Value(value) if Type::Integer32.admits(value.cell()) => Width::Bits32,
        Expression::Bounded(width, ..) => *width,
        _ => Width::Bits64,
    };
    *width.range().end()
}

fn name(table: &Table, column: ColumnId) -> String {
    crate::quoted_name(&table.columns[column.index()].name)
}

fn quoted(text: &str) -> String {
    format!("'{}'", text.replace('\'', "''"))
}

#[cfg(test)]
mod tests {
    use super::*;
    use troth_model::RuleKind;

    #[test]
    fn rules_come_back_as_they_were_written() {
        let check = "(n + 1) * 2 > id AND (kind IN ('a', 'b') OR NOT (s LIKE 'it''s%') OR at < '2026-03-01T00:00:00Z')";
        let each = "FOR EACH (s, at, \"begin\") CHECK (sum(n) FILTER (WHERE kind = 'a') - count(*) <= 7)";
        let mut schema = crate::Schema::new();
        let columns = "id INT PRIMARY KEY, n INT, kind k, s TEXT, at TIMESTAMPTZ, \"begin\" INT";
        schema
            .read(&format!("CREATE TYPE k AS ENUM ('a', 'b'); CREATE TABLE t ({columns}, CHECK ({check}), {each})"))
            .unwrap();
        let catalogue = schema.finish();
        let (_, table) = catalogue.find("t").unwrap();
        let (RuleKind::Check(first), RuleKind::Balance(second)) = (&table.rules[0].kind, &table.rules[1].kind) else {
            panic!("{:?}", table.rules)
        };
        assert_eq!([condition(table, first), balance(table, second)], [check, each]);
    }
}
