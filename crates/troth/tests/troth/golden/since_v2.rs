//! The archives that every release since Troth 0.2.0 has written, and what must hold for each of them.

use super::*;
use crate::{governance::proposal, watch::Watcher};
use std::thread;
use troth_model::Rules;

/// Makes each function a test of each release's archives.
macro_rules! test_every_release {
    ($($test:ident,)*) => {$(
        mod $test {
            #[test]
            fn v2_planner_2() {
                super::$test("v2/folders");
            }

            #[test]
            fn v2_planner_3() {
                super::$test("v2/planner-3");
            }

            #[test]
            fn v3() {
                super::$test("v3/folders");
            }

            #[test]
            fn v4() {
                super::$test("v4/folders");
            }
        }
    )*};
}

test_every_release! {
    imports_are_resumed_and_repeated_with_no_row_doubled,
    servers_that_were_stopped_keep_everything_and_go_on,
    servers_that_were_killed_keep_their_votes_and_clients_and_jobs_resume,
    state_sync_that_was_interrupted_keeps_what_it_had_fetched,
    servers_and_homes_go_on_after_a_validator_has_retired,
    backup_passes_its_check_and_starts_a_network,
    network_with_tls_that_never_ran_starts,
    saved_answers_and_fork_evidence_prove_the_same,
    home_that_has_seen_a_fork_still_refuses,
    saved_proposal_gets_the_same_approval_offline,
    network_comes_to_the_newest_rules_under_writes_and_keeps_every_header,
}

fn servers_that_were_stopped_keep_everything_and_go_on(archives: &str) {
    let (site, _) = assert_resumes(&format!("{archives}/stopped.tar.xz"));
    assert_chain_goes_on(&site);
}

fn servers_that_were_killed_keep_their_votes_and_clients_and_jobs_resume(archives: &str) {
    let (site, expected) = assert_resumes(&format!("{archives}/killed.tar.xz"));
    for log in (0..MIRROR).map(|server| said(&site, server)) {
        assert!(!log.contains("sits some out"), "{log}");
    }

    // The import would add its lines again if it made other ids for them.
    let import = "import entries bank.csv --mapping bank.toml --home other --key net/keys/charity-1.key";
    succeed(&site, &Vec::from_iter(import.split(' ').chain(CLIENT_OPTIONS)));
    assert_eq!(site.rows("SELECT count(*), sum(amount) FROM entries WHERE fund = 5"), json!([[3, 5950]]));

    fs::rename(site.path("subscriber"), site.path("changes.home")).unwrap();
    let others = expected["cursors"].as_object().into_iter().flatten().map(|(file, watched)| (file.as_str(), watched));
    for (cursor, watched) in others.chain([("cursor", &expected["watched"])]) {
        let (query, change) = (watched["query"].as_str().unwrap(), &watched["change"]);
        let watcher = Watcher::start(&site, "changes", &["--network", "net/network.json", "--cursor", cursor], query);
        assert_eq!(json!(watcher.record(&site, &change["height"])), json!([change]));
    }

    let run = run_jobs(&site);
    assert!(run.code == 0 && run.stdout.contains("entries_by_memo"), "{}{}", run.stdout, run.stderr);
    let beyond_scope = site.sql_with(&["--key", "staff.key"], "DELETE FROM funds").expect("rejected");
    assert_eq!(beyond_scope["code"], "write_out_of_scope");
    assert_chain_goes_on(&site);
}

fn state_sync_that_was_interrupted_keeps_what_it_had_fetched(archives: &str) {
    let log = assert_state_sync_is_finished(&format!("{archives}/syncing.tar.xz"));
    assert!(log.contains("kept=") && !log.contains("kept=0"), "{log}");
}

fn servers_and_homes_go_on_after_a_validator_has_retired(archives: &str) {
    let (mut site, expected) = unpack(&format!("{archives}/retired.tar.xz"));
    move_to_own_ports(&site, &expected);
    succeed(&site, &[&["disk", "vouch"], &VALIDATORS[..3]].concat());
    (0..VALIDATORS.len()).for_each(|server| site.serve_aloud(server));
    site.mirror(MIRROR, &[]);
    for server in 0..=MIRROR {
        assert_has_every_row(&site, server, &expected);
        assert!(!said(&site, server).contains("snapshot"), "{}", said(&site, server));
    }
    for options in [&["--home", "sleeper"][..], &["--home", "new", "--network", "exported.json"]] {
        site.sql_with(options, "UPDATE funds SET budget = 9").expect("committed");
    }
}

fn backup_passes_its_check_and_starts_a_network(archives: &str) {
    let (mut site, mut expected) = unpack(&format!("{archives}/retired.tar.xz"));
    move_to_own_ports(&site, &expected);
    succeed(&site, &["backup", "check", "backup", "--network", "net/network.json"]);
    // The home has seen blocks after the backup's.
    fs::remove_dir_all(site.path("home")).unwrap();
    for folder in &VALIDATORS[..3] {
        fs::remove_dir_all(site.path(folder).join("data")).unwrap();
        succeed(&site, &["backup", "restore", "--lose-later-writes", "backup", folder]);
    }
    // From rules 4 on, the restart itself ends an epoch.
    let (epochs, recorded) = ("SELECT *, _since, _until FROM troth_epochs FOR SYSTEM_TIME ALL", &mut expected["rows"]);
    let rows = recorded.as_object_mut().unwrap().remove(epochs).unwrap();
    let last = rows.as_array().unwrap().iter().filter_map(|row| row[0].as_u64()).max().unwrap();
    recorded[format!("{epochs} WHERE number <= {last}")] = rows;
    (0..3).for_each(|server| site.serve_aloud(server));
    assert_has_every_row(&site, 1, &expected);
    site.sql("UPDATE funds SET budget = 9").expect("committed");
    succeed(&site, &["backup", "take", "backup", "--network", "net/network.json"]);
}

