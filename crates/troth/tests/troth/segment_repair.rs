//! A few damaged segments are fetched again by themselves, whatever their tries hold.

use crate::{
    harness::{Site, kill, signal, until},
    mirrors::{status, url, wait_for_blocks},
    rejoining::{self, from_server_0},
    relay::relay,
    sync_liars::{after_the_liar, long_cursors, quick_and_empty, slow},
};
use rustix::process::{Pid, Signal, WaitOptions, waitpid};
use serde_json::Value;
use std::{
    collections::BTreeMap,
    fmt::Write,
    fs::{self, File},
    os::unix::fs::FileExt,
    path::Path,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    thread,
    time::Duration,
};
use troth_database::{MemoryBudget, Repair};
use troth_model::{Era, TableId, TrieId};
use troth_trie::DiskStore;

const SCHEMA: &str = "CREATE TABLE notes (name TEXT PRIMARY KEY, tag TEXT, n BIGINT, memo TEXT);
    CREATE INDEX by_tag ON notes (tag); CREATE INDEX by_n ON notes (n)";
const ROWS: u64 = 6000;
const BLOCK_BYTES: u64 = 4096;
/// Between them these read every segment of every index.
const QUERIES: [&str; 6] = [
    "SELECT * FROM notes FOR SYSTEM_TIME ALL ORDER BY name, _since",
    "SELECT * FROM notes FOR SYSTEM_TIME ALL ORDER BY tag, name, _since",
    "SELECT * FROM notes FOR SYSTEM_TIME ALL ORDER BY n, name, _since",
    "SELECT * FROM troth_receipts ORDER BY _since",
    "SELECT * FROM troth_quotas FOR SYSTEM_TIME ALL ORDER BY member, _since",
    "SELECT * FROM troth_members ORDER BY member",
];

/// It has text keys, NULLs, texts too long for a summary, history and receipts.
fn site() -> Site {
    let mut site = Site::new();
    let mut notes = String::from("name,tag,n,memo\n");
    for row in 0..ROWS {
        let tag = match row % 4 {
            0 => String::new(),
            1 => format!("{}{row}", "long ".repeat(14)),
            _ => format!("tag {}", row % 97),
        };
        let n = if row % 3 == 0 { String::new() } else { (row * 7919 % 1000).to_string() };
        writeln!(notes, "né {row},{tag},{n},memo").unwrap();
    }
    site.write("schema.sql", SCHEMA);
    site.write("notes.csv", notes);
    site.up(&["--servers", "4", "--schema", "schema.sql", "--load", "notes=notes.csv"]);
    site.sql("UPDATE notes SET memo = 'changed' WHERE name BETWEEN 'né 2' AND 'né 27'").expect("committed");
    thread::scope(|scope| {
        for writer in 0..12 {
            let delete = |n| format!("DELETE FROM notes WHERE name = 'né {}';", 4000 + 10 * writer + n);
            let sql = String::from_iter((0..3).map(delete));
            let site = &site;
            // Each is another member, so that every write leaves a row in the history of quotas, however the blocks fall.
            let (home, key) = (format!("home-{writer}"), format!("net/keys/charity-{writer}.key"));
            scope.spawn(move || assert_eq!(site.sql_with(&["--home", &home, "--key", &key], &sql).code, 0));
        }
    });
    site
}

fn primary_of_notes(era: Era) -> TrieId {
    TrieId { table: TableId(3), index: 0, era }
}

fn flip(state: &Path, block: u64) {
    let file = File::options().read(true).write(true).open(state.join(DiskStore::FILE_NAME)).unwrap();
    let mut byte = [0];
    file.read_exact_at(&mut byte, block * BLOCK_BYTES).unwrap();
    file.write_all_at(&[!byte[0]], block * BLOCK_BYTES).unwrap();
}

