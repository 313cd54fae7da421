//! Today's binary opens the folders and files that a released binary wrote. `golden/README.md` says what they hold.

mod since_v2;
mod v2;
mod v3;
mod v4;

use crate::{
    governance::{pass, relay, rows_from},
    harness::{Output, Site, until},
    jobs::run_jobs,
    mirrors::{said, url},
    restores::until_ready,
};
use serde_json::{Value, json};
use std::{fs, path::Path, process::Command, sync::Arc};
use troth_database::{Database, MemoryBudget, Repair};
use troth_trie::{Fault, MemoryStore, Store};

const VALIDATORS: [&str; 4] = ["net/server-0", "net/server-1", "net/server-2", "net/server-3"];
const MIRROR: u16 = 4;
const CLIENT_OPTIONS: [&str; 4] = ["--network", "net/network.json", "--timeout", "55"];

#[test]
fn v1_servers_that_were_stopped_keep_everything_and_go_on() {
    let (site, _) = assert_resumes("v1/folders/stopped.tar.xz");
    assert_is_upgraded(&site);
    assert_chain_goes_on(&site);
}

#[test]
fn v1_servers_that_were_killed_keep_everything_and_go_on() {
    let (site, _) = assert_resumes("v1/folders/killed.tar.xz");
    assert_is_upgraded(&site);
    assert_chain_goes_on(&site);
}

/// Validators that all lacked their last votes would abstain, and the chain would halt.
#[test]
fn v1_votes_outlast_a_crash_while_they_move_into_the_write_ahead_log() {
    let (mut site, expected) = unpack("v1/folders/killed.tar.xz");
    move_to_own_ports(&site, &expected);
    succeed(&site, &[&["disk", "vouch"], &VALIDATORS[..]].concat());
    for (server, folder) in VALIDATORS.into_iter().enumerate() {
        let old = site.path(format!("{folder}/data/log/server-{server}-votes-epoch-0"));
        let files = fs::read_dir(&old).unwrap().map(|file| file.unwrap().path());
        let oldest = files.min().unwrap();
        let bytes = fs::read(&oldest).unwrap();
        site.serve_aloud(server);
        until("the old files are gone", || !old.exists());
        site.kill([server]);
        // The crash came before the last of them was removed.
        fs::create_dir(&old).unwrap();
        fs::write(oldest, bytes).unwrap();
    }
    (0..VALIDATORS.len()).for_each(|server| site.serve_aloud(server));
    for server in 0..VALIDATORS.len() as u16 {
        assert_has_every_row(&site, server, &expected);
        let log = said(&site, server);
        assert!(!log.contains("sits some out") && !log.contains("snapshot"), "{log}");
    }
    site.sql("UPDATE funds SET budget = 9").expect("committed");
}

fn assert_resumes(archive: &str) -> (Site, Value) {
    let (mut site, expected) = unpack(archive);
    start_validators(&mut site, &expected);
    site.mirror(MIRROR, &[]);
    for server in 0..=MIRROR {
        assert_has_every_row(&site, server, &expected);
        // A server that cannot read its data fetches its peers' instead, which would hide the failure.
        let log = said(&site, server);
        assert!(!log.contains("snapshot") && !log.contains("damaged"), "{log}");
    }
    assert_outcomes_stand(&site, &expected);
    assert_outbox_settles(&site, &expected);
    assert_imports_resume(&site);
    (site, expected)
}

/// The budget is so small that opening the store spills its tails and pages its interiors, which the release could not read.
#[test]
fn v1_store_survives_a_power_cut_at_any_point_of_its_first_save() {
    let (site, _) = unpack("v1/folders/killed.tar.xz");
    let released = MemoryStore::default();
    released.write(0, &fs::read(site.path("net/server-0/data/state/segments")).unwrap()).unwrap();
    released.sync().unwrap();
    // A store opens only if its segments add up to the root that was saved.
    let check = |store: MemoryStore| {
        let store = Arc::new(store);
        let repair = Repair::open(store.clone(), MemoryBudget::of_cache(0)).unwrap();
        assert!(repair.scrub().unwrap().is_empty());
        let usage = Database::open(store, MemoryBudget::of_cache(0)).unwrap().0.usage();
        ((repair.height(), repair.versions().unwrap()), usage)
    };
    let (state, usage) = check(released.after_power_loss(0));
    let tight = MemoryBudget { cache_bytes: 0, server_bytes: usage.memory_bytes(), lent_bytes: 0 };

    for fault in [Fault::Halt, Fault::Full, Fault::FailedSync] {
        for successes in 0.. {
            let store = Arc::new(released.after_power_loss(0));
            store.fail_after(successes, fault);
            let is_done = Database::open(store.clone(), tight).is_ok();
            let (found, usage_now) = check(store.after_power_loss(successes as u64));
            assert_eq!(found, state);
            if is_done {
                assert!(usage_now.fixed_bytes < usage.fixed_bytes && usage_now.resident_bytes < usage.resident_bytes);
                break;
            }
        }
    }
}

