//! A *split reply* has its time reading at the end, so that its proofs can be on their way while the stamps cross between sites.
//!
//! It is only a way of sending. The client joins the parts into the bytes of an ordinary [`Reply`] before it judges anything.

use super::{HAS_READING, Reply};

/// No version of the wire has this number.
const MARK: u8 = 0;

/// A split reply ended without its reading, since the server could not get one.
#[derive(Debug, PartialEq, Eq)]
pub struct NoReading;

impl Reply<'_> {
    /// A request allows a split reply by naming this in its `Accept` header, which needs no preflight in a browser.
    pub const SPLIT_MEDIA_TYPE: &'static str = "application/x-troth-split";

    /// The first part, made of the bytes of a reply that has no reading. The second is the reading's encoding, or nothing.
    pub fn first_part(reply: &[u8]) -> Vec<u8> {
        [&[MARK][..], &(reply.len() as u32).to_le_bytes(), reply].concat()
    }

    /// Returns the ordinary reply that `body` stands for, or `None` if it is not a split reply.
    pub fn join(body: &[u8]) -> Option<Result<Vec<u8>, NoReading>> {
        let [MARK, a, b, c, d, rest @ ..] = body else { return None };
        let (reply, reading) = rest.split_at_checked(u32::from_le_bytes([*a, *b, *c, *d]) as usize)?;
        let [version, parts, rest @ ..] = reply else { return None };
        Some(if reading.is_empty() {
            Err(NoReading)
        } else {
            Ok([&[*version, parts | HAS_READING], reading, rest].concat())
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Nonce, TimeReading, WIRE_VERSION, wire};

    #[test]
    fn the_parts_join_into_the_usual_bytes_and_no_part_of_the_first_does() {
        let reading = TimeReading::new(0, &Nonce::batch([Nonce([7; 32])]), 0, Vec::new());
        let mut reply = vec![WIRE_VERSION, 0, 1, 2, 3];
        Reply::add_epochs(&mut reply, b"epochs");
        let first = Reply::first_part(&reply);
        assert_eq!(Reply::join(&reply), None);
        assert_eq!(Reply::join(&first), Some(Err(NoReading)));
        assert!((0..first.len()).all(|length| Reply::join(&first[..length]).is_none()));

        Reply::add_reading(&mut reply, &reading);
        assert_eq!(Reply::join(&[first, wire::encode(&reading)].concat()), Some(Ok(reply)));
    }
}