/// The blocks that hold the images of each trie, in a copy of a running server's state. It is empty if the copy is torn.
fn images(site: &Site, folder: &str) -> BTreeMap<TrieId, Vec<u64>> {
    let copy = site.path("copy");
    fs::create_dir_all(&copy).unwrap();
    let original = site.path(folder).join("data/state").join(DiskStore::FILE_NAME);
    let length = fs::copy(original, copy.join(DiskStore::FILE_NAME)).unwrap();
    let mut images = BTreeMap::<_, Vec<_>>::new();
    if let Ok(repair) = Repair::open(Arc::new(DiskStore::open(&copy).unwrap()), MemoryBudget::of_cache(0)) {
        for block in 0..length / BLOCK_BYTES {
            flip(&copy, block);
            if let [damage] = &repair.scrub().unwrap()[..] {
                images.entry(damage.trie).or_default().push(block);
            }
            flip(&copy, block);
        }
    }
    // The table of headers changes with every block, so its images may be gone by the time that they are damaged.
    images.retain(|trie, _| trie.table != troth_model::system::headers::TABLE);
    images
}

/// Waits until the writes are saved: six tries of notes, one of members, and two each of receipts, keys and quotas then have images.
fn saved_images(site: &Site, folder: &str) -> BTreeMap<TrieId, Vec<u64>> {
    let mut found = BTreeMap::new();
    until("every trie has an image", || {
        found = images(site, folder);
        found.len() == 13
    });
    assert_eq!(found.keys().filter(|trie| trie.era == Era::History).count(), 4);
    found
}

/// The segments and the bytes of each repair that a server has reported.
fn repairs(said: &str) -> Vec<[u64; 2]> {
    let number = |line: &str, name| line.split(name).nth(1).unwrap().split(' ').next().unwrap().parse().unwrap();
    let lines = said.lines().filter(|line| line.contains("repaired the state"));
    lines.map(|line| [number(line, "segments="), number(line, "bytes=")]).collect()
}

fn answers(site: &Site, server: usize) -> Vec<Value> {
    let url = format!("http://127.0.0.1:{}", site.ports.first() as usize + server);
    let url = site.network().servers.get(server).map_or(url, |listed| listed.url.clone());
    let ask = |sql| {
        let mut rows = Value::Null;
        until("the server answers", || {
            rows = site.sql_with(&["--server", &url], sql).lines()[0]["rows"].take();
            !rows.is_null()
        });
        rows
    };
    QUERIES.map(ask).into()
}

#[test]
fn a_running_validator_repairs_segments_of_every_kind() {
    let mut site = site();
    let expected = answers(&site, 1);
    saved_images(&site, "net/server-0");
    // A new process has nothing in its cache.
    site.kill([0]);
    site.serve_aloud(0);
    from_server_0(&site, "SELECT count(*) FROM troth_keys");
    let state = site.path("net/server-0/data/state");
    for blocks in saved_images(&site, "net/server-0").values() {
        blocks.iter().step_by(blocks.len().div_ceil(4)).for_each(|&block| flip(&state, block));
    }

    assert!(answers(&site, 0) == expected);
    let said = site.read("said-0");
    let [[segments, bytes]] = repairs(&said)[..] else { panic!("{said}") };
    assert!(segments >= 16 && !said.contains("fetching a snapshot"), "{said}");
    println!("{segments} segments took {bytes} bytes");
    assert!(bytes < segments * 100_000, "{said}");

    // With server 1 gone, nothing commits unless server 0 votes.
    site.kill([1]);
    site.sql("UPDATE notes SET n = 5 WHERE name < 'né 12'").expect("committed");
}

