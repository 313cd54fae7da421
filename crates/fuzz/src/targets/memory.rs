//! Any bytes as what a phone stored. It may recall no header but the one that was signed.

use crate::specimen::{QUERIES, TEST_CHAIN};
use std::sync::LazyLock;
use troth_client::{SignatureCache, TrustedState};
use troth_model::Height;
use troth_testkit::TestClient;

static SIGNATURE_CACHE: LazyLock<SignatureCache> = LazyLock::new(|| SignatureCache::new(&TEST_CHAIN.network).unwrap());

fn stored() -> Vec<u8> {
    let mut client = TestClient::new(&TEST_CHAIN, 12, Default::default());
    client.ask_of(QUERIES[0].clone(), &TEST_CHAIN).unwrap();
    client.stored()
}

pub fn seeds() -> Vec<Vec<u8>> {
    crate::inputs([stored()])
}

pub fn run(bytes: &[u8]) {
    if let Ok(memory) = TrustedState::decode(bytes, &SIGNATURE_CACHE) {
        assert!([Height(0), TEST_CHAIN.header().height].contains(&memory.floor()));
    }
}
