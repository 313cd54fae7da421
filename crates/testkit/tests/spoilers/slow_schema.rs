//! A client must fetch the schema from slow servers, before it can read a query.

use crate::scripted::{Response, Stage};
use std::{sync::Arc, time::Duration};
use troth_client::{Error, Fault, Limits, Unsent};
use troth_model::{Datum, Ending, Hash, Quota, Rules};
use troth_sql::Schema;
use troth_testkit::TestChain;
use troth_trie::MemoryStore;

const SECOND: Duration = Duration::from_secs(1);
const QUERY: &str = "SELECT id FROM added";

fn chain_with_an_added_table() -> TestChain {
    let catalogue = Schema::with_rules(Rules::NEWEST).finish().with_quotas_and_governance();
    let store = Arc::new(MemoryStore::default());
    let mut chain = TestChain::found(catalogue, store, &std::env::temp_dir(), 64 << 20, |genesis| {
        genesis.add_quotas(|_| Quota::UNREACHABLE)
    })
    .unwrap();
    assert_eq!(chain.write(0, "PROPOSE 'Add' AS $$ CREATE TABLE added (id BIGINT PRIMARY KEY) $$"), Ending::Committed);
    let Datum::Bytes(id) = &chain.select("SELECT id FROM troth_proposals").rows[0][0] else { panic!() };
    let id = Hash(id[..].try_into().unwrap());
    for member in 0..30 {
        assert_eq!(chain.write(member, &format!("APPROVE '{id}'")), Ending::Committed);
    }
    assert_eq!(chain.write(0, &format!("ENACT '{id}'")), Ending::Committed);
    chain
}

#[test]
fn a_new_table_is_not_called_unknown_because_replies_take_six_seconds() {
    let chain = chain_with_an_added_table();
    let stage = Stage::new(&chain, 0, |_, request, _| {
        Response::after(6 * SECOND, chain.serve(request, chain.header().time).unwrap())
    });
    stage.run(stage.phone(&chain, 12, Limits::default()).parse(QUERY, &[])).unwrap();
}

#[test]
fn a_name_is_not_called_unknown_offline_or_among_silent_servers() {
    let chain = TestChain::new("CREATE TABLE t (id BIGINT PRIMARY KEY)");
    for fault in [Fault::NotConnected("Failed to fetch".into()), Fault::Silent] {
        let failure = |_, _: &_, _| Response { takes: SECOND / 100, body: Err(fault.clone()), wire_bytes: None };
        let stage = Stage::new(&chain, 0, failure);
        let parsed = stage.run(stage.phone(&chain, 12, Limits::default()).parse(QUERY, &[]));
        assert!(matches!(parsed, Err(Unsent::Unanswered(Error::Timeout(_)))), "{parsed:?}");
        assert_eq!(stage.elapsed(), 20 * SECOND);
    }
}