#[test]
fn a_damaged_materialized_view_is_added_up_again_from_the_servers_own_rows() {
    let mut site = Site::new();
    let view = "CREATE MATERIALIZED VIEW by_n AS SELECT n, count(*) FROM t GROUP BY n";
    site.write("schema.sql", format!("CREATE TABLE t (id BIGINT PRIMARY KEY, n BIGINT NOT NULL); {view}"));
    site.write("t.csv", format!("id,n\n{}", String::from_iter((0..ROWS).map(|id| format!("{id},{}\n", id % 1499)))));
    site.up(&["--servers", "4", "--schema", "schema.sql", "--load", "t=t.csv"]);
    let of_view = TrieId { table: TableId(3), index: 1, era: Era::Live };
    site.kill([0]);
    let state = site.path("net/server-0/data/state");
    images(&site, "net/server-0")[&of_view].iter().for_each(|&block| flip(&state, block));
    site.serve_aloud(0);

    let sql = "SELECT n, count(*) FROM t GROUP BY n ORDER BY 2 DESC, n DESC LIMIT 1";
    let url = site.network().servers[0].url.clone();
    let ask = || site.sql_with(&["--server", &url], sql).lines()[0]["rows"].take();
    until("the server answers", || ask() == serde_json::json!([[3, 5]]));
    let said = site.read("said-0");
    assert!(matches!(repairs(&said)[..], [[_, 0]]) && !said.contains("fetching a snapshot"), "{said}");
    site.kill([1]);
    site.sql("UPDATE t SET n = 5 WHERE id < 1000").expect("committed");
}

#[test]
fn a_mirror_repairs_every_segment_of_each_trie_in_turn() {
    let mut site = site();
    let expected = answers(&site, 1);
    site.mirror(40, &[]);
    let pid = site.path("net/mirror-40/pid");
    let state = site.path("net/mirror-40/data/state");
    until("the mirror has a state", || site.read("said-40").contains("started"));
    for trie in saved_images(&site, "net/mirror-40").into_keys().filter(|&trie| trie != primary_of_notes(Era::History))
    {
        kill(fs::read_to_string(&pid).unwrap().trim().parse().unwrap());
        let images = images(&site, "net/mirror-40");
        // The first query reads the whole primary index, and so sets off the scrub that finds the rest.
        let primary = &images[&primary_of_notes(Era::History)];
        primary.iter().chain(&images[&trie]).for_each(|&block| flip(&state, block));
        site.mirror(40, &[]);
        assert!(answers(&site, 40) == expected, "{trie:?}");
        let said = site.read("said-40");
        assert!(repairs(&said).len() == 1 && !said.contains("fetching a snapshot"), "{trie:?}: {said}");
        println!("{trie:?}: {:?}", repairs(&said));
    }
}

/// Without server 0 there is no quorum, so no peer has a fresh header.
#[test]
fn a_repair_needs_no_quorum() {
    let mut site = site();
    let images = saved_images(&site, "net/server-0");
    site.kill([0]);
    site.serve_aloud(0);
    from_server_0(&site, "SELECT count(*) FROM troth_keys");
    site.kill([1]);
    let notes = &images[&primary_of_notes(Era::Live)];
    flip(&site.path("net/server-0/data/state"), notes[0]);
    let others = [site.pid(2), site.pid(3)];
    others.iter().for_each(|&pid| signal(pid, Signal::STOP));
    let url = site.network().servers[0].url.clone();
    site.sql_with(&["--server", &url, "--timeout", "2", "--max-age", "1000"], QUERIES[0]);
    until("server 0 meets the damage", || site.read("said-0").contains("fetching damaged segments"));
    // No header is fresh after this.
    thread::sleep(Duration::from_secs(11));
    others.iter().for_each(|&pid| signal(pid, Signal::CONT));
    site.sql("UPDATE notes SET n = 5 WHERE name < 'né 12'").expect("committed");
    assert_eq!(repairs(&site.read("said-0")).len(), 1);
}

