//! Forecasting what a draft's waiting changes will cost, as each is made.
//!
//! Most inserts are cheap, but a writer who aims at full tails, deletes widely or makes long paths causes far more work.
//! The forecast follows from the rows alone, and not from what this server has in memory, so execution can charge for it.

mod combs;

pub use combs::CombEffort;

use crate::{
    Root, Route, StoreError,
    comb::{COMB_WEIGHT, KeptCombs},
    file::Location,
    interior::{NodeId, Pins, Tree},
    rule::{self, SEGMENT_WEIGHT},
    segment::Segment,
    storage::Access,
};
use foldhash::{HashMap, HashSet};
use smallvec::SmallVec;

/// The work that one change adds to that of the changes which wait already.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Effort {
    /// The branches above the change's segment.
    pub depth: u32,
    /// Those of them that no other waiting change lies below, and which must be hashed again for this one.
    pub branches: u32,
    /// The length of those branches' seals, in all.
    pub branch_seal_bytes: u32,
    /// Whether no other waiting change is in the segment.
    pub is_first_in_segment: bool,
    /// The length of the segment's seal.
    pub segment_seal_bytes: u32,
    /// The weight of the segments that no earlier change needed to read: its own, and any that a delete unites with it.
    pub read_weight: u32,
    /// The number of pages in their bases. A writer can choose keys that make each row a page.
    pub read_pages: u32,
    /// About how much of the segments' weight must be hashed again for this change.
    pub rehashed_weight: u32,
    /// If this is the change that makes the segment split, the number of pages in its base.
    pub split_pages: Option<u16>,
    /// How many further segments this change may split off a base that is a long chain of branches.
    pub chained_segments: u32,
    /// The combs that no earlier change needed to open.
    pub opened: CombEffort,
    /// The combs that may get new images for this change, and the weight of those that exist already.
    pub combs_written: u32,
    pub comb_weight_written: u32,
}

/// The work of one look-up.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct LookUpEffort {
    /// The branches above the key's segment. A writer can make them thousands.
    pub depth: u32,
    /// Whether the look-up before this one took the same path, which is then in the processor's cache.
    pub repeats_path: bool,
    /// If no earlier look-up has reached this segment, the bytes that finding a row may have to read.
    pub unread_bytes: Option<u32>,
    /// The comb that could hold the key, unless it is still kept open for an earlier look-up.
    pub opened: CombEffort,
}

/// A full base of ordinary keys has about 30 pages.
const BALANCED_PAGES_MAX: u32 = 48;

/// A change to a base alters its own page, and that of the row which moves between the base and the tail in its place.
const REHASHED_PER_WEIGHT: u32 = 32;

/// What has been asked of one version of a trie.
#[derive(Default)]
pub struct Forecast {
    changed: HashMap<NodeId, Changed>,
    branches: HashSet<NodeId>,
    /// The branches that deletes may turn into segments, each with the least that it may weigh.
    light_branches: HashMap<NodeId, u32>,
    /// The node that each new link is above, and the bit at which it forks.
    new_links: HashSet<(NodeId, usize)>,
    /// The combs that may be written again, and the sides that may start one.
    rewritten: HashSet<NodeId>,
    /// The nodes from which the combs above have been looked for.
    regrouped: HashSet<NodeId>,
    looked_in: HashSet<NodeId>,
    last_looked_in: NodeId,
    sought_in_combs: HashSet<Vec<u8>>,
    pub kept_combs: KeptCombs,
    /// The images and tails that the changes will need, and for which nobody has asked the disk yet.
    pub wanted: Vec<Location>,
}

/// What the waiting changes do to one segment.
struct Changed {
    weight: u32,
    /// The weight if only deletes count. An insert may be rolled back, or stray from the segment's prefix.
    least_weight: u32,
    is_reached: bool,
    is_read: bool,
    rehashed_weight: u32,
    has_split: bool,
    chained_segments: u32,
}

impl Forecast {
    /// How many segments the changes reach.
    pub fn segments(&self) -> usize {
        self.changed.len()
    }

