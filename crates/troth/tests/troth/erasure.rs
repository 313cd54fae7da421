//! Erased text leaves every file of every role, as `docs/erasure.md` promises.

use crate::{
    governance::{pass, propose, rows_from},
    harness::{Site, until},
    mirrors::{self, said, wait_for_blocks},
    rejoining::{DATA, files_in},
    sync_resumption::screen_chunks,
};
use rand::{RngExt, distr::Alphanumeric};
use serde_json::json;
use std::{fmt::Write, fs, path::PathBuf};

const SERVERS: usize = 5;
const MIRROR: u16 = 5;
const CANARY_BYTES: usize = 16;

fn canary() -> String {
    rand::rng().sample_iter(Alphanumeric).take(CANARY_BYTES).map(char::from).collect()
}

/// The files below `folder` in which any of the `canaries` can be read.
fn holding(site: &Site, folder: &str, canaries: &[String]) -> Vec<PathBuf> {
    let holds = |path: &PathBuf| {
        let text = troth_testkit::canary::legible(&fs::read(path).unwrap_or_default());
        let text = String::from_iter(text.iter().map(|&byte| char::from(byte & 0x7f)));
        canaries.iter().any(|canary| text.contains(canary))
    };
    files_in(&site.path(folder)).into_iter().filter(holds).collect()
}

fn take_backup(site: &Site) {
    for verb in ["take", "check"] {
        let output = site.run(&["backup", verb, "--network", "net/network.json", "backup"]);
        assert_eq!(output.code, 0, "{}", output.stderr);
    }
}

#[test]
fn canaries_leave_validators_mirrors_and_backups_and_a_state_sync_outruns_their_erasure() {
    let (mut site, canaries, kept) = (Site::new(), Vec::from_iter((0..12).map(|_| canary())), canary());
    let mut entries = String::from("id,charity,fund,kind,amount,at,party,memo\n");
    for id in 1000..31_000 {
        let memo = if id % 5000 == 0 { &canaries[id / 5000 - 1] } else { "gift" };
        writeln!(entries, "{id},1,7,donation,{},{},{},{memo}", id % 977 + 1, id * 100, id % 31).unwrap();
    }
    site.write("entries.csv", entries);
    site.write("funds.csv", "id,charity,name\n7,1,Wells\n");
    site.up(&["--servers", "5", "--load", "funds=funds.csv", "--load", "entries=entries.csv", "--unix-seconds"]);
    site.mirror(MIRROR, &[]);
    rows_from(&site, MIRROR, "SELECT 1 FROM funds");

    // The delays of days become seconds.
    site.kill(0..SERVERS);
    mirrors::kill(&site, MIRROR);
    for server in 0..SERVERS {
        for (setting, value) in [("scrub_after_s", 0), ("save_interval_ms", 100), ("blocks_kept", 100)] {
            site.set(server, setting, value);
        }
        site.serve_aloud(server);
    }
    let hurried = "[timing]\nsave_interval_ms = 100\n[limits]\nscrub_after_s = 0\n";
    site.write(&format!("net/mirror-{MIRROR}/settings.toml"), hurried);
    site.mirror(MIRROR, &[]);

    pass(&site, "ALTER TABLE entries ALTER memo SET ERASABLE");
    for (id, memo) in (1..).map(|n| 5000 * n).zip(&canaries[6..11]).chain([(1001, &kept)]) {
        site.sql(&format!("UPDATE entries SET memo = '{memo}' WHERE id = {id}")).expect("committed");
    }
    site.sql(&format!("UPDATE funds SET name = '{}'", canaries[11])).expect("committed");
    let totals = "SELECT count(*), sum(amount), max(at) FROM entries FOR SYSTEM_TIME ALL";
    let before = site.rows(totals);
    let earlier = site.sql_with(&["--save", "earlier"], "SELECT memo FROM entries WHERE id = 5000 AND memo <> ''");
    assert_eq!(earlier.expect("verified")["rows"], json!([[canaries[6]]]));
    take_backup(&site);
    for folder in ["backup", "net/server-1/data/log", "net/server-1/data/state", "net/mirror-5"] {
        until("the canaries are stored", || !holding(&site, folder, &canaries[6..]).is_empty());
    }

    // Server 0 has fetched the start of each index when the rows are erased.
    site.kill([0]);
    fs::remove_dir_all(site.path(DATA)).unwrap();
    let go_on = site.path("go-on");
    screen_chunks(&site, move |request| request.range.from.is_empty() || go_on.exists());
    site.serve_aloud(0);
    until("the sync has begun", || said(&site, 0).contains("fetched "));
    site.sql("ERASE memo FROM entries WHERE id IN (5000, 10000, 15000, 20000, 25000, 30000)").expect("committed");
    pass(&site, "ERASE name FROM funds WHERE id = 7");
    site.write("go-on", "");
    let search =
        "SELECT count(*), count(erased_by(memo)) FROM entries FOR SYSTEM_TIME ALL WHERE memo = '' AND id % 5000 = 0";
    assert_eq!(rows_from(&site, 0, search), json!([[11, 11]]));
    assert!(said(&site, 0).contains("so the snapshot goes on"), "{}", said(&site, 0));
    assert_eq!(site.rows(totals), before);

    // A saved answer keeps its count of erasures.
    assert_eq!(site.sql_with(&["--save", "answer"], search).expect("verified")["erasures"], 11);
    let verified = site.run(&["verify", "--network", "net/network.json", "--format", "json", "answer"]);
    assert_eq!(verified.expect("verified")["erasures"], 11);

    let verified = site.run(&["verify", "--network", "net/network.json", "--format", "json", "earlier"]);
    assert_eq!(verified.expect("verified")["rows"], json!([[canaries[6]]]));

    // One server crashes in its scrub. The log of a running epoch goes only in files of an hour, so the epoch is ended.
    site.kill([1]);
    site.serve_aloud(1);
    let leaver = site.run(&["key", "show", "net/server-4/key"]).stdout;
    pass(&site, &format!("DROP SERVER '{}'", leaver.trim()));
    for _ in 0..8 {
        wait_for_blocks(&site, 40);
    }
    take_backup(&site);
    assert_eq!(holding(&site, "backup", &canaries), [] as [PathBuf; 0]);
    for folder in (0..SERVERS).map(|n| format!("net/server-{n}")).chain([format!("net/mirror-{MIRROR}")]) {
        until(&format!("{folder} is clean"), || holding(&site, &folder, &canaries).is_empty());
        assert!(!holding(&site, &folder, std::slice::from_ref(&kept)).is_empty(), "the search misses what is there");
    }
}

