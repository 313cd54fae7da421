//! The ways down one version of a trie to some keys, found before the changes that will take them.
//!
//! Pricing an insert needs the branches above its segment, and so does looking its key up. Statements run on one thread, and
//! a descent waits for memory at most of its nodes. So other threads descend for many keys at once, a level at a time, and
//! write down what they pass. A [`Route`] gives exactly what a descent would, so no charge depends on whether there was one.
//!
//! Nobody pays for this. So a key gets no route if its way is long, passes a comb, or needs the disk.

use crate::{
    Root, Shape, bits, find,
    interior::{NodeId, PagePlace, Pins, Tree},
    prefetch,
    segment::Segment,
};
use std::ops::Range;

/// Entering a page counts as two levels.
const LEVELS_MAX: usize = 64;
/// Beyond the first path, the search passes at most so many branches for each key.
const STEPS_PER_KEY_MAX: usize = 16;

/// Some keys, and after [`Self::find`] the routes of most of them.
#[derive(Default)]
pub struct Routes {
    root: NodeId,
    key_bytes: Vec<u8>,
    keys: Vec<Key>,
    steps: Vec<Step>,
    ends: Vec<End>,
}

struct Key {
    bytes: Range<u32>,
    end: Option<u32>,
    /// If the key strays from the prefixes of the last branches, the highest of those steps, and the bit at which it does.
    stray: Option<(u32, u16)>,
    is_absent: bool,
}

/// A branch on the way.
pub(crate) struct Step {
    pub id: NodeId,
    pub seal_bytes: u32,
    /// Whether either of its children is a segment, and whether either is a comb.
    pub has_segment: bool,
    pub has_comb: bool,
    prefix_bits: u16,
    parent: Option<u32>,
}

struct End {
    segment: Segment,
    parent: Option<u32>,
    depth: u32,
}

/// The way to one key's segment.
#[derive(Clone, Copy)]
pub struct Route<'a> {
    routes: &'a Routes,
    key: &'a Key,
    end: &'a End,
}

/// The keys at some places of the search's list, which have all come to one node.
struct Descent<'a> {
    tree: &'a Tree,
    places: Range<usize>,
    /// The last branch, and the number of its step.
    parent: Option<(&'a Tree, u32)>,
    depth: u32,
    /// If the node is a page, whether its top has been asked for. Entering the page sooner would wait for that.
    is_top_fetched: bool,
}

impl Routes {
    /// Returns the key's number.
    pub fn add(&mut self, key: &[u8]) -> usize {
        let start = self.key_bytes.len() as u32;
        self.key_bytes.extend_from_slice(key);
        self.keys.push(Key { bytes: start..self.key_bytes.len() as u32, end: None, stray: None, is_absent: false });
        self.keys.len() - 1
    }

    #[inline]
    pub fn key(&self, number: usize) -> &[u8] {
        self.bytes_of(&self.keys[number])
    }

