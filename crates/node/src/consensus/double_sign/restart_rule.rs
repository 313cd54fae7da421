//! Whose word a validator needs, if it may have forgotten votes.
//!
//! It asks two things of its peers: how far the chain has come, and that a view from which it abstains will never be final.
//! Either is settled by the word of one honest validator that has forgotten nothing, from each quorum that there could be.
//! Three kinds of group are sure to have those:
//!
//! - 2f + 1 trusted peers. f + 1 of them are honest, and a quorum leaves out only f.
//! - All the validators, as long as those that lie or have lost votes are fewer than a quorum. Nobody can check that for
//!   disks that went back unnoticed. For the others it holds if 2f + 1 disks are whole, so that is required too.
//! - A smaller group of whole disks, as long as those that lie or have lost votes are within the bound of the members' list of
//!   witnesses. It counts only once those have [released](crate::release) the validator.
//!
//! No time that passes makes a smaller group enough. `docs/consensus.md` says why.

use commonware_utils::Participant;
use std::collections::BTreeMap;

use crate::{Status, Wait, release::Release};

/// What a validator says of its own memory, from the least to the most.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Standing {
    /// Its record is missing or in doubt, or its journal does not match that.
    Restored,
    /// Its record is genuine and its journal matches, but both may be from a snapshot.
    Whole,
    /// It is not suspect, and it votes.
    Trusted,
}

/// The peers that have given their word.
pub type Standings = BTreeMap<Participant, Standing>;

#[derive(Clone, Copy)]
pub struct RestartRule {
    me: u16,
    validators: usize,
    pub faults: usize,
    /// Among this many validators, f + 1 are honest.
    pub needed: usize,
    /// So many whole disks are enough too, if the witnesses have released this validator.
    whole_disks_enough: Option<usize>,
}

impl Standing {
    /// Of this validator, while it abstains.
    pub fn of_abstainer(status: &Status) -> Self {
        Self::of_disk(status.restore().is_none())
    }

    pub fn of_disk(is_whole: bool) -> Self {
        if is_whole { Self::Whole } else { Self::Restored }
    }
}

impl RestartRule {
    /// Up to `faults` may lie, unless an operator has said that fewer do.
    pub fn new(me: u16, validators: usize, faults: usize, liars_max: Option<usize>) -> Self {
        Self {
            me,
            validators,
            faults,
            needed: faults + 1 + liars_max.unwrap_or(faults).min(faults),
            whole_disks_enough: None,
        }
    }

    pub fn with(self, release: Option<Release>) -> Self {
        Self { whole_disks_enough: release.and_then(Release::granted), ..self }
    }

    /// Returns `None` if the word of `peers` is enough.
    pub fn wait(self, own: Standing, peers: &Standings) -> Option<Wait> {
        let wait = self.shortfall(own, peers);
        let is_enough = wait.trusted >= self.needed
            || wait.absent.is_empty() && !wait.needs_operators
            || self.whole_disks_enough.is_some_and(|enough| whole_disks(own, peers) >= enough);
        (!is_enough).then_some(wait)
    }

    /// How far `peers` are from the first two kinds of group.
    pub fn shortfall(self, own: Standing, peers: &Standings) -> Wait {
        let trusted = peers.values().filter(|&&standing| standing == Standing::Trusted).count();
        let is_absent = |&number: &u16| number != self.me && !peers.contains_key(&Participant::new(number.into()));
        let absent = Vec::from_iter((0..).take(self.validators).filter(is_absent));
        let needs_operators = whole_disks(own, peers) + absent.len() < self.needed;
        Wait { absent, trusted, trusted_needed: self.needed, needs_operators, possible_holders: Vec::new() }
    }
}

fn whole_disks(own: Standing, peers: &Standings) -> usize {
    peers.values().chain([&own]).filter(|&&standing| standing >= Standing::Whole).count()
}

#[cfg(test)]
mod tests {
    use super::{Standing::*, *};

    /// Validator 0 hears so many trusted, whole and restored peers.
    fn wait(validators: usize, own: Standing, [trusted, whole, restored]: [usize; 3]) -> Option<Wait> {
        let standings = [vec![Trusted; trusted], vec![Whole; whole], vec![Restored; restored]].concat();
        let rule = RestartRule::new(0, validators, (validators - 1) / 3, None);
        rule.wait(own, &(1..).map(Participant::new).zip(standings).collect())
    }

    #[test]
    fn seven_trusted_peers_of_eleven_are_enough_and_six_are_not() {
        assert_eq!(wait(12, Restored, [7, 0, 0]), None);
        let expected =
            Wait { absent: vec![11], trusted: 6, trusted_needed: 7, needs_operators: false, possible_holders: vec![] };
        assert_eq!(wait(12, Whole, [6, 4, 0]), Some(expected));
    }

    #[test]
    fn all_peers_are_enough_only_with_seven_whole_disks() {
        assert_eq!(wait(12, Whole, [1, 5, 5]), None);
        assert!(wait(12, Restored, [1, 5, 5]).unwrap().needs_operators);
        assert!(!wait(12, Restored, [1, 5, 4]).unwrap().needs_operators);
    }

    #[test]
    fn a_release_makes_nine_whole_disks_enough_and_counts_no_restored_one() {
        let release = Release { whole_disks_needed: 9, agreeing: 2, agreeing_needed: 2, is_due: true };
        let is_enough = |release, own, standings: &[Standing]| {
            let peers = (1..).map(Participant::new).zip(standings.iter().copied()).collect();
            RestartRule::new(0, 12, 3, None).with(Some(release)).wait(own, &peers).is_none()
        };
        assert!(is_enough(release, Whole, &[Whole; 8]) && is_enough(release, Restored, &[Whole; 9]));
        assert!(!is_enough(release, Restored, &[Whole; 8]));
        assert!(!is_enough(release, Whole, &[&[Whole; 7][..], &[Restored; 3]].concat()));
        assert!(!is_enough(Release { agreeing: 1, ..release }, Whole, &[Whole; 10]));
    }

    #[test]
    fn a_validator_without_peers_goes_by_its_own_disk() {
        assert_eq!(wait(1, Whole, [0; 3]), None);
        assert!(wait(1, Restored, [0; 3]).unwrap().needs_operators);
    }
}
