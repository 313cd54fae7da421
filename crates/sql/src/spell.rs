//! A table's rules as SQL again. The catalogue keeps them only as servers run them.

use std::cmp::Ordering;

use troth_model::{
    Alphabet, Balance, Bucket, Case, Column, ColumnId, Comparison, Condition, Datum, Decimal, Derived, Expression,
    Figure, Folding, Grouping, Measure, Operator, RuleKind, Table, TextFunction, Totals, Type, Value, Width,
};

pub fn names(table: &Table, columns: &[ColumnId]) -> String {
    columns.iter().map(|&column| name(table, column)).collect::<Vec<_>>().join(", ")
}

/// The query of a materialized view that keeps these `totals` of the rows that meet `kept`.
pub fn totals(table: &Table, totals: &Totals, kept: Option<&Condition>) -> String {
    let alias = |prefix: &str, column: ColumnId| {
        crate::quoted_name(&format!("{prefix}_{}", table.columns[column.index()].name))
    };
    let mut items = Vec::new();
    for &Grouping { column, ref bucket } in &totals.group_by {
        match bucket {
            Bucket::Value => items.push(name(table, column)),
            Bucket::Period(period) | Bucket::PrecisePeriod(period, _) => {
                let period = crate::period_name(*period);
                items.push(format!("{period}({}) AS {}", name(table, column), alias(period, column)));
            }
            Bucket::Band(edges) => items.extend((1..).zip(edges).map(|(n, &edge)| {
                let test = condition(table, &Condition::Compare(column, Comparison::GreaterOrEqual, edge.into()));
                format!("{test} AS {}", alias(&format!("band{n}"), column))
            })),
        }
    }
    let keys = Vec::from_iter((1..=items.len()).map(|place| place.to_string()));
    items.push("count(*)".into());
    items.extend(totals.measures.iter().map(|measure| {
        let function = match measure {
            Measure::Count(_) => "count",
            Measure::Sum(_) => "sum",
            Measure::Min(_) => "min",
            Measure::Max(_) => "max",
        };
        format!("{function}({}) AS {}", name(table, measure.column()), alias(function, measure.column()))
    }));
    let filter = kept.map_or(String::new(), |kept| format!(" WHERE {}", condition(table, kept)));
    format!("SELECT {} FROM {}{filter} GROUP BY {}", items.join(", "), crate::quoted_name(&table.name), keys.join(", "))
}

pub fn balance(table: &Table, Balance { group_by, figures, claim }: &Balance) -> String {
    let operand = |n: ColumnId| {
        let figure = &figures[n.index()];
        Leaf { text: self::figure(table, figure), width: Width::Bits64, scale: figure.scale(table) }
    };
    let comparison = formula(&claim.left, claim.comparison, &claim.right, &operand);
    format!("FOR EACH ({}) CHECK ({comparison})", names(table, group_by))
}

/// The parts of a unique index, some of which may ignore case.
pub fn unique_key(table: &Table, rule: &RuleKind) -> String {
    let foldings = rule.foldings();
    let part = |column: &ColumnId| match foldings.iter().find(|(folded, _)| folded == column) {
        Some(&(_, folding)) => folded(folding, name(table, *column)),
        None => name(table, *column),
    };
    Vec::from_iter(rule.unique_columns().unwrap_or_default().iter().map(part)).join(", ")
}

fn folded(Folding(case, alphabet): Folding, text: String) -> String {
    format!("{}({})", if case == Case::Lower { "lower" } else { "upper" }, collated(alphabet, text))
}

