//! Replays the chains that released versions recorded, and requires the same headers and the same work.
//!
//! A server executes its last blocks again when it starts, and may have been upgraded in between. So if one of these
//! tests fails, the change would fork a running network. Put the change under a new version of the rules, and never
//! record a released chain again. `golden/README.md` says what the chains hold.

mod recording;
mod replica;

use recording::{RecordedBlock, Recording};
use replica::{PAGING_SERVER_BYTES, Replica};
use std::{fs::File, path::Path, sync::Arc};
use troth_database::{Database, Executed, MemoryBudget, Repair};
use troth_trie::{MemoryStore, Store};

macro_rules! replay_tests {
    ($($name:ident: $file:literal,)*) => {$(
        mod $name {
            #[test]
            fn replays_on_a_large_server() {
                super::replay($file, super::LARGE_SERVER);
            }

            #[test]
            fn replays_on_a_small_server_that_keeps_crashing() {
                super::replay($file, super::SMALL_SERVER);
            }

            #[test]
            fn replays_on_a_server_that_keeps_its_interiors_on_the_disk() {
                super::replay($file, super::PAGING_SERVER);
            }
        }
    )*};
}

replay_tests! {
    v1_ledger: "v1/chains/ledger.zst",
    v1_scans: "v1/chains/scans.zst",
    v1_limits: "v1/chains/limits.zst",
    v1_reasons: "v1/chains/reasons.zst",
    v1_large_rows: "v1/chains/large-rows.zst",
    v1_hostile_keys: "v1/chains/hostile-keys.zst",
    v2_ledger: "v2/chains/ledger.zst",
    v2_scans: "v2/chains/scans.zst",
    v2_limits: "v2/chains/limits.zst",
    v2_reasons: "v2/chains/reasons.zst",
    v2_large_rows: "v2/chains/large-rows.zst",
    v2_hostile_keys: "v2/chains/hostile-keys.zst",
    v2_values: "v2/chains/values.zst",
    v2_members: "v2/chains/members.zst",
    v2_epochs: "v2/chains/epochs.zst",
    v2_schema_changes: "v2/chains/schema-changes.zst",
    v2_jobs: "v2/chains/jobs.zst",
    v2_upgrade: "v2/chains/upgrade.zst",
    v3_ledger: "v3/chains/ledger.zst",
    v3_scans: "v3/chains/scans.zst",
    v3_limits: "v3/chains/limits.zst",
    v3_reasons: "v3/chains/reasons.zst",
    v3_large_rows: "v3/chains/large-rows.zst",
    v3_hostile_keys: "v3/chains/hostile-keys.zst",
    v3_values: "v3/chains/values.zst",
    v3_members: "v3/chains/members.zst",
    v3_epochs: "v3/chains/epochs.zst",
    v3_schema_changes: "v3/chains/schema-changes.zst",
    v3_jobs: "v3/chains/jobs.zst",
    v3_upgrade: "v3/chains/upgrade.zst",
    v3_roles: "v3/chains/roles.zst",
    v3_text: "v3/chains/text.zst",
    v4_ledger: "v4/chains/ledger.zst",
    v4_scans: "v4/chains/scans.zst",
    v4_limits: "v4/chains/limits.zst",
    v4_reasons: "v4/chains/reasons.zst",
    v4_large_rows: "v4/chains/large-rows.zst",
    v4_hostile_keys: "v4/chains/hostile-keys.zst",
    v4_values: "v4/chains/values.zst",
    v4_members: "v4/chains/members.zst",
    v4_epochs: "v4/chains/epochs.zst",
    v4_schema_changes: "v4/chains/schema-changes.zst",
    v4_jobs: "v4/chains/jobs.zst",
    v4_upgrade: "v4/chains/upgrade.zst",
    v4_roles: "v4/chains/roles.zst",
    v4_text: "v4/chains/text.zst",
    v4_views: "v4/chains/views.zst",
    v4_erasures: "v4/chains/erasures.zst",
    v4_alterations: "v4/chains/alterations.zst",
    v4_conditional_writes: "v4/chains/conditional-writes.zst",
    v4_notices: "v4/chains/notices.zst",
}

#[test]
fn v2_stores_open_whole_and_their_chains_go_on() {
    assert_stores_open_whole("v2", &["jobs", "upgrade"]);
}

#[test]
fn v3_stores_open_whole_and_their_chains_go_on() {
    assert_stores_open_whole("v3", &["jobs", "upgrade"]);
}

#[test]
fn v4_stores_open_whole_and_their_chains_go_on() {
    assert_stores_open_whole("v4", &["jobs", "upgrade", "views", "erasures"]);
}

fn assert_stores_open_whole(release: &str, chains: &[&str]) {
    for name in chains {
        let store = Arc::new(MemoryStore::default());
        store.write(0, &read(&format!("{release}/stores/{name}.zst"))).unwrap();
        store.sync().unwrap();
        assert!(Repair::open(store.clone(), LARGE_SERVER.budget()).unwrap().scrub().unwrap().is_empty(), "{name}");
        let file = format!("{release}/chains/{name}.zst");
        let recording = borsh::from_slice(&read(&file)).unwrap();
        replay_rest(&file, &recording, &LARGE_SERVER, reopen(&recording, &store, &LARGE_SERVER), &store);
    }
}

