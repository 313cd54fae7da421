//! Why something was not believed.

use troth_model::{CatalogueError, Hash, Height, Malformed, MessageError, OtherVersion, Restart, UnknownRules};

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Rejection {
    #[error("the network file is damaged: {0}; get a new copy from someone you trust")]
    BadNetwork(&'static str),

    /// Not a lie: the server may run another release.
    #[error("the reply is in {0}")]
    OtherVersion(OtherVersion),
    /// Not a lie either. The catalogue is the one that the founding or a certified header commits to, but it does not decode.
    #[error("the network's catalogue is in an unknown format, so this program may need an update")]
    UnknownCatalogue,

    #[error(transparent)]
    Malformed(#[from] Malformed),

    #[error("the header is of another network, {0}")]
    OtherNetwork(Hash),
    #[error("the header is of epoch {0}, and no proof leads to that epoch")]
    OtherEpoch(u64),
    #[error("the proof that epoch {0} has ended does not name a sound committee for the next")]
    BadEpochProof(u64),
    #[error("the header lies outside its epoch {0}, so its signers had no right to sign it")]
    OutsideEpoch(u64),
    /// Not a lie. The anchor knows of epochs that the restart gave up, so its signers may be retired ones.
    #[error("{0}")]
    Restarted(Restart),
    /// Not a lie either: the server may have missed that restart.
    #[error("it is of a history that was given up, since {0}")]
    Abandoned(Restart),
    #[error("the certificate is for another header")]
    OtherHeader,
    #[error("the certificate has {got} signers, and a quorum is {quorum}")]
    TooFewSigners { got: usize, quorum: usize },
    #[error("server {0} did not sign the certificate that names it")]
    BadSignature(usize),

    #[error("the reply has no time reading, though the request carried a nonce")]
    NoReading,
    /// Not a lie: an epoch may end while a reply is on its way.
    #[error("the time reading is of epoch {got}, and the newest that is known is {newest}")]
    ReadingOfOtherEpoch { got: u64, newest: u64 },
    #[error("the time reading is not stamped by exactly {needed} different servers")]
    TooFewStamps { needed: usize },
    #[error("the stamps of the time reading disagree about the time")]
    StampsDisagree,
    #[error("server {0} did not stamp the nonce that was sent, so the reply may be of any age")]
    BadStamp(u16),
    #[error("the header is dated too early, or the time reading has too few stamps, for a strictly current read")]
    NotStrict,
    #[error("the two headers may well be in one history")]
    NoFork,

    #[error("the catalogue is not the one that the signed header commits to")]
    WrongCatalogue,
    #[error("the rows are not those that the signed header commits to")]
    WrongRoot,
    #[error("the proof is from an index that is unfinished or dropped, and so may lack rows")]
    IndexNotReady,
    #[error("the proof is from a partial index, which may lack rows that the query asks for")]
    OutsidePartialIndex,
    #[error("the proof is from a materialized view that cannot stand for the query")]
    UnfitView,
    #[error("the counts in the proof do not settle a percentile")]
    UnsettledPercentile,
    #[error("the proof splits an OR, but does not prove each side of it once")]
    BadSplit,
    #[error("the proof hides {hidden} row(s) that may belong in the answer")]
    Incomplete { hidden: u64 },
    #[error("the page stops after {got} of {limit} rows, without proving that there are no more")]
    ShortPage { got: usize, limit: u64 },
    #[error("the page ends no further on than the one before")]
    NoProgress,

    /// Not a lie: the server may be behind, or the query may ask about the future.
    #[error("the query asks about a moment that height {0} has not reached")]
    NotYet(Height),
    /// Not a lie either.
    #[error("the query asks about a time before the network was founded")]
    BeforeFounding,
    /// Nobody lied, and nothing is damaged: the founding or a certified header commits to rules that are newer than this client.
    #[error(transparent)]
    UnknownRules(UnknownRules),
}

impl Rejection {
    /// For a catalogue that the founding or a certified header commits to, and that therefore is not damaged.
    pub(crate) fn of_proven_catalogue(error: CatalogueError) -> Self {
        match error {
            CatalogueError::Malformed(_) => Self::UnknownCatalogue,
            CatalogueError::UnknownRules(rules) => Self::UnknownRules(rules),
        }
    }
}

impl From<CatalogueError> for Rejection {
    fn from(error: CatalogueError) -> Self {
        match error {
            CatalogueError::Malformed(what) => Self::Malformed(what),
            CatalogueError::UnknownRules(rules) => Self::UnknownRules(rules),
        }
    }
}

impl From<MessageError> for Rejection {
    fn from(error: MessageError) -> Self {
        match error {
            MessageError::Malformed(malformed) => Self::Malformed(malformed),
            MessageError::OtherVersion(version) => Self::OtherVersion(version),
        }
    }
}