/// The peers start again from states that are older than a change to the damaged rows, and get no certificate without server 0.
fn assert_repairs_from_restarted_peers(has_liar: bool) {
    let mut site = site();
    if has_liar {
        site.mirror(40, &[]);
        until("the mirror has caught up", || status(&site, 40)["ready"] == true);
    }
    // A server saves at least every 32 blocks.
    wait_for_blocks(&site, 40);
    site.kill(1..3);
    let states = [1, 2].map(|server| site.path(format!("net/server-{server}/data/state")).join(DiskStore::FILE_NAME));
    let old_states = states.clone().map(|path| fs::read(path).unwrap());
    (1..3).for_each(|server| site.serve(server));
    site.sql("UPDATE notes SET memo = 'again' WHERE name = 'né 1500'").expect("committed");
    wait_for_blocks(&site, 40);
    // A new process has nothing in its cache.
    site.kill([0]);
    if has_liar {
        let liar = quick_and_empty(url(&site, 40), Arc::default());
        site.redirect_state_sync(0, [url(&site, 0), url(&site, 1), url(&site, 2), liar]);
    }
    site.serve_aloud(0);
    from_server_0(&site, "SELECT count(*) FROM troth_keys");
    site.kill(1..4);
    until("server 0 meets damage", || {
        let images = images(&site, "net/server-0");
        let notes = images.get(&primary_of_notes(Era::Live));
        notes.into_iter().flatten().for_each(|&block| flip(&site.path("net/server-0/data/state"), block));
        site.sql_with(&["--server", &url(&site, 0), "--timeout", "1"], QUERIES[0]);
        site.read("said-0").contains("fetching damaged segments")
    });
    until("the liar has used up the rows that a repair may fetch", || {
        !has_liar || site.read("said-0").contains("too many other rows")
    });

    states.iter().zip(old_states).for_each(|(path, old)| fs::write(path, old).unwrap());
    (1..3).for_each(|server| site.serve(server));
    until("server 0 is repaired", || site.read("said-0").contains("repaired the state"));
    site.sql("UPDATE notes SET n = 5 WHERE name < 'né 12'").expect("committed");
    assert!(answers(&site, 0) == answers(&site, 1));
}

#[test]
fn a_repair_needs_no_peer_that_has_caught_up() {
    assert_repairs_from_restarted_peers(false);
}

/// No honest peer could serve a state sync instead, since their certified states are older than the damaged one.
#[test]
fn a_liar_that_alone_has_a_certificate_cannot_end_a_repair() {
    assert_repairs_from_restarted_peers(true);
}

/// The disk gives wrong bytes for a while. The peers are down, or as good as down if they wait for repairs of their own.
#[test]
fn a_server_that_no_peer_can_repair_tries_its_own_state_again() {
    let mut site = site();
    saved_images(&site, "net/server-0");
    site.kill([0]);
    site.serve_aloud(0);
    from_server_0(&site, "SELECT count(*) FROM troth_keys");
    site.kill(1..4);
    let (state, mut flipped) = (site.path("net/server-0/data/state"), Vec::new());
    until("server 0 meets damage", || {
        let notes = images(&site, "net/server-0").remove(&primary_of_notes(Era::Live));
        flipped.extend(notes.into_iter().flatten().inspect(|&block| flip(&state, block)));
        site.sql_with(&["--server", &url(&site, 0), "--timeout", "1"], QUERIES[0]);
        site.read("said-0").contains("fetching damaged segments")
    });
    flipped.into_iter().for_each(|block| flip(&state, block));
    until("server 0 has waited", || site.read("said-0").contains("tries its own data again"));
    (1..3).for_each(|server| site.serve(server));
    assert!(answers(&site, 0) == answers(&site, 1));
}

/// `peers` is given the addresses of the other three servers, and returns those that server 0 is to ask.
fn assert_repairs_through(peers: impl FnOnce([String; 3]) -> [String; 3]) {
    assert_repairs_after(|_| (), peers);
}

/// The same, and it runs `meanwhile` while server 0 is down.
fn assert_repairs_after(meanwhile: impl FnOnce(&mut Site), peers: impl FnOnce([String; 3]) -> [String; 3]) {
    let mut site = site();
    saved_images(&site, "net/server-0");
    site.kill([0]);
    let images = images(&site, "net/server-0");
    let notes = &images[&primary_of_notes(Era::Live)];
    flip(&site.path("net/server-0/data/state"), notes[0]);
    meanwhile(&mut site);
    let peers = peers([url(&site, 1), url(&site, 2), url(&site, 3)]);
    site.redirect_state_sync(0, [url(&site, 0)].into_iter().chain(peers));
    site.serve_aloud(0);
    until("server 0 meets the damage", || {
        site.sql_with(&["--server", &url(&site, 0), "--timeout", "1"], QUERIES[0]);
        site.read("said-0").contains("fetching damaged segments")
    });
    until("the segment is repaired", || site.read("said-0").contains("repaired the state"));
}

