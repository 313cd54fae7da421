//! The list in docs/sql.md of what Troth answers and PostgreSQL refuses. Each is known by PostgreSQL's own error.

use super::{Connection, Engine, Failure, Statement, generator::Shape, oid};

const ERRORS_OF_ROWS: &str = "errors of rows outside the answer";

/// The extension by which Troth answered `statement`, which PostgreSQL refused with `failure`.
pub fn find(
    statement: &Statement,
    shape: &Shape,
    failure: &Failure,
    troth: &mut dyn Engine,
    postgres: &mut Connection,
) -> Option<&'static str> {
    if !is_of_a_value(failure) {
        return match (&*failure.code, shape) {
            ("23505", Shape::Write { filter: Some(_) }) => Some("keys are checked after the statement"),
            ("42803", Shape::Query { groups, .. }) if is_about_a_key(failure, groups) => Some("equivalent group keys"),
            _ => of_types(failure),
        };
    }
    // The types are all declared, so that a part of the statement need not use every parameter.
    let types = postgres.parameter_types(statement)?;
    let parameters =
        Vec::from_iter(types.into_iter().zip(&statement.parameters).map(|(oid, (_, value))| (oid, value.clone())));
    // Troth knows a label's type as text.
    let for_troth = Vec::from_iter(
        parameters
            .iter()
            .map(|(kind, value)| (if *kind >= oid::FIRST_USER { oid::TEXT } else { *kind }, value.clone())),
    );
    let mut fails = |text: String| {
        postgres.run(&Statement { text, parameters: parameters.clone() }).is_err_and(|other| is_of_a_value(&other))
    };
    // An error in constants comes before any row is read, so Troth must raise it too. Only PostgreSQL, though, finds
    // that a CASE or a COALESCE is constant when it has columns in it.
    if fails(format!("EXPLAIN {}", statement.text)) {
        let has_choice = ["case", "coalesce"].iter().any(|word| statement.text.to_lowercase().contains(word));
        let has_no_rows =
            matches!(shape, Shape::Query { .. }) && troth.run(statement).is_ok_and(|answer| answer.rows.is_empty());
        return (has_choice && has_no_rows).then_some(ERRORS_OF_ROWS);
    }
    let is_outside = match shape {
        Shape::Query { rows, wider, .. } => {
            let raises = |text: &String| {
                let outcome = troth.run(&Statement { text: text.clone(), parameters: for_troth.clone() });
                outcome.is_err_and(|failure| {
                    ["arithmetic", "does not spell", "not defined for this number"]
                        .iter()
                        .any(|words| failure.message.contains(words))
                })
            };
            fails(format!("SELECT count(*) {rows}")) || wider.iter().any(raises)
        }
        // One part of a condition may rule a row out before another fails on it, and SQL leaves their order open.
        Shape::Write { filter } => filter.as_ref().is_some_and(|rows| {
            ["AND", "OR", "IN", "BETWEEN"].iter().any(|word| rows.to_uppercase().contains(word))
                && fails(format!("SELECT count(*) {rows}"))
        }),
    };
    is_outside.then_some(ERRORS_OF_ROWS)
}

pub fn may_be_in_schema(failure: &Failure) -> bool {
    of_types(failure).is_some() || failure.message == "syntax error at or near \"AT\""
}

/// Whether the column that PostgreSQL finds ungrouped, or the primary key, is inside a key with a cast or with logic.
fn is_about_a_key(failure: &Failure, groups: &str) -> bool {
    let groups = groups.to_lowercase();
    let keys = groups.split("having").next().unwrap_or_default();
    let column = failure.message.split(['.', '"']).nth(2).unwrap_or("no column").to_lowercase();
    let words = Vec::from_iter(keys.split(|letter: char| !letter.is_alphabetic()));
    let has = |choices: &[&str]| choices.iter().any(|word| words.contains(word));
    has(&[&column, "id"]) && (keys.contains(['+', ':']) || has(&["cast", "and", "or"]))
}

/// Whether arithmetic, a cast or a function can fail like this on one row and not on another.
fn is_of_a_value(failure: &Failure) -> bool {
    let of_functions = ["22P02", "22007", "22008", "22011", "2201E", "2201F", "2201G", "22023", "22025"];
    (of_functions.contains(&&*failure.code) && of_types(failure).is_none())
        || (["22003", "22012"].contains(&&*failure.code) && !failure.message.starts_with("value "))
        || failure.message == "date out of range"
}

fn of_types(Failure { code, message }: &Failure) -> Option<&'static str> {
    let says = |choices: &[&str]| choices.iter().any(|words| message.contains(words));
    let has_number = says(&["integer", "bigint", "smallint", "numeric"]);
    let is_unix_time = has_number
        && says(&["timestamp", "date"])
        && !says(&["date +", "date -", "+ date", "*", "/", "%", "- time", "- date"]);
    match &**code {
        "22P02" if says(&["binary digit"]) => Some("x'..' as bytes"),
        "22015" => Some("integers as seconds"),
        _ if !["42883", "42804", "42846"].contains(&&**code) => None,
        _ if is_unix_time => Some("integers as seconds"),
        _ if says(&["mood"]) && says(&["~~", "text"]) => Some("labels as text"),
        _ if says(&["bytea", "encode("]) && says(&["bit"]) => Some("x'..' as bytes"),
        _ if says(&["min(", "max("]) && says(&["(boolean)", "(bytea)", "(uuid)"]) => Some("min and max of any type"),
        _ => None,
    }
}
