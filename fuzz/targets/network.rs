//! Any text as `network.json`. One that is trusted must have the founding that its id names.

#![no_main]

use troth_fuzz::{SOLO, seed};
use troth_model::Network;
use troth_verify::Trust;

libfuzzer_sys::fuzz_target!(init: seed("network", serde_json::to_vec(&SOLO.network)), |bytes: &[u8]| {
    let Ok(network) = serde_json::from_slice::<Network>(bytes) else { return };
    if Trust::new(&network).is_ok() {
        assert_eq!((&network.founding, &network.catalogue), (&SOLO.network.founding, &SOLO.network.catalogue));
    }
    drop(Trust::new(&Network { id: network.founding.id(), ..network }));
});
