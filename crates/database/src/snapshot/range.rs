//! The unit in which a copy of a state is asked for, and its progress kept.

use borsh::{BorshDeserialize, BorshSerialize};
use troth_model::{Catalogue, ColumnId, Era, Height, TrieId};

/// The versions of rows in both tries of one index, between two positions. A row's position is its key in the history.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct IndexRange {
    /// The number of the index's live trie. That of its history is the next.
    pub live_trie: u32,
    /// If the receiver has the range as of this height, it wants only what has changed since.
    pub after: Option<Height>,
    pub from: Vec<u8>,
    /// The first position beyond the range.
    pub to: Option<Vec<u8>>,
}

impl IndexRange {
    pub(super) fn whole(live_trie: usize, after: Option<Height>) -> Self {
        Self { live_trie: live_trie as u32, after, from: Vec::new(), to: None }
    }

    /// The whole of each index that can be copied.
    pub fn all_to_copy(catalogue: &Catalogue) -> Vec<Self> {
        let tries =
            catalogue.tries().enumerate().filter(|&(_, id)| id.era == Era::Live && can_be_copied(catalogue, id));
        tries.map(|(trie, _)| Self::whole(trie, None)).collect()
    }

    /// `None` unless the range names a live trie of `catalogue`.
    pub fn trie_id(&self, catalogue: &Catalogue) -> Option<TrieId> {
        catalogue.tries().nth(self.trie()).filter(|id| id.era == Era::Live)
    }

    /// Whether its rows can also be found in the index of the primary key, which is far slower than copying them.
    pub fn can_be_derived(&self, catalogue: &Catalogue) -> bool {
        self.trie_id(catalogue).is_some_and(|id| id.index != 0)
    }

    pub(super) fn trie(&self) -> usize {
        self.live_trie as usize
    }

    pub(super) fn holds(&self, position: &[u8]) -> bool {
        *self.from <= *position && self.to.as_deref().is_none_or(|to| position < to)
    }

    pub(super) fn contains(&self, part: &Self) -> bool {
        self.live_trie == part.live_trie && self.holds(&part.from)
    }

    /// The parts before `position` and from there on, unless one would be empty.
    pub(super) fn split_at(&self, position: &[u8]) -> Option<[Self; 2]> {
        (self.holds(position) && self.from != position).then(|| {
            [Self { to: Some(position.into()), ..self.clone() }, Self { from: position.into(), ..self.clone() }]
        })
    }

    /// What is left on either side of `part`.
    pub(super) fn without(&self, part: &Self) -> impl Iterator<Item = Self> + use<> {
        let before = self.split_at(&part.from).map(|[before, _]| before);
        let after = part.to.as_ref().and_then(|end| self.split_at(end)).map(|[_, after]| after);
        before.into_iter().chain(after)
    }
}

/// Whether a later state of the trie's index tells what it held under `catalogue`. That takes an index that had all its rows, and
/// whose rows keep their positions. SQL cannot order an index by `_until`, but a catalogue can. A materialized view keeps no versions.
pub(super) fn can_be_copied(catalogue: &Catalogue, id: TrieId) -> bool {
    let table = &catalogue.tables()[usize::from(id.table.0)];
    let index = &table.indexes[usize::from(id.index)];
    index.is_ready()
        && !index.is_view()
        && index.key(table).is_some_and(|key| key.columns().all(|column| column != ColumnId::UNTIL))
}
