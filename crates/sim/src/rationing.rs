//! Reads which block a fetch is about, so that a story can ration old blocks by their heights.

use commonware_codec::DecodeExt;
use commonware_consensus::marshal::resolver::handler::Key;
use commonware_cryptography::blake3::Digest;
use troth_model::{Height, wire};
use troth_node::Head;

const ID_BYTES: usize = 8;
const REQUEST_TAG: u8 = 0;

/// A fetch by height shows it in the request, and a fetch by digest in the reply.
pub fn height_fetched(message: &[u8]) -> Option<Height> {
    let (&tag, body) = message.get(ID_BYTES..)?.split_first()?;
    if tag == REQUEST_TAG {
        let Key::<Digest>::Finalized { height } = Key::decode(body.to_vec()).ok()? else { return None };
        return Some(Height(height.get()));
    }
    let length_bytes = 1 + body.iter().position(|byte| byte & 0x80 == 0)?;
    Some(Head::decode(wire::Reader(&body[length_bytes..]).bytes().ok()?)?.height)
}