    #[inline]
    pub fn get(&self, number: usize) -> Option<Route<'_>> {
        let key = &self.keys[number];
        Some(Route { routes: self, key, end: &self.ends[key.end? as usize] })
    }

    /// Descends `root` for all the keys. Call it once.
    pub fn find(&mut self, root: &Root) {
        let Some(top) = &root.0 else { return };
        self.root = top.id();
        let pins = Pins::default();
        let mut numbers = Vec::from_iter(0..self.keys.len());
        for Descent { tree, places, parent, depth, .. } in self.descend(&pins, top, &mut numbers) {
            let Tree::Segment(segment) = tree else { unreachable!("a descent ends at a segment") };
            for &number in &numbers[places] {
                self.keys[number].end = Some(self.ends.len() as u32);
                self.keys[number].stray = parent.and_then(|(branch, step)| {
                    let bit = branch.label().agreement(self.key(number)) as u16;
                    let strayed_from = self.steps_from(Some(step)).take_while(|(_, step)| step.prefix_bits > bit);
                    strayed_from.last().map(|(highest, _)| (highest, bit))
                });
            }
            self.ends.push(End { segment: segment.clone(), parent: parent.map(|(_, step)| step), depth });
        }
    }

    /// Notes the branches, and returns the descents that have reached a segment. It reorders `numbers`.
    fn descend<'a>(&mut self, pins: &'a Pins, top: &'a Tree, numbers: &mut [usize]) -> Vec<Descent<'a>> {
        let steps_max = LEVELS_MAX + STEPS_PER_KEY_MAX * numbers.len();
        let [mut level, mut next_level, mut ended] = [(); 3].map(|()| Vec::with_capacity(numbers.len()));
        self.steps.reserve(LEVELS_MAX + numbers.len());
        level.push(Descent { tree: top, places: 0..numbers.len(), parent: None, depth: 0, is_top_fetched: false });
        for _ in 0..LEVELS_MAX {
            for descent in level.drain(..) {
                match descent.tree {
                    Tree::Branch(branch) if self.steps.len() < steps_max => {
                        let Descent { tree, places, parent, depth, .. } = descent;
                        let (label, step) = (branch.label(), self.steps.len() as u32);
                        let seal_bytes = label.seal.len() as u32;
                        let (id, prefix_bits) = (label.id(), label.prefix_bits as u16);
                        let has_segment = branch.iter().any(|child| matches!(child, Tree::Segment(_)));
                        let has_comb = branch.iter().any(|child| matches!(child, Tree::Comb(_)));
                        let parent = parent.map(|(_, step)| step);
                        self.steps.push(Step { id, seal_bytes, has_segment, has_comb, prefix_bits, parent });
                        let goes_left = |&number: &usize| !bits::is_set(self.key(number), label.prefix_bits);
                        let middle = places.start + partition(&mut numbers[places.clone()], goes_left);
                        for (child, places) in branch.iter().zip([places.start..middle, middle..places.end]) {
                            if !places.is_empty() {
                                child.prefetch_to_pass();
                                let (parent, depth) = (Some((tree, step)), depth + 1);
                                next_level.push(Descent { tree: child, places, parent, depth, is_top_fetched: false });
                            }
                        }
                    }
                    Tree::Page(page) if !descent.is_top_fetched => {
                        page.prefetch_top();
                        next_level.push(Descent { is_top_fetched: true, ..descent });
                    }
                    Tree::Page(page) => {
                        if let PagePlace::Memory(tree) = pins.place(page) {
                            next_level.push(Descent { tree, is_top_fetched: false, ..descent });
                        }
                    }
                    Tree::Segment(_) => {
                        descent.parent.iter().for_each(|(branch, _)| branch.prefetch());
                        ended.push(descent);
                    }
                    Tree::Branch(_) | Tree::Comb(_) => {}
                }
            }
            std::mem::swap(&mut level, &mut next_level);
        }
        ended
    }

    /// Finds out which of the keys with routes are absent, as far as that takes no read.
    pub fn look_up(&mut self, shape: &Shape) {
        self.ends.iter().for_each(|end| end.segment.prefetch_contents());
        self.ends.iter().for_each(|end| end.segment.prefetch_filter());
        for number in 0..self.keys.len() {
            self.keys[number].is_absent =
                self.get(number).is_some_and(|route| find::is_plainly_absent(shape, route.segment(), self.key(number)));
        }
    }

    /// Starts to fetch all that pricing will read into the cache of this thread's processor.
    pub fn prefetch(&self) {
        prefetch::items(&self.key_bytes);
        prefetch::items(&self.keys);
        prefetch::items(&self.steps);
        self.ends.iter().for_each(|end| end.segment.prefetch());
    }

    pub fn memory_bytes(&self) -> usize {
        self.key_bytes.capacity()
            + self.keys.capacity() * size_of::<Key>()
            + self.steps.capacity() * size_of::<Step>()
            + self.ends.capacity() * size_of::<End>()
    }

    /// This step and those above it, with their numbers.
    fn steps_from(&self, lowest: Option<u32>) -> impl Iterator<Item = (u32, &Step)> {
        let step = move |number: Option<u32>| number.map(|number| (number, &self.steps[number as usize]));
        std::iter::successors(step(lowest), move |(_, below)| step(below.parent))
    }

    #[inline]
    fn bytes_of(&self, key: &Key) -> &[u8] {
        &self.key_bytes[key.bytes.start as usize..key.bytes.end as usize]
    }
}

impl<'a> Route<'a> {
    /// Whether the trie is known to have no row with the key.
    pub fn is_absent(self) -> bool {
        self.key.is_absent
    }

    /// Whether this is the way to `key` in `root`. It is not once the trie has changed.
    pub(crate) fn leads_to(self, root: &Root, key: &[u8]) -> bool {
        root.0.as_ref().is_some_and(|top| top.id() == self.routes.root) && self.routes.bytes_of(self.key) == key
    }

    pub(crate) fn segment(self) -> &'a Segment {
        &self.end.segment
    }

    pub(crate) fn depth(self) -> u32 {
        self.end.depth
    }

    /// The branches, from the segment up.
    pub(crate) fn steps(self) -> impl Iterator<Item = &'a Step> {
        self.routes.steps_from(self.end.parent).map(|(_, step)| step)
    }

    /// If inserting the key makes a new link, the node that this is above, and the bit at which it forks.
    pub(crate) fn new_link(self) -> Option<(NodeId, usize)> {
        self.key.stray.map(|(step, bit)| (self.routes.steps[step as usize].id, bit.into()))
    }
}

/// Moves the items that `is_first` to the front, and returns how many they are.
fn partition<T>(items: &mut [T], is_first: impl Fn(&T) -> bool) -> usize {
    let mut count = 0;
    for place in 0..items.len() {
        let belongs_in_front = is_first(&items[place]);
        items.swap(count, place);
        count += usize::from(belongs_in_front);
    }
    count
}
