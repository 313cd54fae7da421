//! Witnesses' veto of a rollback, as a state machine without I/O.
//!
//! Validators whose disks have all gone back see just what a power cut would show them. Someone outside them can tell the two
//! apart, by showing the certificate of a block that they lack. Nobody can forge that, so a *witness* needs no key and no trust.
//!
//! A validator that has just started does not vote while it holds such [`Evidence`]. The veto ends once it, or a peer that it
//! hears, has a final block of that view or a later one. So a validator that is merely behind waits only for its peers' answers.
//!
//! A history that was given up has genuine certificates too. Dates rise with height within one history, so a header that is
//! dated before the validator's newest block is no evidence. Neither is one from before a restart that operators have declared.
//!
//! The validator's own history may be the one that was given up, and its views and dates then prove nothing. So a restart header
//! of its epoch is evidence until it has executed one itself, and no finalization ends that veto. So is a restart header that ends
//! an earlier epoch in another way than its own chain does, if over f of today's validators have signed it. Retired keys could
//! have signed any other. Where both chains have restarted since, only their dates can order them.
//!
//! A validator records the date of a declared restart as it begins a second history, or takes it from f + 1 peers. It
//! then also ignores headers that are dated over a minute after its start, since the restart may have been made to
//! escape wrong dates.
//!
//! A validator saves its evidence, and repeats it to each peer that starts. A suspect first listens for 5 s. Neither
//! applies once 2f + 1 trusted peers have answered, since one of those is an honest signer of every certified block.
//!
//! A veto only delays votes, so no argument for safety changes. When it ends, M is taken again from the answers, since
//! a peer may have got its newest disk back. A veto cannot halt a sound chain, because a certified block is on the
//! disks of f + 1 honest validators, whose answers show that it is final. A forged header costs one check of a
//! certificate, in the queue for costly queries, and none while the chain runs.

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;
use std::{collections::BTreeMap, sync::Arc, time::Duration};
use troth_model::{EpochProof, Header, History, Malformed, Timestamp, wire};
use troth_verify::Validators;

use crate::{Epoch, release::Testimonies};

/// How long a suspect listens for witnesses if the chain needs it. A witness calls twice a second while the chain is halted.
pub const LISTENING_TIME: Duration = Duration::from_secs(5);
/// No block that was lost before a validator's start is dated this long after it, unless clocks were wrong.
const DATE_MARGIN: Duration = Duration::from_secs(60);

/// A certified header, as a witness shows it.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Evidence {
    pub header: Header,
    pub certificate: Vec<u8>,
    /// What the witness calls itself, if it is a mirror and so has the writes too. Nothing proves this.
    pub mirror: Option<String>,
}

/// What a validator keeps of its veto across restarts, and tells its peers.
#[derive(Clone, Debug, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct VetoRecord {
    pub evidence: Option<Evidence>,
    /// When operators last gave up the blocks that the validators lacked.
    pub restarted_at: Option<Timestamp>,
}

/// How far a validator knows the chain to have come, in its own epoch.
#[derive(Clone, Copy)]
pub struct Reached {
    /// The view of the newest block that it knows to be final.
    pub view: u64,
    /// The view of the newest block that it has executed, and that block's date.
    pub executed_view: u64,
    pub time: Timestamp,
    /// Whether that block is a naming block.
    pub is_restart: bool,
}

/// What a validator that has just started knows of itself and its peers.
#[derive(Clone, Copy)]
pub struct Situation {
    pub reached: Reached,
    pub is_suspect: bool,
    /// Whether its operator has allowed a second history.
    pub has_word: bool,
    pub trusted_peers: usize,
    pub listened: Duration,
}

#[derive(Debug, PartialEq)]
pub enum Verdict {
    MayVote,
    Listening,
    Vetoed(Box<Objection>),
}

/// Evidence that has been checked, and the numbers of the validators that signed it.
#[derive(Clone, Debug, PartialEq)]
pub struct Objection {
    pub evidence: Evidence,
    pub signers: Vec<usize>,
}

