//! Finding the segments whose images are damaged, and replacing them with rows from elsewhere.

use crate::{
    Root, Shape, Storage, StoreError, bits,
    interior::{PagePlace, Pins, Tree},
    merge::merge,
    storage::Access,
    waiting::NetChange,
    with_stack,
};
use rayon::prelude::*;
use troth_model::seal;

/// A segment or a comb with an image that cannot be read. Its seal is still known, and tells whether a replacement is right.
pub struct DamagedSegment(Tree);

impl DamagedSegment {
    /// A summary that covers the lost rows, and whose bounds tell where to look for them. A comb's covers its hole too.
    pub fn summary(&self) -> &[u8] {
        seal::summary(self.0.label().seal)
    }

    /// Whether a row of the trie with this key is one of the lost ones.
    pub fn holds(&self, key: &[u8]) -> bool {
        match &self.0 {
            Tree::Comb(comb) => comb.could_hold(key),
            segment => segment.label().covers(key),
        }
    }
}

impl Storage {
    /// Fails unless all that the saved `roots` have on the disk matches its checksums. It is far quicker than [`Root::scrub`],
    /// but does not tell which rows are lost. It tells `report` how many parts it has read, and of how many.
    pub fn check_checksums(&self, roots: &[Root], report: &(dyn Fn(u64, u64) + Sync)) -> Result<(), StoreError> {
        let pins = Pins::default();
        let pointers = roots.iter().flat_map(|root| root.segments(&pins)).flat_map(|segment| segment.pointers());
        self.file.check_all(pointers.collect(), report)
    }
}

impl Root {
    /// Reads every image of the trie, and returns the segments whose images fail their checksums.
    pub fn scrub(&self, shape: &Shape, storage: &Storage) -> Result<Vec<DamagedSegment>, StoreError> {
        self.0.as_ref().map_or(Ok(Vec::new()), |tree| scrub(Access { shape, storage }, tree))
    }

    /// The same trie with a damaged segment built again from `rows`, which may be in any order. It returns `None` unless
    /// they are exactly the rows that were lost.
    pub fn repaired(
        &self,
        shape: &Shape,
        storage: &Storage,
        damaged: &DamagedSegment,
        rows: &[Vec<u8>],
    ) -> Option<Self> {
        let insert = |row: &Vec<u8>| {
            let key = shape.key_of(row).ok().filter(|key| damaged.holds(key))?;
            Some(NetChange::first((key, Some(row.as_slice().into()))))
        };
        let mut inserts = rows.iter().map(insert).collect::<Option<Vec<_>>>()?;
        inserts.sort_by(|one, other| one.key.cmp(&other.key));
        inserts.dedup_by(|one, other| one.key == other.key);
        let root = Self(Some(rebuild(Access { shape, storage }, self.0.as_ref()?, &damaged.0, &inserts)?));
        (root.seal() == self.seal()).then_some(root)
    }
}

/// A damaged page of the interior is an error, since the seals that a repair needs are lost with it.
fn scrub(access: Access, tree: &Tree) -> Result<Vec<DamagedSegment>, StoreError> {
    if let Tree::Page(page) = tree {
        return scrub(access, &top_of(access, page.place())?);
    }
    let mut pointers = tree.stored().into_iter().flat_map(|stored| stored.pointers());
    let own = match pointers.find_map(|pointer| access.storage.file.read(pointer.location).err()) {
        Some(StoreError::Damaged(_)) => Some(DamagedSegment(tree.clone())),
        Some(error) => return Err(error),
        None => None,
    };
    let below = tree.children().par_iter().map(|child| with_stack(|| scrub(access, child)));
    Ok(own.into_iter().chain(below.collect::<Result<Vec<_>, _>>()?.into_iter().flatten()).collect())
}

fn top_of(access: Access, page: PagePlace) -> Result<Tree, StoreError> {
    match page {
        PagePlace::Memory(top) => Ok(top),
        PagePlace::Disk(stored) => access.take_interior_page(&stored),
    }
}

/// Copies the path from `tree` to `damaged`, and builds that node again. It reads none of the combs on the way, since
/// they may be damaged too.
fn rebuild(access: Access, tree: &Tree, damaged: &Tree, inserts: &[NetChange]) -> Option<Tree> {
    let below = |child| with_stack(|| rebuild(access, child, damaged, inserts));
    let label = damaged.label();
    match tree {
        // A comb's hole may have been repaired since the damage was found, so it is taken from `tree`.
        _ if tree.label().seal == label.seal => {
            merge(access, tree.children().first(), inserts).ok()?.filter(|built| built.label().seal == label.seal)
        }
        Tree::Branch(branch) => {
            let side = usize::from(bits::is_set(label.prefix, branch.label().prefix_bits));
            let mut children = (**branch).clone();
            children[side] = below(&branch[side])?;
            let [left, right] = children;
            let mut branch = Tree::unhashed_branch(access.shape, left, right).ok()?.paged_if_full(access);
            branch.hash_branches(access.shape);
            Some(branch)
        }
        Tree::Comb(comb) => Some(comb.with_hole(below(&comb.hole)?)),
        Tree::Page(page) => with_stack(|| rebuild(access, &top_of(access, page.place()).ok()?, damaged, inserts)),
        Tree::Segment(_) => None,
    }
}
