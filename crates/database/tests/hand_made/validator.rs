//! One validator's database, in memory.

use rayon::{ThreadPool, ThreadPoolBuilder};
use std::sync::Arc;
use troth_database::{Database, MemoryBudget, State, StateBuilder};
use troth_model::Catalogue;
use troth_model::Header;
use troth_trie::MemoryStore;

pub struct Validator {
    pub database: Database,
    pub state: State,
    pub threads: ThreadPool,
    store: Arc<MemoryStore>,
}

impl Validator {
    /// `build` adds the rows, and finishes the state.
    pub fn new(catalogue: &Catalogue, threads: usize, cache_bytes: u64, build: impl FnOnce(StateBuilder)) -> Self {
        let store = Arc::new(MemoryStore::default());
        build(StateBuilder::new(store.clone(), catalogue.clone(), &std::env::temp_dir()).unwrap());
        let (database, state) = Database::open(store.clone(), MemoryBudget::of_cache(cache_bytes)).unwrap();
        Self { database, state, threads: ThreadPoolBuilder::new().num_threads(threads).build().unwrap(), store }
    }

    /// Starts again from the last save.
    pub fn restart(&mut self, budget: MemoryBudget) {
        (self.database, self.state) = Database::open(self.store.clone(), budget).unwrap();
    }

    pub fn finalize(&mut self, state: State, header: &Header, saves: bool) {
        self.database.finalize(&state, header);
        self.state = state;
        if saves {
            self.database.save().unwrap();
        }
    }
}
