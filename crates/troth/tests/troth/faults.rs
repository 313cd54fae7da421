//! Servers that die, and servers that lie.

use crate::harness::*;
use rustix::process::Signal;
use serde_json::{Value, json};
use std::{
    io::{self, Write},
    os::{fd::OwnedFd, unix::net::UnixStream},
};

const AUDIT: &str = "SELECT id, amount FROM entries WHERE fund = 7 AND kind = 'payment' AND amount > 100000 \
                     AND at >= '2026-03-01' AND at < '2026-04-01' ORDER BY id";

#[test]
fn twelve_servers_bear_three_deaths_stop_at_four_and_lose_nothing() {
    let mut site = Site::openhand(12);
    site.sql(&payment(1, 1, 7, 150_000)).expect("committed");
    site.sql(&payment(2, 1, 7, 100_000)).expect("committed");
    let answer = site.sql(AUDIT).expect("verified");
    assert_eq!(answer["rows"], json!([[1, 150_000]]));
    assert!(answer["signers"].as_array().unwrap().len() >= 9);

    site.kill([0, 5, 11]);
    site.sql(&payment(3, 1, 7, 300_000)).expect("committed");
    let answer = site.sql(AUDIT).expect("verified");
    let confirmed = json!([[1, 150_000], [3, 300_000]]);
    assert_eq!((&answer["rows"], &answer["signers"]), (&confirmed, &json!([1, 2, 3, 4, 6, 7, 8, 9, 10])));
    let status = site.run(&["status", "--network", "net/network.json", "--format", "json"]).lines().remove(0);
    let down: Vec<_> = (0..12).filter(|&server| status["servers"][server]["up"] == false).collect();
    assert_eq!(down, [0, 5, 11]);

    // This one may commit once there is a quorum again, so it lies outside the audit.
    site.kill([6]);
    site.sql_with(&["--timeout", "8", "--max-age", "600"], &payment(4, 1, 7, 1)).expect("unknown");
    let frozen = site.sql_with(&["--max-age", "600"], "SELECT id FROM entries ORDER BY id").expect("verified");
    assert_eq!(frozen["rows"], json!([[1], [2], [3]]));
    site.sql_with(&["--timeout", "2", "--max-age", "4"], AUDIT).expect("timeout");

    site.kill([1, 2, 3, 4, 7, 8, 9, 10]);
    (0..12).for_each(|server| site.serve(server));
    site.sql(&payment(5, 1, 7, 2)).expect("committed");
    for server in site.network().servers {
        assert_eq!(site.sql_with(&["--server", &server.url], AUDIT).expect("verified")["rows"], confirmed);
    }
}

#[test]
fn a_write_survives_the_death_of_all_twelve_the_moment_it_is_confirmed() {
    let mut site = Site::openhand(12);
    for id in 1..=3 {
        let receipt = site.sql(&payment(id, 1, 7, 5)).expect("committed");
        site.kill(0..12);
        (0..12).for_each(|server| site.serve(server));

        // A new phone, so that its floor cannot hide a server that went back in time.
        let home = format!("home-{id}");
        site.sql_with(&["--home", &home], &payment(100 + id, 1, 7, 5)).expect("committed");
        let found = site.sql_with(&["--home", &home], "SELECT id, _since FROM entries WHERE id < 100 ORDER BY id DESC");
        let version = receipt["height"].as_u64().unwrap() << 16 | receipt["position"].as_u64().unwrap();
        let rows = found.expect("verified")["rows"].take();
        assert_eq!((rows.as_array().unwrap().len() as u64, &rows[0]), (id, &json!([id, version])));
    }
}

#[test]
fn however_cluster_up_ends_it_leaves_no_process_and_resumes_with_its_data() {
    let mut site = Site::new();
    for (ending, id) in [Signal::INT, Signal::TERM, Signal::KILL].into_iter().zip(1..) {
        let up = site.up(&["--servers", "4"]);
        site.sql(&format!("INSERT INTO funds (id, charity, name) VALUES ({id}, 1, 'f')")).expect("committed");
        assert_eq!(site.rows("SELECT count(*) FROM funds"), json!([[id]]));

        let servers: Vec<_> = (0..4).map(|server| site.pid(server)).collect();
        if ending == Signal::TERM {
            signal(servers[2], Signal::STOP);
        }
        signal(up, ending);
        until("`cluster up` has ended", || !is_running(up));
        if ending == Signal::KILL {
            until("the servers have noticed", || !servers.iter().any(|&pid| is_running(pid)));
        }
        assert!(!servers.into_iter().any(is_running), "after {ending:?}");
    }
}

