//! Strict reads, past headers and forks, through the binary.

use crate::harness::{Site, is_running, payment, signal, until};
use rustix::process::Signal;
use std::{fs, process::Command, time::SystemTime};

fn header(site: &Site, height: &str) -> crate::harness::Output {
    site.run(&["header", height, "--network", "net/network.json", "--home", "auditor", "--format", "json"])
}

#[test]
fn a_strict_read_is_proven_under_a_block_from_after_it_began_whose_header_anyone_can_fetch() {
    let site = Site::openhand(4);
    site.sql(&payment(1, 1, 7, 500)).expect("committed");
    let began_ms = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64;
    let answer = site.sql_with(&["--strict", "--home", "another"], "SELECT amount FROM entries").expect("verified");
    assert_eq!(answer["rows"][0][0], 500);

    let height = answer["height"].to_string();
    until("the block is everywhere", || header(&site, &height).code == 0);
    let found = header(&site, &height).expect("verified")["rows"][0].take();
    assert_eq!(found[1], answer["header"]);
    assert!(found[3].as_u64().unwrap() > began_ms + 1_000);
    assert!(header(&site, "9000000").expect("invalid")["reason"].to_string().contains("no block 9000000 yet"));
}

#[test]
fn when_every_server_goes_back_in_time_the_client_stops_and_keeps_evidence() {
    let mut site = Site::new();
    let run = |site: &mut Site, meanwhile: &dyn Fn(&Site)| {
        let up = site.up(&["--servers", "4"]);
        meanwhile(site);
        signal(up, Signal::TERM);
        until("the cluster has stopped", || !is_running(up));
    };
    run(&mut site, &|_| ());
    assert!(Command::new("cp").arg("-a").args([site.path("net"), site.path("copy")]).status().unwrap().success());
    run(&mut site, &|site| drop(site.sql("INSERT INTO funds VALUES (7, 1, 'Wells', 0)").expect("committed")));
    fs::remove_dir_all(site.path("net")).unwrap();
    fs::rename(site.path("copy"), site.path("net")).unwrap();
    // The servers notice that they were restored, so it takes a false word to make them start another history.
    (0..4).for_each(|server| assert_eq!(site.run(&["disk", "vouch", &format!("net/server-{server}")]).code, 0));

    let evidence = format!("home/{}.fork", site.network().id);
    run(&mut site, &|site| {
        let reason = site.sql("SELECT * FROM funds").expect("refused")["reason"].to_string();
        assert!(reason.contains(&evidence["home/".len()..]), "{reason}");
        site.sql("SELECT * FROM funds").expect("refused");
    });

    let verify = || site.run(&["verify", &evidence, "--network", "net/network.json", "--format", "json"]);
    let proven = verify();
    assert_eq!((proven.code, proven.statuses()), (0, vec!["fork".into()]));
    site.write(&evidence, site.read(&evidence).replacen("00", "01", 9));
    verify().expect("refused");
}
