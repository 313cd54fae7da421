//! The states and steps of the model. Messages may be delayed for any time, so a step needs only that they were once sent.
//!
//! Liars have no state: they count as having sent everything, and as answering that they are trusted and have seen nothing.
//! Only the last view has blocks. The views before it end by nullification, which any quorum that could notarize can do.

/// The rule under test. Each variant but the first leaves out one part of it.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Rule {
    Strict,
    /// Every genuine record is believed.
    NoSuspicion,
    /// f + 1 trusted peers release a suspect.
    Grace,
    /// A suspect abstains only through M + 1.
    ShortAbstention,
    /// A suspect that has found M seconds without anyone's promise.
    NoPromises,
    /// A reboot can lose a second and a promise.
    UnsyncedSeconds,
    /// A new epoch ends all suspicion.
    BoundaryClears,
    /// A vote in one epoch ends the suspicion for the next too, even if that had already begun.
    AnyVoteClearsLaterEpochs,
    /// A newcomer whose record has no vote is believed.
    TrustedNewcomers,
    /// Witnesses release a group that is one too small for its bound, as a suspect finds M.
    SmallGroupFindsM,
    /// The same, as it seconds.
    SmallGroupSeconds,
}

#[derive(Clone, Copy, Debug)]
pub struct Scenario {
    pub rule: Rule,
    pub validators: usize,
    pub liars: usize,
    /// How many disks may go back, each any number of times. Every machine may reboot any number of times.
    pub rollbacks: usize,
    /// How many honest validators are down for good.
    pub absent: usize,
    /// Set if the members have listed witnesses, to the number of rollbacks and liars that they want to bear. The witnesses are
    /// as bad as can be: they release every suspect at any time.
    pub tolerated: Option<usize>,
    /// How many views the last epoch has.
    pub views: u8,
    pub boundary: Option<Boundary>,
    pub conflict: Conflict,
    /// Whether other steps can come between the answers that a suspect gets.
    pub has_slow_answers: bool,
}

/// The engine is safe as long as neither of these happens in any view. Each is looked for by itself, in the last view.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Conflict {
    TwoBlocksNotarized,
    /// A block counts as notarized from the start.
    FinalizedAndNullified,
}

/// An epoch before the last.
#[derive(Clone, Copy, Debug)]
pub struct Boundary {
    /// The view of its last block. Its engine runs on for [`VIEWS_AFTER_BOUNDARY`] views.
    pub view: u8,
    /// Whether an honest validator leaves, and another joins.
    pub replaces_one: bool,
}

/// Enough for a suspect to abstain, and then to vote.
const VIEWS_AFTER_BOUNDARY: u8 = 3;

