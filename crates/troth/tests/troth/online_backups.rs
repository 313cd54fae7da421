//! `troth backup`, as `docs/backups.md` describes it.

use crate::{
    following::{enact_when_ready, join},
    governance::{pass, rows_from},
    harness::{Output, Site, is_running, payment, until},
    mirrors::{said, status, url},
    rejoining::{self, DATA, EVERYTHING, assert_server_0_is_whole_and_votes, files_in, write_some},
    relay::relay,
    restores::{shell, until_ready},
    sync_liars::{lying_about_chunks, request_for_a_chunk},
};
use serde_json::json;
use std::{
    fs,
    process::Stdio,
    sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    thread,
};
use troth_model::Rules;

const FOLDERS: [&str; 4] = ["net/server-0", "net/server-1", "net/server-2", "net/server-3"];

fn backup(site: &Site, verb: &str, options: &[&str]) -> Output {
    site.run(&[&["backup", verb, "--network", "net/network.json"], options].concat())
}

/// Returns the height that it prints.
#[track_caller]
fn succeed(output: &Output) -> u64 {
    assert_eq!(output.code, 0, "{}", output.stderr);
    output.stdout.split("height ").nth(1).unwrap().split(',').next().unwrap().parse().unwrap()
}

/// Only the key, the settings and `network.json` are left.
fn destroy(site: &Site, folders: &[&str]) {
    folders.iter().for_each(|folder| shell(site, &format!("cd {folder}; rm -rf data voted executed servers.json")));
}

fn start_again_from(site: &mut Site, backup: &str, folders: &[&str]) {
    let restored = site.run(&[&["backup", "restore", "--lose-later-writes", backup], folders].concat());
    let warning = format!("every write after block {} is lost", succeed(&restored));
    assert!(
        restored.stderr.contains(&warning) && restored.stderr.contains("Clients and mirrors stop"),
        "{}",
        restored.stderr
    );
    (0..folders.len()).for_each(|server| site.serve_aloud(server));
    (0..folders.len()).for_each(|server| until_ready(site, server as u16));
}

#[test]
fn a_network_that_has_lost_all_its_data_starts_again_from_a_backup_that_was_taken_under_writes() {
    let mut site = rejoining::site();
    let (is_over, confirmed) = (AtomicBool::new(false), AtomicU64::new(0));
    let (height, promised) = thread::scope(|scope| {
        scope.spawn(|| {
            for id in (1..1000).take_while(|_| !is_over.load(Relaxed)) {
                let change = format!("UPDATE entries SET amount = amount + 1 WHERE id = {}", 1000 + 97 * id);
                for sql in [payment(id, 1, 7, 1), change] {
                    site.sql_with(&["--home", "writer"], &sql).expect("committed");
                }
                confirmed.store(id, Relaxed);
            }
        });
        let backups = scope.spawn(|| {
            let await_a_write = || {
                let before = confirmed.load(Relaxed);
                until("two writes are confirmed", || confirmed.load(Relaxed) > before + 1);
            };
            await_a_write();
            succeed(&backup(&site, "take", &["backup"]));
            await_a_write();
            let promised = confirmed.load(Relaxed);
            let height = succeed(&backup(&site, "take", &["backup", "--server", &url(&site, 2)]));
            await_a_write();
            (height, promised)
        });
        let taken = backups.join();
        is_over.store(true, Relaxed);
        taken.unwrap()
    });
    assert_eq!(succeed(&backup(&site, "check", &["backup"])), height);
    let totals = "SELECT count(*), sum(amount), sum(id) FROM entries";
    let expected = site.rows(&format!("{totals} FOR SYSTEM_TIME AS OF HEIGHT {height}"));
    assert_ne!(site.rows(totals), expected, "no write came after the backup");
    let keys = FOLDERS.map(|folder| site.read(&format!("{folder}/key")).trim().to_owned());
    for file in files_in(&site.path("backup")).iter().map(|file| fs::read(file).unwrap()) {
        let mut secrets = keys.iter().flat_map(|key| [hex::decode(key).unwrap(), key.clone().into_bytes()]);
        assert!(!secrets.any(|secret| file.windows(secret.len()).any(|bytes| bytes == secret)));
    }

    site.kill(0..4);
    destroy(&site, &FOLDERS);
    start_again_from(&mut site, "backup", &FOLDERS);
    let ask = |sql: &str| site.sql_with(&["--home", "new"], sql);
    assert_eq!(ask(totals).expect("verified")["rows"], expected);
    let found = ask(&format!("SELECT count(*) FROM entries WHERE id <= {promised}")).expect("verified");
    assert_eq!(found["rows"], json!([[promised]]));
    ask(&payment(999, 1, 7, 1)).expect("committed");
    until("a client of the first history stops", || {
        site.sql(totals).stdout.contains(&format!("restarted from height {height},"))
    });
    succeed(&backup(&site, "take", &["backup"]));
    succeed(&backup(&site, "check", &["backup"]));
}

