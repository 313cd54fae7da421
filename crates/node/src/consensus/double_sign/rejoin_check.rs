//! When a server that has just started may vote, and in which rounds.
//!
//! Let M be the highest view certified on its disk or in its peers' answers. If the [restart rule](super::restart_rule) finds
//! those answers enough, it has never voted after M + 2: to vote in view v it needed a certificate for v - 1, some honest signer
//! of that is among those who answer, and that one holds a certificate for v - 2 at least.
//!
//! - A server without a [`crate::Clearance`] is *suspect*. It waits for such answers, and is silent through M + 2.
//! - A server whose record is missing or no genuine one is also *in doubt*. It may be a copy, so it announces an incarnation.
//! - A server whose record is ahead of its journal is silent through the record's view.
//! - A server whose journal matches its record may still have lost a vote to notarize in the record's view, so it casts none.
//! - A server that is shown a higher [incarnation](super::incarnations) than it knows of has no record to trust.
//! - One that has announced an incarnation finds M again once its peers have saved that, since its original may still run.
//!
//! A clearance can be wrong, if an operator's word was or if a machine's memory went back with its disk. So a trusted server
//! too lets a moving chain pass M + 2, and is silent through that view if a peer shows it a vote that its journal lacks.
//!
//! An operator who has lost the newest data can allow a second history. What peers show then silences nobody.
//!
//! In every case it first executes all that its peers showed to be final.
//!
//! # Why no lost vote is contradicted
//!
//! `docs/consensus.md` defines the terms. A quorum is q, b validators are Byzantine, and r have lost votes. Every row
//! that applies counts:
//!
//! | At the start | The validator abstains through |
//! |---|---|
//! | The disk is whole. | the view before its last vote. In the record's view it proposes and notarizes nothing |
//! | The record is genuine, and the journal lacks its vote. | the record's view |
//! | The record holds a promise. | the view before that. In the promised view it does not vote to finalize |
//! | The validator is suspect. | M + 2 |
//!
//! A suspect's first vote after that gives it a clearance, and ends any doubt.
//!
//! 1. With a clearance, no vote is later than the record. The engine's voter is blocked until the record is synced and
//!    copied. A copy of the files has another birth time or inode, and an older record differs from the copy in memory.
//!    A suspect erases that copy, and writes none before its first vote, so starting it again does not clear it.
//! 2. A crash never looks like a restore. The journal is synced before the record, a rename is atomic, and a record
//!    that is one write ahead of its copy still matches. Nothing depends on a device number or on a correct wall clock.
//! 3. With a clearance, the validator contradicts no lost vote. It never votes below the view of its journal's last
//!    vote, and votes in that view only if the disk is whole. Damage cuts off the end of the journal, so the journal
//!    then holds the earlier vote of that view too. The only later vote that it can have lost is to notarize in the
//!    record's view. It does not cast that one, and a vote to nullify or finalize contradicts no vote to notarize.
//! 4. For a suspect, M + 2 bounds the lost votes. A vote in view v needed a certificate for v - 1, which q validators
//!    signed, each while it held a certificate for v - 2. The nonce makes every answer later than that. So M ≥ v - 2 if
//!    one honest signer answers that has forgotten nothing. Of 2f + 1 trusted peers, f + 1 are honest, so one of those
//!    is a signer. If it has lost data since, it abstains through v - 2 at least, by step 3 or by this same argument,
//!    and is trusted only once it holds that view's certificate. If all peers answer, then so do all the signers, and
//!    since r + b < q, one of them neither lies nor has lost anything.
//!
//! The 2f + 1 whole disks make sure of r + b < q for the losses that are noticed. So backups start no second history
//! unless operators ask for one.
//!
//! A validator that the quorum needs waits 2 s before it votes, unless every peer answers it and f of them are not
//! voting either. If a block that was made after its start is of a lower view than its recorded vote allows, the record
//! is of another history, and the validator goes on as a restored one does.

use commonware_consensus::Viewable;
use commonware_cryptography::{blake3::Digest, certificate::Scheme as _};
use commonware_parallel::Sequential;
use commonware_utils::Participant;
use rand::CryptoRng;
use std::{
    collections::{BTreeMap, VecDeque},
    time::{Duration, SystemTime},
};
use troth_client::Restore;
use troth_model::PublicKey;

