//! Records the chains that `tests/golden_chains` replays. Run it once for each release, as `golden/README.md` says.
//!
//! ```sh
//! cargo run --release -p troth-database --example record_chains golden/v5
//! ```

mod alterations;
mod conditional_writes;
mod epochs;
mod erasures;
mod hostile_keys;
mod jobs;
mod large_rows;
mod ledger;
mod limits;
mod members;
mod notices;
mod proposals;
mod reasons;
mod recorder;
#[path = "../../tests/golden_chains/recording.rs"]
mod recording;
#[path = "../../tests/golden_chains/replica.rs"]
mod replica;
mod roles;
mod scans;
mod schema_changes;
mod stores;
mod text;
mod upgrade;
mod values;
mod views;

use recorder::Recorder;
use std::{
    collections::BTreeSet,
    fs::{self, File},
    path::{Path, PathBuf},
    thread,
};
use troth_model::Reason;

type Scenario = fn() -> Recorder;

const SCENARIOS: [(&str, Scenario); 19] = [
    ("ledger", ledger::record),
    ("scans", scans::record),
    ("limits", limits::record),
    ("reasons", reasons::record),
    ("large-rows", large_rows::record),
    ("hostile-keys", hostile_keys::record),
    ("values", values::record),
    ("members", members::record),
    ("epochs", epochs::record),
    ("schema-changes", schema_changes::record),
    ("jobs", jobs::record),
    ("upgrade", upgrade::record),
    ("roles", roles::record),
    ("text", text::record),
    ("views", views::record),
    ("erasures", erasures::record),
    ("alterations", alterations::record),
    ("conditional-writes", conditional_writes::record),
    ("notices", notices::record),
];

fn main() {
    let folder = PathBuf::from(std::env::args_os().nth(1).expect("name the folder of the release"));
    let mut missing = BTreeSet::from_iter(Reason::CODES.iter().copied().filter(|code| *code != "unrecognized"));
    let chains =
        SCENARIOS.map(|(name, record)| (name, thread::spawn(record))).map(|(name, thread)| (name, thread.join()));
    for (name, chain) in chains {
        let chain = chain.expect("each scenario ends as it intends");
        let (blocks, endings) = (&chain.recording.blocks, chain.endings());
        let work: u64 = blocks.iter().flat_map(|block| block.outcome.work.values()).sum();
        println!("{name}: {} blocks, {work} work units, {endings:?}", blocks.len());
        missing.retain(|code| !endings.contains_key(code));
        write(&folder.join("chains"), name, &borsh::to_vec(&chain.recording).unwrap());
        if let Some(height) = chain.stored_height {
            write(&folder.join("stores"), name, &stores::at_height(&chain.recording, height));
        }
    }
    assert!(missing.is_empty(), "no transaction ends with any of {missing:?}");
}

fn write(folder: &Path, name: &str, bytes: &[u8]) {
    fs::create_dir_all(folder).unwrap();
    let file = File::create_new(folder.join(name).with_extension("zst"));
    zstd::stream::copy_encode(bytes, file.expect("a released file must never be recorded again"), 15).unwrap();
}
