//! The life of states: executed, finalised, saved.
//!
//! Saving lags some seconds behind, so that a segment which every block changes reaches the disk once. Nothing is at risk
//! meanwhile: the block log is durable first, and a restart executes its newest blocks again.

use crate::{
    Allowance, BatchBlock, Executed, State, Transition, execute,
    loan::{Loan, Meter},
    saved,
};
use std::{
    sync::{Arc, Mutex, MutexGuard},
    time::Duration,
};
use troth_model::{Header, Height, Rules, SignedTransaction, Timestamp};
use troth_trie::{MemoryBudget, Root, Store, StoreError, Usage};

#[derive(Clone)]
pub struct Database(Arc<Inner>);

struct Inner {
    anchor: Option<(Header, Vec<u8>)>,
    certificate: Vec<u8>,
    progress: Mutex<Progress>,
    /// Set if the budget has one.
    loan: Option<Loan>,
    /// Locked for the whole of a save.
    writer: Mutex<saved::Writer>,
}

struct Progress {
    finalized: State,
    header: Option<Header>,
    /// The tries of its parent, which the next block frees. See [`execute::Resources::retired`].
    retired: Vec<Root>,
    /// What all the states that were finalised since the start have made, and how much of that has been saved.
    made_bytes: u64,
    saved_bytes: u64,
    usage: Usage,
    scrub_delay: Option<Duration>,
    /// How many erasures the saved state has, and how many of those the file has been scrubbed of.
    erasures: (u64, u64),
}

/// A finalised state, which can be saved even after later ones have been finalised.
#[derive(Clone)]
pub struct Checkpoint {
    state: State,
    header: Option<Header>,
    made_bytes: u64,
}

impl Checkpoint {
    pub fn height(&self) -> Height {
        self.state.height()
    }
}

impl Database {
    /// Also returns the state that was last saved.
    pub fn open(store: Arc<dyn Store>, budget: MemoryBudget) -> Result<(Self, State), StoreError> {
        let saved::Saved { writer, state, header, certificate } = saved::open(store, budget)?;
        let anchor = writer.anchor.clone();
        let loan = (budget.lent_bytes > 0).then(|| Loan::new(state.0.storage.clone()));
        let progress = Progress {
            finalized: state.clone(),
            header,
            retired: Vec::new(),
            made_bytes: 0,
            saved_bytes: 0,
            usage: writer.journal.usage(),
            scrub_delay: None,
            erasures: (state.erasures()?, writer.scrubbed),
        };
        Ok((
            Self(Arc::new(Inner { anchor, certificate, progress: progress.into(), loan, writer: writer.into() })),
            state,
        ))
    }

    /// The header and finalization that the store began from, if it began from a state sync and not from genesis.
    pub fn anchor(&self) -> Option<(Header, Vec<u8>)> {
        self.0.anchor.clone()
    }

    /// The certificate that was saved with the state that the store was opened at. It is empty if there was none.
    pub fn certificate(&self) -> &[u8] {
        &self.0.certificate
    }

    /// The header of the newest finalised state, unless that is the network's first.
    pub fn header(&self) -> Option<Header> {
        self.progress().header.clone()
    }