use super::{
    incarnations::{
        Incarnation, IncarnationKey, in_later_history, incarnation_at, is_of_candidate, view_of_incarnation,
    },
    restart_rule::{RestartRule, Standing, Standings},
    vote_record::record_for,
    vote_tracker::{Certificate, Finalization, LastVotes, Signed, Vote, VoteTracker},
};
use crate::{
    Step, VoteRecord, Wait,
    consensus::{ConsensusContext, EMPTY_VIEWS, Scheme, VIEWS_KEPT},
    release::Release,
    settings::millis,
};

/// An older answer says nothing of the present. A server that has been cut off must not think that the chain has stopped.
const ANSWER_LIFE: Duration = Duration::from_secs(1);
/// A busy chain is always a little ahead of one who follows it.
const LAG_VIEWS_MAX: u64 = 4;
/// A distant server needs several round trips for each block that it fetches, and gets no closer than this until its engine runs.
const LAG_TIME_MAX: Duration = Duration::from_secs(10);
/// How long a second history waits for a peer that has not answered, whose backup may be the newest.
const LATE_PEER_WAIT: Duration = Duration::from_secs(30);

pub struct RejoinCheck {
    scheme: Scheme,
    me: Participant,
    rule: RestartRule,
    has_clearance: bool,
    /// Longer than a round can last while a quorum is at work.
    patience: Duration,
    /// Whether this run voted in the epoch before. Its disk has then not been rolled back, so it need not wait for evidence.
    is_handed_over: bool,
    /// See [`crate::Epoch::views_before`]. The views of incarnations include it.
    views_before: u64,
    /// The view of the last recorded vote, in whichever epoch, counted in the same way.
    recorded_view: u64,
    disk: Remembered,
    /// Set if its operator allows a second history. Until then that needs an answer from every peer.
    second_history: Option<SystemTime>,
    /// The wall clock's time when that began.
    second_history_date: Option<SystemTime>,
    /// The peers without whose answers that never begins, until they have answered.
    unheard: BTreeMap<u16, PublicKey>,
    /// The view of the last vote in its journal, if this start has used up an operator's word for that.
    vouched_view: Option<u64>,
    answers: BTreeMap<Participant, Answer>,
    /// The best standing that each peer has claimed.
    standings: Standings,
    /// The claims in the answers to questions that it has asked since the witnesses released it. See [`Self::asks_after_release`].
    since_release: Option<Standings>,
    /// The highest certified view in the answers that made those claims or came during its wait, and the newest final one.
    first_highest_view: u64,
    first_final_view: u64,
    highest_view: u64,
    /// When a peer last showed a higher view, or answered for the first time.
    last_news: SystemTime,
    finalized: Option<Finalization>,
    /// When it heard of each newest final view, back to the last that is [`LAG_TIME_MAX`] old.
    final_views: VecDeque<(SystemTime, u64)>,
    /// The newest signature of its own that it has been shown.
    own: Step,
    incarnation_key: IncarnationKey,
    /// The view of the highest incarnation of its own that each peer has shown.
    shown: BTreeMap<Participant, u64>,
    /// The view of the one that it must announce before it votes, once it knows that.
    announced: Option<u64>,
    /// The incarnation that enough peers had saved when it last began to count those that vote.
    counted_after: Option<u64>,
}

pub struct Decision {
    /// No earlier round is still open.
    pub highest_view: u64,
    /// This is to outlast restarts, after which its grounds may be out of reach.
    pub silent_through: u64,
    /// What the [`VoteRecord`] calls for. The next start finds that again, unless an operator has vouched for the disk.
    pub unsure_through: u64,
    /// M + 2, if it is suspect.
    pub suspect_through: Option<u64>,
    /// It has promised to finalize no view up to this one.
    pub promised_through: u64,
    /// It may have voted to notarize a block in this view, whatever its journal says.
    pub notarized_through: u64,
    /// Where the engine begins, if not at the first block.
    pub floor: Option<Finalization>,
}

/// What this server's own disk says.
struct Remembered {
    record: VoteRecord,
    /// The view of the highest incarnation that this folder has announced, or has doubted its record for.
    incarnation: Option<u64>,
    vote: Option<Step>,
    /// What the record became for that vote.
    record_of_vote: Step,
    promised_view: u64,
    highest_view: u64,
    /// The view of the snapshot that the state began from, or 0. One of an earlier epoch counts as of the first view.
    snapshot_view: u64,
}