#[test]
fn v1_backup_joins_a_network_that_was_upgraded_without_it() {
    let (mut site, expected) = unpack("v1/folders/killed.tar.xz");
    move_to_own_ports(&site, &expected);
    succeed(&site, &[&["disk", "vouch"], &VALIDATORS[..3]].concat());
    (0..3).for_each(|server| site.serve_aloud(server));
    site.mirror(MIRROR, &[]);
    until("the first epoch has ended", || site.sql("SELECT * FROM troth_epochs").code == 0);
    site.serve_aloud(3);
    assert_has_every_row(&site, 3, &expected);
    assert_is_upgraded(&site);
    assert_chain_goes_on(&site);
}

#[test]
fn v1_network_gains_every_index_of_todays_schema() {
    let (mut site, expected) = unpack("v1/folders/killed.tar.xz");
    start_validators(&mut site, &expected);
    assert_is_upgraded(&site);
    // The recorded schema is Openhand's but for this column.
    pass(&site, "ALTER TABLE entries ADD country BIGINT");
    let proposed = site.sql(include_str!("../../../../examples/openhand/indexes-since-0.1.0.sql")).expect("committed");
    let id = proposed["proposal"].as_str().unwrap();
    site.sql(&relay(&site, id, 27)).expect("committed");
    site.sql_with(&["--home", "knows-only-rules-1"], &format!("ENACT '{id}'")).expect("committed");
    let sql = "SELECT count(*), sum(amount) FROM entries WHERE kind = 'payment' AND charity = 1";
    let before = site.rows(sql);
    let run = run_jobs(&site);
    assert_eq!(run.code, 0, "{}", run.stderr);

    assert_eq!(run.stdout.matches(": built over").count(), 6, "{}", run.stdout);
    site.sql("UPDATE funds SET budget = 9").expect("committed");
    (0..4).for_each(|server| assert_eq!(rows_from(&site, server, sql), before));
}

/// The same validators run rules 2, and all 40 founders can change the network.
fn assert_is_upgraded(site: &Site) {
    (0..3).for_each(|server| until_ready(site, server));
    until("the first epoch has ended", || site.sql("SELECT * FROM troth_epochs").code == 0);
    assert_eq!(rows_from(site, 1, "SELECT number, rules FROM troth_epochs ORDER BY 1"), json!([[0, 1], [1, 2]]));
    assert_eq!(site.rows("SELECT count(*), min(member), max(member) FROM troth_members"), json!([[40, 0, 39]]));
    assert_eq!(site.rows("SELECT count(*) FROM troth_servers WHERE is_validator"), json!([[4]]));
    pass(site, "ALTER MEMBER 3 QUOTA 7 GB PLUS 5 MB PER DAY");
}

#[test]
fn v1_state_sync_that_was_interrupted_is_finished() {
    assert_state_sync_is_finished("v1/folders/syncing.tar.xz");
}

/// It may give up its plan for one of another height, since its peers are still starting.
#[test]
fn v1_state_sync_that_was_interrupted_ends_although_all_start_together() {
    let (mut site, expected) = unpack("v1/folders/syncing.tar.xz");
    start_validators(&mut site, &expected);
    site.mirror(MIRROR, &[]);
    assert_has_every_row(&site, 3, &expected);
    assert!(said(&site, 3).contains("installed the snapshot"));
    assert_chain_goes_on(&site);
}

/// Returns the log of the server that has finished it.
fn assert_state_sync_is_finished(archive: &str) -> String {
    let (mut site, expected) = unpack(archive);
    move_to_own_ports(&site, &expected);
    succeed(&site, &[&["disk", "vouch"], &VALIDATORS[..]].concat());
    // A validator gives up its plan if its peers take seconds longer to start than it does.
    (0..3).for_each(|server| site.serve_aloud(server));
    (0..3).for_each(|server| until_ready(&site, server));
    site.serve_aloud(3);
    site.mirror(MIRROR, &[]);
    assert_has_every_row(&site, 3, &expected);
    let log = said(&site, 3);
    assert!(log.contains(&format!("installed the snapshot height={} ", expected["snapshot_height"])), "{log}");
    assert_chain_goes_on(&site);
    log
}

