//! A savepoint makes a read of a blind write only once the write is rolled back.

use super::{KEY, Proxy, site_on};
use std::{
    io::{BufRead, BufReader, Write},
    process::{Child, ChildStdin, Command, Stdio},
};

#[test]
fn a_blind_update_after_a_savepoint_conflicts_only_if_it_is_rolled_back() {
    let site = site_on("CREATE TABLE funds (id INT PRIMARY KEY, budget INT)");
    let proxy = Proxy::start(&site, &KEY);
    proxy.psql("INSERT INTO funds VALUES (7, 100)").ok();
    for (id, end, commits) in [(1, "RELEASE a", true), (2, "ROLLBACK TO a", false)] {
        let (psql, mut input, mut lines) = session(&proxy);
        writeln!(input, "BEGIN;\nSAVEPOINT a;\nUPDATE funds SET budget = budget - 5 WHERE id = 7;").unwrap();
        assert!(lines.any(|line| line == "UPDATE 1"));
        proxy.psql("UPDATE funds SET budget = budget - 1 WHERE id = 7").ok();
        writeln!(input, "{end};\nINSERT INTO funds VALUES ({id}, 0);\nCOMMIT;").unwrap();
        drop(input);
        assert_eq!(ending(psql, lines), (commits, !commits), "{end}");
    }
    assert_eq!(proxy.psql("SELECT budget FROM funds WHERE id = 7").ok(), "93\n");
}

#[test]
fn a_count_that_is_rolled_back_is_held_to_the_names_in_its_condition() {
    let site = site_on(
        "CREATE TABLE funds (id INT PRIMARY KEY, budget INT, pence INT); CREATE TABLE paid (id INT PRIMARY KEY)",
    );
    let proxy = Proxy::start(&site, &KEY);
    proxy.psql("INSERT INTO funds VALUES (7, 100, 0)").ok();
    let swap = "ALTER TABLE funds RENAME budget TO old; ALTER TABLE funds RENAME pence TO budget";
    for (id, change, commits) in [(1, "ALTER TABLE funds ADD note TEXT", true), (2, swap, false)] {
        let (psql, mut input, mut lines) = session(&proxy);
        writeln!(input, "BEGIN;\nSAVEPOINT a;\nUPDATE funds SET pence = 1 WHERE budget = 100;").unwrap();
        assert!(lines.any(|line| line == "UPDATE 1"));
        writeln!(input, "ROLLBACK TO a;\nINSERT INTO paid VALUES ({id});").unwrap();
        assert!(lines.any(|line| line == "INSERT 0 1"));
        crate::governance::pass(&site, change);
        writeln!(input, "COMMIT;").unwrap();
        drop(input);
        assert_eq!(ending(psql, lines), (commits, !commits), "{change}");
    }
}

/// A psql that stays open, with its input and the lines of its output.
fn session(proxy: &Proxy) -> (Child, ChildStdin, impl Iterator<Item = String> + use<>) {
    let mut psql = Command::new("psql");
    psql.args(["-XAt", "--set=VERBOSITY=verbose", &proxy.url()]);
    let mut psql = psql.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    let (input, output) = (psql.stdin.take().unwrap(), BufReader::new(psql.stdout.take().unwrap()));
    (psql, input, output.lines().map(Result::unwrap))
}

/// Whether its transaction has committed, and whether that has aborted.
fn ending(psql: Child, mut lines: impl Iterator<Item = String>) -> (bool, bool) {
    let has_committed = lines.any(|line| line == "COMMIT");
    (has_committed, String::from_utf8(psql.wait_with_output().unwrap().stderr).unwrap().contains("40001"))
}