#[test]
fn a_second_backup_fetches_only_what_has_changed_even_beside_a_liar() {
    let site = rejoining::site();
    let kilobytes = |output: Output| {
        succeed(&output);
        let (number, unit) = output.stdout.split_once("Fetched ").unwrap().1.split_once(' ').unwrap();
        number.parse::<f64>().unwrap() * if unit.starts_with("MB") { 1000.0 } else { 1.0 }
    };
    let servers = ["backup", "--server", &lying_about_chunks(url(&site, 0)), "--server", &url(&site, 1)];
    let whole = kilobytes(backup(&site, "take", &servers));
    site.sql("UPDATE entries SET amount = 5 WHERE id = 60000").expect("committed");
    let change = kilobytes(backup(&site, "take", &servers));
    assert!(change < whole / 20.0, "{change} kB after {whole} kB");
    succeed(&backup(&site, "check", &["backup"]));
}

#[test]
fn a_backup_is_brought_past_changes_of_schema_and_of_validators_and_a_quorum_starts_from_it() {
    let mut site = Site::openhand(4);
    pass(&site, "CREATE TABLE notes (id INT PRIMARY KEY, n INT); CREATE INDEX by_n ON notes (n)");
    site.sql("INSERT INTO notes VALUES (1, 2)").expect("committed");
    succeed(&backup(&site, "take", &["backup"]));
    shell(&site, "cp -a backup old");
    pass(&site, "DROP INDEX by_n; ALTER TABLE notes ADD memo TEXT; CREATE TABLE more (id INT PRIMARY KEY)");
    let newcomer = join(&mut site, 4);
    enact_when_ready(&site, &format!("ADD SERVER '{newcomer}'"));
    site.sql("UPDATE notes SET memo = 'paid'").expect("committed");
    site.sql("INSERT INTO more VALUES (3)").expect("committed");
    succeed(&backup(&site, "take", &["backup"]));
    until("server 0 knows the new epoch", || {
        fs::read_to_string(site.path("net/server-0/servers.json")).is_ok_and(|roster| roster.contains(&newcomer))
    });
    site.kill(0..5);

    shell(&site, "rm -r net/server-0/data");
    site.run(&["backup", "restore", "--lose-later-writes", "old", FOLDERS[0]]).expect_complaint(&["of epoch 0"]);
    destroy(&site, &FOLDERS);
    start_again_from(&mut site, "backup", &FOLDERS);
    let rows = |sql| site.sql_with(&["--home", "new"], sql).expect("verified")["rows"].clone();
    assert_eq!([rows("SELECT memo FROM notes"), rows("SELECT id FROM more")], [json!([["paid"]]), json!([[3]])]);
    site.sql_with(&["--home", "new"], &payment(1, 1, 7, 5)).expect("committed");
}

#[test]
fn a_server_that_is_restored_into_a_live_network_catches_up_before_it_votes() {
    let mut site = rejoining::site();
    write_some(&site, 1);
    succeed(&backup(&site, "take", &["backup"]));
    site.run(&["backup", "restore", "backup", FOLDERS[0]]).expect_complaint(&["stop it first"]);
    for has_new_epoch in [false, true] {
        if has_new_epoch {
            pass(&site, &format!("SET RULES {}", Rules::NEWEST.version));
        }
        write_some(&site, 2 + u64::from(has_new_epoch));
        site.kill([0]);
        site.run(&["backup", "restore", "backup", FOLDERS[0]]).expect_complaint(&["move it away"]);
        fs::remove_dir_all(site.path(DATA)).unwrap();
        succeed(&site.run(&["backup", "restore", "backup", FOLDERS[0]]));
        site.serve_aloud(0);
        until_ready(&site, 0);
        assert_eq!(rows_from(&site, 0, EVERYTHING), site.rows(EVERYTHING));
        let said = said(&site, 0);
        assert!(said.contains("sits some out") && !said.contains("fetching a snapshot"), "{said}");
    }
    assert_server_0_is_whole_and_votes(&site);
}