    /// The rules of the newest finalised state.
    pub fn rules(&self) -> &'static Rules {
        self.progress().finalized.rules()
    }

    /// Makes the state after a block dated `time`, whose parent has this state and header. Nothing is saved until
    /// that state is finalised. The caller checks signatures.
    ///
    /// A candidate that is left out gets no receipt, and has no effect on the rest.
    pub fn execute(
        &self,
        parent: &State,
        parent_header: &Header,
        time: Timestamp,
        candidates: &[SignedTransaction],
    ) -> Result<Executed, StoreError> {
        self.propose(parent, parent_header, time, candidates, &Allowance::WHOLE)
    }

    /// The same, but also leaves out the candidates that come after `allowance` is used up.
    pub fn propose(
        &self,
        parent: &State,
        parent_header: &Header,
        time: Timestamp,
        candidates: &[SignedTransaction],
        allowance: &Allowance,
    ) -> Result<Executed, StoreError> {
        self.execute_with(None, parent, parent_header, time, candidates, allowance)
    }

    /// The same for any block of a chain, which may be at the edge of an epoch.
    pub fn execute_with(
        &self,
        transition: Option<Transition>,
        parent: &State,
        parent_header: &Header,
        time: Timestamp,
        candidates: &[SignedTransaction],
        allowance: &Allowance,
    ) -> Result<Executed, StoreError> {
        execute::block(parent, parent_header, time, candidates, allowance, transition, self.resources(parent, time))
    }

    /// Guesses the state after several blocks, at less cost than one by one. **Use it only if its root is known to be right.**
    ///
    /// It takes the first of the `blocks`, while their new nodes fit in `node_bytes_max` and they only write rows. Each of those
    /// gets a result, which has the state after the last, and may count less work than the block took by itself.
    pub fn execute_batch(
        &self,
        parent: &State,
        blocks: &[BatchBlock],
        node_bytes_max: u64,
    ) -> Result<Vec<Executed>, StoreError> {
        let first = blocks.first().filter(|first| execute::batch::only_writes_rows(first.candidates));
        // The block that is executed instead frees the retired tries on all its threads.
        let Some(first) = first else { return Ok(Vec::new()) };
        execute::batch::execute(parent, blocks, node_bytes_max, self.resources(parent, first.time))
    }

    fn resources(&self, parent: &State, time: Timestamp) -> execute::Resources {
        let meter = self.0.loan.as_ref().map_or_else(Meter::default, |loan| {
            let (database, height) = (self.clone(), parent.height().next());
            loan.meter(height, move || database.recall_loan(time))
        });
        execute::Resources { meter, retired: self.take_retired() }
    }

    fn take_retired(&self) -> Vec<Root> {
        std::mem::take(&mut self.progress().retired)
    }

    /// How much of the server's reserve the tails may use now.
    pub fn lent_bytes(&self) -> u64 {
        self.0.loan.as_ref().map_or(0, Loan::bytes)
    }

    /// `give_back` is called after each eviction of a recall. It hands freed memory to the system, and returns how many more
    /// bytes must be evicted. Only the first that is set counts.
    pub fn on_recall(&self, give_back: impl Fn() -> u64 + Send + Sync + 'static) {
        if let Some(loan) = &self.0.loan {
            loan.give_back.get_or_init(|| Box::new(give_back));
        }
    }

    /// This may block a thread of a pool, which is safe because no save gives work to any pool.
    fn recall_loan(&self, time: Timestamp) {
        let Some(loan) = self.0.loan.as_ref().filter(|loan| loan.recall(time)) else { return };
        let mut writer = self.0.writer.lock().expect("no holder panics");
        let _ = loan.repay(&mut writer); // The next save fails in the same way, and stops the server.
        self.progress().usage = writer.journal.usage();
    }

    /// Records that `state` is final. Its parent, or that of its batch, was the last to be. The header is saved with it, since no log has that.
    pub fn finalize(&self, state: &State, header: &Header) {
        let mut progress = self.progress();
        progress.header = Some(header.clone());
        assert!(state.height() > progress.finalized.height(), "blocks are finalised in order");
        progress.made_bytes += state.0.new_bytes as u64;
        let parent = std::mem::replace(&mut progress.finalized, state.clone());
        let _unclaimed = std::mem::replace(&mut progress.retired, parent.0.roots.clone());
        drop(progress);
    }

    /// About how much memory the finalised states hold that a save would free.
    pub fn unsaved_bytes(&self) -> usize {
        let progress = self.progress();
        (progress.made_bytes - progress.saved_bytes) as usize
    }

    /// How much memory the last saved state takes.
    pub fn usage(&self) -> Usage {
        self.progress().usage
    }

    /// Has each save evict tails and patches until they take at most this much, even if their share has room for more.
    pub fn limit_resident_bytes(&self, bytes: u64) {
        self.0.writer.lock().expect("no holder panics").journal.limit_resident_bytes(bytes);
    }

    /// The same for the pages of the interiors.
    pub fn limit_interior_bytes(&self, bytes: u64) {
        self.0.writer.lock().expect("no holder panics").journal.limit_interior_bytes(bytes);
    }

    /// Has later saves scrub the file of erased values, whenever one of those has waited for `delay`.
    pub fn scrub_after(&self, delay: Duration) {
        self.progress().scrub_delay = Some(delay);
    }

    /// How many erased values of the saved state may still be in the file.
    pub fn unscrubbed_erasures(&self) -> u64 {
        let (all, scrubbed) = self.progress().erasures;
        all.saturating_sub(scrubbed)
    }

    /// Makes the newest finalised state durable, atomically, and returns its height. Other work goes on meanwhile.
    pub fn save(&self) -> Result<Height, StoreError> {
        let mut writer = self.0.writer.lock().expect("no holder panics");
        self.write(&mut writer, self.checkpoint(), &[])
    }

    /// The newest finalised state.
    pub fn checkpoint(&self) -> Checkpoint {
        let Progress { finalized, header, made_bytes, .. } = &*self.progress();
        Checkpoint { state: finalized.clone(), header: header.clone(), made_bytes: *made_bytes }
    }

    /// Like [`Self::save`], for a state that may not be the newest. It must not be older than the last that was saved.
    /// The `certificate` of its header, or of a later one, is saved with it, and may be empty.
    pub fn save_checkpoint(&self, checkpoint: Checkpoint, certificate: &[u8]) -> Result<Height, StoreError> {
        self.write(&mut self.0.writer.lock().expect("no holder panics"), checkpoint, certificate)
    }

    fn write(
        &self,
        writer: &mut saved::Writer,
        checkpoint: Checkpoint,
        certificate: &[u8],
    ) -> Result<Height, StoreError> {
        let Checkpoint { state, header, made_bytes } = checkpoint;
        assert!(made_bytes >= self.progress().saved_bytes, "states are saved in order");
        // They may hold extents that this save could otherwise free.
        self.take_retired().into_iter().for_each(Root::free);
        writer.save(&state, header.as_ref(), certificate)?;
        let scrub_delay = self.progress().scrub_delay;
        if let Some((header, delay)) = header.as_ref().zip(scrub_delay) {
            writer.scrub_if_due(&state, header, delay)?;
        }
        if let Some((loan, header)) = self.0.loan.as_ref().zip(header) {
            loan.note_saved(state.height(), header.time);
        }
        let mut progress = self.progress();
        progress.saved_bytes = made_bytes;
        progress.erasures = (state.erasures()?, writer.scrubbed);
        progress.usage = writer.journal.usage();
        Ok(state.height())
    }

    fn progress(&self) -> MutexGuard<'_, Progress> {
        self.0.progress.lock().expect("no holder panics")
    }
}
