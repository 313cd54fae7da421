//! Which parts of a schema mean the same in PostgreSQL. A dump declares just these, so `schema diff` must not take the lack of
//! any other in a `pg_dump` for a wish to drop it.

use troth_model::{
    Catalogue, ColumnId, Comparison, Condition, Expression, Index, KeyPart, Operator, RuleKind, Table, Term, Type,
};

pub fn is_portable_rule(rule: &RuleKind, table: &Table) -> bool {
    match rule {
        RuleKind::Check(condition) | RuleKind::TextCheck { condition, .. } => is_portable_condition(condition, table),
        RuleKind::Balance(_) => false,
        _ => !rule.limits_only_writers(),
    }
}

/// The columns of an index's key, if PostgreSQL can have that index.
pub fn portable_key(index: &Index, table: &Table) -> Option<Vec<ColumnId>> {
    let plain = |part| if let KeyPart::One(Term::Column(column)) = part { Some(column) } else { None };
    let columns = index.parts(table)?.into_iter().map(plain).collect::<Option<Vec<_>>>()?;
    (!columns.is_empty() && index.condition.iter().all(|it| is_portable_condition(it, table))).then_some(columns)
}

/// PostgreSQL refuses a label that is longer than a name, so a column of such an enumeration is text there.
pub fn has_long_label(kind: &Type) -> bool {
    kind.labels().iter().any(|label| label.len() > Catalogue::NAME_BYTES_MAX)
}

fn is_portable_condition(condition: &Condition, table: &Table) -> bool {
    let mentions = |is_meant: fn(&Type) -> bool| {
        table.mentioned_by(condition).any(|column| is_meant(&table.columns[column.index()].kind))
    };
    match condition {
        Condition::And(parts) | Condition::Or(parts) => parts.iter().all(|part| is_portable_condition(part, table)),
        Condition::Not(inner) => is_portable_condition(inner, table),
        _ if condition.mentions(ColumnId::NOW) => false,
        // Troth computes with a time as a number of seconds.
        Condition::Formula(left, _, right) if mentions(Type::is_time) => is_column(left) && is_column(right),
        // Labels sort otherwise as text.
        Condition::Compare(_, how, _) | Condition::Formula(_, how, _) => {
            matches!(how, Comparison::Equal | Comparison::NotEqual) || !mentions(has_long_label)
        }
        Condition::In(..) | Condition::IsNull(_) | Condition::Like(..) => true,
    }
}

/// It may have the factor that lines up the decimal places of two times.
fn is_column(time: &Expression) -> bool {
    match time {
        Expression::Arithmetic(Operator::Multiply, time, factor) => {
            matches!((&**time, &**factor), (Expression::Column(_), Expression::Value(_)))
        }
        _ => matches!(time, Expression::Column(_)),
    }
}