/// The veto of one validator in one epoch.
pub struct Veto {
    /// The proofs of the earlier epochs, in order.
    ended: Arc<[Arc<EpochProof>]>,
    faults: usize,
    /// By the wall clock.
    started_at: Timestamp,
    /// The one of the highest [rank](Evidence::rank).
    objection: Option<Objection>,
    restarted_at: Option<Timestamp>,
    /// What each peer has said of that.
    peers_restarted_at: BTreeMap<u32, Timestamp>,
    /// What listed witnesses have said, once the validator has drawn a nonce for them.
    pub(crate) testimonies: Option<Testimonies>,
}

/// The veto of the epoch that a validator is in, for all who bring evidence. A mirror has none.
#[derive(Clone, Default)]
pub struct SharedVeto(Arc<Mutex<Option<EpochVeto>>>);

type EpochVeto = (Veto, Epoch);

impl Evidence {
    /// A header, and a signature for each of several hundred validators.
    pub const BYTES_MAX: usize = 64 << 10;
    /// With this, a record fits into a message between validators.
    pub const NAME_BYTES_MAX: usize = 100;

    /// A restart outlasts every header of the history that it gave up. Of two witnesses with one header, a mirror is of more use
    /// to an operator.
    fn rank(&self) -> (bool, Timestamp, bool) {
        (self.header.is_restart(), self.header.time, self.mirror.is_some())
    }
}

impl VetoRecord {
    pub fn decode(bytes: &[u8]) -> Result<Self, Malformed> {
        wire::decode(bytes, Evidence::BYTES_MAX, "record of a veto")
    }
}

impl Veto {
    pub fn new(ended: Vec<Arc<EpochProof>>, faults: usize, started_at: Timestamp) -> Self {
        Self {
            ended: ended.into(),
            faults,
            started_at,
            objection: None,
            restarted_at: None,
            peers_restarted_at: BTreeMap::new(),
            testimonies: None,
        }
    }

    fn epoch(&self) -> u64 {
        self.ended.len() as u64
    }

    /// Whether a validator that has come so far lacks the block of `header`, and has not given that up.
    fn lacks(&self, header: &Header, reached: Reached) -> bool {
        let is_later = header.time > reached.time;
        if header.epoch >= self.epoch() {
            // A later block of a view that it has executed is of a second history that has no name, as under rules 3.
            let is_unknown = header.view > reached.view || header.view <= reached.executed_view;
            return header.epoch == self.epoch()
                && (is_later && is_unknown || header.is_restart() && !reached.is_restart);
        }
        let since = &self.ended[header.epoch as usize..];
        let has_restarted = since.iter().any(|proof| proof.header.is_restart());
        header.is_restart() && (!has_restarted || is_later && header.time <= self.started_at.after(DATE_MARGIN))
    }

    /// Whether `evidence` would count if its certificate were genuine. This is cheap, so it comes before any signature's check.
    fn is_news(&self, evidence: &Evidence, reached: Reached) -> bool {
        evidence.mirror.as_ref().is_none_or(|name| name.len() <= Evidence::NAME_BYTES_MAX)
            && self.lacks(&evidence.header, reached)
            && !self.is_given_up(evidence.header.time)
            && self.objection(reached).is_none_or(|held| held.evidence.rank() < evidence.rank())
    }

    fn hear(&mut self, objection: Objection, reached: Reached) {
        if self.is_news(&objection.evidence, reached) {
            self.objection = Some(objection);
        }
    }

    /// A restart may have been made to escape blocks that are dated in the future, so those are given up as well.
    fn is_given_up(&self, date: Timestamp) -> bool {
        self.restarted_at.is_some_and(|restarted_at| date <= restarted_at || date > self.started_at.after(DATE_MARGIN))
    }

