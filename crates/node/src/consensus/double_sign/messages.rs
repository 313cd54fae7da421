//! What validators tell each other on the channel for [rejoining](super::rejoin).

use commonware_codec::{Decode, DecodeExt, Encode};
use commonware_cryptography::certificate::Verifier;
use commonware_runtime::IoBuf;
use troth_model::wire;

use super::{
    incarnations::Incarnation,
    restart_rule::Standing,
    vote_tracker::{LastVotes, Nullify},
};
use crate::{consensus::Scheme, veto::VetoRecord};

const QUESTION: u8 = 0;
/// Its flag says whether the sender is trusted and votes.
const ANSWER: u8 = 1;
const SECOND: u8 = 2;
const INCARNATION: u8 = 3;
const REMINDER: u8 = 4;
const RENEWAL: u8 = 5;
const GRANT: u8 = 6;
const WHOLE_ANSWER: u8 = 7;
const PROMISE: u8 = 8;
/// Releases up to 0.2.1 ignore this tag.
const VETO: u8 = 120;

/// On the wire each is a number and a tag, and then the rest.
pub enum Message {
    /// A number that the asker drew as it started.
    Question(u64),
    /// That number, the sender's last votes, its standing, and the asker's highest incarnation that it has saved.
    Answer(u64, Box<LastVotes>, Standing, Option<Incarnation>),
    /// The sender will never vote to finalize this view. It abstains, so it is not trusted. See [`super::recovery_votes`].
    Promise(u64, Standing),
    /// Its number is 0.
    Second(Nullify),
    /// See [`super::incarnations`]. Its number is 0.
    Incarnation(Incarnation),
    /// The highest incarnation of the sender's that it knows of, and the highest of the recipient's that it has saved. Its number is 0.
    Reminder(Option<Incarnation>, Option<Incarnation>),
    /// Asks for a grant with this nonce. See [`super::lease`].
    Renewal(u64),
    /// The sender's newest certified view, the nonce if it was asked, and the recipient's highest incarnation that it has saved.
    Grant(u64, Option<u64>, Option<Incarnation>),
    /// See [`crate::veto`]. It goes before each answer. Its number is 0.
    Veto(Box<VetoRecord>),
}

impl Message {
    pub fn encode(self) -> IoBuf {
        let bytes = match self {
            Self::Question(start) => (start, QUESTION).encode(),
            Self::Answer(start, last_votes, standing, held) => {
                let tag = if standing == Standing::Whole { WHOLE_ANSWER } else { ANSWER };
                (start, tag, *last_votes, standing == Standing::Trusted, held).encode()
            }
            Self::Promise(view, standing) => (view, PROMISE, standing >= Standing::Whole).encode(),
            Self::Second(vote) => (0u64, SECOND, vote).encode(),
            Self::Incarnation(incarnation) => (0u64, INCARNATION, incarnation).encode(),
            Self::Reminder(own, held) => (0u64, REMINDER, own, held).encode(),
            Self::Renewal(nonce) => (nonce, RENEWAL).encode(),
            Self::Grant(view, nonce, held) => (view, GRANT, nonce, held).encode(),
            Self::Veto(record) => wire::encode(&(0u64, VETO, record)).into(),
        };
        bytes.into()
    }

    pub fn decode(bytes: IoBuf, scheme: &Scheme) -> Option<Self> {
        const PREFIX_BYTES: usize = size_of::<u64>() + 1;
        let (number, tag) = <(u64, u8)>::decode(bytes.as_ref().get(..PREFIX_BYTES)?.to_vec()).ok()?;
        let (rest, limit, incarnation) = (bytes.slice(PREFIX_BYTES..), scheme.certificate_codec_config(), ((), ()));
        Some(match tag {
            QUESTION if rest.is_empty() => Self::Question(number),
            ANSWER | WHOLE_ANSWER => {
                let config = ((limit, limit, limit, ()), (), incarnation);
                let (last_votes, is_trusted, held) =
                    <(LastVotes, bool, Option<Incarnation>)>::decode_cfg(rest, &config).ok()?;
                let standing = if is_trusted { Standing::Trusted } else { Standing::of_disk(tag == WHOLE_ANSWER) };
                Self::Answer(number, Box::new(last_votes), standing, held)
            }
            PROMISE => Self::Promise(number, Standing::of_disk(bool::decode(rest).ok()?)),
            SECOND => Self::Second(Nullify::decode(rest).ok()?),
            INCARNATION => Self::Incarnation(Incarnation::decode_cfg(rest, &incarnation).ok()?),
            REMINDER => {
                let (own, held) =
                    <(Option<Incarnation>, Option<Incarnation>)>::decode_cfg(rest, &(incarnation, incarnation)).ok()?;
                Self::Reminder(own, held)
            }
            RENEWAL if rest.is_empty() => Self::Renewal(number),
            GRANT => {
                let (nonce, held) = <(Option<u64>, Option<Incarnation>)>::decode_cfg(rest, &((), incarnation)).ok()?;
                Self::Grant(number, nonce, held)
            }
            VETO => Self::Veto(VetoRecord::decode(rest.as_ref()).ok()?.into()),
            _ => return None,
        })
    }
}