#[test]
fn a_halted_chain_can_be_backed_up_but_no_second_history_starts_without_the_flag() {
    let mut site = Site::openhand(4);
    site.sql(&payment(1, 1, 7, 5)).expect("committed");
    assert_eq!(rows_from(&site, 0, "SELECT count(*) FROM entries"), json!([[1]]));
    site.kill(1..4);
    succeed(&backup(&site, "take", &["backup", "--allow-stale"]));
    site.kill([0]);
    destroy(&site, &FOLDERS);
    succeed(&site.run(&[&["backup", "restore", "backup"], &FOLDERS[..]].concat()));
    (0..4).for_each(|server| site.serve_aloud(server));
    (0..4).for_each(|server| until("it has waited in vain", || status(&site, server)["restore_stuck"] == true));
    assert!((0..4).all(|server| status(&site, server)["height"].is_null()), "they have made a block");
}

#[test]
fn a_backup_of_the_first_history_is_not_overwritten_by_the_second() {
    let mut site = Site::openhand(4);
    succeed(&backup(&site, "take", &["older"]));
    site.sql(&payment(1, 1, 7, 5)).expect("committed");
    let height = succeed(&backup(&site, "take", &["newer"]));
    site.kill(0..4);
    shell(&site, "rm -r net/server-*/data; cp -a newer unread");
    start_again_from(&mut site, "older", &FOLDERS);
    until("the second history is the longer", || status(&site, 0)["height"].as_u64() > Some(height));
    backup(&site, "take", &["newer"]).expect_complaint(&["last copy of confirmed writes"]);
    shell(&site, "diff -r newer unread");
}

#[test]
fn a_state_sync_of_a_history_that_was_given_up_says_so_and_can_begin_again() {
    let mut site = Site::openhand(4);
    succeed(&backup(&site, "take", &["older"]));
    site.sql(&payment(1, 1, 7, 5)).expect("committed");
    let (upstream, go_on) = (url(&site, 0), site.path("go-on"));
    let withholding = relay(move |exchange| {
        (request_for_a_chunk(&exchange).is_none() || go_on.exists()).then(|| exchange.pass_to(&upstream))?
    });
    let upstreams = [withholding];
    site.mirror(4, &upstreams);
    until("the mirror has a plan", || said(&site, 4).contains("fetching a snapshot"));
    let mirror = site.read("net/mirror-4/pid").trim().parse().unwrap();
    site.kill(0..4);
    destroy(&site, &FOLDERS);
    start_again_from(&mut site, "older", &FOLDERS);
    site.write("go-on", "");
    until("the mirror stops", || !is_running(mirror));
    assert!(said(&site, 4).contains("now have another history"), "{}", said(&site, 4));
    site.mirror(4, &upstreams);
    until_ready(&site, 4);
}

#[test]
fn an_interrupted_backup_is_finished_later_and_an_interrupted_update_leaves_the_old_one() {
    let site = rejoining::site();
    let interrupt = || {
        let (url, asked) = (url(&site, 0), site.path("asked"));
        let silent = relay(move |exchange| match request_for_a_chunk(&exchange) {
            Some(request) if request.range.live_trie > 10 => fs::write(&asked, "").err().and(None),
            _ => exchange.pass_to(&url),
        });
        let mut command =
            site.troth(&["backup", "take", "backup", "--network", "net/network.json", "--server", &silent]);
        let mut taking = command.stderr(Stdio::null()).spawn().unwrap();
        until("it is half way", || site.path("asked").exists());
        backup(&site, "take", &["backup"]).expect_complaint(&["another command is using"]);
        taking.kill().unwrap();
        taking.wait().unwrap();
    };
    interrupt();
    backup(&site, "check", &["backup"]).expect_complaint(&["unfinished"]);
    write_some(&site, 1);
    let height = succeed(&backup(&site, "take", &["backup"]));
    write_some(&site, 2);
    fs::remove_file(site.path("asked")).unwrap();
    interrupt();
    assert_eq!(succeed(&backup(&site, "check", &["backup"])), height);
    assert!(succeed(&backup(&site, "take", &["backup"])) > height);
    succeed(&backup(&site, "check", &["backup"]));
    assert_eq!(files_in(&site.path("backup")).len(), 3);
}

