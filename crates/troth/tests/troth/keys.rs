//! The roles of keys, and what one key can take of a quota.

use crate::harness::{Output, Site, payment};
use troth_model::SecretKey;

/// Makes `ana.key`, and returns its public key and a statement by which charity 1 grants it.
fn staff_key(site: &Site) -> (String, String) {
    let key = site.run(&["key", "new", "ana.key"]).stdout;
    let proof = site.run(&["key", "prove", "ana.key", "--network", "net/network.json", "--member", "1"]).stdout;
    (key.trim().into(), format!("GRANT KEY '{}' TO 'Ana' WITH PROOF '{}'", key.trim(), proof.trim()))
}

#[test]
fn a_validators_key_cannot_be_proposed_as_a_members() {
    let site = Site::openhand(1);
    let key = site.run(&["key", "show", "net/server-0/key"]).stdout;
    let sql = format!("PROPOSE 'Plan' AS $$ ADD MEMBER 40 KEY '{}' QUOTA 1 GB PLUS 1 MB PER DAY $$", key.trim());
    assert_eq!(site.sql(&sql).expect("rejected")["code"], "key_taken");
}

#[test]
fn a_key_that_one_transaction_has_granted_and_revoked_cannot_come_back() {
    let site = Site::openhand(1);
    let (key, grant) = staff_key(&site);
    assert_eq!(site.sql(&format!("BEGIN; {grant}; REVOKE KEY '{key}'; COMMIT")).code, 0);
    assert_eq!(site.sql(&grant).expect("rejected")["code"], "key_revoked");
    // No other row has a version that ends where it begins.
    for command in ["take", "check"] {
        assert_eq!(site.run(&["backup", command, "backup", "--network", "net/network.json"]).code, 0);
    }
}

#[test]
fn a_staff_key_with_the_default_scope_cannot_shut_its_member_out() {
    let mut site = Site::new();
    site.up(&["--servers", "1", "--quota", "1", "--quota-per-day", "1"]);
    site.sql(&staff_key(&site).1).expect("committed");
    let fund = |id, bytes| format!("INSERT INTO funds (id, charity, name) VALUES ({id}, 1, '{}')", "n".repeat(bytes));
    assert!((1..100).any(|id| site.sql_with(&["--key", "ana.key"], &fund(id, 60_000)).code != 0));
    site.sql(&fund(0, 5)).expect("committed");
}

#[test]
fn one_proposal_takes_no_more_of_a_quota_than_the_guide_allows_a_transaction() {
    let site = Site::openhand(1);
    let servers = (1..=32).map(|seed| format!("ADD SERVER '{}'", SecretKey::from_seed([seed; 32]).public()));
    site.sql(&format!("PROPOSE 'Servers' AS $$ {} $$", Vec::from_iter(servers).join("; "))).expect("committed");
    let used = site.rows("SELECT used_bytes FROM troth_quotas WHERE member = 1")[0][0].as_u64().unwrap();
    assert!(used <= 41_000_000, "it took {used} bytes");
}

#[test]
fn an_encrypted_key_file_signs_only_with_its_passphrase() {
    let site = Site::openhand(1);
    let run = |passphrase: &str, args: &[&str]| {
        site.write("passphrase", passphrase);
        Output::of(site.troth(args).env("TROTH_PASSPHRASE_FILE", site.path("passphrase")))
    };
    let encrypt = ["key", "encrypt", "net/keys/charity-1.key", "safe.key"];
    run("too short", &encrypt).expect_complaint(&["at least 12 characters"]);
    assert_eq!(run("five random words here\n", &encrypt).stdout.trim(), site.key().public().to_string());
    run("five other words here", &encrypt).expect_complaint(&["name a new file"]);
    assert!(!site.read("safe.key").contains(&site.key().to_hex()));

    let payment = payment(1, 1, 7, 100);
    let write = Site::sql_args(&["--key", "safe.key", "-c", &payment]);
    run("five other words here", &write).expect_complaint(&["not the passphrase of safe.key"]);
    run("five random words here", &write).expect("committed");

    run("five random words here", &["key", "encrypt", "safe.key", "new.key"]).expect_complaint(&["stay the same"]);
    site.write("windows.key", format!("\u{feff}{}\r\n", site.read("safe.key").trim()));
    let shown = run("\u{feff}five random words here\r\n", &["key", "show", "windows.key"]);
    assert_eq!(shown.stdout.trim(), site.key().public().to_string());
}
