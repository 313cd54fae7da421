//! A savepoint makes a read of a blind write only once the write is rolled back.

use super::{KEY, Proxy, site_on};
use std::{
    io::{BufRead, BufReader, Write},
    process::{Command, Stdio},
};

#[test]
fn a_blind_update_after_a_savepoint_conflicts_only_if_it_is_rolled_back() {
    let site = site_on("CREATE TABLE funds (id INT PRIMARY KEY, budget INT)");
    let proxy = Proxy::start(&site, &KEY);
    proxy.psql("INSERT INTO funds VALUES (7, 100)").ok();
    for (id, end, commits) in [(1, "RELEASE a", true), (2, "ROLLBACK TO a", false)] {
        let mut psql = Command::new("psql");
        psql.args(["-XAt", "--set=VERBOSITY=verbose", &proxy.url()]);
        let mut psql = psql.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
        let (mut input, output) = (psql.stdin.take().unwrap(), BufReader::new(psql.stdout.take().unwrap()));
        let mut lines = output.lines().map(Result::unwrap);
        writeln!(input, "BEGIN;\nSAVEPOINT a;\nUPDATE funds SET budget = budget - 5 WHERE id = 7;").unwrap();
        assert!(lines.any(|line| line == "UPDATE 1"));
        proxy.psql("UPDATE funds SET budget = budget - 1 WHERE id = 7").ok();
        writeln!(input, "{end};\nINSERT INTO funds VALUES ({id}, 0);\nCOMMIT;").unwrap();
        drop(input);
        let has_committed = lines.any(|line| line == "COMMIT");
        let errors = String::from_utf8(psql.wait_with_output().unwrap().stderr).unwrap();
        assert_eq!((has_committed, errors.contains("40001")), (commits, !commits), "{end}: {errors}");
    }
    assert_eq!(proxy.psql("SELECT budget FROM funds WHERE id = 7").ok(), "93\n");
}