#[test]
fn damage_and_wrong_folders_are_refused() {
    let site = rejoining::site();
    let height = succeed(&backup(&site, "take", &["backup"]));
    backup(&site, "take", &[FOLDERS[0]]).expect_complaint(&["neither empty nor a backup"]);
    backup(&site, "take", &[DATA]).expect_complaint(&["neither empty nor a backup"]);
    backup(&site, "check", &["nothing"]).expect_complaint(&["holds no backup"]);
    let address = format!("127.0.0.1:{}", site.ports.first() + 4);
    assert_eq!(site.run(&["cluster", "init", "other", "--server", &address]).code, 0);
    for verb in ["take", "check"] {
        site.run(&["backup", verb, "backup", "--network", "other/network.json"]).expect_complaint(&["another network"]);
    }

    site.kill(0..4);
    fs::remove_dir_all(site.path(DATA)).unwrap();
    for (file, share) in [("state/segments".into(), 2), (format!("proof-{height}"), 3), (format!("proof-{height}"), 1)]
    {
        let path = site.path("backup").join(file);
        let whole = fs::read(&path).unwrap();
        let mut damaged = whole.clone();
        // Some blocks of a store are free.
        damaged[whole.len() / share - 1..].iter_mut().step_by(4001).take(200).for_each(|byte| *byte ^= 1);
        fs::write(&path, damaged).unwrap();
        backup(&site, "check", &["backup"]).expect_complaint(&["the backup is damaged"]);
        site.run(&["backup", "restore", "backup", FOLDERS[0]]).expect_complaint(&["the backup is damaged"]);
        assert!(!site.path(DATA).exists());
        fs::write(&path, whole).unwrap();
    }
    succeed(&backup(&site, "check", &["backup"]));
}

#[test]
fn a_backup_that_may_lack_a_confirmed_write_is_taken_only_on_request_and_says_so() {
    let mut site = Site::openhand(4);
    let first = succeed(&backup(&site, "take", &["backup"]));
    site.sql(&payment(1, 1, 7, 5)).expect("committed");
    assert_eq!(rows_from(&site, 0, "SELECT count(*) FROM entries"), json!([[1]]));
    // For all that server 0 can tell, the others go on without it.
    site.kill(1..4);
    backup(&site, "take", &["backup"]).expect_complaint(&["may lack confirmed writes", "--allow-stale"]);
    let warns = |output: Output| (succeed(&output), output.stderr.contains("may lack confirmed writes"));
    assert_eq!(warns(backup(&site, "check", &["backup"])), (first, false));

    let (stale, is_warned) = warns(backup(&site, "take", &["backup", "--allow-stale"]));
    assert!(stale > first && is_warned);
    assert_eq!(warns(backup(&site, "check", &["backup"])), (stale, true));

    (1..4).for_each(|server| site.serve_aloud(server));
    (0..4).for_each(|server| until_ready(&site, server));
    assert!(!warns(backup(&site, "take", &["backup"])).1);
    assert!(!warns(backup(&site, "check", &["backup"])).1);
}

#[test]
fn an_update_fails_if_rows_that_have_not_changed_are_damaged() {
    let site = rejoining::site();
    succeed(&backup(&site, "take", &["backup"]));
    let path = site.path("backup/state/segments");
    let whole = fs::read(&path).unwrap();
    // Some blocks of a store are free.
    let is_damaged = [5, 3, 7, 4, 6].into_iter().any(|tenths| {
        let mut damaged = whole.clone();
        damaged[whole.len() * tenths / 10] ^= 1;
        fs::write(&path, damaged).unwrap();
        backup(&site, "check", &["backup"]).code != 0
    });
    assert!(is_damaged);
    backup(&site, "take", &["backup"]).expect_complaint(&["the backup is damaged"]);
}

/// An update reads the checksum of every segment, also of those that no chunk is made of.
#[test]
fn a_check_finds_all_damage_that_an_update_would() {
    let site = Site::openhand(1);
    site.sql(&payment(1, 1, 7, 5)).expect("committed");
    succeed(&backup(&site, "take", &["sound"]));
    let whole = fs::read(site.path("sound/state/segments")).unwrap();
    let mut passed = Vec::new();
    for (block, bytes) in whole.chunks(4096).enumerate().filter(|(_, bytes)| bytes.iter().any(|&byte| byte != 0)) {
        let mut damaged = whole.clone();
        damaged[block * 4096..][..bytes.len()].iter_mut().skip(8).step_by(16).for_each(|byte| *byte ^= 1);
        shell(&site, "rm -rf backup; cp -r sound backup");
        fs::write(site.path("backup/state/segments"), damaged).unwrap();
        if backup(&site, "check", &["backup"]).code == 0 && backup(&site, "take", &["backup"]).code != 0 {
            passed.push(block);
        }
    }
    assert_eq!(passed, [0; 0]);
}