    /// Notes that operators gave up, at this time, all blocks that the validators lacked.
    pub fn note_restart(&mut self, at: Timestamp) {
        self.restarted_at = self.restarted_at.max(Some(at));
        self.objection = self.objection.take().filter(|held| !self.is_given_up(held.evidence.header.time));
    }

    /// An intact validator gets no word from its operator, so it believes f + 1 peers, of which one is honest.
    pub fn hear_of_restart(&mut self, peer: u32, at: Timestamp) {
        self.peers_restarted_at.insert(peer, at);
        let mut times = Vec::from_iter(self.peers_restarted_at.values().copied());
        times.sort();
        if let Some(&at) = times.iter().nth_back(self.faults) {
            self.note_restart(at);
        }
    }

    /// The objection to a validator that has come so far, if there is one.
    pub fn objection(&self, reached: Reached) -> Option<&Objection> {
        self.objection.as_ref().filter(|held| self.lacks(&held.evidence.header, reached))
    }

    pub fn record(&self, reached: Reached) -> VetoRecord {
        VetoRecord {
            evidence: self.objection(reached).map(|held| held.evidence.clone()),
            restarted_at: self.restarted_at,
        }
    }

    pub fn verdict(&self, situation: Situation) -> Verdict {
        // Among 2f + 1 trusted peers is an honest signer of every certified block, so no witness can know more than they do.
        if situation.has_word || situation.trusted_peers > 2 * self.faults {
            return Verdict::MayVote;
        }
        match self.objection(situation.reached) {
            Some(objection) => Verdict::Vetoed(objection.clone().into()),
            None if situation.is_suspect && situation.listened < LISTENING_TIME => Verdict::Listening,
            None => Verdict::MayVote,
        }
    }
}

impl SharedVeto {
    pub(crate) fn begin_epoch(&self, veto: Veto, epoch: Epoch) {
        *self.0.lock() = Some((veto, epoch));
    }

    /// The epoch whose certificates it can check.
    pub fn epoch(&self) -> Option<u64> {
        self.0.lock().as_ref().map(|(veto, _)| veto.epoch())
    }

    /// Gives `act` the testimonies of listed witnesses, if a validator takes any yet.
    pub fn with_testimonies<T>(&self, act: impl FnOnce(&mut Testimonies) -> T) -> Option<T> {
        self.0.lock().as_mut()?.0.testimonies.as_mut().map(act)
    }

    /// Whether [`Self::show`] would have to check signatures.
    pub fn is_news(&self, evidence: &Evidence, reached: Reached) -> bool {
        self.0.lock().as_ref().is_some_and(|(veto, _)| veto.is_news(evidence, reached))
    }

    /// Takes `evidence` from anyone. What is false or of no use is ignored.
    pub fn show(&self, evidence: Evidence, reached: Reached) {
        let (ended, own) = match &*self.0.lock() {
            Some((veto, own)) if veto.is_news(&evidence, reached) => (veto.ended.clone(), own.clone()),
            _ => return,
        };
        // The lock is not held meanwhile, so that strangers cannot hold up the validator's start.
        if let Some(signers) = signers_of(&evidence, &own, &ended) {
            self.with(|veto| veto.hear(Objection { evidence, signers }, reached));
        }
    }

    pub(crate) fn with<T>(&self, act: impl FnOnce(&mut Veto) -> T) -> T {
        act(&mut self.0.lock().as_mut().expect("an epoch has begun").0)
    }
}

/// Returns the signers' numbers in the `own` epoch, if the certificate is genuine and over f of that epoch's validators are in it.
fn signers_of(
    Evidence { header, certificate, .. }: &Evidence,
    own: &Epoch,
    ended: &[Arc<EpochProof>],
) -> Option<Vec<usize>> {
    let earlier = ended.get(..header.epoch as usize)?;
    let history = earlier.iter().fold(History::from(own.founding().id()), |history, proof| history.past(&proof.header));
    let committee = earlier.last().map_or(&own.founding().committee, |proof| &proof.next.committee);
    let validators = Validators::of(history, header.epoch, committee.clone());
    let signers = validators.check_certificate(&header.id(), certificate).ok()?;
    let numbers = signers.into_iter().filter_map(|signer| own.committee().0.binary_search(&committee.0[signer]).ok());
    Some(Vec::from_iter(numbers)).filter(|numbers| numbers.len() > own.committee().faults())
}

