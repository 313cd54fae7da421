//! Real tries in a store, beside the rows that they should hold.

use crate::{
    model::{self, Rows, Writer},
    reference::{self, Nodes},
};
use rand::{RngExt, seq::IndexedRandom};
use std::sync::Arc;
use troth_model::{Cell, proof};
use troth_trie::{
    Change, Journal, MemoryBudget, MemoryStore, Node, Opened, Recovery, Root, Shape, Storage, StoreError, TrieMut, Walk,
};

pub struct World {
    pub shapes: Vec<Shape>,
    pub store: Arc<MemoryStore>,
    pub budget: MemoryBudget,
    pub storage: Arc<Storage>,
    pub journal: Journal,
    pub state: State,
    /// Whether its saves pack segments that are hardly cold. The store's metadata records it.
    pub is_packing: bool,
}

/// One version of all the tries.
#[derive(Clone)]
pub struct State {
    pub height: u64,
    pub roots: Vec<Root>,
    pub rows: Vec<Rows>,
}

const METADATA: [&[u8]; 2] = [b"metadata", b"metadata of a world that packs"];

/// With this budget, a world parks nearly every tail and patch at each save.
pub const TIGHT: MemoryBudget = MemoryBudget { cache_bytes: 0, server_bytes: 900_000, lent_bytes: 0 };
const TIGHT_RESIDENT_BYTES: u64 = 3000;

/// With this one, a page of an interior has three entries, and each save moves all or many of them to the disk.
pub const PAGING: MemoryBudget = MemoryBudget { cache_bytes: 0, server_bytes: 1_000_000, lent_bytes: 0 };
/// The same with a cache, and with room for most blocks to keep their pages until the save.
const PAGING_CACHED: MemoryBudget = MemoryBudget { cache_bytes: 1 << 20, server_bytes: 4_000_000, lent_bytes: 0 };

/// The least memory for a seed.
pub fn tight(seed: u64) -> MemoryBudget {
    if model::is_paging(seed) { [PAGING, PAGING_CACHED][seed as usize / 4 % 2] } else { TIGHT }
}

impl World {
    /// The tries are empty, and saved.
    pub fn new(budget: MemoryBudget) -> Self {
        Self::for_seed(0, budget)
    }

    /// The same, and it packs if the seed is of that kind.
    pub fn for_seed(seed: u64, budget: MemoryBudget) -> Self {
        let is_packing = model::is_packing(seed);
        let shapes = model::shapes();
        let store = Arc::new(MemoryStore::default());
        let storage = Storage::new(store.clone(), budget);
        let journal = Journal::create(storage.clone(), METADATA[usize::from(is_packing)].to_vec()).unwrap();
        let state =
            State { height: 0, roots: vec![Root::default(); shapes.len()], rows: vec![Rows::new(); shapes.len()] };
        let mut world = Self { shapes, store, budget, storage, journal, state, is_packing };
        world.save().unwrap();
        world
    }

    pub fn with_random_budget(writer: &mut Writer) -> Self {
        if model::is_paging(writer.seed) {
            return Self::for_seed(writer.seed, tight(writer.seed));
        }
        Self::for_seed(
            writer.seed,
            *[MemoryBudget::of_cache(0), MemoryBudget::of_cache(1 << 20), TIGHT].choose(&mut writer.random).unwrap(),
        )
    }

    /// Opens a store, which must hold one of `candidates`.
    pub fn recover(store: Arc<MemoryStore>, budget: MemoryBudget, candidates: &[&State]) -> Result<Self, StoreError> {
        let shapes = model::shapes();
        let recovery = Recovery::begin(store.clone(), budget)?;
        let metadata = recovery.metadata()?;
        assert!(METADATA.contains(&&metadata[..]));
        let is_packing = metadata == METADATA[1];
        let height = u64::from_le_bytes(recovery.note().try_into().unwrap());
        let storage = recovery.storage();
        let (journal, roots) = recovery.finish(&shapes)?;
        let expected = candidates.iter().find(|state| state.height == height).expect("a recovery found another height");
        assert!(roots.iter().map(Root::seal).eq(expected.roots.iter().map(Root::seal)), "a recovery found other roots");
        let state = State { height, roots, rows: expected.rows.clone() };
        Ok(Self { shapes, store, budget, storage, journal, state, is_packing })
    }

    pub fn restart(self) -> Self {
        let restarted = Self::recover(self.store.clone(), self.budget, &[&self.state]).unwrap();
        assert_eq!(restarted.journal.usage().resident_bytes, self.journal.usage().resident_bytes);
        restarted
    }

    pub fn save(&mut self) -> Result<(), StoreError> {
        self.save_state(&self.state.clone())
    }

