//! Holders in the order of their renewals. Every request renews a few times under a lock that all threads share, so this is
//! a linked list, in which each step touches only a few cache lines.

use slab::Slab;

pub struct Holders<T> {
    entries: Slab<Entry<T>>,
    oldest: Option<usize>,
    newest: Option<usize>,
    /// The keys of all entries, in no order, so that one can be drawn at random.
    keys: Vec<usize>,
    pushed: u64,
}

/// Names a holder. A key is reused once its holder has gone, but a number never is.
#[derive(Clone, Copy)]
pub struct HolderId {
    key: usize,
    number: u64,
}

struct Entry<T> {
    holder: T,
    number: u64,
    older: Option<usize>,
    newer: Option<usize>,
    place_in_keys: usize,
}

impl<T> Default for Holders<T> {
    fn default() -> Self {
        Self { entries: Slab::new(), oldest: None, newest: None, keys: Vec::new(), pushed: 0 }
    }
}

impl<T> Holders<T> {
    pub fn count(&self) -> usize {
        self.keys.len()
    }

    pub fn get(&self, id: HolderId) -> Option<&T> {
        self.entries.get(id.key).filter(|entry| entry.number == id.number).map(|entry| &entry.holder)
    }

    pub fn get_mut(&mut self, id: HolderId) -> Option<&mut T> {
        self.entries.get_mut(id.key).filter(|entry| entry.number == id.number).map(|entry| &mut entry.holder)
    }

    pub fn oldest(&self) -> Option<HolderId> {
        self.oldest.map(|key| self.id(key))
    }

    pub fn random(&self) -> Option<HolderId> {
        (!self.keys.is_empty()).then(|| self.id(self.keys[rand::random_range(0..self.keys.len())]))
    }

    /// Adds the newest holder.
    pub fn push(&mut self, holder: T) -> HolderId {
        self.pushed += 1;
        let entry = Entry { holder, number: self.pushed, older: self.newest, newer: None, place_in_keys: self.count() };
        let key = self.entries.insert(entry);
        self.keys.push(key);
        self.link(self.newest, Some(key));
        self.newest = Some(key);
        self.id(key)
    }

    /// Returns `None` if the holder has gone already.
    pub fn remove(&mut self, id: HolderId) -> Option<T> {
        self.get(id)?;
        let entry = self.entries.remove(id.key);
        self.link(entry.older, entry.newer);
        self.keys.swap_remove(entry.place_in_keys);
        if let Some(&moved) = self.keys.get(entry.place_in_keys) {
            self.entries[moved].place_in_keys = entry.place_in_keys;
        }
        Some(entry.holder)
    }

    fn id(&self, key: usize) -> HolderId {
        HolderId { key, number: self.entries[key].number }
    }

    /// Makes two entries neighbours. `None` stands for an end of the list.
    fn link(&mut self, older: Option<usize>, newer: Option<usize>) {
        *older.map_or(&mut self.oldest, |key| &mut self.entries[key].newer) = newer;
        *newer.map_or(&mut self.newest, |key| &mut self.entries[key].older) = older;
    }
}

#[test]
fn the_list_agrees_with_a_vector_and_an_old_id_names_no_later_holder() {
    use rand::prelude::*;
    let mut random = StdRng::seed_from_u64(1);
    let (mut holders, mut present, mut gone) = (Holders::default(), Vec::new(), Vec::new());
    for step in 0..5000 {
        if present.is_empty() || random.random() {
            present.push((holders.push(step), step));
        } else {
            let (id, holder) = present.remove(random.random_range(0..present.len()));
            assert_eq!(holders.remove(id), Some(holder));
            gone.push(id);
        }
        assert_eq!(gone.choose(&mut random).and_then(|&id| holders.remove(id)), None);
        assert_eq!(holders.count(), present.len());
        assert_eq!(holders.oldest().and_then(|id| holders.get(id)), present.first().map(|(_, holder)| holder));
        assert_eq!(holders.random().and_then(|id| holders.get(id)).is_some(), !present.is_empty());
    }
}