/// Server 0 meets the damage as it executes the update, so its saved state is from before the change.
#[test]
fn a_state_with_an_older_schema_is_repaired_with_and_without_certificates() {
    let change_the_schema = |site: &mut Site| {
        site.sql("UPDATE notes SET memo = 'again' WHERE memo LIKE '%nothing'").expect("committed");
        crate::governance::pass(site, "ALTER TABLE notes ADD size INT; CREATE TABLE more (id INT PRIMARY KEY)");
    };
    for path in ["/v1/query", "/v1/repair"] {
        assert_repairs_after(change_the_schema, |peers| peers.map(|peer| crate::relay::only_path(path, peer)));
    }
}

#[test]
fn a_state_of_an_earlier_epoch_is_repaired_with_and_without_certificates() {
    let add_a_server = |site: &mut Site| {
        site.sql("UPDATE notes SET memo = 'again' WHERE memo LIKE '%nothing'").expect("committed");
        let key = crate::following::join(site, 10);
        crate::following::enact_when_ready(site, &format!("ADD SERVER '{key}'"));
    };
    for path in ["/v1/query", "/v1/repair"] {
        // Server 0 has no peers in its own epoch, so it pulls the block that meets the damage.
        let paths = [path, "/v1/epochs", "/v1/blocks"];
        assert_repairs_after(add_a_server, |peers| peers.map(|peer| crate::relay::only_paths(paths, peer)));
    }
}

#[test]
fn a_quick_liar_cannot_win_every_page_of_a_repair() {
    assert_repairs_through(|[a, b, liar]| [slow(a), slow(b), quick_and_empty(liar, Arc::default())]);
}

#[test]
fn a_liars_long_cursors_do_not_spoil_a_repair() {
    let pieces = Arc::default();
    let honest = |url| after_the_liar(url, Arc::clone(&pieces));
    assert_repairs_through(|[a, b, liar]| [honest(a), honest(b), long_cursors(liar, Arc::clone(&pieces))]);
}

/// Every peer that server 0 can ask is a mirror that gets no more blocks.
#[test]
fn a_repair_waits_for_the_saved_height_only_if_a_damaged_segment_has_changed() {
    let mut site = site();
    let is_cut = Arc::new(AtomicBool::new(false));
    let (voter, cut) = (url(&site, 1), is_cut.clone());
    let upstream = relay(move |request| {
        (!cut.load(Relaxed) || !request.target.starts_with("/v1/blocks")).then(|| request.pass_to(&voter))?
    });
    site.mirror(40, &[upstream]);
    until("the mirror has caught up", || status(&site, 40)["ready"] == true);
    is_cut.store(true, Relaxed);
    let mirror = url(&site, 40);
    let to_mirror = [(); 4].map(|()| mirror.clone()).map(|mirror| relay(move |request| request.pass_to(&mirror)));
    site.redirect_state_sync(0, to_mirror);

    let damage_notes = |site: &mut Site| {
        // A server saves at least every 32 blocks.
        wait_for_blocks(site, 40);
        site.kill([0]);
        let images = images(site, "net/server-0");
        let notes = &images[&primary_of_notes(Era::Live)];
        notes.iter().for_each(|&block| flip(&site.path("net/server-0/data/state"), block));
        site.serve_aloud(0);
    };
    damage_notes(&mut site);
    assert!(answers(&site, 0) == answers(&site, 1));
    assert_eq!(repairs(&site.read("said-0")).len(), 1);

    site.sql("UPDATE notes SET memo = 'again' WHERE name = 'né 1500'").expect("committed");
    damage_notes(&mut site);
    until("server 0 waits for its peers", || {
        site.sql_with(&["--server", &url(&site, 0), "--timeout", "1"], QUERIES[0]);
        site.read("said-0").contains("segments have changed since")
    });
    is_cut.store(false, Relaxed);
    assert!(answers(&site, 0) == answers(&site, 1));
    let said = site.read("said-0");
    assert!(repairs(&said).len() == 1 && !said.contains("fetching a snapshot"), "{said}");
}

