//! Old, copied and lost disks.

use crate::{
    harness::{Site, payment, until},
    mirrors::{status, url},
    relay::relay,
    restores::{shell, until_ready},
};
use serde_json::json;
use std::sync::mpsc;

#[test]
#[should_panic(expected = "G2:")]
fn a_transaction_for_a_copy_of_a_network_does_not_commit_on_the_original() {
    let mut site = Site::openhand(1);
    site.sql(&payment(1, 1, 7, 5)).expect("committed");
    let restart_after = |site: &mut Site, script| {
        site.kill([0]);
        shell(site, script);
        assert_eq!(site.run(&["disk", "vouch", "net/server-0"]).code, 0);
        site.serve(0);
        until_ready(site, 0);
    };
    restart_after(&mut site, "mv net/server-0 original; cp -a original net/server-0");
    let ((record, recorded), server) = (mpsc::channel(), url(&site, 0));
    let recorder = relay(move |exchange| {
        let response = exchange.pass_to(&server);
        record.send(exchange).ok().and(response)
    });
    let options = ["--home", "staging", "--server", &recorder, "--expire", "600"];
    let deleted = site.sql_with(&options, "DELETE FROM entries WHERE id = 1").expect("committed");

    restart_after(&mut site, "rm -r net/server-0; mv original net/server-0");
    until("the original is as long", || status(&site, 0)["height"].as_u64() >= deleted["height"].as_u64());
    recorded.try_iter().for_each(|exchange| drop(exchange.pass_to(&url(&site, 0))));
    site.sql(&payment(2, 1, 7, 5)).expect("committed");
    let ids = site.rows("SELECT id FROM entries ORDER BY id");
    assert_eq!(ids, json!([[1], [2]]), "G2: the original has executed the copy's DELETE");
}