    pub fn change(
        &mut self,
        access: Access,
        root: &Root,
        route: Option<Route>,
        key: &[u8],
        row: &[u8],
        deletes: bool,
    ) -> Result<Effort, StoreError> {
        let pins = Pins::default();
        let mut path = SmallVec::<[&Tree; 48]>::new();
        let mut effort = Effort::default();
        let route = route.filter(|_| !deletes);
        let segment = if let Some(route) = route {
            effort.depth = route.depth();
            route.steps().all(|step| self.pass(step.id, step.seal_bytes, &mut effort));
            route.segment()
        } else {
            let found = root.descend_past(access, &pins, key, |step| path.push(step))?;
            let Some(segment) = found.and_then(Tree::stored) else { return Ok(effort) };
            effort.depth = path.len() as u32;
            for step in path.iter().rev() {
                if !self.pass(step.id(), step.label().seal.len() as u32, &mut effort) {
                    break;
                }
                if let Tree::Comb(comb) = step {
                    effort.opened.add(comb);
                }
            }
            segment
        };
        effort.segment_seal_bytes = segment.label().seal.len() as u32;

        let (changed, wanted) = self.changed(segment);
        effort.is_first_in_segment = !std::mem::replace(&mut changed.is_reached, true);
        let weight = rule::weight(row);
        if deletes {
            changed.weight = changed.weight.saturating_sub(weight);
            changed.least_weight = changed.least_weight.saturating_sub(weight);
        } else {
            changed.weight += weight;
        }
        if !changed.has_split && changed.weight >= SEGMENT_WEIGHT {
            changed.has_split = true;
            effort.split_pages = Some(segment.base.pages);
        }
        // At the bottom of a chain, each unit of weight beyond the limit makes one more page a segment of its own.
        let chained_pages = u32::from(segment.base.pages).saturating_sub(BALANCED_PAGES_MAX);
        let chained_segments = changed.weight.saturating_sub(SEGMENT_WEIGHT).min(chained_pages);
        effort.chained_segments = chained_segments.saturating_sub(changed.chained_segments);
        changed.chained_segments += effort.chained_segments;

        // A delete is taken to reach the base, as nearly all do.
        let is_new =
            !deletes && rule::version(access.shape.id.era, row).is_ok_and(|own| own > segment.base.newest_version);
        if let Some(spine) = &segment.spine {
            // Only reading the comb could tell which side changes, and whether its tail is folded.
            changed.rebuild(wanted, segment, spine.facts.side_weight_max.into(), &mut effort);
        } else if !rule::is_within_one_fold(segment.weight, changed.weight) {
            changed.rebuild(wanted, segment, segment.weight, &mut effort);
        } else if !is_new {
            changed.rebuild(wanted, segment, weight * REHASHED_PER_WEIGHT, &mut effort);
        }
        if deletes {
            let still_heavy = self.unite(&path, &mut effort);
            self.lighten_side(&path, &mut effort);
            self.regroup(&path[..still_heavy], &mut effort);
        } else {
            let regroups = segment.weight < COMB_WEIGHT || effort.split_pages.is_some();
            // Both of these look at the nodes around the path, unless the route tells enough. With no path they do nothing.
            if let Some(route) = route
                && (route.new_link().is_some_and(|link| !self.new_links.contains(&link))
                    || regroups && !self.try_regroup_by(route))
            {
                root.descend_past(access, &pins, key, |step| path.push(step))?;
            }
            self.add_link_if_stray(&path, key, &mut effort);
            if regroups {
                self.regroup(&path, &mut effort);
            }
        }
        Ok(effort)
    }

    /// Adds the work of hashing a branch again. Returns false if an earlier change has paid for that, and so for all above it.
    fn pass(&mut self, id: NodeId, seal_bytes: u32, effort: &mut Effort) -> bool {
        let is_new = self.branches.insert(id);
        if is_new {
            effort.branches += 1;
            effort.branch_seal_bytes += seal_bytes;
        }
        is_new
    }

    /// Notes that a deleted row is back. Otherwise its segment would seem to have room, and could be split for nothing.
    pub fn restore(&mut self, access: Access, root: &Root, key: &[u8], row: &[u8]) -> Result<(), StoreError> {
        if let Some(segment) = root.descend(access, &Pins::default(), key)?.and_then(Tree::stored) {
            self.changed(segment).0.weight += rule::weight(row);
        }
        Ok(())
    }

