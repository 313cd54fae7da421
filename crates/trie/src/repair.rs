//! Finding the segments whose images are damaged, and replacing them with rows from elsewhere.

use crate::{
    Root, Shape, Storage, StoreError, bits,
    crown::Tree,
    run,
    segment::{self, Segment},
    with_stack,
};
use rayon::prelude::*;
use troth_model::seal;

/// A segment whose image cannot be read. Its seal is still known, and tells whether a replacement is right.
pub struct DamagedSegment(Segment);

impl DamagedSegment {
    /// The summary of the lost rows, whose bounds tell where to look for them.
    pub fn summary(&self) -> &[u8] {
        seal::summary(self.0.label().seal)
    }

    /// Whether a row of the trie with this key is one of the lost ones.
    pub fn holds(&self, key: &[u8]) -> bool {
        self.0.label().covers(key)
    }
}

impl Root {
    /// Reads every image of the trie, and returns the segments whose images fail their checksums.
    pub fn scrub(&self, storage: &Storage) -> Result<Vec<DamagedSegment>, StoreError> {
        let check = |segment: &Segment| {
            let location = segment.image_location()?;
            match storage.file.read(location) {
                Ok(_) => None,
                Err(StoreError::Damaged(_)) => Some(Ok(DamagedSegment(segment.clone()))),
                Err(error) => Some(Err(error)),
            }
        };
        Vec::from_iter(self.segments()).into_par_iter().filter_map(check).collect()
    }

    /// The same trie with a damaged segment built again from `rows`, which may be in any order. It returns `None` unless
    /// they are exactly the rows that were lost.
    pub fn repaired(&self, shape: &Shape, damaged: &DamagedSegment, rows: &[Vec<u8>]) -> Option<Self> {
        let keyed = rows.iter().map(|row| Some((shape.key_of(row).ok()?, row.as_slice())));
        let mut keyed = keyed.collect::<Option<Vec<_>>>()?;
        keyed.sort();
        keyed.dedup_by(|one, other| one.0 == other.0);
        let items = run::apply(shape, &[], keyed.iter().map(|(key, row)| (key.as_slice(), Some(*row)))).ok()?;
        let replacement = segment::build(shape, &items).ok()??;
        if replacement.label().seal != damaged.0.label().seal {
            return None;
        }
        let root = Self(Some(replace(shape, self.0.as_ref()?, replacement)?));
        (root.seal() == self.seal()).then_some(root)
    }
}

/// Copies the path to the segment that `replacement` stands for.
fn replace(shape: &Shape, tree: &Tree, replacement: Tree) -> Option<Tree> {
    let Tree::Branch(branch) = tree else { return Some(replacement) };
    let side = usize::from(bits::is_set(replacement.label().prefix, branch.label().prefix_bits));
    let mut children = (**branch).clone();
    children[side] = with_stack(|| replace(shape, &branch[side], replacement))?;
    let [left, right] = children;
    Tree::branch(shape, left, right).ok()
}
