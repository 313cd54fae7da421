//! Any request, through the prover, with a budget that the first byte picks. It is refused, or answered truly.

use crate::specimen::{INSIDER, QUERIES, TEST_CHAIN};
use troth_database::{Budget, ProveError};
use troth_model::{Hash, Height, Reply, Request};
use troth_verify::Rejection;

static HEAD: std::sync::LazyLock<Vec<u8>> = std::sync::LazyLock::new(|| {
    let honest = INSIDER.honest(&QUERIES[0]);
    Reply::head(&honest.header, &honest.certificate)
});

pub fn seeds() -> Vec<Vec<u8>> {
    let request = |query| Request::new(Height(0), Hash::default(), query).encode();
    QUERIES.iter().flat_map(move |query| [0, 8].map(|nodes| [vec![nodes], request(query.clone())].concat())).collect()
}

pub fn run(bytes: &[u8]) {
    let Some((&nodes, Ok(request))) = bytes.split_first().map(|(first, rest)| (first, Request::decode(rest))) else {
        return;
    };
    let budget = if nodes == 0 { Budget::DEFAULT } else { Budget { nodes: nodes.into(), ..Budget::DEFAULT } };
    let mut reply = Vec::new();
    match TEST_CHAIN.state().prove_within(budget, &request, &HEAD, &mut reply) {
        Ok(()) if request.query.scans.iter().all(is_decided) => {
            assert!(matches!(INSIDER.check(&request.query, &reply), Ok(_) | Err(Rejection::BeforeFounding)));
        }
        Err(ProveError::Store(error)) => panic!("a request would stop the server: {error}"),
        _ => {}
    }
}

/// With ties in its order, more than one page is true. No phone asks so.
fn is_decided(scan: &troth_model::Scan) -> bool {
    let Some(table) = TEST_CHAIN.catalogue().table(scan.table) else { return false };
    scan.rows.iter().all(|rows| troth_model::Order::total(rows.order.0.clone(), table, scan.versions) == rows.order)
}