    /// Adds the work of uniting the segments below those branches of `path` that have become too light. A union hashes
    /// every row again, so deleting from a tiny segment can cost as much as its largest neighbour.
    ///
    /// It returns how many steps at the start of `path` stay heavy.
    fn unite(&mut self, path: &[&Tree], effort: &mut Effort) -> usize {
        for (depth, &step) in path.iter().enumerate().rev() {
            let below: u32 = step.children().iter().map(|child| self.least_weight(child)).sum();
            if below >= SEGMENT_WEIGHT {
                return depth + 1;
            }
            // If a comb's hole is light, any number of its sides may be united with it.
            let sides = step.stored();
            self.light_branches.insert(step.id(), below + sides.map_or(0, |sides| self.least_weight_of(sides)));
            let children = step.children().iter().filter(|child| matches!(child, Tree::Segment(_)));
            for segment in children.filter_map(Tree::stored).chain(sides) {
                let (changed, wanted) = self.changed(segment);
                changed.rebuild(wanted, segment, segment.weight, effort);
            }
        }
        0
    }

    fn least_weight(&self, tree: &Tree) -> u32 {
        match tree {
            Tree::Segment(segment) => self.least_weight_of(segment),
            _ => self.light_branches.get(&tree.id()).copied().unwrap_or(SEGMENT_WEIGHT),
        }
    }

    fn least_weight_of(&self, segment: &Segment) -> u32 {
        self.changed.get(&segment.label().id()).map_or(segment.weight, |changed| changed.least_weight)
    }

    fn changed(&mut self, segment: &Segment) -> (&mut Changed, &mut Vec<Location>) {
        let changed = self.changed.entry(segment.label().id()).or_insert_with(|| {
            self.wanted.extend(segment.tail_location());
            let weight = segment.weight;
            Changed {
                weight,
                least_weight: weight,
                is_reached: false,
                is_read: false,
                rehashed_weight: 0,
                has_split: false,
                chained_segments: 0,
            }
        });
        (changed, &mut self.wanted)
    }

    pub fn look_up(
        &mut self,
        access: Access,
        root: &Root,
        route: Option<Route>,
        key: &[u8],
    ) -> Result<LookUpEffort, StoreError> {
        let mut depth = route.map_or(0, Route::depth);
        let pins = Pins::default();
        let found = if route.is_some() { None } else { root.descend_past(access, &pins, key, |_| depth += 1)? };
        let Some(segment) = route.map(Route::segment).or(found.and_then(Tree::stored)) else {
            return Ok(LookUpEffort::default());
        };
        let repeats_path = std::mem::replace(&mut self.last_looked_in, segment.label().id()) == segment.label().id();
        let mut effort = LookUpEffort { depth, repeats_path, ..LookUpEffort::default() };
        match found {
            Some(Tree::Comb(comb)) if comb.could_hold(key) => {
                // Each side is cached by itself, so the look-up of any new key may have to read the rows again.
                effort.unread_bytes = self.sought_in_combs.insert(key.to_vec()).then_some(segment.base.bytes);
                if self.kept_combs.keep(comb) {
                    effort.opened.add(comb);
                }
            }
            Some(Tree::Comb(_)) => {}
            _ => effort.unread_bytes = self.looked_in.insert(segment.label().id()).then_some(segment.base.bytes),
        }
        Ok(effort)
    }
}

impl Changed {
    /// Adds the work of reading `segment` and of hashing this much of it again, as far as no earlier change has.
    fn rebuild(&mut self, wanted: &mut Vec<Location>, segment: &Segment, rehashed_weight: u32, effort: &mut Effort) {
        let rehashed_weight = rehashed_weight.min(segment.weight - self.rehashed_weight);
        self.rehashed_weight += rehashed_weight;
        effort.rehashed_weight += rehashed_weight;
        if !self.is_read {
            self.is_read = true;
            effort.read_weight += segment.weight;
            effort.read_pages += u32::from(segment.base.pages);
            wanted.extend(segment.image_location());
        }
    }
}
