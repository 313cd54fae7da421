//! A write whose outcome was lost can be settled later, and applies at most once.

use crate::harness::*;
use serde_json::json;
use std::{
    io::{self, Read, Write},
    net::{TcpListener, TcpStream},
    process::{Command, Stdio},
    thread,
};

const RAISE: &str = "UPDATE funds SET budget = budget + 5 WHERE id = 7";
const BUDGET: &str = "SELECT budget FROM funds WHERE id = 7";

fn outcome(site: &Site, home: &str, id: &[&str]) -> Output {
    let options = ["outcome", "--network", "net/network.json", "--format", "json", "--timeout", "55", "--home", home];
    site.run(&[&options, id].concat())
}

#[test]
fn a_client_that_dies_while_sending_settles_its_write_after_a_restart() {
    let site = Site::openhand(4);
    let swallower = TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}", swallower.local_addr().unwrap());
    let args = Site::sql_args(&["--server", &url, "--expire", "300", "-c", RAISE]);
    let mut client = site.troth(&args).stdout(Stdio::null()).spawn().unwrap();
    let (mut call, _) = swallower.accept().unwrap();
    // The client must first learn the time. All but its write is passed on.
    let mut server = TcpStream::connect(("127.0.0.1", site.ports.first())).unwrap();
    let (mut from_server, mut to_client) = (server.try_clone().unwrap(), call.try_clone().unwrap());
    thread::spawn(move || io::copy(&mut from_server, &mut to_client));
    loop {
        let mut bytes = [0; 4096];
        let count = call.read(&mut bytes).unwrap();
        assert_ne!(count, 0, "the client hung up");
        if bytes.starts_with(b"POST /v1/submit") {
            break;
        }
        server.write_all(&bytes[..count]).unwrap();
    }
    client.kill().unwrap();
    client.wait().unwrap();
    assert_eq!(site.rows(BUDGET), json!([[0]]));

    // This copy of the home stands for a client that dies again, just before it has noted the outcome.
    assert!(Command::new("cp").arg("-r").args([site.path("home"), site.path("copy")]).status().unwrap().success());
    let first = outcome(&site, "home", &[]).expect("committed");
    let id = first["id"].as_str().unwrap();
    for again in [outcome(&site, "copy", &[]), outcome(&site, "stranger", &[id])] {
        let again = again.expect("committed");
        assert_eq!(
            ["id", "height", "header"].map(|name| &again[name]),
            ["id", "height", "header"].map(|name| &first[name])
        );
    }
    assert_eq!(site.rows(BUDGET), json!([[5]]));

    // The same words again are another payment.
    site.sql(RAISE).expect("committed");
    assert_eq!(site.rows(BUDGET), json!([[10]]));
    let nothing = outcome(&site, "home", &[]);
    assert_eq!((nothing.code, nothing.stdout.as_str()), (0, ""));
}

#[test]
fn a_write_that_reached_no_server_in_time_is_proven_to_have_expired() {
    let site = Site::openhand(4);
    let lost = site.sql_with(&["--server", "http://127.0.0.1:1", "--timeout", "0.5", "--expire", "2"], RAISE);
    let lost = lost.expect("unknown");
    let id = lost["id"].as_str().unwrap();

    assert_eq!(outcome(&site, "stranger", &[id]).expect("expired")["id"], id);
    assert_eq!(outcome(&site, "home", &[]).expect("expired")["id"], id);
    assert_eq!(outcome(&site, "home", &[]).stdout, "");
    assert_eq!(site.rows(BUDGET), json!([[0]]));
    outcome(&site, "home", &["12ab"]).expect_complaint(&["88 hex digits"]);
}

#[test]
fn an_id_that_is_mistyped_or_of_another_network_is_not_reported_as_expired() {
    let site = Site::openhand(1);
    let committed = site.sql(RAISE).expect("committed");
    let id = committed["id"].as_str().unwrap();
    for place in [0, 15, 16, 79, 87] {
        let digit = if &id[place..=place] == "0" { "1" } else { "0" };
        let mistyped = format!("{}{digit}{}", &id[..place], &id[place + 1..]);
        outcome(&site, "home", &[&mistyped]).expect_complaint(&["mistyped"]);
    }
    outcome(&Site::openhand(1), "home", &[id]).expect_complaint(&["another network"]);
    outcome(&site, "home", &[id]).expect("committed");
}