/// Those who read or approve a constraint must see that it knows only ASCII letters.
fn collated(alphabet: Alphabet, text: String) -> String {
    if alphabet == Alphabet::Ascii { text + r#" COLLATE "C""# } else { text }
}

pub fn text_check(table: &Table, derived: &[Derived], check: &Condition) -> String {
    let mut table = Table { columns: table.columns_of_check(derived), ..Table::new("") };
    for (n, Derived { function, argument }) in derived.iter().enumerate() {
        let text = name(&table, *argument);
        table.columns[Derived::id(n).index()].name = match function {
            TextFunction::Pad(length) => format!("{text}::char({length})"),
            TextFunction::AsciiMatches { pattern, ignores_case } | TextFunction::Matches { pattern, ignores_case } => {
                let text = collated(function.alphabet().unwrap_or(Alphabet::Unicode), text);
                format!("({text} ~{} {})", if *ignores_case { "*" } else { "" }, quoted(pattern))
            }
            _ if let Some(folding) = function.folding() => folded(folding, text),
            _ => format!(
                "{}({text})",
                TextFunction::NAMED.iter().find(|named| named.1 == *function).map_or("", |named| named.0)
            ),
        };
    }
    condition(&table, check)
}

pub fn condition(table: &Table, written: &Condition) -> String {
    let name = |column| name(table, column);
    let constant = |column: ColumnId, value| constant(kind_of(table, column), value);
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
            let column = |id: ColumnId| {
                let kind = kind_of(table, id);
                let width = match kind {
                    Type::Integer16 => Width::Bits16,
                    Type::Integer32 => Width::Bits32,
                    _ => Width::Bits64,
                };
                Leaf { text: name(id), width, scale: kind.scale() }
            };
            formula(left, *how, right, &column)
        }
    }
}

/// `None` if the column has none.
pub fn default(column: &Column) -> Option<String> {
    Some(match column.kind {
        _ if column.default == Value::Null => return None,
        _ if !column.has_generated_default() => constant(&column.kind, &column.default),
        _ if column.is_identity() => "generated always as identity".into(),
        Type::Uuid => "gen_random_uuid()".into(),
        Type::Date => "CURRENT_DATE".into(),
        _ => "now()".into(),
    })
}