#[test]
fn v1_backup_can_be_rebuilt_into_a_network() {
    let (mut site, expected) = unpack("v1/folders/killed.tar.xz");
    for folder in VALIDATORS {
        fs::rename(site.path(folder).join("data"), site.path(folder).join("data.kept")).unwrap();
        succeed(&site, &["disk", "rebuild", "--from", "net/server-0/data.kept", folder]);
    }
    move_to_own_ports(&site, &expected);
    succeed(&site, &[&["disk", "vouch", "--despite-lost-votes"], &VALIDATORS[..]].concat());
    (0..VALIDATORS.len()).for_each(|server| site.serve_aloud(server));
    assert_has_every_row(&site, 1, &expected);
    site.sql("UPDATE funds SET budget = 9").expect("committed");
}

#[test]
fn v1_network_with_tls_that_never_ran_starts() {
    assert_starts_with_tls("v1/folders/unstarted-tls.tar.xz");
}

fn assert_starts_with_tls(archive: &str) {
    let (mut site, expected) = unpack(archive);
    // The recorded certificates last two years, so each operator signs a new one for its recorded key.
    let mut network = site.network();
    for folder in VALIDATORS {
        let key = rcgen::KeyPair::from_pem(&site.read(&format!("{folder}/tls/key.pem"))).unwrap();
        let certificate = rcgen::CertificateParams::new(["127.0.0.1".into()]).unwrap().self_signed(&key).unwrap();
        site.write(&format!("{folder}/tls/certificate.pem"), certificate.pem());
        network.tls_roots.push(certificate.pem());
    }
    site.write("net/network.json", serde_json::to_string(&network).unwrap());
    start_validators(&mut site, &expected);

    assert!(network.servers.iter().all(|server| server.url.starts_with("https://")));
    until("a server answers", || site.sql("SELECT * FROM funds").code == 0);
    site.sql("UPDATE funds SET budget = 9").expect("committed");
    assert_eq!(site.rows("SELECT id, budget FROM funds"), json!([[7, 9]]));
}

#[test]
fn v1_saved_answers_and_fork_evidence_prove_the_same() {
    assert_evidence_proves_the_same("v1/folders/evidence.tar.xz");
}

fn assert_evidence_proves_the_same(archive: &str) {
    let (site, expected) = unpack(archive);
    assert_verdicts_stand(&site, &expected);
}

fn assert_verdicts_stand(site: &Site, expected: &Value) {
    let proven = ["status", "as_of", "height", "header", "heights", "headers", "signers", "columns", "rows"];
    for (file, verdicts) in expected["verdicts"].as_object().unwrap() {
        let lines = site.run(&["verify", file, "--network", "net/network.json", "--format", "json"]).lines();
        let verdicts = verdicts.as_array().unwrap();
        assert_eq!(lines.len(), verdicts.len(), "{file}: {lines:?}");
        for (line, verdict) in lines.iter().zip(verdicts) {
            assert!(proven.iter().all(|field| line[field] == verdict[field]), "{file} gave {verdict}, and now {line}");
        }
    }
}

#[test]
fn v1_home_that_has_seen_a_fork_still_refuses() {
    assert_home_refuses("v1/folders/evidence.tar.xz");
}

fn assert_home_refuses(archive: &str) {
    let (site, _) = unpack(archive);
    let query = ["sql", "--home", "home", "--server", &url(&site, 0), "--format", "json", "-c", "SELECT * FROM funds"];
    let refusal = site.run(&[&query[..], &CLIENT_OPTIONS].concat()).expect("refused");
    assert!(refusal["reason"].as_str().unwrap().contains("fork"), "{refusal}");
}

/// Also returns what the released binary said about the files.
pub fn unpack(archive: &str) -> (Site, Value) {
    let site = Site::with_own_memory();
    let archive = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../golden").join(archive);
    let tar = Command::new("tar").args(["--no-same-owner", "-xJf"]).arg(archive).current_dir(site.path("")).status();
    assert!(tar.unwrap().success(), "unpacking needs tar and xz");
    let expected = serde_json::from_str(&site.read("expected.json")).unwrap();
    (site, expected)
}

/// The unpacked folders are copies, so their operators vouch for them, as `docs/restoring.md` says to after a move.
pub fn start_validators(site: &mut Site, expected: &Value) {
    move_to_own_ports(site, expected);
    succeed(site, &[&["disk", "vouch"], &VALIDATORS[..]].concat());
    (0..VALIDATORS.len()).for_each(|server| site.serve_aloud(server));
}

