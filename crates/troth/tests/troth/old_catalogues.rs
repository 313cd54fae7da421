//! Clients that have not heard of a change of the schema. A new home knows only the catalogue of the founding.

use crate::{
    governance::pass,
    harness::{Output, Site, until},
    relay::relay,
    watch::Watcher,
};
use serde_json::json;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

pub fn site(servers: &str) -> Site {
    let mut site = Site::new();
    site.write(
        "schema.sql",
        "CREATE TYPE flow AS ENUM ('gift', 'payment');
        CREATE TABLE funds (id BIGINT PRIMARY KEY, region TEXT);
        CREATE TABLE gifts (id BIGINT PRIMARY KEY, donor TEXT, kind flow, fund BIGINT, CONSTRAINT once UNIQUE (donor));",
    );
    site.up(&["--servers", servers, "--schema", "schema.sql"]);
    site.sql("INSERT INTO funds VALUES (1, 'north')").expect("committed");
    site.sql("INSERT INTO gifts VALUES (1, 'ana', 'gift', 1)").expect("committed");
    site
}

fn from_new_home(site: &Site, options: &[&str], sql: &str) -> Output {
    static HOMES: AtomicUsize = AtomicUsize::new(0);
    site.sql_with(&[&["--home", &format!("new-{}", HOMES.fetch_add(1, Relaxed))], options].concat(), sql)
}

#[test]
fn an_upsert_does_not_go_by_a_constraint_that_has_been_dropped() {
    let site = site("1");
    pass(&site, "ALTER TABLE gifts DROP CONSTRAINT once; ALTER TABLE gifts ADD COLUMN memo TEXT");
    from_new_home(&site, &[], "INSERT INTO gifts VALUES (2, 'ana'), (3, 'ana') ON CONFLICT DO NOTHING")
        .expect("committed");
    from_new_home(&site, &[], "BEGIN; INSERT INTO gifts VALUES (4, 'ana') ON CONFLICT DO NOTHING; COMMIT;");
    let returned = from_new_home(&site, &[], "INSERT INTO gifts VALUES (5, 'ana') ON CONFLICT DO NOTHING RETURNING *");
    assert_eq!(returned.lines()[1]["rows"], json!([[5, "ana", null, null, null]]));
    let overwriting = "INSERT INTO gifts VALUES (6, 'ana') ON CONFLICT (donor) DO UPDATE SET fund = 9";
    assert!(from_new_home(&site, &[], overwriting).expect("invalid")["reason"].to_string().contains("no primary key"));
    assert_eq!(site.rows("SELECT count(*), max(fund) FROM gifts"), json!([[5, 1]]));
}

#[test]
fn a_write_with_like_covers_a_label_that_its_client_had_not_heard_of() {
    let site = site("1");
    pass(&site, "ALTER TYPE flow ADD VALUE 'gift_in_kind'");
    site.sql("INSERT INTO gifts VALUES (2, 'ben', 'gift_in_kind'), (3, 'cy', 'payment')").expect("committed");
    let script = "BEGIN; DELETE FROM gifts WHERE kind LIKE 'gift%'; SELECT id FROM gifts; COMMIT;";
    let lines = from_new_home(&site, &[], script).lines();
    assert_eq!([&lines[2]["rows"], &lines[3]["status"]], [&json!([[3]]), &json!("committed")]);
}

#[test]
fn a_statement_is_refused_only_by_a_catalogue_that_has_been_proven() {
    let site = site("1");
    pass(&site, "CREATE TYPE size AS ENUM ('big'); ALTER TABLE funds ADD COLUMN size size");
    for sql in [
        "SELECT * FROM funds ORDER BY 3",
        "SELECT * FROM funds UNION SELECT 1, 'north', NULL",
        "SELECT * FROM funds f (a, b, c)",
        "SELECT id, region, NULL::size FROM funds",
    ] {
        assert_eq!(from_new_home(&site, &[], sql).expect("verified")["rows"], json!([[1, "north", null]]), "{sql}");
    }
    site.kill([0]);
    from_new_home(&site, &["--timeout", "1"], "SELECT size FROM funds").expect("timeout");
    from_new_home(&site, &[], "INSERT INTO funds VALUES ('x')").expect("invalid");
}

