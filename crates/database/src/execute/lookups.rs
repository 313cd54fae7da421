//! Reading rows of a state by their keys. Many look-ups in a row cost far less than each alone.

use crate::State;
use troth_model::{Cell, Era, TableId, row};
use troth_trie::{Finder, StoreError};

pub struct Lookups<'a> {
    pub state: &'a State,
    /// With the positions of their tries. A schema may have thousands, of which few are used.
    finders: Vec<(usize, Finder<'a>)>,
}

impl<'a> Lookups<'a> {
    pub fn new(state: &'a State) -> Self {
        Self { state, finders: Vec::new() }
    }

    /// Reads the live row that has the primary key of `like`.
    pub fn row<T>(
        &mut self,
        table: TableId,
        like: &[Cell],
        read: impl FnOnce(&mut Self, &[Cell]) -> Option<T>,
    ) -> Result<Option<T>, StoreError> {
        let (state, position) = (&self.state.0, self.state.0.schema.primary(table));
        let shape = &state.schema.shapes[position];
        let found = self.finder(position).find(state.roots[position].node(), &shape.key.of(like, Era::Live))?;
        let Some(bytes) = found else { return Ok(None) };
        Ok(read(self, &row::decode(&shape.table, &bytes)?))
    }

    /// Brings into the cache the place where `row` belongs in one trie.
    pub fn reach(&mut self, position: usize, row: &[Cell]) -> Result<(), StoreError> {
        let state = &self.state.0;
        self.finder(position).reach(state.roots[position].node(), &state.schema.shapes[position].key.of(row, Era::Live))
    }

    fn finder(&mut self, position: usize) -> &mut Finder<'a> {
        let place = self.finders.binary_search_by_key(&position, |(position, _)| *position).unwrap_or_else(|place| {
            let finder = Finder::new(&self.state.0.schema.shapes[position], &self.state.0.pages);
            self.finders.insert(place, (position, finder));
            place
        });
        &mut self.finders[place].1
    }
}
