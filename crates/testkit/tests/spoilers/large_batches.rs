//! The partners of a whole batch of an ordered join must fit in memory, and whoever sends the batch chooses its size.

use crate::{
    network::ROUND_TRIP,
    scripted::{Response, Stage, plan},
};
use std::time::Duration;
use troth_client::Limits;
use troth_database::Budget;
use troth_model::{ColumnId, Condition, Cursor, Request, Scan, TableId, proof::NODES_MAX};
use troth_testkit::{TestChain, forgery::Forgery};

/// One reply can show this many.
const ORDERS: i64 = 40_000;
const LINES_EACH: i64 = 6;
const SQL: &str = "SELECT o.id, l.item, l.price FROM orders o JOIN lines l ON l.parent = o.id ORDER BY o.id";

fn shop() -> TestChain {
    let schema = "CREATE TABLE orders (id BIGINT PRIMARY KEY);
                  CREATE TABLE lines (id BIGINT PRIMARY KEY, parent BIGINT NOT NULL, item TEXT, price BIGINT);
                  CREATE INDEX ON lines (parent)";
    let line = |id: i64| [id.into(), (id / LINES_EACH).into(), "Blankets".into(), id.into()];
    TestChain::with_rows(schema, |genesis| {
        (0..ORDERS).try_for_each(|id| genesis.insert(TableId(3), [id.into()]))?;
        (0..ORDERS * LINES_EACH).try_for_each(|id| genesis.insert(TableId(4), line(id)))
    })
    .unwrap()
}

/// Every order, and a piece of the lines that ends, in their own order, before the first. It is true, and needs no key.
fn one_large_batch(test_chain: &TestChain, request: &Request) -> Vec<u8> {
    let (mut roomy, mut asked) = (test_chain.clone(), request.clone());
    roomy.budget = Budget { nodes: 2 * NODES_MAX, bytes: 12 << 20 };
    asked.query.scans[1] = Scan::new(TableId(4), Condition::equal(ColumnId(2), (-1).into()));
    let reply = roomy.serve(&asked, test_chain.header().time).unwrap();
    let mut reply = Forgery::read(&asked.query, test_chain.catalogue(), &reply).unwrap();
    // An honest server leaves room for the second piece's rows, unless there is none.
    asked.query.scans.truncate(1);
    let orders = roomy.serve(&asked, test_chain.header().time).unwrap();
    reply.pieces[0] = Forgery::read(&asked.query, test_chain.catalogue(), &orders).unwrap().pieces.remove(0);
    assert!(reply.pieces[0].head.end.is_none(), "the orders do not fit in one reply");
    let order = request.query.scans[1].rows.as_ref().unwrap().order.clone();
    reply.pieces[1].head.end = Some(Cursor { position: vec![(-1).into(); order.0.len()], order });
    let reply = reply.encode();
    test_chain.check(&request.query, &reply).expect("the reply is true");
    reply
}

#[test]
fn one_true_reply_cannot_have_an_ordered_join_refused() {
    let test_chain = shop();
    for mut lies in [false, true] {
        let has_liar = lies;
        let stage = Stage::new(&test_chain, 0, |_, request, _| match std::mem::take(&mut lies) {
            true => Response::after(ROUND_TRIP, one_large_batch(&test_chain, request)),
            false => Response::after(ROUND_TRIP, test_chain.serve(request, test_chain.header().time).unwrap()),
        });
        let phone = stage.phone(&test_chain, 12, Limits { max_age: Duration::MAX, ..Limits::default() });
        let ending = stage.run(phone.select(plan(&test_chain, SQL))).map(|selected| selected.rows.len());
        println!("a liar: {has_liar}; {} KiB; {ending:?}", stage.bytes.get() >> 10);
        assert_eq!(ending.ok(), Some((ORDERS * LINES_EACH) as usize), "a liar: {has_liar}");
    }
}