#[test]
fn too_many_damaged_segments_take_one_state_sync() {
    let mut site = rejoining::site();
    site.kill([0]);
    let state = site.path("net/server-0/data/state");
    // A save may have put a frame of the journal between the images, and damage to that would skip the repair.
    let file_blocks = fs::metadata(state.join(DiskStore::FILE_NAME)).unwrap().len() / BLOCK_BYTES;
    let outside_the_journal = Vec::from_iter((100..file_blocks.min(1000)).filter(|&block| {
        flip(&state, block);
        let opens = Repair::open(Arc::new(DiskStore::open(&state).unwrap()), MemoryBudget::of_cache(0)).is_ok();
        flip(&state, block);
        opens
    }));
    let blocks = || {
        Vec::from_iter(
            fs::read(state.join(DiskStore::FILE_NAME)).unwrap().chunks(BLOCK_BYTES as usize).map(blake3::hash),
        )
    };
    let before = blocks();
    site.serve_aloud(0);
    from_server_0(&site, "SELECT count(*) FROM funds");
    // The running server is held for a moment, so that no further save comes between the comparison and the damage.
    let pid = site.pid(0);
    signal(pid, Signal::STOP);
    waitpid(Pid::from_raw(pid as i32), WaitOptions::UNTRACED).unwrap();
    let now = blocks();
    let unchanged = outside_the_journal.into_iter().filter(|&block| now[block as usize] == before[block as usize]);
    unchanged.for_each(|block| flip(&state, block));
    signal(pid, Signal::CONT);
    for first in ["id > 0", "party >= 0", "fund = 7 AND kind = 'donation' AND at > 0"] {
        let sql = format!("SELECT count(*) FROM entries WHERE {first} AND memo = 'gift'");
        assert_eq!(from_server_0(&site, &sql), serde_json::json!([[120_000]]));
    }
    let said = site.read("said-0");
    assert!(said.contains("which is too many") && said.matches("installed the snapshot").count() == 1, "{said}");
    rejoining::assert_server_0_is_whole_and_votes(&site);
}

/// The keys make combs above combs, and blocks then add and remove teeth.
#[test]
fn combs_are_repaired_and_state_synced() {
    let mut site = Site::new();
    site.write("schema.sql", "CREATE TABLE t (id BIGINT PRIMARY KEY, n BIGINT)");
    site.up(&["--servers", "4", "--schema", "schema.sql"]);
    let teeth = (10..60).flat_map(|bit| (0..20).map(move |low| 1i64 << bit | low));
    let rows = Vec::from_iter((0..600).chain(teeth).map(|id| format!("({id}, {})", id % 20))).join(",");
    site.sql(&format!("INSERT INTO t VALUES {rows}")).expect("committed");
    site.sql("UPDATE t SET n = -1 WHERE n = 3").expect("committed");
    site.sql("DELETE FROM t WHERE id BETWEEN 4096 AND 70000").expect("committed");
    let everything = "SELECT * FROM t FOR SYSTEM_TIME ALL ORDER BY id, _since";
    let expected = site.rows(everything);

    wait_for_blocks(&site, 40);
    site.kill([0]);
    let table = images(&site, "net/server-0").into_iter().filter(|(trie, _)| trie.table == TableId(3));
    table.flat_map(|(_, blocks)| blocks).for_each(|block| flip(&site.path("net/server-0/data/state"), block));
    site.serve_aloud(0);
    assert_eq!(from_server_0(&site, everything), expected);
    let said = site.read("said-0");
    assert!(repairs(&said).len() == 1 && !said.contains("fetching a snapshot"), "{said}");

    site.kill([0]);
    fs::remove_dir_all(site.path("net/server-0/data")).unwrap();
    site.serve_aloud(0);
    assert_eq!(from_server_0(&site, everything), expected);
    until("server 0 votes", || status(&site, 0)["ready"] == true);
    // With server 1 gone, nothing commits unless server 0 arrives at the same roots.
    site.kill([1]);
    site.sql("UPDATE t SET n = -2 WHERE n = 4").expect("committed");
    site.sql("DELETE FROM t WHERE id < 300").expect("committed");
}