fn network_with_tls_that_never_ran_starts(archives: &str) {
    assert_starts_with_tls(&format!("{archives}/unstarted-tls.tar.xz"));
}

fn saved_answers_and_fork_evidence_prove_the_same(archives: &str) {
    assert_evidence_proves_the_same(&format!("{archives}/evidence.tar.xz"));
}

fn home_that_has_seen_a_fork_still_refuses(archives: &str) {
    assert_home_refuses(&format!("{archives}/evidence.tar.xz"));
}

fn saved_proposal_gets_the_same_approval_offline(archives: &str) {
    let (site, expected) = unpack(&format!("{archives}/evidence.tar.xz"));
    let id = expected["proposal"].as_str().unwrap();
    let signed = proposal(&site, &format!("sign {id} --from proposal.json --key net/keys/charity-1.key"));
    assert!(signed.stdout.trim() == expected["approval"] && signed.stderr.contains("validator"), "{}", signed.stderr);
}

fn network_comes_to_the_newest_rules_under_writes_and_keeps_every_header(archives: &str) {
    let (mut site, mut expected) = unpack(&format!("{archives}/killed.tar.xz"));
    start_validators(&mut site, &expected);
    (0..MIRROR).for_each(|server| assert_has_every_row(&site, server, &expected));
    let key = site.run(&["key", "show", "net/server-0/key"]).stdout;
    let two_roles = format!("PROPOSE 'A' AS $$ ADD MEMBER 77 KEY '{}' QUOTA 1 MB PLUS 1 MB PER DAY $$", key.trim());
    site.sql(&two_roles).expect(if archives.starts_with("v2") { "committed" } else { "rejected" });
    let watcher =
        Watcher::start(&site, "changes", &["--network", "net/network.json"], "SELECT budget FROM funds WHERE id = 2");
    until_all_know_the_newest_rules(&site);

    let write =
        |n| site.sql_with(&["--home", "writer"], &format!("UPDATE funds SET budget = {} WHERE id = 2", 7000 + n));
    let written = thread::scope(|scope| {
        let vote = scope.spawn(|| pass(&site, &format!("SET RULES {}", Rules::NEWEST.version)));
        (0..).take_while(|_| !vote.is_finished()).inspect(|&n| drop(write(n).expect("committed"))).count()
    });
    let last = write(written).expect("committed");
    assert_eq!(watcher.record(&site, &last["height"]).len(), written + 1);
    assert_eq!(site.sql(&two_roles).expect("rejected")["code"], "key_taken");
    assert_eq!(run_jobs(&site).code, 0);

    // The mirror still has the release's state, so it executes the blocks of both versions. Server 3 fetches a whole state.
    site.mirror(MIRROR, &[]);
    let headers = format!("SELECT header FROM troth_headers WHERE height <= {} ORDER BY height", last["height"]);
    let agreed = rows_from(&site, MIRROR, &headers);
    assert!(!said(&site, MIRROR).contains("snapshot"), "{}", said(&site, MIRROR));
    site.kill(0..VALIDATORS.len());
    fs::remove_dir_all(site.path("net/server-3/data")).unwrap();
    (0..VALIDATORS.len()).for_each(|server| site.serve_aloud(server));
    let recorded = expected["rows"].as_object_mut().unwrap();
    recorded.retain(|sql, _| sql.contains("troth_headers"));
    assert!(!recorded.is_empty());
    for server in [0, 3] {
        assert_eq!(rows_from(&site, server, &headers), agreed);
        assert_has_every_row(&site, server, &expected);
    }
    assert_outcomes_stand(&site, &expected);
}

/// Each table has another kind of key. The release has imported 100 padded lines into it, and some of 2,400 more.
fn imports_are_resumed_and_repeated_with_no_row_doubled(release: &str) {
    let (mut site, expected) = unpack(&format!("{release}/imports.tar.xz"));
    start_validators(&mut site, &expected);
    let lines = (0..2000).map(|n| format!("2026-03-{:02},FP {n},Gift,{}\n", n / 100 + 1, n % 10 + 1));
    site.write("respelt.csv", format!("Date,Ref,Details,Value\n{}", String::from_iter(lines)));
    let tables = ["generated", "by_values", "by_reference", "by_text", "by_uuid", "by_digest"];
    for table in &tables[..if release.starts_with("v2") { 4 } else { 6 }] {
        let files = ["finished.csv", "respelt.csv", "unfinished.csv", "unfinished.csv"];
        for file in files.into_iter().filter(|&file| *table != "generated" || file != "respelt.csv") {
            // Only a new statement needs a total.
            let total = if file == "respelt.csv" { " --total 11000" } else { "" };
            let options = format!("--mapping {table}.toml --home importer --key net/keys/charity-1.key{total}");
            succeed(
                &site,
                &Vec::from_iter(["import", table, file].into_iter().chain(options.split(' ')).chain(CLIENT_OPTIONS)),
            );
        }
        let totals = format!("SELECT count(*), sum(amount)::BIGINT FROM {table}");
        let found = site.sql_with(&["--home", "importer"], &totals).expect("verified");
        assert_eq!(found["rows"], json!([[2500, 13_750]]), "{table}");
    }
}
