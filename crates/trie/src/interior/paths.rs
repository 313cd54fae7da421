//! Fetching many paths of an interior into the processor's cache at once.
//!
//! One descent waits for memory at each of its lowest nodes in turn. Many descents that go a level at a time wait together.

use super::{Label, Pins, Root, Tree};
use crate::{bits, segment::Segment};
use std::collections::VecDeque;

/// Nobody pays for a prefetch, and a writer can make a path thousands of nodes long.
const STEPS_MAX: usize = 40;
/// About as many nodes as a processor can wait for at once.
pub(crate) const PREFETCHED_TOGETHER: usize = 16;

/// How much is fetched at the end of a path. Each includes those before it.
#[derive(Clone, Copy)]
pub enum Reach {
    Segment,
    /// The Bloom filter of the segment's image.
    Filter,
    Tail,
}

/// Where a descent stands.
#[derive(Clone, Copy)]
struct Cursor<'a> {
    tree: &'a Tree,
    /// If the node is a page, whether its top has been asked for. Entering the page sooner would wait for that.
    is_top_fetched: bool,
}

/// Fetches the nodes that are in memory on the way to each of some sorted keys, and their siblings, which a change reads too.
pub(crate) fn prefetch_paths<T>(pins: &Pins, top: &Tree, sorted: &[T], key_of: impl Fn(&T) -> &[u8]) {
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

impl Root {
    /// Fetches the nodes that are in memory on the way to each key in its trie into the processor's cache.
    pub fn prefetch_each<'a>(reach: Reach, paths: impl Iterator<Item = (&'a Self, &'a [u8])>) {
        let pins = Pins::default();
        let mut descents = Vec::with_capacity(paths.size_hint().1.unwrap_or(0));
        descents.extend(paths.filter_map(|(root, key)| Some((Cursor::at(root.0.as_ref()?), key))));
        let mut segments = Vec::with_capacity(descents.len());
        for _ in 0..STEPS_MAX {
            descents.retain_mut(|(cursor, key)| match cursor.tree {
                Tree::Branch(branch) => {
                    cursor.tree = &branch[usize::from(bits::is_set(key, branch.prefix_bits()))];
                    cursor.tree.prefetch_head();
                    true
                }
                Tree::Segment(segment) => {
                    segment.prefetch();
                    segments.push(segment);
                    false
                }
                _ => cursor.enter_page(&pins),
            });
        }
        match reach {
            Reach::Segment => return,
            Reach::Filter => segments.iter().for_each(|segment| segment.prefetch_image_handle()),
            Reach::Tail => segments.iter().for_each(|segment| segment.prefetch_contents()),
        }
        segments.iter().for_each(|segment| segment.prefetch_filter());
    }

    /// The nodes in memory, each after its parent, leaving out those for which `enter` is false and everything below them.
    /// A pass in pre-order would wait for memory at nearly every node.
    pub(crate) fn nodes_unordered<'r>(
        &'r self,
        pins: &'r Pins,
        mut enter: impl FnMut(Label) -> bool,
    ) -> impl Iterator<Item = &'r Tree> {
        let (mut ahead, mut fetched) = (Vec::from_iter(&self.0), VecDeque::new());
        std::iter::from_fn(move || {
            loop {
                while fetched.len() < PREFETCHED_TOGETHER
                    && let Some(tree) = ahead.pop()
                {
                    match tree {
                        Tree::Branch(_) => tree.prefetch_head(),
                        _ => tree.prefetch(),
                    }
                    fetched.push_back(tree);
                }
                let tree = fetched.pop_front()?;
                if enter(tree.label()) {
                    ahead.extend(pins.resident_children(tree).iter().rev());
                    return Some(tree);
                }
            }
        })
    }

    /// The segments among those nodes, each with the handle of its image in the processor's cache.
    pub(crate) fn segments_unordered<'r>(
        &'r self,
        pins: &'r Pins,
        enter: impl FnMut(Label) -> bool,
    ) -> impl Iterator<Item = &'r Segment> {
        let segments = self.nodes_unordered(pins, enter).filter_map(|tree| pins.stored(tree));
        fetching_ahead(segments, |segment| segment.prefetch_image_handle())
    }
}

/// The same items, each of which has been given to `fetch` a few turns before it comes.
pub(crate) fn fetching_ahead<T>(items: impl Iterator<Item = T>, fetch: impl FnMut(&T)) -> impl Iterator<Item = T> {
    const TURNS: usize = 4;
    let (mut items, mut fetched) = (items.inspect(fetch).fuse(), VecDeque::new());
    std::iter::from_fn(move || {
        while fetched.len() < TURNS
            && let Some(item) = items.next()
        {
            fetched.push_back(item);
        }
        fetched.pop_front()
    })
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
