//! Cursors so long that no server would take a request with a few of them, over real HTTP.

use axum::{Router, body::Bytes, http::StatusCode, routing::post};
use std::{
    sync::{
        LazyLock,
        atomic::{AtomicUsize, Ordering},
    },
    time::Duration,
};
use tokio::net::TcpListener;
use troth_client::{Error, LightClient, Limits, Servers};
use troth_database::Budget;
use troth_model::{ColumnId, Cursor, Datum, Network, Order, Request, ServerAddress, Sort, TableId, Value};
use troth_sql::Command;
use troth_testkit::{TestChain, forgery::Forgery, wasm_twin};

const ROWS: i64 = 2000;
const SQL: &str = "SELECT id FROM t";

/// Its table takes about 20 pages of 40 KB.
static TEST_CHAIN: LazyLock<TestChain> = LazyLock::new(|| {
    let mut test_chain = TestChain::with_rows("CREATE TABLE t (id BIGINT PRIMARY KEY, text TEXT)", |genesis| {
        (0..ROWS).try_for_each(|id| genesis.insert(TableId(3), [id.into(), Value::Bytes(vec![b'a'; 400])]))
    });
    test_chain.iter_mut().for_each(|test_chain| test_chain.budget = Budget { nodes: 400, ..Budget::DEFAULT });
    test_chain.unwrap()
});

fn truth(request: Request) -> Option<Vec<u8>> {
    TEST_CHAIN.serve(&request, TEST_CHAIN.header().time).ok()
}

/// An empty piece, which ends before every row in an order that is as long as can be, and new each time.
/// It keeps the rows of an honest page, so that it does not look scant.
fn entangled(mut request: Request) -> Option<Vec<u8>> {
    let sorts = 480 + std::mem::take(&mut request.query.scans[0].after).len();
    let mut forgery = Forgery::read(&request.query, TEST_CHAIN.catalogue(), &truth(request.clone())?).unwrap();
    let position = [vec![Value::Int(-1)], vec![Value::Int(0); sorts - 1]].concat();
    forgery.pieces[0].head.end = Some(Cursor { order: Order(vec![Sort::ascending(ColumnId(2)); sorts]), position });
    Some(forgery.encode())
}

/// Counts the answers that are begun.
fn serve(is_spoiler: bool, request: Request, begun: &AtomicUsize) -> Option<Vec<u8>> {
    begun.fetch_add(request.query.scans[0].after.is_empty().into(), Ordering::Relaxed);
    if is_spoiler && request.query.scans[0].is_within_bounds() { entangled(request) } else { truth(request) }
}

/// What [`select`] does, by the wasm phone if there is one.
fn select_on_wasm(spoilers: usize, honest: usize) -> Option<(serde_json::Value, usize)> {
    let limits = Limits { max_age: Duration::MAX, timeout: Duration::from_secs(600), ..Limits::default() };
    let (phone, begun) =
        (wasm_twin::WasmClient::new(&TEST_CHAIN.network, spoilers + honest, limits, rand::random())?, 0.into());
    phone.prefer(0);
    let ending = phone.select(SQL, |server, request| serve(server < spoilers, request.clone(), &begun));
    Some((ending, begun.into_inner()))
}

/// Asks for the whole table, of `spoilers` and then `honest` servers. Also returns how many answers were begun.
async fn select(spoilers: usize, honest: usize) -> (Result<Vec<Vec<Datum>>, Error>, usize) {
    let (mut servers, begun) = (Vec::new(), &*Box::leak(Box::new(AtomicUsize::new(0))));
    for server in 0..spoilers + honest {
        let answer = move |body: Bytes| async move {
            let request = Request::decode(&body).unwrap();
            serve(server < spoilers, request, begun).ok_or(StatusCode::BAD_REQUEST)
        };
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        servers.push(ServerAddress { url: format!("http://{}", listener.local_addr().unwrap()) });
        tokio::spawn(axum::serve(listener, Router::new().route("/v1/query", post(answer))).into_future());
    }

    let servers = Servers::new(&Network { servers, ..TEST_CHAIN.network.clone() }).unwrap();
    let long = Duration::from_secs(600);
    let phone = LightClient::new(
        &servers,
        Limits { max_age: Duration::MAX, patience: long, timeout: long, ..Limits::default() },
    );
    phone.prefer(0);
    let Ok(Command::Select(plan)) = troth_sql::parse(SQL, &[], TEST_CHAIN.catalogue()) else { panic!() };
    (phone.select(plan).await.map(|selected| selected.rows), begun.load(Ordering::Relaxed))
}

#[test]
fn an_honest_server_is_not_given_the_cursors_of_spoilers() {
    let runtime = tokio::runtime::Runtime::new().unwrap();
    for _ in 0..5 {
        let (rows, begun) = runtime.block_on(select(3, 1));
        if let Some((ending, begun)) = select_on_wasm(3, 1) {
            wasm_twin::assert_agrees(&wasm_twin::ending(rows.as_deref()), &ending, SQL);
            assert!(begun > 1, "the spoilers had no effect on the wasm phone");
        }
        assert_eq!(rows.unwrap(), (0..ROWS).map(|id| [Datum::Integer(id.into())]).collect::<Vec<_>>());
        assert!(begun > 1, "the spoilers had no effect");
    }
}

#[test]
fn each_spoiler_gets_one_attempt() {
    let (rows, begun) = tokio::runtime::Runtime::new().unwrap().block_on(select(12, 0));
    assert!(matches!(rows, Err(Error::Refused(_))), "{rows:?}");
    assert_eq!(begun, 12);
    if let Some((ending, theirs)) = select_on_wasm(12, 0) {
        assert!(
            ending["error"].as_str().is_some_and(|why| why.starts_with("no server gave an acceptable")),
            "{ending}"
        );
        assert_eq!(theirs, begun);
    }
}

#[test]
fn three_faulty_servers_and_five_lying_mirrors_cannot_have_an_answer_refused() {
    let runtime = tokio::runtime::Runtime::new().unwrap();
    for honest in [1, 9] {
        (0..10).for_each(|_| assert_eq!(runtime.block_on(select(8, honest)).0.unwrap().len(), ROWS as usize));
    }
}
