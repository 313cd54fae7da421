//! The transaction that a case describes: one statement, repeated on other rows for as long as it fits.

use crate::{
    case::{Case, Gene::*},
    world::{BODY, CHAIN, COUNTER, EXTRA, ID, TWIN, World},
};
use troth_model::{
    Claim, ColumnId, Comparison, Condition, Expression, Figure, Guard, Height, Measure, Operator, Period, Range, Reads,
    SignedTransaction, Statement, Value, wire,
};

/// What is left beside the signature, the key and a last statement.
const ROOM: usize = SignedTransaction::BYTES_MAX - 1024;

/// It has `shrink` times fewer statements than would fit, and they reach as many times fewer rows.
pub fn build(world: &World, case: &Case, shrink: usize) -> (Option<Reads>, Vec<Statement>) {
    let table = world.table;
    let filter = filter(case);
    let chains = if case[Spread] == 0 { world.chains } else { world.chains.min(case[Spread]) };
    let condition = |n: usize| {
        let access = access(world, case, n % chains, world.chains.div_ceil(shrink));
        Condition::And(vec![access, filter.clone()])
    };
    let bytes_of_row = wire::encode(&world.absent(0)).len();
    let batch = case[Batch].min(ROOM / bytes_of_row).div_ceil(shrink).max(1);
    let statement = |n: usize| match case[Action] {
        0 => Statement::Delete { table, condition: condition(n) },
        1 => {
            let terms = if case[Filter] == 0 { case[Terms].min(4000) } else { 0 };
            Statement::Update { table, set: vec![(COUNTER, division(COUNTER)); 1 + terms], condition: condition(n) }
        }
        2 => Statement::Insert { table, rows: (n * batch..(n + 1) * batch).map(|n| world.absent(n)).collect() },
        _ => {
            let measure = [None, Some(Measure::Max(BODY)), Some(Measure::Sum(CHAIN))][case[Batch] % 3];
            Statement::Guard(Guard {
                figures: vec![(table, Figure { condition: condition(n), measure })],
                claim: claim(true),
            })
        }
    };

    let mut ranges = Vec::new();
    let mut statements = Vec::new();
    let mut bytes = 0;
    for n in 0.. {
        let mut more = vec![statement(n)];
        if case[Rescan] > 0 && (n + 1) % case[Rescan] == 0 {
            let column = if case[Indexes] > 0 && case[Integers] > 0 { EXTRA } else { ID };
            more.push(Statement::Delete { table, condition: Condition::IsNull(column) });
        }
        bytes += wire::encode(&more).len() - size_of::<u32>();
        if bytes > ROOM || (n > 0 && bytes > ROOM / shrink) {
            break;
        } else if case[Action] == 4 {
            ranges.push(Range { table, condition: condition(n), last: None });
        } else {
            statements.extend(more);
        }
    }
    statements.extend((case[Fails] == 1).then(|| Statement::Guard(Guard { figures: Vec::new(), claim: claim(false) })));
    ((case[Action] == 4).then_some(Reads { height: Height(0), ranges }), statements)
}

fn access(world: &World, case: &Case, chain: usize, chains_scanned: usize) -> Condition {
    let id_of = |row: Vec<Value>| row[0].clone();
    // A scan selects every row of the chains, or only the deepest of each.
    let least_chain: i64 = if case[Batch].is_multiple_of(2) { -1 } else { 0 };
    match case[Access] {
        0 => Condition::equal(ID, id_of(world.deepest(chain))),
        1 => Condition::equal(ID, id_of(world.absent(chain))),
        2 => Condition::And(vec![
            Condition::Compare(CHAIN, Comparison::Less, (chains_scanned as i64).into()),
            Condition::Compare(CHAIN, Comparison::GreaterOrEqual, least_chain.into()),
        ]),
        3 => {
            let listed = chain..chain + case[Batch].clamp(1, 900).min(chains_scanned);
            Condition::among(ID, listed.map(|chain| id_of(world.deepest(chain))).collect())
        }
        _ => {
            let value = world.deepest(chain).pop().expect("a row has columns");
            Condition::And([EXTRA, ColumnId(EXTRA.0 + 1)].map(|column| Condition::equal(column, value.clone())).into())
        }
    }
}

/// Terms that are false only once all their work is done, so that the rows stay for the next statement.
fn filter(case: &Case) -> Condition {
    let length = case[Length];
    let constant = |byte| Value::Bytes(vec![byte; length]);
    let term = match case[Filter] {
        0 => return Condition::TRUE,
        1 => {
            Condition::Like(BODY, format!("%{}b", if case[Accents] == 0 { "a" } else { "_" }.repeat(length.max(1) - 1)))
        }
        2 => Condition::Formula(Expression::Value(constant(7)), Comparison::Less, Expression::Value(constant(7))),
        3 => Condition::Formula(Expression::Column(BODY), Comparison::Less, Expression::Column(TWIN)),
        4 => Condition::equal(BODY, Value::Bytes([vec![b'a'; length], vec![b'b']].concat())),
        5 => Condition::Formula(division(ID), Comparison::Less, division(ID)),
        6 => {
            let month = Expression::StartOf(Period::Month, Expression::Column(CHAIN).into());
            Condition::Formula(month.clone(), Comparison::Less, month)
        }
        _ => Condition::Like(ID, "\u{7}".repeat(length) + "%b"),
    };
    let terms = case[Terms].min(ROOM * 9 / 10 / wire::encode(&term).len());
    if terms <= 1 { term } else { Condition::Or(vec![term; terms]) }
}

fn division(column: ColumnId) -> Expression {
    Expression::Arithmetic(
        Operator::Remainder,
        Expression::Column(column).into(),
        Expression::Value(1_000_003.into()).into(),
    )
}

fn claim(is_true: bool) -> Claim {
    let comparison = if is_true { Comparison::Equal } else { Comparison::Less };
    Claim { left: Expression::Value(0.into()), comparison, right: Expression::Value(0.into()) }
}
