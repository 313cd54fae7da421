//! Everything the network knows at one height.

use crate::schema::Schema;
use std::sync::Arc;
use troth_model::{
    Catalogue, Hash, Height, Malformed, Summary, Tree, seal, state,
    wire::{self, Reader},
};
use troth_trie::{Pages, Root, Snapshot, StoreError, Walk};

/// Where the store keeps what is not a page. No page's address starts so.
pub(crate) const ANCHOR_KEY: &[u8] = b"\xff\xffanchor";
pub(crate) const CATALOGUE_KEY: &[u8] = b"\xff\xffcatalogue";
pub(crate) const HEAD_KEY: &[u8] = b"\xff\xffhead";

/// The version of the store's format.
const FORMAT: u8 = 3;

/// It never changes, and cloning it is cheap.
#[derive(Clone)]
pub struct State(pub(crate) Arc<Inner>);

pub(crate) struct Inner {
    pub height: Height,
    pub schema: Arc<Schema>,
    /// One for each of the schema's shapes.
    pub roots: Vec<Root>,
    pub tries: Tree,
    pub pages: Pages,
    /// For each of the pages' unsaved layers, the root of the state that it led to.
    pub lineage: Vec<Hash>,
}

impl State {
    pub(crate) fn new(
        height: Height,
        schema: Arc<Schema>,
        roots: Vec<Root>,
        pages: Pages,
        mut lineage: Vec<Hash>,
    ) -> Self {
        let tries = state::tries(&roots.iter().map(|root| state::trie_hash(root.seal())).collect::<Vec<_>>());
        lineage.resize(pages.unsaved().len(), state::root(schema.catalogue.hash(), tries.hash()));
        Self(Arc::new(Inner { height, schema, roots, tries, pages, lineage }))
    }

    pub fn height(&self) -> Height {
        self.0.height
    }

    /// What a header's `state` holds.
    pub fn root(&self) -> Hash {
        state::root(self.catalogue().hash(), self.tries())
    }

    /// The hash of all the tries, which with the catalogue's makes the root.
    pub fn tries(&self) -> Hash {
        self.0.tries.hash()
    }

    pub fn catalogue(&self) -> &Catalogue {
        &self.0.schema.catalogue
    }

    /// How many rows all the tables hold, counting every version.
    pub fn versions(&self) -> Result<u64, StoreError> {
        let tries = self.0.schema.shapes.iter().zip(&self.0.roots);
        let primary = tries.filter(|(shape, root)| shape.id.index == 0 && !root.seal().is_empty());
        primary.map(|(_, root)| Ok(Summary::count_in(seal::summary(root.seal()))?)).sum()
    }

    pub(crate) fn walk(&self, position: usize) -> Walk<'_> {
        Walk::new(&self.0.schema.shapes[position], &self.0.pages)
    }

    /// The record that names this state. It is saved in the same batch as the pages.
    pub(crate) fn head(&self) -> Vec<u8> {
        let mut head = wire::encode(&(FORMAT, self.height(), self.root()));
        self.0.roots.iter().for_each(|root| wire::put_bytes(&mut head, &root.encode()));
        head
    }

    pub(crate) fn load(saved: Arc<dyn Snapshot>, cache_bytes: u64) -> Result<Self, StoreError> {
        let record = |key| saved.get(key)?.ok_or_else(|| StoreError::Damaged("it holds no state".into()));
        let head = record(HEAD_KEY)?;
        let mut head = Reader(head.strip_prefix(&[FORMAT]).ok_or(StoreError::Unknown("its format".into()))?);
        let (height, root) = head.get::<(Height, Hash)>("state")?;
        let schema = Schema::new(Catalogue::decode(&record(CATALOGUE_KEY)?)?)?;
        let roots = schema.shapes.iter().map(|shape| Root::decode(shape, head.bytes()?)).collect::<Result<_, _>>()?;
        let state = Self::new(height, schema.into(), roots, Pages::new(saved, cache_bytes), Vec::new());
        if state.root() == root { Ok(state) } else { Err(Malformed("state: its parts do not make its root").into()) }
    }
}
