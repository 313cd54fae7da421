//! What only the files of Troth 0.3.0 hold: materialized views, erasures, alterations, witnesses and a named history.

use super::*;

const ARCHIVE: &str = "v4/folders/restarted.tar.xz";
const FIVE: [&str; 5] = [VALIDATORS[0], VALIDATORS[1], VALIDATORS[2], VALIDATORS[3], "net/server-4"];

fn start_five() -> (Site, Value) {
    let (mut site, expected) = unpack(ARCHIVE);
    move_to_own_ports(&site, &expected);
    succeed(&site, &[&["disk", "vouch"], &FIVE[..]].concat());
    (0..FIVE.len()).for_each(|server| site.serve_aloud(server));
    (site, expected)
}

#[test]
fn a_restarted_network_keeps_everything_and_goes_on_in_its_history() {
    let (mut site, expected) = start_five();
    for server in 0..FIVE.len() as u16 {
        assert_has_every_row(&site, server, &expected);
        let log = said(&site, server);
        assert!(!log.contains("snapshot") && !log.contains("damaged"), "{log}");
    }
    let refusal = site.sql_with(
        &["--home", "outdated", "--network", "first-network.json", "--server", &url(&site, 0)],
        "SELECT * FROM drafts",
    );
    assert!(refusal.stdout.contains(expected["history"].as_str().unwrap()), "{}{}", refusal.stdout, refusal.stderr);

    let insert = "INSERT INTO entries VALUES (-1, 777, 5, now())";
    let mut write = site.troth(&Site::sql_args(&["--key", "encrypted.key", "-c", insert]));
    Output::of(write.env("TROTH_PASSPHRASE_FILE", "passphrase")).expect("committed");
    assert_eq!(site.rows("SELECT sum(amount)::BIGINT FROM entries WHERE fund = 777 GROUP BY fund"), json!([[5]]));
    succeed(&site, &["backup", "take", "backup", "--network", "net/network.json"]);

    let witnessed = fs::read(site.path("witness/witnessed")).unwrap();
    site.spawn_aloud(9, site.troth(&["witness", "witness", "--network", "net/network.json", "--key", "witness.key"]));
    until("the witness has a later header", || fs::read(site.path("witness/witnessed")).unwrap() != witnessed);
}

#[test]
fn its_backups_and_saved_answers_prove_the_same() {
    let (site, expected) = unpack(ARCHIVE);
    succeed(&site, &["backup", "check", "backup", "--network", "net/network.json"]);
    succeed(&site, &["backup", "check", "old-backup", "--network", "first-network.json"]);
    assert_verdicts_stand(&site, &expected);
}
