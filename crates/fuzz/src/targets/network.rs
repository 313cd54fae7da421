//! Any text as `network.json`. One that is trusted must have the founding that its id names.

use crate::specimen::TEST_CHAIN;
use troth_model::Network;
use troth_verify::TrustAnchor;

pub fn seeds() -> Vec<Vec<u8>> {
    crate::inputs(serde_json::to_vec(&TEST_CHAIN.network))
}

pub fn run(bytes: &[u8]) {
    let Ok(network) = serde_json::from_slice::<Network>(bytes) else { return };
    if TrustAnchor::new(&network).is_ok() {
        assert_eq!(
            (&network.founding, &network.catalogue),
            (&TEST_CHAIN.network.founding, &TEST_CHAIN.network.catalogue)
        );
    }
    drop(TrustAnchor::new(&Network { id: network.founding.id(), ..network }));
}
