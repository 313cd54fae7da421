//! What a machine remembers of its validator's last vote, apart from the engine's journal.

/// What a machine knows at its start of the votes that have left it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum VoteRecord {
    /// It has sent no later vote than this.
    Last(Step),
    /// It has no record. Its folder is a copy of one that had never run, or the record is lost.
    #[default]
    Missing,
    /// Its record may be an old one.
    Doubtful,
}

/// Where a signature comes among one server's. A disk can be from between the two votes of one round.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Step {
    pub view: u64,
    /// A vote to finalise the round's block, or to give the round up.
    pub is_second: bool,
}
