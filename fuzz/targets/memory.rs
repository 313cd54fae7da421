//! Any bytes as what a phone stored. It may recall no header but the one that was signed.

#![no_main]

use std::sync::LazyLock;
use troth_client::{Certifier, TrustedState};
use troth_fuzz::{INSIDER, QUERIES, TEST_CHAIN, seed};
use troth_model::{Height, wire};

static CERTIFIER: LazyLock<Certifier> = LazyLock::new(|| Certifier::new(&TEST_CHAIN.network).unwrap());

fn stored() -> Vec<u8> {
    let reply = INSIDER.honest(&QUERIES[0]);
    let signed = (reply.header, reply.certificate);
    let bytes = wire::encode(&(troth_client::TrustedState::VERSION, Some(&signed), Some(TEST_CHAIN.catalogue().bytes()), None::<Vec<u8>>));
    TrustedState::decode(&bytes, &CERTIFIER).expect("this is how a phone stores it");
    bytes
}

libfuzzer_sys::fuzz_target!(init: seed("memory", [stored()]), |bytes: &[u8]| {
    if let Ok(memory) = TrustedState::decode(bytes, &CERTIFIER) {
        assert!([Height(0), TEST_CHAIN.header().height].contains(&memory.floor()));
    }
});
