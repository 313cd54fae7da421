//! The life of states: executed, finalised, saved.
//!
//! Saving lags some seconds behind, so that a page which every block rewrites reaches the disk once. Nothing is at risk
//! meanwhile: the block log is durable first, and a restart executes its newest blocks again.

use crate::{
    Allowance, Executed, State, execute,
    state::{ANCHOR_KEY, HEAD_KEY},
};
use std::sync::{Arc, Mutex, MutexGuard};
use troth_model::{Hash, Header, Height, SignedTransaction, Timestamp, wire};
use troth_trie::{Layer, MemoryStore, Snapshot, Store, StoreError};

#[derive(Clone)]
pub struct Database(Arc<Inner>);

struct Inner {
    store: Arc<dyn Store>,
    progress: Mutex<Progress>,
    /// Held for the whole of a save, so that saves reach the store in order.
    saving: Mutex<()>,
}

struct Progress {
    finalized: State,
    unsaved_bytes: usize,
    saved_root: Hash,
    saved: Arc<dyn Snapshot>,
}

impl Database {
    /// Also returns the state that was last saved.
    pub fn open(store: Arc<dyn Store>, cache_bytes: u64) -> Result<(Self, State), StoreError> {
        let saved = store.snapshot();
        let state = State::load(saved.clone(), cache_bytes)?;
        let progress = Progress { finalized: state.clone(), unsaved_bytes: 0, saved_root: state.root(), saved };
        Ok((Self(Arc::new(Inner { store, progress: progress.into(), saving: Mutex::new(()) })), state))
    }

    /// The header and certificate that the store began from, if it began from a snapshot and not from the founding.
    pub fn anchor(&self) -> Result<Option<(Header, Vec<u8>)>, StoreError> {
        let saved = self.progress().saved.clone();
        Ok(saved.get(ANCHOR_KEY)?.map(|bytes| wire::decode(&bytes, usize::MAX, "anchor")).transpose()?)
    }

    /// Makes the state after a block dated `time`, whose parent has this state and header. It changes nothing, so the
    /// block need not be final. The caller checks signatures.
    ///
    /// Leaving a candidate out has no effect on the rest. So a leader drops those that are left out, and a voter refuses
    /// a block in which any is.
    pub fn execute(
        &self,
        parent: &State,
        parent_header: &Header,
        time: Timestamp,
        candidates: &[SignedTransaction],
    ) -> Result<Executed, StoreError> {
        let parent = self.progress().on_newest_save(parent);
        execute::block(&parent, parent_header, time, candidates, &Allowance::WHOLE, false)
    }

    /// The same, but also leaves out the candidates that come after `allowance` is used up. They have waited for a
    /// block, so their pages are taken to have been read ahead.
    pub fn propose(
        &self,
        parent: &State,
        parent_header: &Header,
        time: Timestamp,
        candidates: &[SignedTransaction],
        allowance: &Allowance,
    ) -> Result<Executed, StoreError> {
        let parent = self.progress().on_newest_save(parent);
        execute::block(&parent, parent_header, time, candidates, allowance, true)
    }

    /// Records that `state` is final. Its parent was the last to be.
    pub fn finalize(&self, state: &State) {
        let layer = state.0.pages.unsaved().last().expect("an executed state has a layer").clone();
        let (bytes, mut progress) = (layer.bytes(), self.progress());
        assert_eq!(state.height(), progress.finalized.height().next(), "blocks are finalised in order");
        progress.unsaved_bytes += bytes;
        let parent = std::mem::replace(&mut progress.finalized, state.clone());
        drop(progress);
        // The next block need not wait while memory is freed: the replaced pages, and the saved layers that the parent
        // was the last to hold. The job may outlive the store, so it keeps none of its files.
        let old = parent.0.pages.with(MemoryStore::default().snapshot(), parent.0.pages.unsaved().to_vec());
        rayon::spawn(move || old.forget_replaced(&layer));
    }

    /// How much memory the finalised states hold that a save would free.
    pub fn unsaved_bytes(&self) -> usize {
        self.progress().unsaved_bytes
    }

    /// Makes the newest finalised state durable, in one batch, and returns its height. Other work goes on meanwhile.
    pub fn save(&self) -> Result<Height, StoreError> {
        let _turn = self.0.saving.lock().expect("no holder panics");
        let (state, bytes) = {
            let progress = self.progress();
            (progress.on_newest_save(&progress.finalized), progress.unsaved_bytes)
        };
        let head = state.head();
        let mut writes = Layer::net_writes(state.0.pages.unsaved().iter().map(Arc::as_ref));
        writes.push((HEAD_KEY, Some(&head)));
        self.0.store.commit(&writes)?;

        let saved = self.0.store.snapshot();
        let mut progress = self.progress();
        (progress.saved, progress.saved_root) = (saved, state.root());
        progress.unsaved_bytes -= bytes;
        Ok(state.height())
    }

    fn progress(&self) -> MutexGuard<'_, Progress> {
        self.0.progress.lock().expect("no holder panics")
    }
}

impl Progress {
    /// The same state, without the layers that the store now holds. One that does not descend from the saved state,
    /// being older or on an abandoned fork, keeps its own snapshot.
    fn on_newest_save(&self, state: &State) -> State {
        let old = &state.0;
        let Some(saved) = old.lineage.iter().position(|root| *root == self.saved_root) else { return state.clone() };
        let pages = old.pages.with(self.saved.clone(), old.pages.unsaved()[saved + 1..].to_vec());
        State::new(old.height, old.schema.clone(), old.roots.clone(), pages, old.lineage[saved + 1..].to_vec())
    }
}
