//! `troth replicate`, into a real PostgreSQL.

use super::{
    KEY, Proxy,
    against_postgres::oracle::Server,
    dump::{ODD, ask},
    site_on,
};
use crate::{
    governance::pass,
    harness::{Output, Site, until},
};
use std::{
    process::{Child, Command, Stdio},
    sync::atomic::{AtomicBool, Ordering},
    thread,
    time::Duration,
};

fn replicate(site: &Site, postgres: &Server, options: &[&str]) -> Command {
    let url = postgres.url();
    let usual = ["replicate", "--network", "net/network.json", "--home", "home", "--to", &url];
    let mut command = site.troth(&[&usual[..], options].concat());
    command.env("PATH", std::env::var_os("PATH").unwrap());
    command
}

fn once(site: &Site, postgres: &Server) {
    let ran = Output::of(&mut replicate(site, postgres, &["--once"]));
    assert_eq!(ran.code, 0, "{}", ran.stderr);
}

/// It is killed when it is dropped.
struct Running(Child);

impl Drop for Running {
    fn drop(&mut self) {
        _ = self.0.kill();
        _ = self.0.wait();
    }
}

fn start(site: &Site, postgres: &Server) -> Running {
    let options = ["--interval", "0.01", "--timeout", "2"];
    Running(replicate(site, postgres, &options).stderr(Stdio::inherit()).spawn().unwrap())
}

/// Compares the tables with the ledger at the height that the replica names, and returns that height.
#[track_caller]
fn check(proxy: &Proxy, postgres: &Server, tables: &[&str]) -> u64 {
    let all =
        |as_of: &str| String::from_iter(tables.iter().map(|it| format!("SELECT * FROM {it} {as_of} ORDER BY 1, 2;")));
    let held =
        ask(postgres, &format!("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT height FROM troth.replica; {}", all("")));
    let (height, rows) = held.ok().split_once('\n').unwrap();
    assert_eq!(rows, proxy.psql(&all(&format!("FOR SYSTEM_TIME AS OF HEIGHT {height}"))).ok(), "at height {height}");
    height.parse().unwrap()
}

#[test]
fn a_replica_that_is_killed_at_random_under_writes_equals_the_ledger_at_its_height() {
    let site = site_on(
        "CREATE TABLE a (id INT PRIMARY KEY, n INT); CREATE TABLE b (k TEXT, id INT, s TEXT, PRIMARY KEY (k, id))",
    );
    let (proxy, postgres, has_ended) = (Proxy::start(&site, &KEY), Server::start(), AtomicBool::new(false));
    once(&site, &postgres);
    let heights = thread::scope(|scope| {
        scope.spawn(|| {
            for n in (1..300).take_while(|_| !has_ended.load(Ordering::Relaxed)) {
                let many = Vec::from_iter((0..100).map(|id| format!("('k\t{n}', {id}, '{}')", "x".repeat(id)))).join(", ");
                let earlier = rand::random_range(0..=n);
                let writes = format!(
                    "INSERT INTO a VALUES ({n}, 0); UPDATE a SET n = n + 1 WHERE id % 3 = {n} % 3; \
                     UPDATE a SET id = -id WHERE id = {earlier}; INSERT INTO b VALUES {many}; DELETE FROM b WHERE k = 'k\t{earlier}'"
                );
                proxy.psql(&writes).ok();
            }
        });
        let mut heights = Vec::new();
        while heights.len() < 10 {
            let running = start(&site, &postgres);
            thread::sleep(Duration::from_millis(rand::random_range(0..1500)));
            drop(running);
            heights.push(check(&proxy, &postgres, &["a", "b"]));
            heights.dedup();
        }
        has_ended.store(true, Ordering::Relaxed);
        heights
    });
    assert!(heights.is_sorted(), "{heights:?}");
    assert_eq!(ask(&postgres, "SELECT count(*) > 0 FROM a WHERE n > 0").ok(), "t\n");
}

