//! Members change a running network by agreement.

use crate::{
    harness::{Output, Site, until},
    mirrors,
};
use serde_json::{Value, json};
use troth_model::{Approval, Hash, SecretKey};

/// Four servers, and the mirror numbered 4.
pub fn site() -> Site {
    let mut site = Site::new();
    site.write("funds.csv", "id,charity,name\n7,1,Wells\n");
    site.up(&["--servers", "4", "--mirrors", "1", "--load", "funds=funds.csv"]);
    site
}

pub fn proposal(site: &Site, args: &str) -> Output {
    let line = format!("proposal {args} --network net/network.json --home home --timeout 55");
    site.run(&Vec::from_iter(line.split(' ')))
}

pub fn propose(site: &Site, changes: &str) -> String {
    let line = site.sql(&format!("PROPOSE 'Our\nplan' AS $$ {changes} $$")).expect("committed");
    line["proposal"].as_str().unwrap().into()
}

/// A statement that relays the approvals of the first `count` charities.
pub fn relay(site: &Site, id: &str, count: usize) -> String {
    let approval = |charity| {
        let key = SecretKey::from_hex(&site.read(&format!("net/keys/charity-{charity}.key"))).unwrap();
        format!("'{}'", Approval::new(&key, Hash(hex::FromHex::from_hex(id).unwrap())))
    };
    format!("APPROVE '{id}' SIGNED BY {}", Vec::from_iter((0..count).map(approval)).join(", "))
}

pub fn pass(site: &Site, changes: &str) {
    let id = propose(site, changes);
    site.sql(&relay(site, &id, 27)).expect("committed");
    site.sql(&format!("ENACT '{id}'")).expect("committed");
}

/// The rows that one server or mirror proves, once it has caught up with the home.
pub fn rows_from(site: &Site, server: u16, sql: &str) -> Value {
    let mut line = Value::Null;
    until("the server answers", || {
        line = site.sql_with(&["--server", &mirrors::url(site, server), "--timeout", "5"], sql).lines().remove(0);
        line["status"] == "verified"
    });
    line["rows"].take()
}

#[test]
fn a_charity_is_admitted_and_another_dropped_and_every_server_keeps_that() {
    let mut site = site();
    let key = site.run(&["key", "new", "new.key"]).stdout;
    let key = key.trim();
    let id = propose(&site, &format!("ADD MEMBER 40 KEY '{key}' QUOTA 2 GB PLUS 10 MB PER DAY;\nDROP MEMBER 39;"));

    let shown = proposal(&site, &format!("show {id} --save proposal.json")).stdout;
    for words in ["calls it: Our\\nplan", "1. Admit member 40", key, "2,000 MB", "2. Drop member 39", "0 of the 27"] {
        assert!(shown.contains(words), "{words} is not in {shown}");
    }
    site.sql(&relay(&site, &id, 24)).expect("committed");
    site.sql_with(&["--key", "net/keys/charity-30.key"], &format!("APPROVE '{id}'")).expect("committed");
    let online = proposal(&site, &format!("sign {id} --key net/keys/charity-31.key"));
    site.sql(&format!("APPROVE '{id}' SIGNED BY '{}'", online.stdout.trim())).expect("committed");
    assert_eq!(site.sql(&format!("ENACT '{id}'")).expect("rejected")["code"], "too_few_approvals");
    let listed = proposal(&site, "list --format json").expect("verified");
    assert_eq!(listed["rows"][0].as_array().unwrap()[..5], [json!(id), json!("open"), json!(26), json!(27), json!(1)]);
    proposal(&site, &format!("sign {id} --key new.key")).expect_complaint(&["own key"]);
    let other = Hash::default();
    proposal(&site, &format!("show {other}")).expect_complaint(&["there is no proposal"]);

    // Signing from a file needs no server.
    site.kill(0..4);
    let sign_offline =
        |id: &str| proposal(&site, &format!("sign {id} --key net/keys/charity-32.key --from proposal.json"));
    sign_offline(&other.to_string()).expect_complaint(&["does not hold proposal"]);
    let offline = sign_offline(&id);
    assert!(offline.stderr.contains("2. Drop member 39"), "{}", offline.stderr);
    (0..4).for_each(|server| site.serve(server));
    site.sql(&format!("APPROVE '{id}' SIGNED BY '{}'", offline.stdout.trim())).expect("committed");
    assert_eq!(site.sql(&format!("ENACT '{id}'")).expect("committed").get("proposal"), None);

    site.sql_with(&["--key", "new.key"], "INSERT INTO funds (id, charity, name) VALUES (9, 40, 'Trees')")
        .expect("committed");
    let dropped = site
        .sql_with(&["--key", "net/keys/charity-39.key"], "INSERT INTO funds (id, charity, name) VALUES (10, 39, 'x')");
    assert!(dropped.code != 0 && dropped.stdout.contains("revoked"), "{}", dropped.stdout);
    assert_eq!(proposal(&site, "list --format json").expect("verified")["rows"], json!([]));
    assert_eq!(proposal(&site, "list --all --format json").expect("verified")["rows"][0][1], "enacted");
    let shown = proposal(&site, &format!("show {id} --format json")).expect("verified");
    let approvers =
        Vec::from_iter(shown["approvals"].as_array().unwrap().iter().map(|one| one["member"].as_i64().unwrap()));
    assert_eq!(approvers, Vec::from_iter((0..24).chain(30..33)));

    site.kill([3]);
    std::fs::remove_dir_all(site.path("net/server-3/data")).unwrap();
    site.serve(3);
    for server in 0..5 {
        let sql = "SELECT m.member, q.quota_bytes FROM troth_members m JOIN troth_quotas q ON q.member = m.member WHERE m.member > 38";
        assert_eq!(rows_from(&site, server, sql), json!([[40, 2_000_000_000]]));
    }
}
