//! The trie against a plain sorted map.

use proptest::prelude::*;
use std::{collections::BTreeMap, sync::Arc, time::Duration};
use troth_model::{
    Cell, Column, ColumnId, Era, Key, KeyPart, Summary, Table, TableId, Term, TrieId, Type, row, wire::Reader,
};
use troth_trie::{
    Bulk, DiskStore, Draft, Finder, Layer, MemoryStore, Node, Opened, Pages, Ration, Root, Shape, Store, StoreError,
    Walk,
};

const NAME: ColumnId = ColumnId(2);
const AMOUNT: ColumnId = ColumnId(3);

/// Rows of (name, amount, padding), in the order of their names.
fn shape() -> Shape {
    let mut table = Table::new("t");
    table.add_column(Column::required("name", Type::Bytes));
    table.add_column(Column::optional("amount", Type::Integer));
    table.add_column(Column::required("padding", Type::Bytes));
    table.set_primary_key(&[NAME], &[AMOUNT]);
    let key = Key::new(&table, vec![KeyPart::One(Term::Column(NAME))]);
    Shape { id: TrieId { table: TableId(3), index: 0, era: Era::Live }, table, key }
}

/// A name, with an amount and a length of padding, or nothing to delete it.
type Write = (Vec<u8>, Option<(Option<i64>, usize)>);
/// A node's weight, and its row.
type Visited = (usize, Option<Vec<u8>>);
type Plain = BTreeMap<Vec<u8>, (Option<i64>, usize)>;

fn entry(shape: &Shape, (name, content): &Write) -> (Vec<u8>, Option<Arc<[u8]>>) {
    let (amount, padding) = content.unwrap_or_default();
    let padding = vec![7; padding];
    let cells =
        [Cell::Int(0), Cell::Null, Cell::Bytes(name), amount.map_or(Cell::Null, Cell::Int), Cell::Bytes(&padding)];
    (shape.key.of(&cells, Era::Live), content.map(|_| row::encode(&cells).into()))
}

/// A trie with no cache, so that every page comes back from its bytes.
struct Saved<S> {
    shape: Shape,
    store: S,
    root: Root,
}

impl<S: Store> Saved<S> {
    fn new(store: S) -> Self {
        Self { shape: shape(), store, root: Root::default() }
    }

    fn pages(&self) -> Pages {
        Pages::new(self.store.snapshot(), 0)
    }

    fn block(&mut self, writes: &[Write]) {
        let pages = self.pages();
        let mut draft = Draft::new(&self.shape, &pages, &self.root);
        writes.iter().map(|write| entry(&self.shape, write)).for_each(|(key, row)| draft.set(key, row));
        let (root, log) = draft.seal().unwrap();
        let layer = Layer::from_iter([log]);
        self.store.commit(&Layer::net_writes([&layer])).unwrap();
        self.root = Root::decode(&self.shape, &root.encode()).unwrap();
    }

    fn rows(&self) -> Result<Vec<Vec<u8>>, StoreError> {
        rows(&Walk::new(&self.shape, &self.pages()), self.root.node())
    }

    /// In pre-order.
    fn visited(&self, pages: &Pages) -> Result<Vec<Visited>, StoreError> {
        let (walk, mut nodes) = (Walk::new(&self.shape, pages), Vec::new());
        if let Some(top) = self.root.node() {
            walk.visit_all(top, |weight, row| {
                nodes.push((weight, row.map(<[u8]>::to_vec)));
                Ok::<_, StoreError>(())
            })?;
        }
        Ok(nodes)
    }
}

fn rows(walk: &Walk, top: Option<Node>) -> Result<Vec<Vec<u8>>, StoreError> {
    let (mut rows, mut ahead) = (Vec::new(), Vec::from_iter(top));
    while let Some(node) = ahead.pop() {
        match walk.open(node)? {
            Opened::Row(row) => rows.push(row.to_vec()),
            Opened::Branch { left, right, .. } => ahead.extend([right, left]),
        }
    }
    Ok(rows)
}

fn apply(plain: &mut Plain, (name, content): &Write) {
    match content {
        Some(content) => plain.insert(name.clone(), *content),
        None => plain.remove(name),
    };
}

fn writes_of(plain: &Plain) -> Vec<Write> {
    plain.iter().map(|(name, content)| (name.clone(), Some(*content))).collect()
}

