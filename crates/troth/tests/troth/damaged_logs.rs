//! Damage to a log costs only the blocks that it touches, even if no peer is left to help.

use crate::{
    following::{COUNT, pay},
    harness::Site,
    mirrors::wait_for_blocks,
    rejoining::files_in,
    restores::{shell, until_ready},
    salvage::read,
};
use rand::{RngExt, SeedableRng, rngs::StdRng};
use serde_json::json;
use std::{
    fs,
    path::{Path, PathBuf},
};

const HEADER_BYTES: usize = 4096;
const PAYMENTS: u64 = 3;

/// A killed network of one. `old` has its log, beside a state from before the payments.
fn site() -> Site {
    let mut site = Site::openhand(1);
    site.kill([0]);
    shell(&site, "mkdir old; cp -a net/server-0/data/state old");
    site.set(0, "block_interval_ms", 50);
    site.serve(0);
    // A server saves at least every 32 blocks.
    wait_for_blocks(&site, 40);
    (1..=PAYMENTS).for_each(|id| pay(&site, id));
    wait_for_blocks(&site, 2);
    site.kill([0]);
    shell(&site, "cp -a net/server-0/data/log old");
    site
}

fn flip(file: &Path, at: usize) {
    let mut bytes = fs::read(file).unwrap();
    bytes[at] ^= 1;
    fs::write(file, bytes).unwrap();
}

fn file_of(site: &Site, data: &str, kind: &str) -> PathBuf {
    files_in(&site.path(format!("{data}/log/server-0-{kind}"))).remove(0)
}

/// How many payments `disk read` finds, and whether it calls the log whole.
fn payments_in(site: &Site, data: &str) -> (u64, bool) {
    let found = read(site, data, COUNT);
    (found["rows"][0][0].as_u64().unwrap(), found["whole_log"].as_bool().unwrap())
}

#[test]
fn reading_and_rebuilding_pass_a_flipped_bit_or_say_that_blocks_are_left() {
    let (site, mut random) = (site(), StdRng::seed_from_u64(5));
    let rebuild = || {
        shell(&site, "rm -r net/server-0/data");
        let rebuilt = site.run(&["disk", "rebuild", "--from", "old", "net/server-0"]);
        assert_eq!(rebuilt.code, 0, "{}", rebuilt.stderr);
        rebuilt.stdout
    };
    let undamaged = rebuild();
    assert!(!undamaged.contains("LATER BLOCKS"), "{undamaged}");
    for kind in ["blocks-keys", "blocks-values", "certificates-keys", "certificates-values"] {
        let file = file_of(&site, "old", kind);
        // Each file has 2,000 bytes for the blocks before the payments.
        for places in [0..12, 12..HEADER_BYTES, HEADER_BYTES..HEADER_BYTES + 50, HEADER_BYTES + 50..HEADER_BYTES + 2000]
        {
            let at = random.random_range(places);
            flip(&file, at);
            let (found, rebuilt) = (payments_in(&site, "old"), rebuild());
            if kind == "blocks-values" && at >= HEADER_BYTES + 50 && found == (0, false) {
                assert!(rebuilt.contains("LATER BLOCKS"), "{rebuilt}");
            } else {
                assert_eq!((found, &rebuilt), ((PAYMENTS, true), &undamaged), "byte {at} of {kind}");
            }
            flip(&file, at);
        }
    }

    let finalizations = fs::File::options().write(true).open(file_of(&site, "old", "certificates-values"));
    finalizations.unwrap().set_len(HEADER_BYTES as u64 + 2000).unwrap();
    assert_eq!(payments_in(&site, "old"), (PAYMENTS, true));
    assert!(rebuild().contains("LATER BLOCKS"));
}

#[test]
fn a_validator_without_peers_goes_on_after_damage_below_its_saved_state() {
    let mut site = site();
    for kind in ["blocks-keys", "blocks-values", "certificates-keys", "certificates-values"] {
        flip(&file_of(&site, "net/server-0/data", kind), HEADER_BYTES + 300);
    }
    assert_eq!(payments_in(&site, "net/server-0"), (PAYMENTS, true));
    // A state sync keeps a log in this way.
    shell(&site, "mkdir kept; cp -a net/server-0/data/state kept; cp -al net/server-0/data/log kept");
    for id in PAYMENTS + 1..=PAYMENTS + 2 {
        site.serve(0);
        until_ready(&site, 0);
        pay(&site, id);
        assert_eq!(site.rows(COUNT), json!([[id]]));
        site.kill([0]);
        assert_eq!(payments_in(&site, "net/server-0"), (id, true));
        assert!(payments_in(&site, "kept").0 >= PAYMENTS);
    }
}

/// The places are those of the magic number, the version, the checksum and the padding.
#[test]
fn a_validator_without_peers_goes_on_after_a_flipped_bit_in_the_header_of_every_file() {
    let mut site = site();
    for (id, at) in (PAYMENTS + 1..).zip([3, 7, 9, HEADER_BYTES - 1]) {
        let files = files_in(&site.path("net/server-0/data/log"));
        let has_header = |file: &&PathBuf| file.metadata().unwrap().len() >= HEADER_BYTES as u64;
        files.iter().filter(has_header).for_each(|file| flip(file, at));
        site.serve_aloud(0);
        until_ready(&site, 0);
        pay(&site, id);
        assert_eq!(site.rows(COUNT), json!([[id]]));
        site.kill([0]);
    }
}