#[test]
fn a_running_replica_follows_changes_of_the_schema_and_keeps_its_users_views() {
    let site = site_on(&format!("CREATE TYPE mood AS ENUM ('it''s'); CREATE TABLE {ODD} (id INT PRIMARY KEY, m mood)"));
    let (proxy, postgres) = (Proxy::start(&site, &KEY), Server::start());
    site.sql(&format!("INSERT INTO {ODD} VALUES (1, 'it''s')")).expect("committed");
    once(&site, &postgres);
    ask(&postgres, &format!("CREATE VIEW mine AS SELECT id FROM {ODD}")).ok();
    let _running = start(&site, &postgres);
    pass(
        &site,
        &format!(
            "ALTER TYPE mood ADD VALUE 'b'; ALTER TABLE {ODD} ADD COLUMN s TEXT; CREATE TABLE ended (id INT PRIMARY KEY, m mood)"
        ),
    );
    site.sql(&format!("INSERT INTO {ODD} VALUES (2, 'b', 'new')")).expect("committed");
    site.sql("INSERT INTO ended VALUES (1, 'b')").expect("committed");
    until("the new table has its row", || ask(&postgres, "TABLE ended").out == "1|b\n");
    site.sql("UPDATE ended SET m = NULL").expect("committed");
    until("the row has changed", || ask(&postgres, "TABLE ended").out == "1|\n");
    check(&proxy, &postgres, &[ODD, "ended"]);
    assert_eq!(ask(&postgres, "SELECT count(*) FROM mine").ok(), "2\n");
}

#[test]
fn a_replica_follows_names_that_pass_to_other_tables_and_columns() {
    let site =
        site_on("CREATE TABLE a (id INT PRIMARY KEY, x INT, y INT); CREATE TABLE b (id INT PRIMARY KEY, x INT, y INT)");
    let (proxy, postgres) = (Proxy::start(&site, &KEY), Server::start());
    proxy.psql("INSERT INTO a VALUES (1, 2, 3); INSERT INTO b VALUES (4, 5, 6)").ok();
    once(&site, &postgres);
    for change in [
        "ALTER TABLE a RENAME TO c; ALTER TABLE b RENAME TO a; ALTER TABLE c RENAME TO b",
        "ALTER TABLE a DROP y; ALTER TABLE a ADD y INT; ALTER TABLE b ADD z INT DEFAULT 7; ALTER TABLE b ALTER z DROP DEFAULT",
        "DROP TABLE a; CREATE TABLE a (id INT PRIMARY KEY, x INT, y INT)",
    ] {
        pass(&site, change);
        once(&site, &postgres);
        check(&proxy, &postgres, &["a", "b"]);
    }
    assert_eq!(ask(&postgres, "SELECT count(*) FROM pg_tables WHERE schemaname = 'public'").ok(), "2\n");
}

#[test]
fn a_replica_is_not_mixed_with_another_networks_rows_or_with_anyone_elses_table() {
    let schema = "CREATE TABLE a (id INT PRIMARY KEY, n INT)";
    let (site, other, postgres) = (site_on(schema), site_on(schema), Server::start());
    site.sql("INSERT INTO a VALUES (1, 1)").expect("committed");
    ask(&postgres, "CREATE TABLE a AS SELECT 7").ok();
    let refused = Output::of(&mut replicate(&site, &postgres, &["--once"]));
    assert!(refused.code == 1 && refused.stderr.contains("already exists"), "{}", refused.stderr);
    assert_eq!(ask(&postgres, "TABLE a; DROP TABLE a").ok(), "7\n");

    once(&site, &postgres);
    let refused = Output::of(&mut replicate(&other, &postgres, &["--once"]));
    assert!(refused.code == 1 && refused.stderr.contains("of another network"), "{}", refused.stderr);
    assert_eq!(ask(&postgres, "TABLE a").ok(), "1|1\n");
}

#[test]
fn an_erasure_reaches_a_replica() {
    let site =
        site_on("CREATE TABLE a (id INT PRIMARY KEY, name TEXT, note TEXT); ALTER TABLE a ALTER name SET ERASABLE");
    let (proxy, postgres) = (Proxy::start(&site, &KEY), Server::start());
    site.sql("INSERT INTO a VALUES (1, 'Ana', 'x'), (2, 'Bo', 'y')").expect("committed");
    once(&site, &postgres);
    site.sql("ERASE name FROM a WHERE id = 1").expect("committed");
    once(&site, &postgres);
    assert_eq!(ask(&postgres, "SELECT * FROM a ORDER BY id").ok(), "1||x\n2|Bo|y\n");
    pass(&site, "ERASE note FROM a WHERE id = 2");
    once(&site, &postgres);
    assert_eq!(ask(&postgres, "SELECT * FROM a ORDER BY id").ok(), "1||x\n2|Bo|\n");
    check(&proxy, &postgres, &["a"]);
}