    pub fn save_state(&mut self, state: &State) -> Result<(), StoreError> {
        let resident_bytes_max =
            if self.budget.server_bytes == TIGHT.server_bytes { TIGHT_RESIDENT_BYTES } else { u64::MAX };
        self.journal.limit_resident_bytes(resident_bytes_max);
        if [PAGING, PAGING_CACHED].iter().any(|paging| paging.server_bytes == self.budget.server_bytes) {
            self.journal.limit_interior_bytes([0, 15_000, 40_000][state.height as usize % 3]);
        }
        if self.is_packing {
            self.journal.pack_after(state.height as u32 % 3);
        }
        self.journal.save(&self.shapes, &state.roots, &state.height.to_le_bytes())?;
        assert!(self.journal.usage().resident_bytes <= resident_bytes_max);
        Ok(())
    }

    /// Changes every trie, and now and then scans or looks up a key in the middle of the block.
    pub fn random_block(&mut self, writer: &mut Writer) {
        let scan_share = *[0.0, 0.0, 0.02, 0.3].choose(&mut writer.random).unwrap();
        for (trie, shape) in self.shapes.iter().enumerate() {
            let mut draft = TrieMut::new(shape, &self.storage, &self.state.roots[trie]);
            for (key, row) in writer.changes(shape, &mut self.state.rows[trie]) {
                if writer.random.random_bool(0.1) {
                    assert_eq!(draft.get(&key).unwrap().is_some(), row.is_none());
                }
                draft.set(key, row);
                if writer.random.random_bool(scan_share) {
                    draft.node().unwrap();
                }
            }
            self.state.roots[trie] = draft.finish().unwrap().0;
        }
        self.state.height += 1;
    }

    /// Changes the first trie.
    pub fn block(&mut self, changes: impl IntoIterator<Item = Change>) {
        let mut draft = TrieMut::new(&self.shapes[0], &self.storage, &self.state.roots[0]);
        for (key, row) in changes {
            match &row {
                Some(row) => self.state.rows[0].insert(key.clone(), row.to_vec()),
                None => self.state.rows[0].remove(&key),
            };
            draft.set(key, row);
        }
        self.state.roots[0] = draft.finish().unwrap().0;
        self.state.height += 1;
    }

    /// An insert into the first trie.
    pub fn insert(&self, id: i64, version: i64) -> Change {
        let (key, row) = model::entry(&self.shapes[0], Cell::Int(id), version, &(id * 7919).to_le_bytes().repeat(4));
        (key, Some(row.into()))
    }

    pub fn assert_right_roots(&self) {
        for ((shape, root), rows) in self.shapes.iter().zip(&self.state.roots).zip(&self.state.rows) {
            assert!(root.seal() == reference::root_seal(shape, rows), "a root differs from the reference");
        }
    }

    /// Reads a version in every way that there is, and compares each node and row.
    pub fn read_all(&self, state: &State) -> Result<(), StoreError> {
        for ((shape, root), rows) in self.shapes.iter().zip(&state.roots).zip(&state.rows) {
            let expected = reference::nodes(shape, rows);
            let walk = Walk::new(shape, &self.storage);
            let mut ahead = Vec::from_iter(root.node());
            for (position, (seal, row)) in expected.iter().enumerate() {
                let node = ahead.pop().expect("the trie has too few nodes");
                assert!(node.seal() == seal, "node {position} has another seal");
                if position % 37 == 0 {
                    assert_visits(&walk, node, &expected, position)?;
                }
                match walk.open(node)? {
                    Opened::Row(found) => assert_eq!(Some(found), row.as_deref()),
                    Opened::Branch { left, right } => ahead.extend([right, left]),
                }
            }
            assert!(ahead.is_empty());

            for (key, row) in rows.iter().step_by(5) {
                assert_eq!(root.find(shape, &self.storage, key)?.as_deref(), Some(row.as_slice()));
                let mut neighbour = key.clone();
                *neighbour.last_mut().unwrap() ^= 1;
                let found = root.find(shape, &self.storage, &neighbour)?;
                assert_eq!(found.as_deref(), rows.get(&neighbour).map(Vec::as_slice));
            }
        }
        Ok(())
    }
}

fn assert_visits(walk: &Walk, node: Node, expected: &Nodes, position: usize) -> Result<(), StoreError> {
    let mut expected = expected[position..].iter();
    let mut open_subtrees = 1;
    walk.visit_all(node, |weight, row| {
        let (seal, expected_row) = expected.next().unwrap();
        assert_eq!((weight, row), (proof::weight(seal), expected_row.as_deref()));
        open_subtrees += if row.is_some() { -1 } else { 1 };
        Ok::<_, StoreError>(())
    })?;
    assert_eq!(open_subtrees, 0);
    Ok(())
}