#[test]
fn a_load_an_import_and_the_words_of_a_proposal_pass_over_marks_and_salts() {
    let mut site = Site::new();
    site.write(
        "people.sql",
        "CREATE TABLE people (id BIGINT PRIMARY KEY, name TEXT); ALTER TABLE people ALTER name SET ERASABLE;
        ALTER TABLE people ADD COLUMN place TEXT",
    );
    site.write("first.csv", "id,name,place\n1,Ana,Lima\n");
    site.write("more.csv", "id,name,place\n2,Bo,Quito\n");
    site.up(&["--servers", "1", "--schema", "people.sql", "--load", "people=first.csv"]);
    for _ in 0..2 {
        let key = ["--key", "net/keys/charity-1.key", "--network", "net/network.json", "--home", "home"];
        let imported = site.run(&[&["import", "people", "more.csv"], &key[..]].concat());
        assert_eq!(imported.code, 0, "{}{}", imported.stdout, imported.stderr);
    }
    assert_eq!(site.rows("SELECT * FROM people ORDER BY id"), json!([[1, "Ana", "Lima"], [2, "Bo", "Quito"]]));
    let upsert = "INSERT INTO people SELECT id + 1, name, place FROM people
        ON CONFLICT (id) DO UPDATE SET name = excluded.name RETURNING *";
    assert_eq!(site.sql(upsert).lines()[1]["rows"], json!([[2, "Ana", "Quito"], [3, "Bo", "Quito"]]));

    let insert = "INSERT INTO people VALUES (9, 'Cy'), (4, 'Di') RETURNING id, name";
    assert_eq!(site.sql(insert).lines()[1]["rows"], json!([[9, "Cy"], [4, "Di"]]));

    let id = propose(&site, "ERASE place FROM people WHERE id = 2");
    let shown = site.run(&["proposal", "show", &id, "--network", "net/network.json", "--home", "home"]).stdout;
    assert!(shown.contains("Erase place from the rows of people where id = 2."), "{shown}");
}