struct Answer {
    time: SystemTime,
    is_voting: bool,
}

impl RejoinCheck {
    /// `journal` has read this server's journal, and nothing else.
    pub fn new(
        consensus_context: &ConsensusContext,
        journal: &VoteTracker,
        record: VoteRecord,
        incarnation: Option<u64>,
        promised_view: u64,
        rule: RestartRule,
        now: SystemTime,
    ) -> Self {
        let me = Participant::new(consensus_context.number.into());
        let (highest, finalized, _, vote) = journal.last_votes_of(me);
        let disk = Remembered {
            record,
            incarnation,
            vote: vote.as_ref().map(Signed::step),
            record_of_vote: vote.as_ref().map(record_for).unwrap_or_default(),
            promised_view,
            highest_view: highest.map_or(0, |certificate| certificate.step().view),
            snapshot_view: view_of(consensus_context.anchor.as_ref()).max(consensus_context.has_fetched_state.into()),
        };
        Self {
            scheme: consensus_context.scheme.clone(),
            me,
            rule,
            has_clearance: consensus_context.has_clearance,
            patience: millis(consensus_context.timing.silence_timeout_ms),
            is_handed_over: consensus_context.handover.has_voted,
            views_before: consensus_context.epoch.views_before(),
            recorded_view: 0,
            disk,
            second_history: None,
            second_history_date: None,
            unheard: BTreeMap::new(),
            vouched_view: None,
            answers: BTreeMap::new(),
            standings: Standings::new(),
            since_release: None,
            first_highest_view: 0,
            first_final_view: 0,
            highest_view: 0,
            last_news: now,
            finalized: finalized.into_iter().chain(consensus_context.anchor.clone()).max_by_key(Viewable::view),
            final_views: VecDeque::new(),
            own: Step::default(),
            incarnation_key: consensus_context.incarnation_key,
            shown: BTreeMap::new(),
            announced: None,
            counted_after: None,
        }
    }

    /// Lets it vote in any round that is still open, whatever it has signed there before.
    /// If its operator has said which peers are `awaited`, it waits for those without limit, and for no other.
    pub fn allow_second_history(
        &mut self,
        now: SystemTime,
        date: SystemTime,
        awaited: Option<BTreeMap<u16, PublicKey>>,
    ) {
        let (wait, for_whom) = match &awaited {
            Some(peers) => (Duration::ZERO, format!("until {} of them have answered", peers.len())),
            None => (LATE_PEER_WAIT, format!("{} s for those that do not answer", LATE_PEER_WAIT.as_secs())),
        };
        tracing::warn!(
            "this server was vouched for despite lost votes, so it will go on from the newest data among its peers. It waits \
             {for_whom}"
        );
        (self.second_history, self.second_history_date) = (Some(now + wait), Some(date));
        self.unheard = awaited.unwrap_or_default();
    }

    /// Notes how the listed witnesses stand now.
    pub fn note_release(&mut self, release: Option<Release>) {
        self.rule = self.rule.with(release);
        if self.wait_by(self.rule, &self.standings).is_some() {
            self.since_release = None;
        }
    }

    /// While it waits, the word of a peer that is not trusted counts only as long as that peer repeats it. It may have been
    /// stopped to get its newest disk back.
    pub fn forget_silent_peers(&mut self, now: SystemTime) {
        if self.knows_its_past() {
            return;
        }
        let is_fresh = |peer: &Participant| self.answers.get(peer).is_some_and(|it| now < it.time + ANSWER_LIFE);
        for standings in self.since_release.iter_mut().chain([&mut self.standings]) {
            standings.retain(|peer, standing| *standing == Standing::Trusted || is_fresh(peer));
        }
    }

    /// Returns true once a release has made the answers so far enough. The caller must then ignore all answers to earlier
    /// questions. A wait can last for days, and a disk that was put right meanwhile must not count by what its old copy said.
    pub fn asks_after_release(&mut self) -> bool {
        let is_due = self.since_release.is_none()
            && !self.knows_its_past()
            && self.wait_by(self.rule, &self.standings).is_none();
        if is_due {
            self.since_release = Some(Standings::new());
        }
        is_due
    }