/// A set of the messages below, all of one view.
type Messages = u8;
const NOTARIZE_A: Messages = 1;
const NOTARIZE_B: Messages = 2;
const FINALIZE: Messages = 4;
const NULLIFY: Messages = 8;
const SECOND: Messages = 16;
const PROMISE: Messages = 32;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Disk {
    epoch: u8,
    /// The view of its last message. Only the certificate of the view before is sure to be on the disk.
    view: u8,
    journal: Messages,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Mode {
    /// Its record matches the copy in memory. The view is 0 unless it has abstained in this epoch.
    Trusted {
        abstained_through: u8,
    },
    Suspect,
    /// A suspect that gets its answers one at a time. Only one does so at once, and the others get theirs in one step.
    Asking(Answers),
    /// A suspect that has found M.
    Abstaining {
        through: u8,
    },
}

const CLEAR: Mode = Mode::Trusted { abstained_through: 0 };

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Answers {
    all: u8,
    trusted: u8,
    highest_certified: u8,
}

impl Answers {
    fn with(self, peer: &Validator) -> Self {
        Self {
            all: self.all + 1,
            trusted: self.trusted + u8::from(matches!(peer.mode, Mode::Trusted { .. })),
            highest_certified: self.highest_certified.max(peer.disk.view.saturating_sub(1)),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Seat {
    Stays,
    Leaves,
    Joins,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Validator {
    seat: Seat,
    may_roll_back: bool,
    disk: Disk,
    mode: Mode,
    /// All that it has ever sent in the open view of each epoch.
    sent: [Messages; 2],
    /// Whether it has answered the validator that is [`Mode::Asking`].
    has_answered: bool,
}

/// The honest validators are sorted, since their names make no difference.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct State {
    honest: Vec<Validator>,
    /// Each epoch's first view without a certificate, or else its last.
    open: [u8; 2],
}

pub type Step = (&'static str, State);

impl State {
    fn with(&self, me: usize, change: impl FnOnce(&mut Validator)) -> Self {
        let mut next = self.clone();
        change(&mut next.honest[me]);
        next
    }

    fn has_asker(&self) -> bool {
        self.honest.iter().any(|one| matches!(one.mode, Mode::Asking(_)))
    }
}

impl Scenario {
    /// One for each choice of the disks that may go back.
    pub fn starts(&self) -> Vec<State> {
        let (seat, disk) = (Seat::Stays, Disk::default());
        let new = Validator { seat, may_roll_back: false, disk, mode: CLEAR, sent: [0; 2], has_answered: false };
        let mut honest = vec![new; self.validators - self.liars - self.absent];
        if self.boundary.is_some_and(|boundary| boundary.replaces_one) {
            honest[0].seat = Seat::Leaves;
            honest.push(Validator { seat: Seat::Joins, disk: Disk { epoch: 1, ..disk }, ..new });
        }
        let choices = (0..1u32 << honest.len()).filter(|bits| bits.count_ones() as usize == self.rollbacks);
        let choose = |bits: u32| {
            let honest =
                honest.iter().enumerate().map(|(n, &one)| Validator { may_roll_back: bits >> n & 1 == 1, ..one });
            self.normalized(State { honest: honest.collect(), open: [1; 2] })
        };
        choices.map(choose).collect()
    }

    pub fn has_forked(&self, state: &State) -> bool {
        let has = |messages| self.has_quorum(state, self.last_epoch(), messages);
        has(NOTARIZE_A) && has(NOTARIZE_B) || has(FINALIZE) && has(NULLIFY | SECOND)
    }

    /// Whether the last view is over, or could end by votes that this scenario leaves out.
    pub fn has_ended(&self, state: &State) -> bool {
        let epoch = self.last_epoch();
        // Whoever has voted to finalize holds the notarization.
        self.senders(state, epoch, FINALIZE) > self.liars
            || self.has_quorum(state, epoch, NULLIFY | SECOND)
            || self.conflict_in(epoch, state.open[usize::from(epoch)]) == Some(Conflict::TwoBlocksNotarized)
    }

    /// What the validators can do by the rule.
    pub fn protocol_steps(&self, state: &State) -> Vec<Step> {
        self.steps_of_all(state, |me, steps| {
            self.ask(state, me, steps);
            self.vote(state, me, steps);
            self.second(state, me, steps);
            self.enter_epoch(state, me, steps);
        })
    }

    /// A crash that keeps the memory is no step, since it loses nothing that the model relies on.
    pub fn faults(&self, state: &State) -> Vec<Step> {
        self.steps_of_all(state, |me, steps| {
            let own = state.honest[me];
            let restart = |disk: Disk| {
                let is_new = self.rule == Rule::TrustedNewcomers && own.seat == Seat::Joins && disk.view == 0;
                let mode = if self.rule == Rule::NoSuspicion || is_new { CLEAR } else { Mode::Suspect };
                state.with(me, |one| *one = Validator { disk, mode, ..own })
            };
            steps.push(("reboots", restart(own.disk)));
            if own.may_roll_back {
                // It goes to the start of an epoch, since a later disk would only allow it less.
                let epochs =
                    u8::from(own.seat == Seat::Joins)..=u8::from(own.seat != Seat::Leaves && self.has_crossed(state));
                steps.extend(epochs.map(|epoch| ("is rolled back", restart(Disk { epoch, ..Disk::default() }))));
            }
        })
    }

    fn ask(&self, state: &State, me: usize, steps: &mut Vec<Step>) {
        let own = state.honest[me];
        let peers =
            state.honest.iter().enumerate().filter(|&(peer, one)| peer != me && one.disk.epoch == own.disk.epoch);
        let become_ = |mode| state.with(me, |one| one.mode = mode);
        let answers = match own.mode {
            Mode::Suspect => {
                let liars = self.liars as u8;
                let lies = Answers { all: liars, trusted: liars, highest_certified: own.disk.view.saturating_sub(1) };
                if self.has_slow_answers && !state.has_asker() {
                    steps.push(("begins to ask", become_(Mode::Asking(lies))));
                }
                // Suspects' answers can only raise M, so it may as well hear only the trusted peers that know least.
                let mut trusted =
                    Vec::from_iter(peers.clone().filter(|(_, one)| matches!(one.mode, Mode::Trusted { .. })));
                trusted.sort_by_key(|(_, one)| one.disk.view);
                trusted.truncate(self.trusted_needed() - self.liars);
                let hear = |answers: Answers, (_, peer): (usize, &Validator)| answers.with(peer);
                let mut group = Vec::from_iter(peers.clone());
                group.sort_by_key(|(_, one)| one.disk.view);
                group.truncate(self.group_needed(Rule::SmallGroupFindsM) - 1 - self.liars);
                [trusted, group, peers.collect()].map(|heard| heard.into_iter().fold(lies, hear)).into()
            }
            Mode::Asking(answers) => {
                for (peer, one) in peers.filter(|(_, one)| !one.has_answered) {
                    steps.push((
                        "hears one",
                        become_(Mode::Asking(answers.with(one))).with(peer, |one| one.has_answered = true),
                    ));
                }
                vec![answers]
            }
            _ => Vec::new(),
        };
        for Answers { all, trusted, highest_certified } in answers {
            if usize::from(trusted) >= self.trusted_needed()
                || usize::from(all) + 1 >= self.group_needed(Rule::SmallGroupFindsM)
            {
                let through = highest_certified + if self.rule == Rule::ShortAbstention { 1 } else { 2 };
                steps.push(("finds M", become_(Mode::Abstaining { through })));
            }
        }
    }

    fn vote(&self, state: &State, me: usize, steps: &mut Vec<Step>) {
        let Validator { disk, mode, .. } = state.honest[me];
        let (Mode::Trusted { abstained_through } | Mode::Abstaining { through: abstained_through }) = mode else {
            return;
        };
        for view in disk.view.max(abstained_through + 1)..=state.open[usize::from(disk.epoch)] {
            let conflict = self.conflict_in(disk.epoch, view);
            let has_two_blocks = conflict == Some(Conflict::TwoBlocksNotarized);
            let votes = [
                ("votes to nullify", NULLIFY, NULLIFY | FINALIZE, !has_two_blocks),
                ("votes for block A", NOTARIZE_A, NOTARIZE_A | NOTARIZE_B, has_two_blocks),
                ("votes for block B", NOTARIZE_B, NOTARIZE_A | NOTARIZE_B, has_two_blocks),
                ("votes to finalize", FINALIZE, Messages::MAX, conflict == Some(Conflict::FinalizedAndNullified)),
            ];
            for (name, vote, excluded_by, is_possible) in votes {
                if is_possible && journal_of(disk, view) & excluded_by == 0 {
                    let voted = send(state, me, view, vote);
                    steps.push((name, voted.with(me, |one| one.mode = Mode::Trusted { abstained_through })));
                }
            }
        }
    }

    /// Neither a promise nor a second ends the suspicion.
    fn second(&self, state: &State, me: usize, steps: &mut Vec<Step>) {
        let Validator { disk, mode: Mode::Abstaining { through }, .. } = state.honest[me] else { return };
        let view = state.open[usize::from(disk.epoch)];
        let journal = journal_of(disk, view);
        let has_two_blocks = self.conflict_in(disk.epoch, view) == Some(Conflict::TwoBlocksNotarized);
        if has_two_blocks || view > through || journal & (FINALIZE | SECOND) != 0 {
            return;
        }
        if journal & (NULLIFY | PROMISE) == 0 {
            steps.push(("promises", send(state, me, view, PROMISE)));
        }
        let is_never_final = self.senders(state, disk.epoch, NULLIFY) > 2 * self.faults_max()
            || self.senders(state, disk.epoch, NULLIFY | PROMISE) >= self.group_needed(Rule::SmallGroupSeconds);
        if is_never_final || self.rule == Rule::NoPromises {
            steps.push(("seconds", send(state, me, view, SECOND)));
        }
        if self.rule == Rule::UnsyncedSeconds {
            let message = if is_never_final { SECOND } else { PROMISE };
            let lost = send(state, me, view, message).with(me, |one| (one.disk, one.mode) = (disk, Mode::Suspect));
            steps.push(("sends, and loses that in a reboot", lost));
        }
    }

    fn enter_epoch(&self, state: &State, me: usize, steps: &mut Vec<Step>) {
        let (own, Some(boundary)) = (state.honest[me], self.boundary) else { return };
        match (own.seat, self.has_crossed(state)) {
            (Seat::Joins, false) if own.mode != CLEAR => {
                steps.push(("has its announcement committed", state.with(me, |one| one.mode = CLEAR)));
            }
            (Seat::Stays, true) if own.disk.epoch == 0 => {
                let is_clear = match own.mode {
                    // Otherwise the epoch may have ended before its start, and it may have voted in the next.
                    Mode::Trusted { abstained_through } if abstained_through < boundary.view => true,
                    Mode::Trusted { .. } if self.rule == Rule::AnyVoteClearsLaterEpochs => true,
                    _ => self.rule == Rule::BoundaryClears,
                };
                let entered = (Disk { epoch: 1, ..Disk::default() }, if is_clear { CLEAR } else { Mode::Suspect });
                steps.push(("enters the next epoch", state.with(me, |one| (one.disk, one.mode) = entered)));
            }
            _ => {}
        }
    }

    fn steps_of_all(&self, state: &State, add: impl Fn(usize, &mut Vec<Step>)) -> Vec<Step> {
        let mut steps = Vec::new();
        (0..state.honest.len()).for_each(|me| add(me, &mut steps));
        steps.into_iter().map(|(name, next)| (name, self.normalized(next))).collect()
    }

    /// Opens the view after a certificate, and forgets what can no longer matter.
    fn normalized(&self, mut state: State) -> State {
        for epoch in 0..=self.last_epoch() {
            let earlier = self.boundary.filter(|_| epoch == 0);
            let last = earlier.map_or(self.views, |boundary| boundary.view + VIEWS_AFTER_BOUNDARY);
            if state.open[usize::from(epoch)] < last && self.has_quorum(&state, epoch, NULLIFY | SECOND) {
                state.open[usize::from(epoch)] += 1;
                state.honest.iter_mut().for_each(|one| one.sent[usize::from(epoch)] = 0);
            }
        }
        let has_asker = state.has_asker();
        for one in &mut state.honest {
            one.has_answered &= has_asker;
            if matches!(one.mode, Mode::Trusted { .. }) && one.disk.epoch == self.last_epoch() {
                one.mode = CLEAR;
            }
        }
        state.honest.sort_unstable();
        state
    }

    fn conflict_in(&self, epoch: u8, view: u8) -> Option<Conflict> {
        ((epoch, view) == (self.last_epoch(), self.views)).then_some(self.conflict)
    }

    fn has_crossed(&self, state: &State) -> bool {
        self.boundary.is_some_and(|boundary| state.open[0] > boundary.view)
    }

    fn has_quorum(&self, state: &State, epoch: u8, messages: Messages) -> bool {
        self.senders(state, epoch, messages) >= self.validators - self.faults_max()
    }

    fn senders(&self, state: &State, epoch: u8, messages: Messages) -> usize {
        self.liars + state.honest.iter().filter(|one| one.sent[usize::from(epoch)] & messages != 0).count()
    }

    fn trusted_needed(&self) -> usize {
        1 + self.faults_max() * if self.rule == Rule::Grace { 1 } else { 2 }
    }

    /// How many validators of any standing are enough. It is one fewer if the rule under test is the `flawed` one.
    fn group_needed(&self, flawed: Rule) -> usize {
        let needed = self.tolerated.map_or(self.validators, |tolerated| self.faults_max() + 1 + tolerated);
        needed - usize::from(self.rule == flawed)
    }

    fn faults_max(&self) -> usize {
        (self.validators - 1) / 3
    }

    fn last_epoch(&self) -> u8 {
        self.boundary.is_some().into()
    }
}

fn journal_of(disk: Disk, view: u8) -> Messages {
    if disk.view == view { disk.journal } else { 0 }
}

fn send(state: &State, me: usize, view: u8, message: Messages) -> State {
    state.with(me, |one| {
        let epoch = usize::from(one.disk.epoch);
        one.disk = Disk { view, journal: journal_of(one.disk, view) | message, ..one.disk };
        if view == state.open[epoch] {
            one.sent[epoch] |= message;
        }
    })
}
