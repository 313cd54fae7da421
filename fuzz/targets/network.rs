//! Any text as `network.json`. One that is trusted must have the founding that its id names.

#![no_main]

use troth_fuzz::{TEST_CHAIN, seed};
use troth_model::Network;
use troth_verify::TrustAnchor;

libfuzzer_sys::fuzz_target!(init: seed("network", serde_json::to_vec(&TEST_CHAIN.network)), |bytes: &[u8]| {
    let Ok(network) = serde_json::from_slice::<Network>(bytes) else { return };
    if TrustAnchor::new(&network).is_ok() {
        assert_eq!((&network.founding, &network.catalogue), (&TEST_CHAIN.network.founding, &TEST_CHAIN.network.catalogue));
    }
    drop(TrustAnchor::new(&Network { id: network.founding.id(), ..network }));
});
