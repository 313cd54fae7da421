//! Any bytes as the start of a reply. No header is certified but the one that was signed.

#![no_main]

use troth_fuzz::{QUERIES, TEST_CHAIN, seed};
use troth_model::Reply;

libfuzzer_sys::fuzz_target!(init: seed("certificate", TEST_CHAIN.reply(&QUERIES[3])), |bytes: &[u8]| {
    let Ok(reply) = Reply::decode(bytes) else { return };
    if let Ok(certified) = TEST_CHAIN.trust.certify(reply.header, reply.certificate) {
        assert_eq!((certified.header(), certified.signers()), (TEST_CHAIN.header(), &troth_testkit::TestChain::QUORUM[..]));
    }
});
