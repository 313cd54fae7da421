//! Judges, builds and applies blocks. It never waits.

use commonware_cryptography::Digested;
use std::time::Duration;
use troth_database::{Database, Inadmissible, State};
use troth_model::{CLOCK_SKEW_MAX, Hash, Header, Height, SignedTransaction, Timestamp};

use super::{
    BlockSize, Shares,
    preview::Preview,
    states::{Executed, States},
    validity::{self, Flaw},
};
use crate::{
    Error, Position, Runtime,
    consensus::{Block, Slot},
    pending::Pending,
    runtime::{Processor, elapsed, now},
    signatures,
};

/// A block that was begun longer ago than this would be stale, so it is planned again.
const EARLY_MAX: Duration = Duration::from_millis(1500);

pub struct Executor {
    server: u16,
    database: Database,
    states: States,
    pending: Pending,
    block_size: BlockSize,
    shares: Shares,
    /// Of the newest block known to be final, which may be far ahead of the last one applied.
    final_height: Height,
    final_view: u64,
    /// What the last preview came to.
    foreseen: Option<Tried>,
    /// This server's next block, begun before its round: the plan, what of it was included, and what that came to.
    prepared: Option<(Preview, Vec<SignedTransaction>, Tried)>,
    /// The part of the time for the blocks executed so far that the clock has yet to show.
    delay: Duration,
}

/// A plan that was executed. Any block with this parent, time and body has this outcome.
struct Tried {
    parent: Hash,
    time: Timestamp,
    body: Hash,
    outcome: troth_database::Executed,
    took: Duration,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    Valid,
    Invalid,
    /// Ask again, with the parent of the oldest block too.
    NeedsParent,
    /// The branch starts among the final blocks, but not at the last one applied. Either this server is behind, or the
    /// branch is abandoned.
    NotYet,
}

impl Executor {
    /// `state` is the last one saved, and `header` is its block's.
    pub fn new(
        server: u16,
        database: Database,
        header: Header,
        state: State,
        pending: Pending,
        block_size: BlockSize,
        shares: Shares,
    ) -> Self {
        let (final_height, final_view) = (header.height, header.view);
        Self {
            server,
            database,
            states: States::new(header, state),
            pending,
            block_size,
            shares,
            final_height,
            final_view,
            foreseen: None,
            prepared: None,
            delay: Duration::ZERO,
        }
    }

    /// The caller waits this long before it acts on any result. See [`crate::Machine::execution_delay`].
    pub fn take_delay(&mut self) -> Duration {
        std::mem::take(&mut self.delay)
    }

    pub fn final_height(&self) -> Height {
        self.final_height
    }

    pub fn applied_height(&self) -> Height {
        self.states.last_final().header.height
    }

    pub fn position(&self) -> Result<Position, Error> {
        Ok(Position { height: self.applied_height(), versions: self.states.last_final().state.versions()? })
    }

    pub fn note_final(&mut self, height: Height, view: u64) {
        self.final_height = self.final_height.max(height);
        self.final_view = self.final_view.max(view);
    }

    /// Judges the last block of `branch`, in which each block is the parent of the next.
    pub fn judge(&mut self, branch: &[Digested<Block>], runtime: &mut impl Runtime) -> Result<Verdict, Error> {
        let known = branch.iter().rposition(|block| self.states.get(block.inner().header().hash()).is_some());
        for block in branch[known.map_or(0, |known| known + 1)..].iter().map(Digested::inner) {
            let header = block.header();
            if self.states.get(header.parent).is_none() {
                // Final blocks come by delivery. Fetching them here too would hold a long absence's worth in memory.
                let parent_is_final = header.height <= self.final_height.next();
                return Ok(if parent_is_final { Verdict::NotYet } else { Verdict::NeedsParent });
            }
            let is_signed = self.are_signed(block.transactions(), runtime);
            let flaw = if is_signed { self.execute(block, runtime)? } else { Some(Flaw::Signature) };
            if let Some(flaw) = flaw {
                tracing::warn!(leader = header.leader, view = header.view, "refused a block: {flaw}");
                return Ok(Verdict::Invalid);
            }
        }
        Ok(Verdict::Valid)
    }

