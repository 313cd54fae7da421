//! `troth cluster clone` founds another network from a backup.

use crate::{
    following::pay,
    governance::{pass, rows_from},
    harness::{Output, Site, payment, until},
    mirrors::url,
    relay::relay,
    restores::{shell, until_ready},
};
use serde_json::json;
use std::sync::mpsc;

/// Every version, in order, with who wrote it.
const STORY: &str = "SELECT e.id, e.amount, e._until IS NULL, r.member, k.member FROM entries FOR SYSTEM_TIME ALL e \
                     LEFT JOIN troth_receipts r ON r._since = e._since \
                     LEFT JOIN troth_keys FOR SYSTEM_TIME ALL k ON k.key = r.key ORDER BY e._since";

fn troth(site: &Site, command: &str) -> Output {
    site.run(&Vec::from_iter(command.split(' ')))
}

#[track_caller]
fn succeed(site: &Site, command: &str) -> String {
    let output = troth(site, command);
    assert_eq!(output.code, 0, "{command}: {}", output.stderr);
    output.stdout
}

/// Returns a site that has only a backup of `original` and its `original.json`.
fn with_backup_of(original: &Site) -> Site {
    let site = Site::new();
    site.write("original.json", original.read("net/network.json"));
    succeed(&site, "backup take backup --network original.json");
    site
}

fn clone_command(site: &Site) -> String {
    format!("cluster clone backup net --network original.json --servers 1 --port {}", site.ports.first())
}

fn clone_of(original: &Site) -> Site {
    let mut site = with_backup_of(original);
    succeed(&site, &clone_command(&site));
    site.up(&[]);
    site
}

#[test]
fn a_clone_has_every_version_of_every_row_and_shares_no_key_or_transaction_with_its_original() {
    let original = Site::openhand(1);
    (1..4).for_each(|id| pay(&original, id));
    original.sql("UPDATE entries SET amount = 77 WHERE id = 1").expect("committed");
    original.sql("DELETE FROM entries WHERE id = 2").expect("committed");
    let clone = clone_of(&original);
    assert_ne!(clone.network().id, original.network().id);
    assert_eq!(clone.rows(STORY), original.rows(STORY));
    assert_eq!(clone.rows(STORY).as_array().unwrap().len(), 4);
    assert_eq!(clone.rows("SELECT id FROM entries FOR SYSTEM_TIME AS OF HEIGHT 0 ORDER BY id"), json!([[1], [3]]));

    clone.write("old.key", original.read("net/keys/charity-1.key"));
    let refused = clone.sql_with(&["--key", "old.key"], &payment(9, 1, 7, 5));
    assert!(refused.stdout.contains("no member has the key"), "{}", refused.stdout);
    clone.sql(&payment(1, 1, 7, 5)).expect("rejected");

    let (record, recorded) = mpsc::channel();
    let server = url(&clone, 0);
    let recorder = relay(move |exchange| {
        let response = exchange.pass_to(&server);
        record.send(exchange).ok().and(response)
    });
    clone.sql_with(&["--server", &recorder], "DELETE FROM entries WHERE id = 1").expect("committed");
    recorded.try_iter().for_each(|exchange| drop(exchange.pass_to(&url(&original, 0))));
    pay(&original, 4);
    assert_eq!(original.rows("SELECT id FROM entries ORDER BY id"), json!([[1], [3], [4]]));
    assert_eq!(clone.rows("SELECT id FROM entries"), json!([[3]]));

    let second = clone_of(&clone);
    assert_eq!(second.rows(STORY), clone.rows(STORY));
}

#[test]
fn a_clone_has_the_schema_of_its_backup_and_waits_for_no_job() {
    let mut original = Site::new();
    original.write("schema.sql", "CREATE TABLE t (id BIGINT PRIMARY KEY, n BIGINT); CREATE VIEW v AS SELECT * FROM t;");
    original.up(&["--servers", "1", "--schema", "schema.sql"]);
    original.sql("INSERT INTO t VALUES (1, 10)").expect("committed");
    pass(&original, "ALTER TABLE t ADD COLUMN memo TEXT; CREATE INDEX by_n ON t (n)");
    let early = with_backup_of(&original);
    troth(&early, &clone_command(&early)).expect_complaint(&["by_n", "troth job run"]);
    assert!(!early.path("net").exists());

    succeed(&original, "job run --network net/network.json --home home --key net/keys/charity-1.key");
    original.sql("INSERT INTO t VALUES (2, 20, 'new')").expect("committed");
    let clone = clone_of(&original);
    for sql in ["SELECT * FROM t WHERE n > 0 ORDER BY n", "SELECT * FROM v ORDER BY id"] {
        assert_eq!(clone.rows(sql), original.rows(sql));
    }
    pass(&clone, "ALTER TABLE t ADD COLUMN more TEXT");
    clone.sql("INSERT INTO t VALUES (3, 30, 'a', 'b')").expect("committed");
}