/// What differs between servers, and must not affect any result.
struct Server {
    threads: usize,
    cache_bytes: u64,
    parks_tails: bool,
    pages_interiors: bool,
    blocks_between_saves: u64,
    blocks_between_crashes: u64,
}

const LARGE_SERVER: Server = Server {
    threads: 4,
    cache_bytes: 256 << 20,
    parks_tails: false,
    pages_interiors: false,
    blocks_between_saves: 50,
    blocks_between_crashes: u64::MAX,
};
const SMALL_SERVER: Server = Server {
    threads: 1,
    cache_bytes: 1 << 20,
    parks_tails: true,
    pages_interiors: false,
    blocks_between_saves: 3,
    blocks_between_crashes: 13,
};
const PAGING_SERVER: Server = Server { threads: 2, pages_interiors: true, blocks_between_saves: 2, ..SMALL_SERVER };

impl Server {
    fn budget(&self) -> MemoryBudget {
        let server_bytes = if self.pages_interiors { PAGING_SERVER_BYTES } else { u64::MAX };
        MemoryBudget { cache_bytes: self.cache_bytes, server_bytes, lent_bytes: 0 }
    }
}

fn read(file: &str) -> Vec<u8> {
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../golden").join(file);
    zstd::decode_all(File::open(path).unwrap()).unwrap()
}

fn replay(file: &str, server: Server) {
    let recording: Recording = borsh::from_slice(&read(file)).unwrap();
    let store = Arc::new(MemoryStore::default());
    let replica = Replica::create(&recording.first_state, recording.epochs.clone(), store.clone(), server.budget());
    assert_eq!(replica.header.network, recording.network, "{file}: the same rows make a different first state");
    replay_rest(file, &recording, &server, replica, &store);
}

fn reopen(recording: &Recording, store: &Arc<MemoryStore>, server: &Server) -> Replica {
    let (database, state) = Database::open(store.clone(), server.budget()).unwrap();
    Replica { header: database.header().unwrap(), database, state, epochs: recording.epochs.clone() }
}

/// Replays the blocks after the replica's height.
fn replay_rest(file: &str, recording: &Recording, server: &Server, mut replica: Replica, store: &Arc<MemoryStore>) {
    let threads = rayon::ThreadPoolBuilder::new().num_threads(server.threads).build().unwrap();
    let mut next_crash = server.blocks_between_crashes;
    while let Some(recorded) = recording.blocks.get(replica.header.height.0 as usize) {
        let block = &recorded.block;
        let height = replica.header.height.next().0;
        let executed = threads.install(|| replica.execute(block, block.transactions.len()));
        let outcome = replica.outcome(block, &executed);
        assert!(
            outcome == recorded.outcome,
            "{file} forks at block {height}, {}\nThe recorded block: {:.1000}\nThe replayed block: {:.1000}",
            first_difference(&replica, recorded, &executed),
            format!("{:?}", recorded.outcome),
            format!("{outcome:?}"),
        );
        replica.finalize(block, executed.state);

        if height.is_multiple_of(server.blocks_between_saves) {
            if server.parks_tails {
                replica.database.limit_resident_bytes(0);
            }
            if server.pages_interiors {
                replica.database.limit_interior_bytes(0);
            }
            replica.database.save().unwrap();
        }
        // A crash takes the replica back to its last save, so the loop executes the blocks since then again.
        if height == next_crash {
            next_crash += server.blocks_between_crashes;
            drop(replica);
            replica = reopen(recording, store, server);
        }
    }
}

/// Executes ever longer prefixes of a block that came out differently, and describes the first that differs.
fn first_difference(replica: &Replica, recorded: &RecordedBlock, executed: &Executed) -> String {
    let block = &recorded.block;
    let mut agreed_transactions = 0;
    let mut agreed_work = 0;
    for expected in &recorded.prefixes {
        let found = replica.prefix(block, expected.transactions);
        if found == *expected {
            agreed_transactions = expected.transactions;
            agreed_work = expected.work;
            continue;
        }
        let Some(last) = expected.transactions.checked_sub(1) else { return "before its first transaction.".into() };
        let place = if agreed_transactions == last {
            format!("transaction {last}")
        } else {
            format!("transactions {agreed_transactions} to {last}")
        };
        return format!(
            "{place}.\nThe work was {} and is now {}. The state root {}.\n\
             Transaction {last} ended as `{}` and now ends as `{}`: {:.1000}",
            expected.work - agreed_work,
            found.work.saturating_sub(agreed_work),
            if found.start_of_root == expected.start_of_root { "is the same" } else { "differs" },
            recorded.endings[last],
            replica.ending(block, last, &executed.state),
            format!("{:?}", replica.decode(&block.transactions[last]).transaction()),
        );
    }
    "although each transaction has the same work and effect.".into()
}
