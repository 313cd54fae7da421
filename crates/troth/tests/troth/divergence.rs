//! A validator or a mirror that computes another header than the certified one stops answering, says so, and recovers.

use crate::{
    harness::{Site, payment, until},
    mirrors::{assert_serves, said, status, url, wait_for_blocks},
    rejoining::{DATA, assert_server_0_is_whole_and_votes, from_server_0},
    relay::{Exchange, Response, relay},
};
use serde_json::json;
use std::sync::{
    Arc,
    atomic::{AtomicBool, Ordering::Relaxed},
};
use troth_database::{Database, MemoryBudget};
use troth_model::{Header, HeaderDomain, Reply, SecretKey, Statement, Transaction, wire};
use troth_trie::DiskStore;

const DIVERGED: &str = "but this server computed";

/// Executes the block after the saved one as a faulty build might, and loses every entry. It returns false, and changes
/// nothing, unless that block is at most `logged`.
fn execute_wrongly(site: &Site, logged: u64) -> bool {
    let store = Arc::new(DiskStore::open(&site.path(DATA).join("state")).unwrap());
    let (database, state) = Database::open(store, MemoryBudget::of_cache(1 << 20)).unwrap();
    if state.height().0 >= logged {
        return false;
    }
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let proven = runtime.block_on(async { site.light_client().header(state.height().next()).await });
    let header = proven.unwrap().value.into_inner().unwrap();

    let table = state.catalogue().find("entries").unwrap().0;
    let statements = vec![Statement::Delete { table, condition: troth_model::Condition::TRUE }];
    let loss = Transaction { signer: site.key().public(), salt: [0; 16], expiry: header.time, reads: None, statements };
    let loss = loss.sign(header.network, &site.key());
    let wrong = database.execute(&state, &database.header().unwrap(), header.time, &[loss]).unwrap().state;
    database.finalize(&wrong, &Header { state: wrong.root(), ..header });
    database.save().unwrap();
    true
}

#[test]
fn a_validator_that_has_executed_a_block_wrongly_replaces_its_state() {
    let mut site = Site::openhand(4);
    site.sql(&payment(1, 1, 7, 500)).expect("committed");
    wait_for_blocks(&site, 40);
    until("server 0 is stopped between two saves", || {
        wait_for_blocks(&site, 1);
        let logged = status(&site, 0)["height"].as_u64().unwrap();
        site.kill([0]);
        let is_harmed = execute_wrongly(&site, logged);
        site.serve_aloud(0);
        is_harmed
    });

    until("server 0 answers", || status(&site, 0)["height"].is_u64());
    let log = said(&site, 0);
    assert!(log.contains(DIVERGED) && log.matches("caught up, and answering").count() <= 1, "{log}");
    assert_eq!(log.matches("installed the snapshot").count(), 1, "{log}");
    assert_eq!(from_server_0(&site, "SELECT amount FROM entries"), json!([[500]]));
    assert_server_0_is_whole_and_votes(&site);
}

/// Has all validators sign another header for the last block of a run. To a mirror, that is just as if its own execution
/// had gone wrong while it was answering.
fn certify_another_header(response: Response, keys: &[SecretKey], domain: &HeaderDomain) -> Option<Response> {
    let mut blocks = wire::Reader(&response.body);
    let reply = Reply::decode(blocks.bytes().ok()?).ok()?;
    let header = Header { view: reply.header.view + 1, ..reply.header.clone() };
    let signatures = keys.iter().map(|key| key.sign(&domain.message(&header.id()))).enumerate().collect();
    let certificate = header.id().certificate(keys.len(), &signatures);
    let mut body = Vec::new();
    wire::put_bytes(&mut body, &Reply { header, certificate: &certificate, ..reply }.encode());
    body.extend(blocks.0);
    Some(Response { body, head: response.head.clone() })
}

#[test]
fn a_mirror_whose_header_is_not_the_certified_one_stops_answering_until_it_has_a_new_state() {
    let mut site = Site::openhand(4);
    let read_key = |server| SecretKey::from_hex(&site.read(&format!("net/server-{server}/key"))).unwrap();
    let keys = Vec::from_iter((0..4).map(read_key));
    let domain = HeaderDomain::new(&site.network().founding);
    let is_disagreeing = Arc::new(AtomicBool::new(false));
    let (voter, disagrees) = (url(&site, 0), is_disagreeing.clone());
    let upstream = relay(move |request: Exchange| match disagrees.load(Relaxed) {
        false => request.pass_to(&voter),
        true if request.target.starts_with("/v1/blocks") => {
            certify_another_header(request.pass_to(&voter)?, &keys, &domain)
        }
        // This holds the state sync back.
        true => None,
    });
    site.mirror(4, &[upstream]);
    assert_serves(&site, 4, 1);

    is_disagreeing.store(true, Relaxed);
    until("the mirror says that it has diverged", || said(&site, 4).contains(DIVERGED));
    until("the mirror listens again", || status(&site, 4)["ready"] == false);
    let asked =
        site.sql_with(&["--server", &url(&site, 4), "--home", "new", "--timeout", "1"], "SELECT id FROM entries");
    assert!(asked.code != 0 && status(&site, 4)["height"].is_null(), "{}", asked.stdout);

    is_disagreeing.store(false, Relaxed);
    assert_serves(&site, 4, 2);
    assert_eq!(said(&site, 4).matches("installed the snapshot").count(), 2);
}