fn assert_agrees(walk: &Walk, top: Option<Node>, plain: &Plain) {
    let expected =
        writes_of(plain).iter().map(|write| entry(walk.shape(), write).1.unwrap().to_vec()).collect::<Vec<_>>();
    assert_eq!(rows(walk, top).unwrap(), expected);

    let Some(top) = top else { return };
    let mut summary = Summary::default();
    walk.shape().layout().read(&mut Reader(walk.summary(top)), &mut summary).unwrap();
    let (bounds, amounts) = (summary.bounds(AMOUNT).unwrap(), || plain.values().filter_map(|(amount, _)| *amount));
    assert_eq!((summary.count, bounds.nulls), (plain.len() as u64, (plain.len() - amounts().count()) as u64));
    assert_eq!((bounds.least.int(), bounds.greatest.int()), (amounts().min(), amounts().max()));
    assert_eq!(bounds.sum, amounts().map(i128::from).sum::<i128>());
}

/// Few names, many of them prefixes of others; and rows heavy enough for three levels of pages.
fn blocks() -> impl Strategy<Value = Vec<Vec<Write>>> {
    let name = prop::collection::vec(prop::sample::select(vec![0, 1, 0x80, 0xff]), 0..5);
    let content = (any::<Option<i64>>(), prop_oneof![0..40usize, 0..3000usize]);
    let block = (0.1..0.95, 0..200usize).prop_flat_map(move |(share_kept, most)| {
        prop::collection::vec((name.clone(), prop::option::weighted(share_kept, content.clone())), 0..=most)
    });
    prop::collection::vec(block, 1..10)
}

proptest! {
    #[test]
    fn it_agrees_with_a_sorted_map_after_every_block(blocks in blocks()) {
        let (mut trie, mut plain) = (Saved::new(MemoryStore::default()), Plain::new());
        for block in &blocks {
            trie.block(block);
            block.iter().for_each(|write| apply(&mut plain, write));
            assert_agrees(&Walk::new(&trie.shape, &trie.pages()), trie.root.node(), &plain);
        }
    }

    #[test]
    fn a_page_shows_the_same_nodes_with_its_seals_or_without(blocks in blocks()) {
        let mut trie = Saved::new(MemoryStore::default());
        trie.block(&blocks.concat());
        let pages = Pages::new(trie.store.snapshot(), 1 << 30);
        let bare = trie.visited(&pages).unwrap();
        // Opening every node seals every page.
        assert_eq!(rows(&Walk::new(&trie.shape, &pages), trie.root.node()).unwrap(), trie.rows().unwrap());
        assert_eq!(bare, trie.visited(&pages).unwrap());
    }

    #[test]
    fn a_draft_is_current_after_every_write(blocks in blocks()) {
        let (mut trie, mut plain) = (Saved::new(MemoryStore::default()), Plain::new());
        trie.block(&blocks[0]);
        blocks[0].iter().for_each(|write| apply(&mut plain, write));
        let pages = trie.pages();
        let mut draft = Draft::new(&trie.shape, &pages, &trie.root);
        for (n, write) in blocks[1..].concat().iter().enumerate() {
            let (key, row) = entry(&trie.shape, write);
            assert_eq!(draft.get(&key).unwrap(), entry(&trie.shape, &(write.0.clone(), plain.get(&write.0).copied())).1);
            draft.set(key, row);
            apply(&mut plain, write);
            if n % 23 < 2 {
                assert_agrees(&Walk::new(&trie.shape, &pages), draft.node().unwrap(), &plain);
            }
        }

        // Nodes that were merged for a reader are packed with the rest, and leave no page behind.
        let (root, log) = draft.seal().unwrap();
        trie.store.commit(&Layer::net_writes([&Layer::from_iter([log])])).unwrap();
        let mut at_once = Saved::new(MemoryStore::default());
        at_once.block(&writes_of(&plain));
        assert_eq!((root.seal(), trie.store.entries()), (at_once.root.seal(), at_once.store.entries()));
    }

    /// The stores are compared too, so no page is ever left behind.
    #[test]
    fn the_same_rows_give_the_same_root_however_they_came(blocks in blocks(), random in any::<prop::sample::Index>()) {
        let [mut by_blocks, mut in_bulk, mut shuffled] = [(); 3].map(|()| Saved::new(MemoryStore::default()));
        let mut plain = Plain::new();
        blocks.iter().for_each(|block| by_blocks.block(block));
        blocks.iter().flatten().for_each(|write| apply(&mut plain, write));
        let mut writes = writes_of(&plain);
        let mut bulk = Bulk::new(&in_bulk.shape, &in_bulk.store);
        for chunk in writes.chunks(1 + random.index(60)) {
            bulk.append(chunk.iter().map(|write| entry(&in_bulk.shape, write)).collect()).unwrap();
        }
        in_bulk.root = bulk.finish().unwrap();
        writes.sort_by_key(|(name, _)| troth_model::digest(troth_model::Domain::Leaf, &[name, &random.index(256).to_be_bytes()[..]].concat()));
        writes.chunks(1 + random.index(20)).for_each(|block| shuffled.block(block));
        for other in [by_blocks, shuffled] {
            assert_eq!(other.root.seal(), in_bulk.root.seal());
            assert!(other.store.entries() == in_bulk.store.entries());
        }
    }
}

