//! Listed witnesses let rebooted validators go on without absent ones.

use crate::{
    governance::{proposal, propose},
    harness::{Site, kill, payment},
    mirrors::said,
};
use serde_json::json;
use std::{
    thread::sleep,
    time::{Duration, Instant},
};
use troth_model::SecretKey;

fn key(witness: u8) -> SecretKey {
    SecretKey::from_seed([witness; 32])
}

fn init(site: &Site, servers: u16) -> crate::harness::Output {
    let hosts = Vec::from_iter((0..servers).map(|server| format!("127.0.0.1:{}", site.ports.first() + server)));
    let witnesses = [0, 1, 2].map(|witness| key(witness).public().to_string());
    site.write("funds.csv", "id,charity\n7,1\n");
    let listed = ["--server", &hosts.join(","), "--witness", &witnesses.join(",")];
    site.run(&[&["cluster", "init", "net", "--load", "funds=funds.csv"][..], &listed].concat())
}

fn start_witness(site: &mut Site, witness: u8) {
    let (folder, file) = (format!("witness-{witness}"), format!("witness-{witness}.key"));
    site.write(&file, key(witness).to_hex());
    let command = site.troth(&["witness", &folder, "--network", "net/network.json", "--key", &file]);
    site.spawn_aloud(20 + usize::from(witness), command);
}

/// Two of the three witnesses run, and one of those loses power too.
#[test]
fn five_lose_power_and_go_on_with_no_command_although_one_never_returns() {
    let mut site = Site::new();
    assert!(init(&site, 5).stderr.contains("bears 2 rolled-back disks and lying validators together, in place of 3"));
    (0..5).for_each(|server| site.serve(server));
    (0..2).for_each(|witness| start_witness(&mut site, witness));
    site.sql(&payment(1, 1, 7, 5)).expect("committed");
    crate::harness::until("they watch", || (0..2).all(|n| site.path(format!("witness-{n}/watched")).exists()));
    site.power_off(0..5);
    kill(site.read("witness-0/pid").trim().parse().unwrap());

    let began = Instant::now();
    (1..5).for_each(|server| site.serve_aloud(server));
    start_witness(&mut site, 0);
    while !said(&site, 1).contains("goes on without the absent validators") {
        assert!(began.elapsed() < Duration::from_secs(80), "{}", said(&site, 1));
        sleep(Duration::from_millis(200));
    }
    site.sql(&payment(2, 1, 7, 5)).expect("committed");
    assert!(began.elapsed() < Duration::from_secs(90));
    assert_eq!(site.rows("SELECT count(*) FROM entries"), json!([[2]]));
    assert!(said(&site, 1).contains("So far 2 agree"), "{}", said(&site, 1));

    let id = propose(&site, &format!("SET WITNESSES '{}' TOLERATING 2 FAULTS", key(3).public()));
    assert!(proposal(&site, &format!("show {id}")).stdout.contains("only sure to bear 2 rolled-back disks"));
}

#[test]
fn four_validators_can_list_no_witnesses() {
    init(&Site::new(), 4).expect_complaint(&["at least five validators"]);
}