#[test]
fn a_damaged_backup_is_not_cloned() {
    let original = Site::openhand(1);
    pay(&original, 1);
    let site = with_backup_of(&original);
    let mut segments = std::fs::read(site.path("backup/state/segments")).unwrap();
    let places = Vec::from_iter((0..segments.len()).filter(|&place| segments[place..].starts_with(b"Wells")));
    assert!(!places.is_empty());
    places.into_iter().for_each(|place| segments[place] = b'B');
    site.write("backup/state/segments", segments);
    troth(&site, &clone_command(&site)).expect_complaint(&["damaged"]);
    assert!(!site.path("net").exists());
}

/// None of the original's keys is needed, as when the validators of the backup have left and deleted theirs.
#[test]
fn parties_found_a_clone_from_public_keys_and_check_it_against_the_backup() {
    let original = Site::openhand(1);
    pay(&original, 1);
    let mut site = with_backup_of(&original);
    let new_key = |name: &str| succeed(&site, &format!("key new {name}.key")).trim().to_string();
    let server = format!("server 127.0.0.1:{} {}", site.ports.first(), new_key("server"));
    let parties = format!("{server}\nmember 0 {}\nmember 1 ", new_key("zero"));
    site.write("parties.txt", format!("{parties}{}", original.key().public()));
    let found = "cluster clone backup net --network original.json --parties parties.txt";
    troth(&site, found).expect_complaint(&["a clone needs new keys"]);
    site.write("parties.txt", parties + &new_key("one"));
    succeed(&site, found);

    pay(&original, 2);
    succeed(&site, "backup take other --network original.json");
    let join = "cluster join net/server-0 --network net/network.json --key server.key --parties parties.txt \
                --clone-network original.json --clone-of";
    troth(&site, &format!("{join} other")).expect_complaint(&["not the founding that was agreed on"]);
    succeed(&site, &format!("{join} backup"));
    site.serve(0);
    until_ready(&site, 0);
    shell(&site, "mkdir net/keys; mv one.key net/keys/charity-1.key");
    pay(&site, 3);
    assert_eq!(site.rows("SELECT id FROM entries ORDER BY id"), json!([[1], [3]]));
}

#[test]
fn a_clone_gives_the_agreed_notice_or_else_that_of_its_backup() {
    let mut original = Site::new();
    original.up(&["--servers", "1", "--notice", "1"]);
    pass(&original, "SET NOTICE 77 SECONDS");
    until("the new period holds", || original.rows("SELECT seconds FROM troth_notices") == json!([[77]]));
    let site = with_backup_of(&original);
    for (folder, option, seconds) in [("usual", "", 77), ("agreed", " --notice 600", 600)] {
        let source = "--clone-of backup --clone-network original.json";
        let command = format!("cluster init {folder} --server 127.0.0.1 {source}{option}");
        let founded = Output::of(&mut site.troth_as_typed(&Vec::from_iter(command.split(' '))));
        assert_eq!(founded.code, 0, "{}", founded.stderr);
        let network = serde_json::from_str(&site.read(&format!("{folder}/network.json"))).unwrap();
        let anchor = troth_verify::TrustAnchor::new(&network).unwrap();
        assert_eq!(troth_model::Notice::table_in(anchor.catalogue()).unwrap().1.seconds, seconds);
    }
}

#[test]
fn a_backup_that_may_lack_a_confirmed_write_is_cloned_and_read_with_a_warning() {
    let original = Site::openhand(4);
    pay(&original, 1);
    rows_from(&original, 0, "SELECT count(*) FROM entries");
    original.kill(1..4);
    let site = Site::new();
    site.write("original.json", original.read("net/network.json"));
    succeed(&site, "backup take backup --network original.json --allow-stale");
    let read =
        site.run(&["disk", "read", "backup", "--network", "original.json", "-c", "SELECT count(*) FROM entries"]);
    for output in [troth(&site, &clone_command(&site)), read] {
        assert!(output.code == 0 && output.stderr.contains("may lack confirmed writes"), "{}", output.stderr);
    }
}

#[test]
#[should_panic(expected = "UK2:")]
fn a_dropped_member_stays_out_of_a_clone() {
    let original = Site::openhand(1);
    pass(&original, "DROP MEMBER 2");
    let dropped = clone_of(&original).rows("SELECT member FROM troth_members WHERE member = 2");
    assert_eq!(dropped, json!([]), "UK2: the dropped member is back");
}
