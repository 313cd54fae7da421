//! Random statements get the same columns, types and printed values from `troth proxy` as from PostgreSQL.

#[path = "../../../../testkit/tests/agreement/postgres/oracle.rs"]
pub mod oracle;
#[path = "../../../../testkit/tests/agreement/postgres/transactions.rs"]
mod transactions;

use super::{KEY, Proxy};
use crate::harness::Site;
use oracle::{Case, Connection, Counts, Failure, Server};
use std::{net::TcpStream, sync::Mutex};

const STATEMENTS_IN_CI: u64 = 3000;
/// Each write waits for a block.
const WRITES_PERCENT: usize = 2;

/// `TROTH_STATEMENTS` sets how many to run, and `TROTH_SEED` the seed.
#[test]
fn answers_and_errors_agree_with_postgresql() {
    let server = Server::start();
    let mut postgres = server.new_database();
    let counts = Mutex::new(Counts::default());
    let mut case = Case::new(setting("TROTH_SEED", 0), &mut postgres, &counts);
    let schema = case.create_tables(|text| troth_sql::Schema::new().read(text).map_err(Failure::of));

    let mut site = Site::new();
    site.write("schema.sql", schema);
    site.up(&["--servers", "4", "--schema", "schema.sql"]);
    let proxy = Proxy::start(&site, &KEY);
    let stream = TcpStream::connect(("127.0.0.1", proxy.port)).unwrap();
    let mut troth = Connection::open(stream, "troth").unwrap();
    case.run(&mut troth, setting("TROTH_STATEMENTS", STATEMENTS_IN_CI), WRITES_PERCENT);
    counts.into_inner().unwrap().assert_agreement();
}

#[test]
fn a_constraint_fails_the_statement_that_breaks_it_as_in_postgresql() {
    let mut site = Site::new();
    site.write("schema.sql", transactions::schema());
    site.up(&["--servers", "1", "--schema", "schema.sql"]);
    Proxy::start(&site, &["--key", "net/keys/charity-2.key"]).psql(transactions::ROW_OF_ANOTHER).ok();
    let (proxy, server) = (Proxy::start(&site, &KEY), Server::start());
    let mut troth = Connection::open(TcpStream::connect(("127.0.0.1", proxy.port)).unwrap(), "troth").unwrap();
    let count = setting("TROTH_STATEMENTS", STATEMENTS_IN_CI) as usize / 25;
    transactions::compare(setting("TROTH_SEED", 1), count, &mut troth, &mut server.new_database());
}

fn setting(name: &str, default: u64) -> u64 {
    std::env::var(name).map_or(default, |text| text.parse().unwrap())
}
