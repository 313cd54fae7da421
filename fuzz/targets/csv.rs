//! Any file for `--load`.

#![no_main]

use std::{
    fs,
    sync::{Arc, LazyLock},
};
use tempfile::TempDir;
use troth_cli::{Interrupt, cluster::load::{self, Load, Options}};
use troth_database::StateBuilder;
use troth_fuzz::{TEST_CHAIN, seed};
use troth_trie::MemoryStore;

const SEEDS: [&str; 2] = [
    "id,fund,amount,at,memo\n1,7,-5,2026-03-01,\"a, \"\"b\"\"\nc\"\r\n\n2,,\"\",2026-03-01T01:00:00+01:00,\n3,1,1,0,é\n",
    "ID, logo ,name\n1,\\x00ff,\"\"\n2,,b",
];

static DIR: LazyLock<TempDir> = LazyLock::new(|| TempDir::new().unwrap());
static INTERRUPT: LazyLock<Interrupt> = LazyLock::new(|| Interrupt::watch().unwrap());

libfuzzer_sys::fuzz_target!(init: seed("csv", SEEDS), |bytes: &[u8]| {
    let file = DIR.path().join("rows.csv");
    fs::write(&file, bytes).unwrap();
    let mut genesis = StateBuilder::new(Arc::new(MemoryStore::default()), TEST_CHAIN.catalogue().clone(), DIR.path()).unwrap();
    for table in ["entries", "funds"] {
        let loads: [Load; 1] = [format!("{table}={}", file.display()).parse().unwrap()];
        let options = Options { unix_seconds: bytes.len() % 2 == 0, ..Options::default() };
        if load::open(&loads, &[], &options, TEST_CHAIN.catalogue()).unwrap().remove(0).pour(&mut genesis, &indicatif::ProgressBar::hidden(), &INTERRUPT).is_ok() {
            return drop(genesis.finish());
        }
    }
});
