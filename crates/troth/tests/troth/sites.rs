//! The commands warn of a site whose loss would halt the chain.

use crate::{
    governance::{proposal, propose},
    harness::Site,
};
use serde_json::json;
use troth_model::SecretKey;

const HALTS: &str = "halts if any one of these sites is lost";

/// Founds a trial network with a validator for each letter of `sites`, and returns what the command says.
fn found(site: &Site, sites: &str) -> String {
    let hosts = (site.ports.first()..).zip(sites.chars()).map(|(port, name)| format!("127.0.0.1:{port}@{name}"));
    let founded = site.run(&["cluster", "init", "net", "--server", &Vec::from_iter(hosts).join(",")]);
    assert_eq!(founded.code, 0, "{}", founded.stderr);
    founded.stderr
}

#[test]
fn a_genesis_warns_of_three_sites_and_not_of_four() {
    assert!(
        found(&Site::new(), "aaaabbbbcccc").contains(&format!("{HALTS}: a (4), b (4), c (4). Use at least 4 sites"))
    );
    assert!(!found(&Site::new(), "aaabbbcccddd").contains("site"));
}

#[test]
fn each_party_is_warned_and_checks_the_sites() {
    let site = Site::new();
    let key = |n| SecretKey::from_seed([n; 32]);
    let agree = |sites: &str| {
        let server = |(n, name)| format!("server host-{n}.example {} {name}\n", key(n).public());
        let servers = String::from_iter((0..).zip(sites.chars()).map(server));
        site.write("parties.txt", format!("{servers}member 0 {}\n", key(9).public()));
    };
    let run = |command: &str| site.run(&Vec::from_iter(command.split(' ').chain(["--parties", "parties.txt"])));
    let check = || run("cluster check --network net/network.json --key key --member 0");
    site.write("key", key(9).to_hex());
    agree("aabc");
    for output in [run("cluster init net"), check()] {
        assert!(output.code == 0 && output.stderr.contains(&format!("{HALTS}: a (2).")), "{}", output.stderr);
    }
    agree("abcd");
    check().expect_complaint(&["the sites"]);
}

#[test]
fn a_proposal_warns_of_the_layout_that_it_leads_to() {
    let mut site = Site::new();
    found(&site, "abcd");
    (0..4).for_each(|server| site.serve(server));
    assert_eq!(site.rows("SELECT site FROM troth_sites ORDER BY key"), json!([["a"], ["b"], ["c"], ["d"]]));
    let (old, new) = (site.network().founding.committee.0[0], SecretKey::from_seed([1; 32]).public());
    for (changes, warning) in [
        (format!("DROP SERVER '{old}'; ADD SERVER '{new}' SITE 'a'"), None),
        (format!("DROP SERVER '{old}'; ADD SERVER '{new}'"), Some("no site is named for 1 validator")),
        (format!("ADD SERVER '{new}' SITE 'b'"), Some("is lost: b (2).")),
        (format!("ALTER SERVER '{old}' SITE 'c'"), Some("is lost: c (2).")),
    ] {
        let id = propose(&site, &changes);
        let shown = proposal(&site, &format!("show {id}")).stdout;
        let in_json = proposal(&site, &format!("show {id} --format json")).expect("verified")["warnings"].to_string();
        let signed = proposal(&site, &format!("sign {id} --key net/keys/charity-1.key")).stderr;
        for text in [shown, in_json, signed] {
            assert!(warning.map_or(!text.contains("halt"), |warning| text.contains(warning)), "{changes}: {text}");
        }
    }
}