    /// Whether only the witnesses' release ends its wait for answers.
    pub fn is_released(&self) -> bool {
        self.knows_its_past() && self.wait_by(self.rule.with(None), &self.standings).is_some()
    }

    pub fn note_recorded_view(&mut self, view: u64) {
        self.recorded_view = view;
    }

    /// An operator has vouched for a journal whose last vote is in `view`. No incarnation up to that view is another folder's.
    pub fn note_vouching(&mut self, view: u64) {
        self.vouched_view = Some(self.views_before + view);
    }

    /// Takes in the newest finalization in the block log. The journal lacks those that were only followed.
    pub fn recall(&mut self, logged: Option<Finalization>) {
        self.finalized = logged.into_iter().chain(self.finalized.take()).max_by_key(Viewable::view);
    }

    /// What the disk alone shows of a restore.
    pub fn restore(&self) -> Option<Restore> {
        match self.disk.record {
            // The engine prunes the votes of rounds that are long over.
            VoteRecord::Last(vote)
                if self.disk.lacks(vote) && vote.view + VIEWS_KEPT.get() > self.disk.highest_view =>
            {
                Some(Restore::Certain)
            }
            VoteRecord::Last(_) => None,
            VoteRecord::Missing | VoteRecord::Doubtful => Some(Restore::Suspected),
        }
    }

    /// The newest block known to be final.
    pub fn finalized(&self) -> Option<&Finalization> {
        self.finalized.as_ref()
    }

    pub fn final_view(&self) -> u64 {
        view_of(self.finalized())
    }

    pub fn is_second_history(&self) -> bool {
        self.second_history.is_some()
    }

    pub fn trusted_peers(&self) -> usize {
        self.rule.shortfall(Standing::Whole, &self.standings).trusted
    }

    pub fn hears_enough_peers(&self, now: SystemTime) -> bool {
        self.answers.values().filter(|answer| now < answer.time + ANSWER_LIFE).count() >= self.answers_needed()
    }

    /// Takes M from the answers so far, since a peer that first answered from an old disk may have got its newest back.
    pub fn note_returned_data(&mut self) {
        (self.first_highest_view, self.first_final_view) = (self.highest_view, self.final_view());
    }

    pub fn hear(
        &mut self,
        peer: Participant,
        last_votes: LastVotes,
        standing: Standing,
        time: SystemTime,
        random: &mut impl CryptoRng,
    ) {
        let (before, was_waiting) = (self.highest_view, !self.knows_its_past());
        self.weigh(last_votes, random);
        self.note_final_view(time);
        self.unheard.remove(&(peer.get() as u16));
        let is_first = self.answers.insert(peer, Answer { time, is_voting: standing == Standing::Trusted }).is_none();
        let has_risen = self.standings.get(&peer) < Some(&standing);
        if has_risen {
            self.standings.insert(peer, standing);
        }
        if let Some(standings) = self.since_release.as_mut().filter(|_| was_waiting) {
            standings.insert(peer, standing);
        }
        // A higher M is always safe. It stands once the wait is over, so that a moving chain can pass it.
        if was_waiting || is_first || has_risen && self.is_suspect() {
            (self.first_highest_view, self.first_final_view) = (self.highest_view, view_of(self.finalized()));
        }
        if self.highest_view > before || is_first && self.answers.len() <= self.answers_needed() {
            self.last_news = time;
        }
    }

    fn note_final_view(&mut self, now: SystemTime) {
        let view = view_of(self.finalized());
        if self.final_views.back().is_none_or(|&(_, last)| last < view) {
            self.final_views.push_back((now, view));
        }
        while self.final_views.get(1).is_some_and(|&(heard, _)| heard + LAG_TIME_MAX <= now) {
            self.final_views.pop_front();
        }
    }

    /// Whether a log that has the blocks up to the view `logged` keeps pace with the chain.
    fn keeps_pace(&self, now: SystemTime, logged: u64) -> bool {
        logged + LAG_VIEWS_MAX >= view_of(self.finalized())
            || self.final_views.front().is_some_and(|&(heard, view)| heard + LAG_TIME_MAX <= now && logged > view)
    }