/// Edits the addresses as text, so that everything else in these files stays as the release wrote it.
fn move_to_own_ports(site: &Site, expected: &Value) {
    let recorded_port = expected["port"].as_u64().unwrap() as u16;
    let folders = VALIDATORS.into_iter().chain(["net", "net/server-4", "net/mirror-4", "published"]);
    let files = folders.flat_map(|folder| [format!("{folder}/settings.toml"), format!("{folder}/network.json")]);
    for file in files.chain(["exported.json".into()]).filter(|file| site.path(file).exists()) {
        let moved = (0..100).fold(site.read(&file), |text, n| {
            text.replace(&format!(":{}\"", recorded_port + n), &format!(":{}\"", site.ports.first() + n))
        });
        site.write(&file, moved);
    }
}

/// That includes old versions, receipts, keys, quotas and headers.
fn assert_has_every_row(site: &Site, server: u16, expected: &Value) {
    until_ready(site, server);
    let sorted = |rows: &Value| {
        let mut rows = Vec::from_iter(rows.as_array().unwrap().iter().map(Value::to_string));
        rows.sort();
        rows
    };
    for (sql, recorded) in expected["rows"].as_object().unwrap() {
        let found = sorted(&site.sql_with(&["--server", &url(site, server)], sql).expect("verified")["rows"]);
        let recorded = sorted(recorded);
        for (found, recorded) in found.iter().zip(&recorded) {
            assert_eq!(found, recorded, "server {server}: {sql}");
        }
        assert_eq!(found.len(), recorded.len(), "server {server}: {sql}");
    }
}

fn assert_outcomes_stand(site: &Site, expected: &Value) {
    for told in expected["outcomes"].as_array().unwrap() {
        let ask = ["outcome", told["id"].as_str().unwrap(), "--home", "home", "--format", "json"];
        let proven = site.run(&[&ask[..], &CLIENT_OPTIONS].concat()).expect(told["status"].as_str().unwrap());
        for field in ["height", "position", "header", "code"] {
            assert_eq!(proven[field], told[field], "the client was told {told}, and now {proven}");
        }
    }
}

fn assert_outbox_settles(site: &Site, expected: &Value) {
    let settle = || site.run(&[&["outcome", "--home", "unsettled", "--format", "json"][..], &CLIENT_OPTIONS].concat());
    let lines = settle().lines();
    let outcomes = lines.iter().map(|line| (line["id"].as_str().unwrap(), line["status"].clone()));
    assert_eq!(Value::from_iter(outcomes), expected["unsettled"]);
    assert_eq!(settle().stdout, "");
    assert_eq!(site.rows("SELECT budget FROM funds WHERE id = 2"), json!([[1]]));
}

/// An import that had lost its record would send rows twice, and fail on their primary keys.
fn assert_imports_resume(site: &Site) {
    for (table, rows) in [("shares", 100), ("comments", 2500)] {
        let file = format!("{table}.csv");
        let import = ["import", table, &file, "--home", "importer", "--key", "net/keys/charity-1.key"];
        succeed(site, &[&import[..], &CLIENT_OPTIONS].concat());
        assert_eq!(site.rows(&format!("SELECT count(*) FROM {table}")), json!([[rows]]));
    }
}

/// Server 0 is killed first, so that each of the other validators has to vote.
fn assert_chain_goes_on(site: &Site) {
    (0..=MIRROR).for_each(|server| until_ready(site, server));
    site.kill([0]);
    let write = "BEGIN; UPDATE paths SET body = 'new' WHERE n % 50 = 0; DELETE FROM numbers WHERE id < 9; COMMIT";
    assert_eq!(site.sql_with(&["--key", "staff.key"], write).statuses(), ["ok", "ok", "ok", "committed"]);
    for server in 1..=MIRROR {
        let found = site.sql_with(&["--server", &url(site, server)], "SELECT count(*) FROM paths WHERE body = 'new'");
        assert_eq!(found.expect("verified")["rows"], json!([[16]]));
    }
}

pub fn until_all_know_the_newest_rules(site: &Site) {
    let sql =
        format!("SELECT min(rules) >= {} FROM troth_servers WHERE is_validator", troth_model::Rules::NEWEST.version);
    until("all know the rules", || rows_from(site, 0, &sql) == json!([[true]]));
}

#[track_caller]
fn succeed(site: &Site, args: &[&str]) {
    let output = site.run(args);
    assert_eq!(output.code, 0, "{args:?}: {}", output.stderr);
}