#[cfg(test)]
mod tests {
    use super::*;
    use troth_model::{EpochConfig, Hash, Height};

    const STARTED_AT: Timestamp = Timestamp(1_000_000);
    const REBOOTED: Situation = Situation {
        reached: Reached { view: 10, executed_view: 8, time: Timestamp(100), is_restart: false },
        is_suspect: true,
        has_word: false,
        trusted_peers: 0,
        listened: LISTENING_TIME,
    };

    fn header(epoch: u64, view: u64, time: u64) -> Header {
        let [network, parent, block, state, next_committee] = [Hash::default(); 5];
        let (height, time) = (Height(view), Timestamp(time));
        Header { network, epoch, height, time, view, leader: 0, parent, block, state, next_committee }
    }

    fn next_epoch() -> EpochConfig {
        EpochConfig { rules: 4, number: 1, committee: crate::fixtures::founding().committee }
    }

    fn restart(epoch: u64, view: u64, time: u64) -> Header {
        Header { next_committee: History::name_from(Hash::default(), &next_epoch()), ..header(epoch, view, time) }
    }

    /// The veto of one of four validators in epoch 1.
    fn after(end: Header) -> Veto {
        Veto::new(vec![EpochProof { header: end, certificate: Vec::new(), next: next_epoch() }.into()], 1, STARTED_AT)
    }

    fn show(veto: &mut Veto, epoch: u64, view: u64, time: u64, mirror: Option<&str>) {
        hear(veto, header(epoch, view, time), mirror);
    }

    fn hear(veto: &mut Veto, header: Header, mirror: Option<&str>) {
        let evidence = Evidence { header, certificate: Vec::new(), mirror: mirror.map(String::from) };
        veto.hear(Objection { evidence, signers: Vec::new() }, REBOOTED.reached);
    }

    /// The veto of one of four validators in epoch 1, which has been shown a header.
    fn shown(epoch: u64, view: u64, time: u64) -> Veto {
        let mut veto = after(header(0, 5, 50));
        show(&mut veto, epoch, view, time, None);
        veto
    }

    fn is_vetoed(veto: &Veto, situation: Situation) -> bool {
        matches!(veto.verdict(situation), Verdict::Vetoed(_))
    }

    #[test]
    fn a_later_view_with_a_later_date_in_the_same_epoch_is_a_veto() {
        assert!(is_vetoed(&shown(1, 11, 101), REBOOTED));
        for (epoch, view, time) in [(1, 10, 101), (1, 99, 100), (0, 99, 999), (2, 99, 999)] {
            assert_eq!(shown(epoch, view, time).verdict(REBOOTED), Verdict::MayVote);
        }
    }

    #[test]
    fn so_is_a_later_date_in_a_view_that_it_has_executed() {
        assert!(is_vetoed(&shown(1, 8, 101), REBOOTED));
        assert_eq!(shown(1, 8, 100).verdict(REBOOTED), Verdict::MayVote);
    }

    #[test]
    fn a_restart_is_a_veto_whatever_its_view_and_date_until_the_validator_has_executed_one() {
        let mut veto = after(header(0, 5, 50));
        hear(&mut veto, restart(1, 9, 60), None);
        show(&mut veto, 1, 20, 200, None);
        let later = Reached { view: 99, executed_view: 99, time: Timestamp(999), is_restart: false };
        assert!(is_vetoed(&veto, Situation { reached: later, ..REBOOTED }));
        let own = Reached { view: 9, executed_view: 9, time: Timestamp(60), is_restart: true };
        assert_eq!(veto.verdict(Situation { reached: own, ..REBOOTED }), Verdict::MayVote);
    }