pub fn constant(kind: &Type, value: &Value) -> String {
    let kind = match (kind, value) {
        // A date can be compared with any time.
        (Type::Date, Value::Int(_)) if !kind.admits(value.cell()) => &Type::TimeWithoutZone,
        _ => kind,
    };
    match Datum::new(kind, value.cell()) {
        Datum::Null => "NULL".into(),
        plain @ (Datum::Integer(_) | Datum::Decimal(_) | Datum::Boolean(_)) => plain.to_string(),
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

/// A column or a figure, in an expression.
struct Leaf {
    text: String,
    width: Width,
    scale: u8,
}

fn formula(left: &Expression, how: Comparison, right: &Expression, column: &impl Fn(ColumnId) -> Leaf) -> String {
    let scale = scale_of(left, column).max(scale_of(right, column)).into();
    format!("{} {how} {}", expression(left, scale, column), expression(right, scale, column))
}

fn scale_of(written: &Expression, column: &impl Fn(ColumnId) -> Leaf) -> u8 {
    written.scale(&|id| column(id).scale)
}

/// Servers compute with digits alone. This is the text of what they compute, divided by `10^scale`.
fn expression(written: &Expression, scale: i32, column: &impl Fn(ColumnId) -> Leaf) -> String {
    let operand = |operand: &Expression, scale| match operand {
        Expression::Arithmetic(..) | Expression::Bounded(..) => format!("({})", expression(operand, scale, column)),
        _ => expression(operand, scale, column),
    };
    let times_ten_to = |power: i32, text: String| if power == 0 { text } else { format!("({text} * 1e{power})") };
    match written {
        _ if let Some(period) = crate::pushdown::periods::as_written(written) => expression(&period, scale, column),
        Expression::Column(id) => times_ten_to(i32::from(column(*id).scale) - scale, column(*id).text),
        Expression::Value(value @ Value::Bytes(_)) => constant(&Type::Bytes, value),
        Expression::Value(Value::Int(n)) if let Ok(scale) = scale.try_into() => {
            Decimal { digits: (*n).into(), scale }.trimmed().to_string()
        }
        Expression::Value(value) => times_ten_to(-scale, constant(&Type::Integer, value)),
        Expression::Call(..) => unreachable!("no catalogue that calls a function can be decoded"),
        Expression::StartOf(period, time) => {
            let time = match with_decimal_places(time, column) {
                Some((time, scale)) => expression(time, scale.into(), column),
                None => expression(time, 0, column),
            };
            times_ten_to(-scale, format!("{}({time})", format!("{period:?}").to_ascii_lowercase()))
        }
        Expression::Arithmetic(Operator::Divide | Operator::Remainder, ..) | Expression::Bounded(..) if scale != 0 => {
            times_ten_to(-scale, operand(written, 0))
        }
        Expression::Arithmetic(operator, left, right) | Expression::Bounded(_, operator, left, right) => {
            let scales = match operator {
                // A factor that only lines up the decimal places would be shown as 1.
                Operator::Multiply
                    if let Expression::Value(Value::Int(factor)) = **right
                        && let Ok(places @ 1..) = u32::try_from(scale - i32::from(scale_of(left, column)))
                        && 10i64.checked_pow(places) == Some(factor) =>
                {
                    return operand(left, scale_of(left, column).into());
                }
                Operator::Multiply if matches!(**left, Expression::Value(_)) => {
                    let own = scale_of(right, column).into();
                    [scale - own, own]
                }
                Operator::Multiply => {
                    let own = scale_of(left, column).into();
                    [own, scale - own]
                }
                _ => [scale; 2],
            };
            let sign = match operator {
                Operator::Add => '+',
                Operator::Subtract => '-',
                Operator::Multiply => '*',
                Operator::Divide => '/',
                Operator::Remainder => '%',
            };
            let text = format!("{} {sign} {}", operand(left, scales[0]), operand(right, scales[1]));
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

/// If `seconds` only drops the decimal places of a time: that time, and how many it has.
fn with_decimal_places<'e>(
    seconds: &'e Expression,
    column: &impl Fn(ColumnId) -> Leaf,
) -> Option<(&'e Expression, u8)> {
    let left = |of: &'e Expression| if let Expression::Arithmetic(_, left, _) = of { Some(&**left) } else { None };
    let time = left(left(left(seconds)?)?)?;
    let scale = scale_of(time, column);
    (crate::pushdown::whole_seconds(time.clone(), scale)? == *seconds).then_some((time, scale))
}

/// The greatest value of the expression's integer type.
fn greatest(written: &Expression, column: &impl Fn(ColumnId) -> Leaf) -> i128 {
    let width = match written {
        Expression::Column(id) => column(*id).width,
        Expression::Value(value) if Type::Integer32.admits(value.cell()) => Width::Bits32,
        Expression::Bounded(width, ..) => *width,
        _ => Width::Bits64,
    };
    *width.range().end()
}

fn name(table: &Table, column: ColumnId) -> String {
    match column.cmp(&ColumnId::NOW) {
        Ordering::Less => crate::quoted_name(&table.columns[column.index()].name),
        Ordering::Equal => "now()".into(),
        // `text_check` has named a derived column by its expression.
        Ordering::Greater => table.columns[column.index()].name.clone(),
    }
}

fn kind_of(table: &Table, column: ColumnId) -> &Type {
    if column == ColumnId::NOW { &Type::NOW } else { &table.columns[column.index()].kind }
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

    #[test]
    fn a_rule_with_decimal_places_means_the_same_when_it_is_read_back() {
        let read = |check: &str| {
            let mut schema = crate::Schema::new();
            let columns = "id INT PRIMARY KEY, net NUMERIC(9, 2), rate NUMERIC(9, 4), due DATE";
            schema.read(&format!("CREATE TABLE t ({columns}, CHECK ({check}))")).unwrap();
            let catalogue = schema.finish();
            let (_, table) = catalogue.find("t").unwrap();
            let RuleKind::Check(check) = &table.rules[0].kind else { panic!("{:?}", table.rules) };
            condition(table, check)
        };
        for (written, shown) in [
            ("net > 1.5 AND due < '2026-03-01'", "net > 1.50 AND due < '2026-03-01'"),
            ("net + 0.5 <= 7", "net + 0.5 <= 7"),
            ("net * rate < id", "net * rate < id"),
            ("due <= (now() AT TIME ZONE 'UTC')::date", "due <= day(now())"),
            ("net < rate", "net < rate"),
        ] {
            assert_eq!(read(written), shown);
        }
    }
}
