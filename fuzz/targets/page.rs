//! Any bytes as a page from the disk, of a trie that the first byte picks.

#![no_main]

use std::sync::LazyLock;
use troth_fuzz::{INSIDER, SOLO, seed};
use troth_model::{Era, row};
use troth_trie::{Draft, MemoryStore, Opened, Pages, Root, Shape, Store, Walk};

static SHAPES: LazyLock<Vec<Shape>> = LazyLock::new(|| {
    let shape = |id: troth_model::TrieId| {
        let table = SOLO.catalogue().table(id.table).unwrap().clone();
        Shape { id, key: table.indexes[usize::from(id.index)].key(&table).unwrap(), table }
    };
    SOLO.catalogue().tries().filter(|id| id.era == Era::Live).map(shape).collect()
});
static PAGES: LazyLock<Pages> = LazyLock::new(|| Pages::new(MemoryStore::default().snapshot(), 1 << 20));

/// Each trie's root, which is a link, and its pages.
fn seeds() -> impl Iterator<Item = Vec<u8>> {
    SHAPES.iter().zip(0..).flat_map(|(shape, n)| {
        let mut draft = Draft::new(shape, &PAGES, &Root::default());
        for row in INSIDER.rows(shape.id.table).iter().map(|values| row::cells(values)) {
            draft.set(shape.key.of(&row, Era::Live), Some(row::encode(&row).into()));
        }
        let (root, layer) = draft.seal().unwrap();
        let pages = troth_trie::Layer::net_writes([&layer]).into_iter().filter_map(|(_, page)| Some(page?.to_vec()));
        pages.chain([root.encode()]).map(|page| [vec![n], page].concat()).collect::<Vec<_>>()
    })
}

libfuzzer_sys::fuzz_target!(init: seed("page", seeds()), |bytes: &[u8]| {
    let Some((&trie, bytes)) = bytes.split_first() else { return };
    let shape = &SHAPES[usize::from(trie) % SHAPES.len()];
    let Ok(root) = Root::decode(shape, bytes) else { return };
    let (walk, mut ahead) = (Walk::new(shape, &PAGES), Vec::from_iter(root.node()));
    drop((root.encode(), walk.find(root.node(), bytes)));
    while let Some(node) = ahead.pop() {
        if let Ok(Opened::Branch { left, right, .. }) = walk.open(node) {
            ahead.extend([left, right]);
        }
    }
});