/// That happens when whatever collects the log has ended, or the log's own disk is full.
#[test]
fn a_server_whose_messages_cannot_be_written_goes_on_voting() {
    let site = Site::openhand(4);
    site.kill([0, 1]);
    let (collector, messages) = io::pipe().unwrap();
    drop(collector);
    let mut server = site.troth(&["serve", "net/server-0"]).stderr(messages).spawn().unwrap();
    let write = site.sql_with(&["--timeout", "30"], &payment(1, 1, 7, 500));
    let ended = server.try_wait().unwrap();
    drop((server.kill(), server.wait()));
    assert_eq!(ended, None);
    write.expect("committed");
}

/// That happens when whatever collects the log is stuck, or a terminal has been paused.
#[test]
fn a_server_whose_messages_nobody_reads_goes_on_voting() {
    let site = Site::openhand(4);
    site.kill([0, 1]);
    let (_collector, messages) = stuck_log();
    let mut server = site.troth(&["serve", "net/server-0"]).stderr(messages).spawn().unwrap();
    let write = site.sql_with(&["--timeout", "30"], &payment(1, 1, 7, 500));
    drop((server.kill(), server.wait()));
    write.expect("committed");
}

#[test]
fn a_server_or_a_mirror_that_fails_exits_though_nobody_reads_why() {
    let (site, (_collector, messages)) = (Site::new(), stuck_log());
    let commands = [&["serve", "missing"][..], &["mirror", "new", "--network", "missing", "--listen", "127.0.0.1:0"]];
    for mut process in commands.map(|args| site.troth(args).stderr(messages.try_clone().unwrap()).spawn().unwrap()) {
        until("it has exited", || process.try_wait().unwrap().is_some());
        assert_eq!(process.wait().unwrap().code(), Some(1));
    }
}

/// Every write to the second end blocks for as long as the first is kept.
fn stuck_log() -> (UnixStream, OwnedFd) {
    let (collector, mut messages) = UnixStream::pair().unwrap();
    messages.set_nonblocking(true).unwrap();
    while messages.write(b".").is_ok() {}
    messages.set_nonblocking(false).unwrap();
    (collector, messages.into())
}

#[test]
fn a_restarted_client_refuses_a_true_answer_that_is_older_than_what_it_has_seen() {
    let site = Site::openhand(4);
    let sql = "SELECT budget FROM funds WHERE id = 7";
    site.sql_with(&["--save", "old"], sql).expect("verified");
    let replay = parrot(saved_replies(&site.read("old")).remove(0));
    site.sql("UPDATE funds SET budget = 9 WHERE id = 7").expect("committed");

    let ask = |home| site.sql_with(&["--home", home, "--server", &replay, "--max-age", "600", "--timeout", "3"], sql);
    let old = site.run(&["verify", "old", "--network", "net/network.json", "--format", "json"]);
    assert_eq!(old.expect("verified")["rows"], json!([[0]]), "the old answer is sound in itself");
    assert!(reason(&ask("another-home").expect("refused")).contains("no time reading"));
    assert!(reason(&ask("home").expect("timeout")).contains("this client has already seen"));
}

#[test]
fn a_lie_is_refused_and_an_honest_server_is_found() {
    let site = Site::openhand(4);
    let (sql, options) = ("SELECT name FROM funds WHERE id = 7", ["--home", "new", "--max-age", "600"]);
    site.sql_with(&["--save", "true"], sql).expect("verified");
    let mut reply = saved_replies(&site.read("true")).remove(0);
    let name = reply.windows(5).position(|bytes| bytes == b"Wells").unwrap();
    reply[name] = b'B';
    let (liar, honest) = (parrot(reply), site.network().servers.remove(2).url);

    let alone = site.sql_with(&[&options[..], &["--server", &liar]].concat(), sql);
    assert!(reason(&alone.expect("refused")).contains("server 0 lied"));
    let mut among_liars = [&options[..], &["--server", &honest]].concat();
    among_liars.extend([["--server", &liar]; 11].concat());
    assert_eq!(site.sql_with(&among_liars, sql).expect("verified")["rows"], json!([["Wells"]]));
    site.sql_with(&among_liars, &payment(1, 1, 7, 5)).expect("committed");
}

fn reason(line: &Value) -> &str {
    line["reason"].as_str().unwrap()
}

#[test]
fn a_query_about_a_time_before_the_founding_is_refused_though_a_server_is_away() {
    let site = Site::openhand(4);
    site.kill([0]);
    let output = site.sql_with(&["--timeout", "10"], "SELECT count(*) FROM funds AS OF '2001-03-01T12:00:00Z'");
    output.expect("refused");
    assert!(output.stdout.contains("before the network was founded"), "{}", output.stdout);
}
