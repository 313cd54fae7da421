//! Some of Hermitage's anomalies, between two `troth sql` processes. `crates/testkit/tests/isolation` has them all.

use crate::harness::*;
use serde_json::{Value, json};
use std::{
    io::{BufRead, BufReader, Write},
    process::{Child, ChildStdout, Stdio},
    thread,
};

/// A `troth sql` that is fed one statement at a time.
pub struct Terminal {
    process: Child,
    answers: BufReader<ChildStdout>,
}

impl Terminal {
    pub fn open(site: &Site, home: &str) -> Self {
        let mut sql = site.troth(&Site::sql_args(&["--home", home]));
        let mut process = sql.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
        Self { answers: BufReader::new(process.stdout.take().unwrap()), process }
    }

    pub fn run(&mut self, sql: &str) -> Value {
        writeln!(self.process.stdin.as_ref().unwrap(), "{};", sql.trim_end_matches(';')).unwrap();
        let mut line = String::new();
        self.answers.read_line(&mut line).unwrap();
        serde_json::from_str(&line).unwrap()
    }

    /// Begins a transaction at a height no lower than that of `earlier`, and returns its first read.
    fn begin_after(&mut self, earlier: &Value, sql: &str) -> Value {
        let height = earlier["height"].as_u64().unwrap();
        until("a server has that height", || self.run("SELECT id FROM funds")["as_of"].as_u64().unwrap() >= height);
        assert_eq!(self.run("BEGIN")["status"], "ok");
        self.run(sql)["rows"].take()
    }
}

impl Drop for Terminal {
    fn drop(&mut self) {
        self.process.wait().unwrap();
    }
}

/// Both commit at once, and so most likely in one block. One must lose to the other, whose answer is returned.
fn race(terminals: &mut [Terminal; 2]) -> Value {
    let mut endings = thread::scope(|scope| {
        terminals.each_mut().map(|terminal| scope.spawn(|| terminal.run("COMMIT"))).map(|sent| sent.join().unwrap())
    });
    endings.sort_by_key(|ending| (ending["height"].as_u64(), ending["position"].as_u64()));
    let [winner, loser] = endings;
    assert_lost(&loser, &winner);
    winner
}

#[track_caller]
fn assert_lost(loser: &Value, winner: &Value) {
    assert_eq!([&winner["status"], &loser["status"]], ["committed", "aborted"], "{winner} {loser}");
    assert!(loser["reason"].as_str().unwrap().contains(winner["id"].as_str().unwrap()), "{winner} {loser}");
}

#[test]
fn two_clients_meet_no_lost_update_write_skew_or_read_skew() {
    let site = Site::openhand(4);
    let mut both = ["first", "second"].map(|home| Terminal::open(&site, home));
    let mut last = both[0].run("UPDATE funds SET budget = 100 WHERE id = 7");

    // Lost update.
    for terminal in &mut both {
        assert_eq!(terminal.begin_after(&last, "SELECT budget FROM funds WHERE id = 7"), json!([[100]]));
        terminal.run("UPDATE funds SET budget = 90 WHERE id = 7");
    }
    last = race(&mut both);

    // Write skew, through a phantom: each pays because nobody has.
    for (id, terminal) in (1..).zip(&mut both) {
        assert_eq!(terminal.begin_after(&last, "SELECT count(*) FROM entries WHERE fund = 7"), json!([[0]]));
        terminal.run(&payment(id, 1, 7, 90));
    }
    last = race(&mut both);

    // Read skew.
    let [reader, writer] = &mut both;
    assert_eq!(reader.begin_after(&last, "SELECT budget FROM funds WHERE id = 7"), json!([[90]]));
    for sql in ["BEGIN", "UPDATE funds SET budget = 80 WHERE id = 7", "UPDATE entries SET amount = 80"] {
        writer.run(sql);
    }
    let winner = writer.run("COMMIT");
    assert_eq!(reader.run("SELECT amount FROM entries")["rows"], json!([[90]]));
    assert_lost(&reader.run("COMMIT"), &winner);
}

#[test]
fn writes_of_others_do_not_have_a_small_transaction_rejected_for_too_much_work() {
    let mut site = Site::new();
    site.write("schema.sql", "CREATE TABLE t (id BIGSERIAL PRIMARY KEY, body TEXT)");
    site.up(&["--servers", "1", "--schema", "schema.sql"]);
    let mut terminal = Terminal::open(&site, "other");
    terminal.run("BEGIN");
    // A costly condition needs fewer rows.
    assert_eq!(terminal.run(&format!("SELECT id FROM t WHERE body LIKE '%{}b%'", "a".repeat(50)))["rows"], json!([]));
    let rows = vec![format!("('{}')", "a".repeat(4000)); 25].join(", ");
    site.write("rows.sql", format!("INSERT INTO t (body) VALUES {rows};\n").repeat(10));
    assert_eq!(site.run(&Site::sql_args(&["-f", "rows.sql"])).code, 0);
    terminal.run("INSERT INTO t (body) VALUES ('last')");
    let outcome = terminal.run("COMMIT");
    assert_eq!([&outcome["status"], &outcome["code"]], ["aborted", "reads_too_old"]);
}
