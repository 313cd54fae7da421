//! What a machine remembers of its validator's last vote, apart from the engine's journal.

use std::cmp::Ordering;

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
    /// The engine and the code around it know only of epoch 0. A machine's record has the true number, and its view includes
    /// [`crate::Epoch::views_before`].
    pub epoch: u64,
    pub view: u64,
    /// A vote to finalise the round's block, or to give the round up.
    pub is_second: bool,
}

/// Translates between the steps of one epoch's engine and those of a machine's record, which spans all epochs.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct StepOrigin {
    pub epoch: u64,
    pub views_before: u64,
}

impl StepOrigin {
    /// No engine reaches this view, and adding to it does not overflow.
    const NEVER: u64 = u64::MAX / 2;

    pub fn to_record(self, step: Step) -> Step {
        Step { epoch: self.epoch, view: self.views_before + step.view, ..step }
    }

    /// A vote in an earlier epoch comes before all of this one's, and a vote in a later epoch after them.
    pub fn to_engine(self, recorded: Step) -> Step {
        match recorded.epoch.cmp(&self.epoch) {
            Ordering::Less => Step::default(),
            Ordering::Equal => Step { epoch: 0, view: recorded.view.saturating_sub(self.views_before), ..recorded },
            Ordering::Greater => Step { epoch: 0, view: Self::NEVER, is_second: true },
        }
    }
}

#[test]
fn a_record_of_another_epoch_is_before_or_after_every_vote() {
    let origin = |epoch| StepOrigin { epoch, views_before: 100 * epoch };
    let vote = Step { epoch: 0, view: 500, is_second: false };
    let recorded = origin(2).to_record(vote);
    assert!(recorded < origin(3).to_record(Step::default()));
    assert_eq!(origin(2).to_engine(recorded), vote);
    assert_eq!(origin(3).to_engine(recorded), Step::default());
    assert!(origin(1).to_engine(recorded).view > 1 << 38);
}
