//! `troth status` is not misled by whoever answers at a validator's address.

use crate::{
    following::pay,
    harness::{Site, until},
    mirrors::{status, url, wait_for_blocks},
    restores::{shell, until_ready},
};

#[test]
fn the_status_tells_a_copy_of_a_network_from_the_original() {
    let mut site = Site::openhand(1);
    let restart_after = |site: &mut Site, script| {
        site.kill([0]);
        shell(site, script);
        assert_eq!(site.run(&["disk", "vouch", "net/server-0"]).code, 0);
        site.serve(0);
        until_ready(site, 0);
    };
    let report = |site: &Site| site.run(&["status", "--network", "net/network.json", "--home", "home"]);
    let is_told = |site: &Site| Some(report(site)).is_some_and(|it| it.code != 0 && it.stderr.contains("a copy"));
    restart_after(&mut site, "cp -a net/server-0 copy");
    wait_for_blocks(&site, 20);
    pay(&site, 1);
    let seen = status(&site, 0)["height"].as_u64();
    restart_after(&mut site, "mv net/server-0 original; mv copy net/server-0");
    until("the shorter copy is told", || is_told(&site));
    until("the copy is the longer", || status(&site, 0)["height"].as_u64() > seen);
    until("the longer copy is told", || is_told(&site));
    restart_after(&mut site, "rm -r net/server-0; mv original net/server-0");
    until("the original passes", || report(&site).code == 0);
    pay(&site, 2);
}

#[test]
fn a_validator_that_is_down_is_not_ready_because_another_server_has_its_address() {
    let mut site = Site::openhand(4);
    site.mirror(4, &[]);
    until_ready(&site, 4);
    site.kill([3]);
    for other in [0, 4] {
        let mut network = site.network();
        network.servers[3].url = url(&site, other);
        site.write("taken.json", serde_json::to_string(&network).unwrap());
        let report = site.run(&["status", "--network", "taken.json", "--format", "json"]).lines().remove(0);
        assert_eq!(report["servers"][3]["up"], false, "{report}");
    }
}