    /// Takes in the incarnation that a peer holds for this server, before the rest of its answer. Returns whether that has
    /// just put the record in doubt, which the caller must make durable.
    pub fn hear_incarnation(&mut self, peer: Participant, incarnation: Option<Incarnation>) -> bool {
        let Some(view) = self.incarnation_key.check(incarnation) else { return false };
        let shown = self.shown.entry(peer).or_default();
        *shown = view.max(*shown);
        self.weigh_incarnation(view)
    }

    /// The same for the incarnation in this server's row of `troth_servers`.
    pub fn read_incarnation(&mut self, committed: u64) -> bool {
        let is_replaced = self.weigh_incarnation(committed);
        self.disk.incarnation = self.disk.incarnation.max(Some(committed));
        is_replaced
    }

    fn weigh_incarnation(&mut self, view: u64) -> bool {
        if self.second_history.is_some() {
            // A backup may be older than any incarnation. This one is saved as known, so that it causes no doubt later.
            return false;
        }
        // A folder that has lost its record has to learn from its peers which history this is.
        if let Some(vouched_view) = self.vouched_view.filter(|&vouched_view| view_of_incarnation(view) <= vouched_view)
        {
            self.disk.incarnation = self.disk.incarnation.max(Some(incarnation_at(vouched_view, Some(view))));
        }
        // One that this folder knows of has put it in doubt before, so an operator has vouched for it since.
        let is_known = self.disk.incarnation.max(self.announced) >= Some(view);
        let is_replaced = !is_known && matches!(self.disk.record, VoteRecord::Last(_));
        if is_replaced {
            tracing::warn!(
                view,
                "another copy of this server's folder has run in its place. Make sure that it has stopped"
            );
            // The peers are counted again, so that M is from their answers.
            (self.disk.record, self.standings, self.announced) = (VoteRecord::Doubtful, Standings::new(), None);
            self.since_release = None;
        }
        is_replaced
    }

    /// The highest incarnation that it knows of. The caller must make its view durable, before it tells any peer and before it votes.
    pub fn incarnation(&mut self) -> Option<Incarnation> {
        let has_record = !self.is_in_doubt();
        let known = self.shown.values().copied().max().max(self.disk.incarnation);
        // Another folder may have been vouched for with the same record, so it first hears whether that has taken over.
        let follows_a_word = self.may_follow_a_word() && self.answers.len() >= self.answers_needed();
        let must_announce =
            if has_record { self.second_history.is_some() || follows_a_word } else { self.knows_its_past() };
        // It never shares an incarnation with another folder, since each would then take it for its own.
        if must_announce && (self.announced.is_none() || self.announced < known) {
            let bound = if self.is_in_doubt() { self.lost_votes_bound() } else { EMPTY_VIEWS };
            let next = incarnation_at(self.views_before + bound, known)
                .max(known.map_or(0, |number| number.saturating_add(1)));
            self.announced = Some(self.second_history_date.map_or(next, |date| in_later_history(next, date)));
        }
        Some(self.incarnation_key.announce(self.announced.max(known)?))
    }

    /// Whether, if it must announce an incarnation, so many peers have saved it that every start will hear an honest one.
    ///
    /// A server that was vouched for must go on while f peers are down, so it waits only for the rest of a quorum. That
    /// is one too few if there are exactly 3f + 1 servers.
    fn has_announced(&self) -> bool {
        let has_record = !self.is_in_doubt();
        let whole_peers = if has_record { 0 } else { self.rule.needed.min(self.peers()) };
        let is_held = |view: u64| {
            let holders = self.shown.values().filter(|&&shown| shown >= view).count();
            holders >= whole_peers.max(self.peers() - self.rule.faults)
        };
        self.announced.map_or(has_record && !self.may_follow_a_word(), is_held)
    }

    /// Returns true once for each incarnation, when enough peers have saved it. The caller must then ignore all answers to
    /// earlier questions. An original that still runs had its [lease](super::lease) until now, so M must be found again.
    pub fn begins_again(&mut self) -> bool {
        let begins = self.is_in_doubt() && self.has_announced() && self.counted_after != self.announced;
        if begins {
            (self.counted_after, self.standings, self.since_release) = (self.announced, Standings::new(), None);
            self.first_highest_view = self.highest_view;
        }
        begins
    }

    /// Whether its peers must still be told.
    pub fn is_announcing(&self) -> bool {
        self.announced.is_some() && !self.has_announced()
    }