    #[test]
    fn so_is_one_of_an_earlier_epoch_unless_the_own_restart_may_be_the_later() {
        for (end, time, is_veto) in [
            (header(0, 5, 50), 40, true),
            (restart(0, 5, 50), 50, false),
            (restart(0, 5, 50), 100, false),
            (restart(0, 5, 50), 101, true),
            (restart(0, 5, 50), 2 * STARTED_AT.0, false),
        ] {
            let mut veto = after(end);
            hear(&mut veto, restart(0, 5, time), None);
            assert_eq!(is_vetoed(&veto, REBOOTED), is_veto, "{time}");
        }
    }

    #[test]
    fn it_lasts_until_the_latest_block_that_was_shown_is_known_to_be_final() {
        let mut veto = shown(1, 20, 200);
        show(&mut veto, 1, 15, 150, Some("an earlier one does not take its place"));
        let at_view = |view| Situation { reached: Reached { view, ..REBOOTED.reached }, ..REBOOTED };
        assert!(is_vetoed(&veto, at_view(19)));
        assert!(is_vetoed(&veto, Situation { is_suspect: false, trusted_peers: 2, ..REBOOTED }));
        assert_eq!(veto.verdict(at_view(20)), Verdict::MayVote);
        assert_eq!(veto.record(at_view(20).reached), VetoRecord::default());
    }

    #[test]
    fn only_a_suspect_without_enough_trusted_peers_listens() {
        let (veto, just_started) = (after(header(0, 5, 50)), Situation { listened: Duration::ZERO, ..REBOOTED });
        assert_eq!(veto.verdict(Situation { trusted_peers: 2, ..just_started }), Verdict::Listening);
        assert_eq!(veto.verdict(Situation { trusted_peers: 3, ..just_started }), Verdict::MayVote);
        assert_eq!(veto.verdict(Situation { is_suspect: false, ..just_started }), Verdict::MayVote);
        assert_eq!(shown(1, 20, 200).verdict(Situation { trusted_peers: 3, ..just_started }), Verdict::MayVote);
    }

    #[test]
    fn an_operator_overrules_it_and_so_do_two_peers_of_three_but_not_one() {
        let mut veto = shown(1, 20, 200);
        assert_eq!(veto.verdict(Situation { has_word: true, ..REBOOTED }), Verdict::MayVote);
        veto.hear_of_restart(1, Timestamp(u64::MAX));
        veto.hear_of_restart(1, Timestamp(u64::MAX));
        assert!(is_vetoed(&veto, REBOOTED));
        veto.hear_of_restart(2, Timestamp(199));
        assert!(is_vetoed(&veto, REBOOTED), "an earlier restart says nothing of this block");
        veto.hear_of_restart(2, Timestamp(300));
        assert_eq!(veto.verdict(REBOOTED), Verdict::MayVote);
        show(&mut veto, 1, 11, 301, None);
        assert!(is_vetoed(&veto, REBOOTED), "the second history is protected too");
    }

    #[test]
    fn a_date_in_the_future_counts_unless_a_restart_has_given_it_up() {
        let mut veto = shown(1, 20, 2 * STARTED_AT.0);
        assert!(is_vetoed(&veto, REBOOTED), "the validator's clock may have gone back with its disk");
        veto.note_restart(Timestamp(300));
        assert_eq!(veto.verdict(REBOOTED), Verdict::MayVote);
    }

    #[test]
    fn a_mirror_takes_the_place_of_a_plain_witness_unless_its_name_is_too_long() {
        let mut veto = shown(1, 20, 200);
        for name in [Some(&*"x".repeat(Evidence::NAME_BYTES_MAX + 1)), Some("first"), Some("second"), None] {
            show(&mut veto, 1, 20, 200, name);
        }
        assert_eq!(veto.record(REBOOTED.reached).evidence.unwrap().mirror.as_deref(), Some("first"));
    }
}
