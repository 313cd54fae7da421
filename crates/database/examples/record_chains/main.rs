//! Records the chains that `tests/golden_chains` replays. Run it once for each release, as `golden/README.md` says.
//!
//! ```sh
//! cargo run --release -p troth-database --example record_chains golden/v2/chains
//! ```

mod hostile_keys;
mod large_rows;
mod ledger;
mod limits;
mod reasons;
mod recorder;
#[path = "../../tests/golden_chains/recording.rs"]
mod recording;
#[path = "../../tests/golden_chains/replica.rs"]
mod replica;
mod scans;

use recorder::Recorder;
use std::{fs, path::PathBuf, thread};

type Scenario = fn() -> Recorder;

const SCENARIOS: [(&str, Scenario); 6] = [
    ("ledger", ledger::record),
    ("scans", scans::record),
    ("limits", limits::record),
    ("reasons", reasons::record),
    ("large-rows", large_rows::record),
    ("hostile-keys", hostile_keys::record),
];

fn main() {
    let folder = PathBuf::from(std::env::args_os().nth(1).expect("name the folder to write the chains to"));
    fs::create_dir_all(&folder).unwrap();
    thread::scope(|scope| {
        for (name, record) in SCENARIOS {
            let path = folder.join(name).with_extension("zst");
            assert!(!path.exists(), "{} exists, and a released chain must never be recorded again", path.display());
            scope.spawn(move || record().write(&path));
        }
    });
}
