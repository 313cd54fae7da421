//! Fetching many paths of the crowns into the processor's cache at once.
//!
//! One descent waits for memory at each of its lowest nodes in turn. Many descents that go a level at a time wait together.

use super::{Pins, Root, Tree};
use crate::bits;

/// Nobody pays for a prefetch, and a writer can make a path thousands of nodes long.
const STEPS_MAX: usize = 40;

/// A key that is about to be looked up or changed.
pub struct Upcoming<'a> {
    pub root: &'a Root,
    pub key: &'a [u8],
    /// A look-up also reads the segment's tail and its filter.
    pub is_looked_up: bool,
}

/// Where a descent stands.
#[derive(Clone, Copy)]
struct Cursor<'a> {
    tree: &'a Tree,
    /// If the node is a page, whether its top has been asked for. Entering the page sooner would wait for that.
    is_top_fetched: bool,
}

/// Fetches the nodes that are in memory on the way to each key. It reads nothing from the disk, and changes nothing.
pub fn prefetch_paths<'a>(upcoming: impl Iterator<Item = Upcoming<'a>>) {
    let pins = Pins::default();
    let mut paths = Vec::with_capacity(upcoming.size_hint().0);
    paths.extend(upcoming.filter_map(|one| Some((Cursor::at(one.root.0.as_ref()?), one.key, one.is_looked_up))));
    let mut looked_in = Vec::with_capacity(paths.len());
    for _ in 0..STEPS_MAX {
        paths.retain_mut(|(cursor, key, is_looked_up)| match cursor.tree {
            Tree::Branch(branch) => {
                *cursor = Cursor::at(&branch[usize::from(bits::is_set(key, branch.prefix_bits()))]);
                true
            }
            Tree::Segment(segment) if *is_looked_up => {
                segment.prefetch_contents();
                looked_in.push(segment);
                false
            }
            _ => cursor.enter_page(&pins),
        });
    }
    looked_in.iter().for_each(|segment| segment.prefetch_filter());
}

/// The same for sorted keys below one node. It also fetches the siblings of the paths, which a change reads.
pub(crate) fn prefetch_with_siblings<T>(pins: &Pins, top: &Tree, sorted: &[T], key_of: impl Fn(&T) -> &[u8]) {
    let mut level = Vec::with_capacity(sorted.len());
    let mut next_level = Vec::with_capacity(sorted.len());
    level.push((Cursor::at(top), sorted));
    for _ in 0..STEPS_MAX {
        for (mut cursor, sorted) in level.drain(..) {
            if let Tree::Branch(branch) = cursor.tree {
                let middle = sorted.partition_point(|one| !bits::is_set(key_of(one), branch.prefix_bits()));
                for (child, half) in [(&branch[0], &sorted[..middle]), (&branch[1], &sorted[middle..])] {
                    let child = Cursor::at(child);
                    if !half.is_empty() {
                        next_level.push((child, half));
                    }
                }
            } else if cursor.enter_page(pins) {
                next_level.push((cursor, sorted));
            }
        }
        std::mem::swap(&mut level, &mut next_level);
    }
}

impl<'a> Cursor<'a> {
    /// Starts to fetch the node.
    #[inline(always)]
    fn at(tree: &'a Tree) -> Self {
        tree.prefetch();
        Self { tree, is_top_fetched: false }
    }

    /// Takes one of the two steps into a page. Returns false if the descent ends here.
    #[inline]
    fn enter_page(&mut self, pins: &'a Pins) -> bool {
        let Tree::Page(page) = self.tree else { return false };
        if !self.is_top_fetched {
            self.is_top_fetched = true;
            page.prefetch_top();
            return true;
        }
        pins.resident_children(self.tree).first().map(|top| *self = Self::at(top)).is_some()
    }
}