fn numbered(count: u32) -> Vec<Write> {
    (0..count).map(|n| (n.to_be_bytes().to_vec(), Some((Some(n.into()), 30)))).collect()
}

#[test]
fn an_old_version_can_be_read_after_its_pages_are_overwritten_on_disk() {
    let folder = tempfile::tempdir().unwrap();
    let mut trie = Saved::new(DiskStore::open(folder.path()).unwrap());
    trie.block(&numbered(5000));
    let (old_pages, old_root, old_rows) = (trie.pages(), trie.root.clone(), trie.rows().unwrap());
    trie.block(&numbered(5000).into_iter().step_by(3).map(|(name, _)| (name, None)).collect::<Vec<_>>());
    assert_eq!(rows(&Walk::new(&trie.shape, &old_pages), old_root.node()).unwrap(), old_rows);
    assert_eq!(trie.rows().unwrap().len(), 3333);
}

#[test]
fn a_page_that_is_damaged_missing_or_out_of_date_is_noticed() {
    let mut trie = Saved::new(MemoryStore::default());
    trie.block(&Vec::from_iter(
        numbered(500).into_iter().map(|(name, old)| (name, old.map(|(n, pad)| (n.map(|n| -1 - n), pad)))),
    ));
    let earlier = trie.store.entries();
    trie.block(&numbered(500));
    for (address, page) in trie.store.entries().iter() {
        let flipped = |at: usize| Some([&page[..at], &[page[at] ^ 4], &page[at + 1..]].concat());
        // The last byte before the checksum is of the bit that the page's root tests, which no seal covers.
        let flips = [0, 20, page.len() - 9, page.len() - 1].map(flipped);
        let out_of_date = earlier.get(address).unwrap().to_vec();
        for damaged in flips.into_iter().chain([Some(out_of_date), Some(Vec::new()), None]) {
            trie.store.commit(&[(address, damaged.as_deref())]).unwrap();
            assert!(matches!(trie.rows(), Err(StoreError::Damaged(_))));
            assert!(matches!(trie.visited(&trie.pages()), Err(StoreError::Damaged(_))));
        }
        trie.store.commit(&[(address, Some(page))]).unwrap();
    }
    assert_eq!(trie.rows().unwrap().len(), 500);
}

#[test]
fn a_key_that_was_reached_is_found_without_the_store_and_then_without_the_cache() {
    let (mut trie, writes) = (Saved::new(MemoryStore::default()), numbered(5000));
    trie.block(&writes);
    let (pages, top) = (Pages::new(trie.store.snapshot(), 64 << 20), trie.root.node());
    let mut finder = Finder::new(&trie.shape, &pages);
    let mut find = |key: &[u8], pages| Ration { pages, reading: Duration::ZERO }.run(|| finder.find(top, key)).0;
    for (key, row) in writes.iter().step_by(1000).map(|write| entry(&trie.shape, write)) {
        assert_eq!(find(&key, usize::MAX), Err(StoreError::OverRation));
        Finder::new(&trie.shape, &pages).reach(top, &key).unwrap();
        assert_eq!(find(&key, usize::MAX).unwrap(), row);
        assert_eq!(find(&key, 0).unwrap(), row);
    }
}

#[test]
fn the_deepest_path_does_not_exhaust_the_stack() {
    let lone_bit =
        |bit: usize| (0..440).map(|byte| if byte == bit / 8 { 0xff ^ (0x80 >> (bit % 8)) } else { 0xff }).collect();
    let writes: Vec<Write> = (0..8 * 440).map(|bit| (lone_bit(bit), Some((None, 0)))).collect();
    let mut trie = Saved::new(MemoryStore::default());
    trie.block(&writes);
    trie.block(&writes[3000..]);
    assert_eq!(trie.rows().unwrap().len(), writes.len());
}
