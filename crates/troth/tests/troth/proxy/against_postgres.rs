//! Random statements get the same columns, types and printed values from `troth proxy` as from PostgreSQL.

#[path = "../../../../testkit/tests/agreement/postgres/oracle.rs"]
pub mod oracle;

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
    let setting = |name, default| std::env::var(name).map_or(default, |text| text.parse().unwrap());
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