#[test]
fn files_that_are_only_named_like_a_backups_are_left_alone() {
    let site = Site::openhand(1);
    let files =
        ["proof-march.json", "proof-2026/total.json", "proof-2026", "proof-1", "state.draft/notes", "network.json"];
    for (number, file) in files.into_iter().enumerate() {
        let (folder, path) = (format!("folder-{number}"), format!("folder-{number}/{file}"));
        fs::create_dir_all(site.path(&path).parent().unwrap()).unwrap();
        let contents = if file == "proof-1" { "\0\0\0 a photo" } else { "{}" };
        site.write(&path, contents);
        backup(&site, "take", &[&folder]).expect_complaint(&["neither empty nor a backup"]);
        assert_eq!((site.read(&path), files_in(&site.path(&folder)).len()), (contents.into(), 1));
    }
}

#[test]
fn a_backups_network_file_lists_every_server_and_is_checked_and_mended() {
    let site = Site::openhand(4);
    let (network, options) = (site.read("net/network.json"), ["backup", "--server", &url(&site, 1)]);
    // A full disk leaves this.
    shell(&site, "mkdir backup; touch backup/network.json");
    for damaged in [&network[..network.len() / 2], "rot"] {
        succeed(&backup(&site, "take", &options));
        assert_eq!(site.read("backup/network.json"), network);
        site.write("backup/network.json", damaged);
        backup(&site, "check", &["backup"]).expect_complaint(&["network.json is missing or damaged"]);
    }
    succeed(&backup(&site, "take", &options));
    succeed(&site.run(&["backup", "check", "backup", "--network", "backup/network.json"]));
}

#[test]
fn a_first_backup_that_was_killed_before_its_store_held_a_state_begins_again() {
    let site = Site::openhand(1);
    shell(
        &site,
        "mkdir -p backup/state.draft; touch backup/proof-1; head -c 9000 /dev/zero > backup/state.draft/segments",
    );
    succeed(&backup(&site, "take", &["backup"]));
    assert_eq!(files_in(&site.path("backup")).len(), 3);
}

#[test]
fn an_update_brings_the_backups_network_file_up_to_date() {
    let site = Site::openhand(1);
    let mut network = site.network();
    network.servers.push(network.servers[0].clone());
    site.write("moved.json", serde_json::to_string(&network).unwrap());
    let listed_after = |options: &[&str]| {
        assert_eq!(site.run(&[&["backup", "take", "backup", "--network"], options].concat()).code, 0);
        serde_json::from_str::<troth_model::Network>(&site.read("backup/network.json")).unwrap().servers.len()
    };
    assert_eq!(listed_after(&["net/network.json"]), 1);
    assert_eq!(listed_after(&["moved.json"]), 2);
    assert_eq!(listed_after(&["net/network.json", "--server", &format!("{}/", url(&site, 0))]), 2);
}

#[test]
fn validators_that_were_given_different_backups_go_on_from_the_newest() {
    let mut site = Site::openhand(4);
    succeed(&backup(&site, "take", &["older"]));
    site.sql(&payment(1, 1, 7, 1)).expect("committed");
    crate::mirrors::wait_for_blocks(&site, 4);
    succeed(&backup(&site, "take", &["newer"]));
    site.kill(0..4);
    destroy(&site, &FOLDERS);
    for (server, name) in ["older", "older", "older", "newer"].into_iter().enumerate() {
        succeed(&site.run(&["backup", "restore", "--lose-later-writes", name, FOLDERS[server]]));
        site.set(server, "catch_up_timeout_ms", 2000);
        site.serve_aloud(server);
    }
    until("it gives up on the blocks", || said(&site, 0).contains("fetching from peers"));
    until("it has the newer state", || said(&site, 0).contains("installed the snapshot"));
    until_ready(&site, 0);
    let found = site.sql_with(&["--home", "new"], "SELECT id FROM entries").expect("verified");
    assert_eq!(found["rows"], json!([[1]]));
}

#[test]
fn a_history_whose_dates_ran_ahead_does_not_make_a_backup_of_the_next_seem_given_up() {
    let mut site = Site::openhand(1);
    succeed(&backup(&site, "take", &["early"]));
    site.kill([0]);
    site.set(0, "clock_ahead_s", 86_400);
    site.serve(0);
    until_ready(&site, 0);
    let last = status(&site, 0)["height"].as_u64();
    site.kill([0]);
    site.set(0, "clock_ahead_s", 0);
    shell(&site, "rm -r net/server-0/data; cp -a net/server-0 late");
    start_again_from(&mut site, "early", &FOLDERS[..1]);
    until("the second history is the longer", || status(&site, 0)["height"].as_u64() > last);
    crate::mirrors::wait_for_blocks(&site, 8);
    succeed(&backup(&site, "take", &["present"]));
    succeed(&site.run(&["backup", "restore", "present", "late"]));
}