    /// Whose answers a suspect still needs, to find M or to see that its incarnation has been saved. A second history needs some too.
    pub fn wait(&self) -> Option<Wait> {
        self.wait_for_answers().or_else(|| self.wait_for_holders()).or_else(|| self.wait_for_later_data())
    }

    fn wait_for_later_data(&self) -> Option<Wait> {
        let (absent, possible_holders) = self.unheard.clone().into_iter().unzip();
        let wait = Wait { absent, possible_holders, ..self.rule.shortfall(Standing::Whole, &self.standings) };
        Some(wait).filter(|wait| !wait.absent.is_empty())
    }

    fn wait_for_answers(&self) -> Option<Wait> {
        let is_released = self.since_release.as_ref().is_some_and(|peers| self.wait_by(self.rule, peers).is_none());
        self.wait_by(self.rule.with(None), &self.standings).filter(|_| !is_released)
    }

    fn wait_by(&self, rule: RestartRule, peers: &Standings) -> Option<Wait> {
        rule.wait(Standing::of_disk(self.restore().is_none()), peers).filter(|_| self.is_suspect())
    }

    fn wait_for_holders(&self) -> Option<Wait> {
        let mut holders = self.standings.clone();
        holders.retain(|peer, _| self.shown.get(peer).copied() >= self.announced);
        (self.is_in_doubt() && self.is_announcing()).then(|| self.rule.shortfall(Standing::Restored, &holders))
    }

    fn knows_its_past(&self) -> bool {
        self.wait_for_answers().is_none()
    }

    /// If it is suspect and knows its past, it has cast no vote after this view.
    fn lost_votes_bound(&self) -> u64 {
        let certified_view = self.first_highest_view.max(self.first_final_view).max(self.disk.highest_view);
        self.own.view.max(certified_view + 2)
    }

    /// Only signatures count, so a liar can keep nobody waiting for longer than the truth would.
    fn weigh(&mut self, (highest, finalized, signed, vote): LastVotes, random: &mut impl CryptoRng) {
        let scheme = &self.scheme;
        let is_newer = |newest: &Finalization| newest.view().get() > view_of(self.finalized.as_ref());
        if let Some(newest) = finalized.filter(is_newer).filter(|newest| newest.verify(random, scheme, &Sequential)) {
            self.finalized = Some(newest);
        }
        for certificate in highest.iter().chain(&signed) {
            let step = certificate.step();
            let own = if certificate.signers().contains(&self.me) && !self.may_hold_own_second(certificate) {
                step.max(self.own)
            } else {
                self.own
            };
            if (step.view > self.highest_view || own > self.own) && certificate.verify(random, scheme, &Sequential) {
                (self.highest_view, self.own) = (self.highest_view.max(step.view), own);
            }
        }
        let is_genuine = |vote: &Vote| match vote {
            Vote::Notarize(vote) => vote.verify(random, scheme, &Sequential),
            Vote::Nullify(vote) => vote.verify::<_, Digest>(random, scheme, &Sequential),
            Vote::Finalize(vote) => vote.verify(random, scheme, &Sequential),
        };
        if let Some(vote) = vote.filter(|vote| vote.signers() == [self.me] && vote.step() > self.own).filter(is_genuine)
        {
            self.own = vote.step();
        }
    }

    /// No journal holds a second, so such a signature does not show that a whole disk has lost anything.
    fn may_hold_own_second(&self, certificate: &Certificate) -> bool {
        matches!(certificate, Certificate::Nullification(_))
            && certificate.step().view <= self.disk.promised_view
            && self.restore().is_none()
    }

    /// Whether the engine may start, now that the log has the blocks up to the view `logged`, and those up to `executed`
    /// have been executed. Only the log need keep pace, or a slow machine would never vote again while the load lasts.
    pub fn is_over(&self, now: SystemTime, logged: u64, executed: u64) -> bool {
        let fresh = Vec::from_iter(self.answers.values().filter(|answer| now < answer.time + ANSWER_LIFE));
        let is_caught_up = executed >= self.first_final_view && self.keeps_pace(now, logged.max(executed));
        let has_passed = self.highest_view > self.first_highest_view + 2;
        let stands_still = now >= self.last_news + self.patience;
        // Nobody is left to hear, and too few vote. Liars who claim this falsely could as well stop voting.
        let cannot_move =
            fresh.len() == self.peers() && fresh.iter().filter(|answer| !answer.is_voting).count() >= self.rule.faults;
        fresh.len() >= self.answers_needed()
            && self.knows_its_past()
            && self.has_announced()
            && is_caught_up
            && self.unheard.is_empty()
            && self.second_history.is_none_or(|due| now >= due || self.answers.len() == self.peers())
            && (has_passed || stands_still || cannot_move || self.is_handed_over && !self.is_suspect())
    }

