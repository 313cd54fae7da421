//! Where the search starts: small honest inputs that use every list in the formats, and the attacks that are known.

use troth_model::{
    ColumnId, Comparison, Condition, Cursor, Expression, Link, Measure, Moment, Order, Query, Rows, Scan, Sort,
    Statement, TableId, Totals, Value, system, wire,
};

use super::{
    Input, Target,
    victim::{self, VIEW},
};

const ID: ColumnId = ColumnId(2);
const AMOUNT: ColumnId = ColumnId(4);
const MEMO: ColumnId = ColumnId(5);
const TAKE_TRANSACTIONS: [Target; 4] = [Target::Write, Target::Gossip, Target::Proposal, Target::Block];

pub fn all() -> Vec<Input> {
    let mut inputs = bombs();
    for condition in conditions() {
        let order = Order(vec![Sort::descending(AMOUNT), Sort::ascending(ID)]);
        let after = vec![Cursor { order: order.clone(), position: vec![Value::Int(1 << 40), Value::Null] }];
        let page =
            Scan { after, rows: Some(Rows { order, limit: Some(100) }), ..Scan::new(table(), condition.clone()) };
        let totals = Some(Totals { group_by: Vec::new(), measures: vec![Measure::Max(AMOUNT)], ..Totals::default() });
        let links = vec![Link { column: AMOUNT, source: 0, source_column: ID }];
        let total = Scan { totals, ..Scan::new(table(), condition.clone()) };
        for scans in [vec![page.clone()], vec![total.clone()], vec![page, Scan { links, ..total }]] {
            inputs.extend([Target::Query, Target::WaitingQuery].map(|target| query(target, scans.clone())));
        }
        inputs.extend(transactions(Statement::Delete { table: table(), condition }, 2));
    }
    let row = vec![Value::Int(-1), Value::Null, Value::Int(1), "memo".into()];
    for copies in [2, 20_000] {
        inputs.extend(transactions(Statement::Insert { table: table(), rows: vec![row.clone()] }, copies));
    }

    let one_name = [2, 0, 0, 0, 0, 0, 0u8];
    let mut list = Vec::new();
    wire::put_bytes(
        &mut list,
        &wire::encode(&troth_node::Head { view: VIEW, ..troth_node::Head::first(&victim::founding()) }),
    );
    wire::put(&mut list, &([0u8; 16], 0u64, 1u32, one_name));
    inputs.push(input(Target::List, list));
    let http = [
        "GET /v1/status HTTP/1.1\r\na: b\r\n\r\n",
        "GET /v1/openapi.json HTTP/1.1\r\n\r\n",
        "GET /v1/blocks?from=0 HTTP/1.1\r\n\r\n",
        "GET /v1/query?request=01 HTTP/1.1\r\nauthorization: Validator 00\r\n\r\n",
        "POST /v1/query HTTP/1.1\r\ncontent-length: 200000\r\n\r\nx",
        "POST /v1/submit HTTP/1.1\r\ntransfer-encoding: chunked\r\n\r\n1\r\nx\r\n",
    ];
    inputs.extend(http.map(|text| input(Target::Http, text.into())));
    inputs
}

/// Inputs that are many times larger once decoded.
pub fn bombs() -> Vec<Input> {
    let chain = (0..62).fold(Condition::IsNull(ID), |inner, _| Condition::Not(inner.into()));
    let chains = Condition::And(vec![chain; 4000]);
    // This one is within the bounds on a scan.
    let cursor = Cursor { order: Order(vec![Sort::ascending(ID)]), position: vec![Value::Null; 250_000] };
    let scans =
        [Scan::new(table(), chains.clone()), Scan { after: vec![cursor], ..Scan::new(table(), Condition::TRUE) }];
    let chunks =
        format!("POST /v1/query HTTP/1.1\r\ntransfer-encoding: chunked\r\n\r\n{}", "1\r\nx\r\n".repeat(50_000));
    let mut inputs = transactions(Statement::Delete { table: table(), condition: chains }, 4);
    inputs.extend(scans.map(|scan| query(Target::WaitingQuery, vec![scan])));
    inputs.push(input(Target::Http, chunks.into()));
    inputs
}

fn conditions() -> [Condition; 8] {
    let formula = Condition::Formula(Expression::Column(MEMO), Comparison::Less, Expression::Value("a".into()));
    let long = Expression::Value(Value::Bytes(vec![b'a'; 120_000]));
    [
        Condition::And(vec![Condition::equal(ID, Value::Int(7))]),
        Condition::Or(vec![Condition::Not(Condition::IsNull(AMOUNT).into())]),
        Condition::among(AMOUNT, vec![Value::Int(5)]),
        Condition::Or(vec![Condition::Like(MEMO, "%ab".into())]),
        Condition::Or(vec![formula.clone()]),
        // These three are as large as a scan may be.
        Condition::Or(vec![formula; 1000]),
        Condition::Or(vec![Condition::Like(MEMO, "%ab".into()); 200]),
        Condition::Formula(long.clone(), Comparison::Less, long),
    ]
}

fn table() -> TableId {
    TableId(system::tables().len() as u16)
}

fn input(target: Target, bytes: Vec<u8>) -> Input {
    Input { target, bytes, copies: 1 }
}

fn query(target: Target, scans: Vec<Scan>) -> Input {
    input(target, wire::encode(&Query { as_of: Moment::Now, scans }))
}

/// The bytes are the part of a transaction that follows its expiry.
fn transactions(statement: Statement, copies: usize) -> Vec<Input> {
    let bytes = wire::encode(&(None::<()>, vec![statement]));
    TAKE_TRANSACTIONS.map(|target| Input { target, bytes: bytes.clone(), copies }).into()
}