    /// Checks each signature at most once, whether it comes first by gossip, in a preview or in a block.
    fn are_signed(&self, transactions: &[SignedTransaction], runtime: &mut impl Runtime) -> bool {
        let is_new = |one: &&SignedTransaction| !self.pending.holds(one) && !self.pending.is_vouched(one);
        let new: Vec<_> = transactions.iter().filter(is_new).cloned().collect();
        let are_signed = signatures::all_good(&new, runtime);
        if are_signed && !new.is_empty() {
            self.pending.vouch(new);
        }
        are_signed
    }

    /// Chooses a block to follow a parent that was judged valid, unless the chain has moved past it since.
    /// `now` is the agreed time, and the block should have been begun `late` ago.
    pub fn plan(&self, view: u64, parent: Hash, now: Timestamp, late: Duration) -> Option<Preview> {
        let time = now.max(self.states.get(parent)?.header.time.after(Duration::from_millis(1)));
        let still_fits = |early: &&Preview| early.parent == parent && time.since(early.time) <= EARLY_MAX;
        if let Some(early) = self.prepared(view).filter(still_fits) {
            return Some(early.clone());
        }
        let rounds = view.saturating_sub(self.final_view);
        let bytes = self.block_size.bytes(rounds, late);
        let allowance = self.shares.allowance(self.block_size.part(bytes));
        // Those in an ancestor stay pending, because the ancestor may yet be abandoned.
        let candidates = self.pending.candidates(bytes, &allowance, &self.states.unfinished_transactions(parent));
        Some(Preview { view, parent, time, allowance, candidates })
    }

    /// The same, before `parent` has its votes. `None` if this turn has been begun, or there is nothing to execute.
    pub fn plan_early(&self, view: u64, parent: Hash, now: Timestamp) -> Option<Preview> {
        let is_begun = self.prepared(view).is_some() || self.states.newest_view() >= view;
        self.plan(view, parent, now, Duration::ZERO).filter(|plan| !is_begun && !plan.candidates.is_empty())
    }

    /// Executes what has just been planned early. Nothing comes of it unless the engine asks for a block on that parent.
    pub fn prepare(&mut self, plan: Preview, clock: &impl Processor) -> Result<(), Error> {
        let (transactions, tried) = self.try_out(&plan, clock)?;
        self.prepared = Some((plan, transactions, tried));
        Ok(())
    }

    pub fn is_prepared(&self, plan: &Preview) -> bool {
        self.prepared(plan.view).is_some_and(|early| (early.parent, early.time) == (plan.parent, plan.time))
    }

    fn prepared(&self, view: u64) -> Option<&Preview> {
        self.prepared.as_ref().map(|(plan, ..)| plan).filter(|plan| plan.view == view)
    }

    /// Makes the block that has just been planned.
    pub fn build(&mut self, slot: Slot, plan: Preview, clock: &impl Processor) -> Result<Digested<Block>, Error> {
        let is_prepared = self.is_prepared(&plan);
        let (transactions, tried) = match self.prepared.take() {
            Some((_, included, tried)) if is_prepared => (included, tried),
            _ => self.try_out(&plan, clock)?,
        };
        let parent = self.states.get(plan.parent).expect("it was there for the plan");
        let hopeless = tried.outcome.left_out.iter().filter(|(_, why)| *why != Inadmissible::BlockFull);
        self.pending.remove(hopeless.map(|&(place, _)| &plan.candidates[place]));
        let header = Header {
            epoch: slot.round.epoch().get(),
            height: parent.header.height.next(),
            time: plan.time,
            view: plan.view,
            parent_view: slot.parent.0.get(),
            leader: self.server,
            parent: plan.parent,
            body: tried.body,
            state: tried.outcome.state.root(),
            ..parent.header
        };
        let block = Block::new(header, transactions, slot.leader);
        self.keep(block.inner(), tried.outcome, tried.took);
        Ok(block)
    }