    /// The view of the final block that it must still execute, if enough peers are in reach that one should supply it.
    pub fn awaited_block(&self, now: SystemTime, executed: u64) -> Option<u64> {
        (self.hears_enough_peers(now) && executed < self.first_final_view).then_some(self.first_final_view)
    }

    pub fn decide(&self) -> Decision {
        // Nobody needs a vote in an earlier round.
        let mut silent_through = self.highest_view.saturating_sub(1);
        if self.has_forgotten() && self.second_history.is_none() {
            silent_through = silent_through.max(self.own.view).max(self.first_highest_view + 2);
            tracing::info!(own = ?self.own, silent_through, "this server may have forgotten votes, so it sits some out");
        }
        let unsure_through = match self.disk.record {
            VoteRecord::Last(vote) if self.disk.lacks(vote) => vote.view,
            // It has left every earlier round, and the journal may have lost its votes in those.
            VoteRecord::Last(_) => self.disk.vote.unwrap_or_default().view.saturating_sub(1),
            VoteRecord::Missing | VoteRecord::Doubtful => 0,
        };
        let notarized_through = if let VoteRecord::Last(vote) = self.disk.record { vote.view } else { 0 };
        Decision {
            highest_view: self.highest_view,
            silent_through,
            // It had entered the view of its promise, and may have seconded that. So it has to show the view before to its peers.
            unsure_through: unsure_through.max(self.disk.promised_view.saturating_sub(1)),
            suspect_through: self.is_suspect().then(|| self.lost_votes_bound()),
            promised_through: self.disk.promised_view,
            notarized_through,
            floor: self.finalized.clone(),
        }
    }

    /// Whether only its peers can tell it how far it may have voted.
    pub fn is_suspect(&self) -> bool {
        !self.has_clearance || self.is_in_doubt()
    }

    fn is_in_doubt(&self) -> bool {
        !matches!(self.disk.record, VoteRecord::Last(_))
    }

    fn has_forgotten(&self) -> bool {
        match self.disk.vote {
            Some(journalled) => self.own > journalled,
            // A sound journal has no vote either, if the server has never voted or the engine has pruned its old votes.
            // Silencing that server too could stop the chain for good.
            None => {
                let snapshot_view = if self.is_new_to_epoch() { 0 } else { self.disk.snapshot_view };
                let last_view = self.own.view.max(snapshot_view);
                last_view > 0 && last_view + VIEWS_KEPT.get() >= self.disk.highest_view
            }
        }
    }

    /// Whether a genuine record shows that it has cast no vote in this epoch. Its journal is then rightly empty.
    ///
    /// A vouching for a folder that has lost its record also leaves one without a vote, and that shows nothing.
    fn is_new_to_epoch(&self) -> bool {
        self.disk.record == VoteRecord::Last(Step::default()) && (self.recorded_view > 0 || !self.may_follow_a_word())
    }

    /// Up to f peers were outside any one quorum and up to f lie. But up to f may never answer.
    pub fn answers_needed(&self) -> usize {
        (2 * self.rule.faults + 1).min(self.peers() - self.rule.faults)
    }

    fn peers(&self) -> usize {
        self.scheme.participants().len() - 1
    }

    /// A start on an operator's word raises the known incarnation to the last vote's view, so this holds until a later vote.
    fn may_follow_a_word(&self) -> bool {
        let taken_over_at = self.disk.incarnation.filter(|&number| !is_of_candidate(number)).map(view_of_incarnation);
        matches!(self.disk.record, VoteRecord::Last(_)) && taken_over_at >= Some(self.recorded_view)
    }
}

impl Remembered {
    fn lacks(&self, vote: Step) -> bool {
        self.record_of_vote < vote
    }
}

pub fn view_of(finalization: Option<&Finalization>) -> u64 {
    finalization.map_or(0, |finalization| finalization.view().get())
}