#[test]
fn an_answer_that_a_new_home_saves_after_an_index_was_added_verifies() {
    let site = site("1");
    pass(&site, "CREATE INDEX ON gifts (fund)");
    let job = "job run --network net/network.json --home home --key net/keys/charity-1.key --timeout 55";
    assert_eq!(site.run(&Vec::from_iter(job.split(' '))).code, 0);
    site.sql("INSERT INTO funds VALUES (2, 'south')").expect("committed");
    let sql = "SELECT id, (SELECT id FROM gifts WHERE fund = f.id ORDER BY id LIMIT 1) FROM funds f ORDER BY 1;
        SELECT count(*) FROM funds f JOIN gifts a ON a.fund = f.id JOIN gifts b ON b.fund = f.id;";
    assert_eq!(from_new_home(&site, &["--save", "saved"], sql).code, 0);
    let verified = site.run(&["verify", "saved", "--network", "net/network.json", "--format", "json"]);
    assert_eq!(verified.statuses(), ["verified"; 2], "{}", verified.stdout);
}

#[test]
fn a_subscriber_to_all_columns_begins_with_todays_and_keeps_them_at_a_new_label() {
    let site = site("1");
    pass(&site, "ALTER TABLE gifts ADD COLUMN memo TEXT");
    let watchers = [("now", &[][..]), ("past", &["--after", "0"])].map(|(name, after)| {
        let options = [&["--network", "net/network.json"], after].concat();
        Watcher::start(&site, name, &options, "SELECT * FROM gifts WHERE kind LIKE 'gift%'")
    });
    pass(&site, "ALTER TABLE gifts ADD COLUMN later TEXT; ALTER TYPE flow ADD VALUE 'gift_in_kind'");
    let height =
        &site.sql("INSERT INTO gifts VALUES (2, 'ben', 'gift_in_kind', 1, 'm', 'l')").expect("committed")["height"];
    for watcher in watchers {
        assert_eq!(watcher.record(&site, height).last().unwrap()["added"], json!([[2, "ben", "gift_in_kind", 1, "m"]]));
    }
}

#[test]
fn a_watcher_that_starts_during_an_outage_waits() {
    let mut site = site("1");
    site.kill([0]);
    let mut watch = site.troth(&["watch", "--network", "net/network.json", "--home", "watcher", "--timeout", "1"]);
    watch.args(["--after", "1", "-c", "SELECT id FROM gifts"]);
    site.spawn_aloud(9, watch);
    until("it has met the outage", || site.read("said-9").contains("Waiting for a server"));
    site.serve(0);
    until("it is watching", || site.read("said-9").contains("Watching"));
}

#[test]
fn the_rows_of_a_stall_have_the_columns_of_its_height() {
    let site = site("5");
    pass(&site, "ALTER TABLE funds ADD COLUMN goal BIGINT");
    site.sql("UPDATE funds SET goal = 7").expect("committed");
    (0..3).for_each(|server| _ = crate::governance::rows_from(&site, server, "SELECT goal FROM funds"));
    site.kill(3..5);
    let mut stalled = json!(null);
    until("a stall is proven", || {
        let mut line = from_new_home(&site, &["--timeout", "5"], "SELECT * FROM funds").lines().remove(0);
        stalled = line["stalled"].take();
        !stalled.is_null()
    });
    assert_eq!(stalled["rows"], json!([[1, "north", 7]]));
    let write = site.sql("UPDATE funds SET goal = 8 RETURNING 56 / goal").expect("timeout");
    assert!(write["stalled"]["rows"].is_null(), "{write}");
}

#[test]
fn the_wait_for_a_new_catalogue_counts_towards_the_statements_timeout() {
    let site = site("1");
    pass(&site, "ALTER TABLE funds ADD COLUMN size BIGINT");
    let upstream = site.network().servers[0].url.clone();
    let slow = relay(move |exchange| {
        std::thread::sleep(std::time::Duration::from_secs(2));
        exchange.pass_to(&upstream)
    });
    let within = |seconds| from_new_home(&site, &["--server", &slow, "--timeout", seconds], "SELECT size FROM funds");
    within("3").expect("timeout");
    within("55").expect("verified");
}

#[test]
fn one_charitys_names_do_not_inflate_a_search_under_the_default_schema() {
    let mut site = Site::new();
    let server = format!("127.0.0.1:{}", site.ports.first());
    assert_eq!(Output::of(&mut site.troth_as_typed(&["cluster", "init", "net", "--server", &server])).code, 0);
    site.serve(0);
    let rows = Vec::from_iter((1..=1000).map(|id| format!("(1, {id}, '{}')", ["A", "Z"][id % 2].repeat(60))));
    for table in ["payees", "categories"] {
        site.sql(&format!("INSERT INTO {table} VALUES {}", rows.join(","))).expect("committed");
        let found = site.sql(&format!("SELECT * FROM {table} WHERE name = 'Mill'")).expect("verified");
        assert!(found["wire_bytes"].as_u64().unwrap() < 10_000, "{found}");
    }
}
