//! Any bytes as proofs of epochs. No committee is believed but those that were handed the chain.

use std::sync::LazyLock;
use troth_model::EpochProof;

use crate::specimen::{TEST_CHAIN, database};

static PROOFS: LazyLock<[EpochProof; 2]> = LazyLock::new(|| {
    let mut chain = database();
    [3, 0].map(|replaced| chain.end_epoch(replaced))
});

pub fn seeds() -> Vec<Vec<u8>> {
    assert_eq!(TEST_CHAIN.trust.follow(&*PROOFS).unwrap().epoch(), 2);
    [&PROOFS[..1], &PROOFS[1..], &PROOFS[..]].map(EpochProof::encode_all).into()
}

pub fn run(bytes: &[u8]) {
    let Ok(proofs) = EpochProof::decode_all(bytes) else { return };
    assert_eq!(EpochProof::encode_all(&proofs), bytes);
    if let Ok(trust) = TEST_CHAIN.trust.follow(&proofs) {
        assert!(PROOFS.starts_with(trust.proofs()));
        assert!(!matches!(trust.rival(&proofs, 0), Ok(Some(_))));
    }
}
