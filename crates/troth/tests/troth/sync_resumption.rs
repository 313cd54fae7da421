//! A state sync keeps what it has fetched, whenever it is killed and whatever a power loss does to its files.

use crate::{
    harness::{Site, until},
    rejoining::{DATA, assert_server_0_is_whole_and_votes, from_server_0, site, write_some},
};
use rand::{RngExt, SeedableRng, rngs::StdRng};
use std::{fs, path::PathBuf, thread, time::Duration};

fn parts(site: &Site) -> Vec<PathBuf> {
    let files = fs::read_dir(site.path(DATA).join("snapshot")).into_iter().flatten().flatten().map(|file| file.path());
    files.filter(|path| path.file_name().unwrap().to_str().unwrap().starts_with("part-")).collect()
}

/// Server 0 has lost its data, and has begun a state sync.
fn syncing_site() -> Site {
    let mut site = site();
    write_some(&site, 1);
    site.kill([0]);
    begin_sync(&mut site);
    site
}

fn begin_sync(site: &mut Site) {
    fs::remove_dir_all(site.path(DATA)).unwrap();
    site.serve_aloud(0);
    until("the plan is saved", || !parts(site).is_empty());
}

#[test]
fn kills_and_torn_files_never_poison_the_state_or_change_the_plan() {
    let mut site = syncing_site();
    let mut random = StdRng::seed_from_u64(1);
    let plan_path = site.path(DATA).join("snapshot/plan");
    let mut plan = fs::read(&plan_path).unwrap();
    for round in 0..12 {
        site.kill([0]);
        // Every round must damage a sync, so one that has finished is begun again.
        while !plan_path.exists() {
            // A build that reaches the wrong root also removes the plan, but leaves its folder.
            let is_installed = site.path(DATA).join("state").exists() && !site.path(DATA).join("snapshot").exists();
            assert!(is_installed, "{}", site.read("said-0"));
            begin_sync(&mut site);
            plan = fs::read(&plan_path).unwrap();
            site.kill([0]);
        }
        assert!(fs::read(&plan_path).unwrap() == plan);
        for path in parts(&site) {
            let mut bytes = fs::read(&path).unwrap();
            let at = random.random_range(bytes.len() / 2..=bytes.len());
            match round % 4 {
                0 => bytes.truncate(at),
                1 => bytes[at..].fill(0),
                2 => bytes[at..].iter_mut().take(512).for_each(|byte| *byte = 0),
                _ => bytes[at..].iter_mut().take(512).for_each(|byte| *byte = random.random()),
            }
            fs::write(path, bytes).unwrap();
        }
        site.serve_aloud(0);
        until("the sync goes on", || site.read("said-0").contains("fetching a snapshot"));
        thread::sleep(Duration::from_millis(random.random_range(0..400)));
    }
    assert_server_0_is_whole_and_votes(&site);
}

#[test]
fn a_kill_during_the_build_needs_no_peer_afterwards() {
    let mut site = syncing_site();
    // Links keep the files as they are at the end of the download, however soon the server is done with them.
    let kept = site.path("kept");
    fs::create_dir(&kept).unwrap();
    until("all rows are fetched", || {
        let is_done = site.read("said-0").contains("fetched all rows");
        for path in parts(&site).into_iter().chain([site.path(DATA).join("snapshot/plan")]) {
            let _ = fs::hard_link(&path, kept.join(path.file_name().unwrap()));
        }
        is_done
    });
    site.kill(0..4);
    fs::remove_dir_all(site.path(DATA)).unwrap();
    fs::create_dir_all(kept.join("state")).unwrap();
    fs::write(kept.join("state/segments"), "half of a build").unwrap();
    fs::create_dir(site.path(DATA)).unwrap();
    fs::rename(kept, site.path(DATA).join("snapshot")).unwrap();

    site.serve_aloud(0);
    until("the state is built", || site.read("said-0").contains("installed the snapshot"));
    (1..4).for_each(|server| site.serve(server));
    assert_server_0_is_whole_and_votes(&site);
}

#[test]
fn a_table_with_text_keys_is_fetched_in_several_parts() {
    let mut site = Site::new();
    site.write("schema.sql", "CREATE TABLE users (name TEXT PRIMARY KEY)");
    site.write(
        "users.csv",
        String::from_iter((0..160_000).map(|n| format!("customer-é-{n}\n"))).replacen("customer-é-0", "name", 1),
    );
    site.up(&["--servers", "4", "--schema", "schema.sql", "--load", "users=users.csv"]);
    site.kill([0]);
    begin_sync(&mut site);
    assert_eq!(from_server_0(&site, "SELECT count(*) FROM users"), serde_json::json!([[159_999]]));
    // Eleven of the parts are the system's tables.
    let said = site.read("said-0");
    assert!(said.contains("parts=14") || said.contains("parts=13"), "{said}");
}