    /// Executes what a leader says that it is executing, unless its block is here already.
    ///
    /// Signatures come first. Otherwise a leader with no member's key could make every voter run transactions of its own
    /// invention, in any member's name, and leave no receipt.
    pub fn foresee(&mut self, preview: Preview, runtime: &mut impl Runtime) -> Result<Option<Flaw>, Error> {
        let is_wanted = self.states.newest_view() < preview.view && preview.time.since(now(runtime)) <= CLOCK_SKEW_MAX;
        if !is_wanted || self.states.get(preview.parent).is_none() {
            return Ok(None);
        }
        if !self.are_signed(&preview.candidates, runtime) {
            return Ok(Some(Flaw::Signature));
        }
        self.foreseen = Some(self.try_out(&preview, runtime)?.1);
        Ok(None)
    }

    /// Also returns the candidates that were not left out.
    fn try_out(
        &mut self,
        Preview { parent, time, allowance, candidates, .. }: &Preview,
        clock: &impl Processor,
    ) -> Result<(Vec<SignedTransaction>, Tried), Error> {
        let parent = self.states.get(*parent).expect("the caller has found it");
        let began = clock.current();
        let outcome = self.database.propose(&parent.state, &parent.header, *time, candidates, allowance)?;
        let is_in = |&(n, _): &(usize, _)| outcome.left_out.binary_search_by_key(&n, |&(place, _)| place).is_err();
        let included = Vec::from_iter(candidates.iter().enumerate().filter(is_in).map(|(_, one)| one.clone()));
        let body = SignedTransaction::body_hash(&included);
        let delay = clock.execution_delay(outcome.total_work());
        self.delay += delay;
        let took = elapsed(clock, began) + delay;
        Ok((included, Tried { parent: parent.header.hash(), time: *time, body, outcome, took }))
    }

    /// Applies the next final block, whose signatures a quorum has checked, and returns the state after it.
    pub fn apply(&mut self, block: &Block, clock: &impl Processor) -> Result<Option<State>, Error> {
        let (header, applied) = (block.header(), self.states.last_final().header.height);
        if header.height <= applied {
            return Ok(None); // It was saved, but the server stopped before the log had noted that.
        }
        if header.height != applied.next() {
            return Err(Error::Mismatched(applied));
        }
        if self.states.get(header.hash()).is_none()
            && let Some(flaw) = self.execute(block, clock)?
        {
            return Err(Error::Diverged { height: header.height, problem: flaw.to_string() });
        }
        self.states.finalize(header.hash());
        self.note_final(header.height, header.view);
        self.prepared.take_if(|(plan, ..)| plan.view <= header.view);
        self.pending.remove(block.transactions());
        self.pending.expire(header.time);
        let state = &self.states.last_final().state;
        self.database.finalize(state);
        Ok(Some(state.clone()))
    }

    /// Keeps the state after `block`, unless it has a flaw.
    fn execute(&mut self, block: &Block, clock: &impl Processor) -> Result<Option<Flaw>, Error> {
        let Some(parent) = self.states.get(block.header().parent) else { return Ok(Some(Flaw::Parent)) };
        let (header, began) = (block.header(), clock.current());
        let is_this =
            |tried: &mut Tried| (tried.parent, tried.time, tried.body) == (header.parent, header.time, header.body);
        let (outcome, took) = match self.foreseen.take_if(is_this) {
            Some(Tried { outcome, took, .. }) => {
                let checked =
                    validity::follows(&parent.header, header).and_then(|()| validity::leads_to(header, outcome));
                (checked, took)
            }
            None => {
                let checked = validity::execute(&self.database, parent, block)?;
                let delay = clock.execution_delay(checked.as_ref().map_or(0, troth_database::Executed::total_work));
                self.delay += delay;
                (checked, elapsed(clock, began) + delay)
            }
        };
        Ok(outcome.map(|outcome| self.keep(block, outcome, took)).err())
    }

    fn keep(&mut self, block: &Block, outcome: troth_database::Executed, took: Duration) {
        let work = outcome.total_work();
        let block = Executed::new(block, outcome.state);
        tracing::debug!(height = %block.header.height, transactions = block.transactions.len(), work, ?took, "executed");
        self.block_size.observe(work, took);
        self.shares.observe(&outcome.work);
        self.states.insert(block);
    }
}

#[cfg(test)]
mod tests;
