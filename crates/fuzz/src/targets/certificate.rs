//! Any bytes as the start of a reply. No header is certified but the one that was signed.

use crate::specimen::{QUERIES, TEST_CHAIN};
use troth_model::Reply;

pub fn seeds() -> Vec<Vec<u8>> {
    crate::inputs(TEST_CHAIN.reply(&QUERIES[3]))
}

pub fn run(bytes: &[u8]) {
    let Ok(reply) = Reply::decode(bytes) else { return };
    if let Ok(certified) = TEST_CHAIN.trust.certify(reply.header, reply.certificate) {
        assert_eq!(
            (certified.header(), certified.signers()),
            (TEST_CHAIN.header(), &troth_testkit::TestChain::QUORUM[..])
        );
    }
}
