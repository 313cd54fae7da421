//! Gathering links into a comb, from the bottom up.

use super::{COMB_WEIGHT, Comb, LINKS_MIN, Links, Spine, SpineFacts, links::write_side};
use crate::{
    StoreError,
    interior::Tree,
    rule::BYTES_PER_WEIGHT,
    segment::{BaseFacts, Contents, Image, ImageBytes, Segment, SegmentBody, Tail},
    storage::Access,
};
use std::sync::Arc;
use troth_model::{Malformed, wire};

/// A comb that may yet take in more links.
pub struct Unpacked {
    hole: Tree,
    /// The lowest first.
    sides: Vec<Segment>,
    weight: u32,
    /// A stored comb that has these very sides, with its spine. Its images need not be written again.
    same_sides: Option<(Segment, ImageBytes)>,
}

impl Unpacked {
    /// The comb whose top link has `side` beside `below`, or `None` if that link is in no comb.
    pub fn above(access: Access, below: &Tree, side: &Segment) -> Result<Option<Self>, StoreError> {
        if side.weight >= COMB_WEIGHT {
            return Ok(None);
        }
        if let Tree::Comb(comb) = below {
            let weight = comb.stored.weight + side.weight;
            if weight >= COMB_WEIGHT {
                return Ok(None);
            }
            let open = comb.open(access)?;
            let mut sides = (0..=open.links.top()).map(|link| open.side(link)).collect::<Result<Vec<_>, _>>()?;
            sides.push(side.clone());
            return Ok(Some(Self { hole: comb.hole.clone(), sides, weight, same_sides: None }));
        }

        let mut sides = [side; LINKS_MIN];
        let mut weight = side.weight;
        let mut hole = below;
        for lower in sides.iter_mut().rev().skip(1) {
            let Some(link) = hole.as_link() else { return Ok(None) };
            (*lower, hole) = link;
            weight += lower.weight;
        }
        let sides = || sides.into_iter().cloned().collect();
        Ok((weight < COMB_WEIGHT).then(|| Self { hole: hole.clone(), sides: sides(), weight, same_sides: None }))
    }

    /// Adds a link at the top, and returns true, if the comb has room for its side.
    pub fn try_extend(&mut self, side: &Segment) -> bool {
        let has_room = self.weight + side.weight < COMB_WEIGHT;
        if has_room {
            self.weight += side.weight;
            self.sides.push(side.clone());
            self.same_sides = None;
        }
        has_room
    }

    /// Keeps the images of `old`, if this comb has exactly the `sides` that were taken from it.
    pub fn reuse(&mut self, old: &Comb, links: &Links, sides: &[Tree]) {
        if self.sides.iter().map(Segment::address).eq(sides.iter().filter_map(Tree::stored).map(Segment::address)) {
            self.same_sides = Some((old.stored.clone(), links.spine().clone()));
        }
    }

    pub fn pack(mut self, access: Access) -> Result<Tree, StoreError> {
        self.hole.hash_branches(access.shape);
        let (spine, spine_image, contents) = match &self.same_sides {
            Some((old, spine)) => (spine.clone(), old.spine.as_ref().map(|spine| spine.image.clone()), old.contents()),
            None => {
                let (spine, rows) = self.write(access)?;
                (
                    spine,
                    None,
                    Contents { image: Some(Image::unfiltered(access.storage, rows)), patch: None, tail: Tail::Empty },
                )
            }
        };
        let image = spine_image.unwrap_or_else(|| Image::unfiltered(access.storage, spine.clone()));
        let links = Links::new(access.shape, spine, self.hole.label())?;
        let facts = SpineFacts {
            links: self.sides.len() as u16,
            seal_bytes: links.seal_bytes(),
            side_weight_max: self.sides.iter().map(|side| side.weight as u16).fold(0, u16::max),
        };

        // The bytes are an upper estimate, since their true number depends on how this server has stored the sides.
        let base = BaseFacts {
            newest_version: i64::MAX,
            pages: self.sides.iter().map(|side| side.base.pages).sum(),
            bytes: self.weight * BYTES_PER_WEIGHT as u32 + facts.seal_bytes,
        };
        let mut body = SegmentBody::new(self.weight, base, contents);
        body.spine = Some(Arc::new(Spine { image, facts }));
        let top = links.top();
        let stored = Segment::new(body, links.seal(top), self.hole.label().prefix, links.bit(top));
        access.admit(&stored)?;
        access.cache_links(links);
        Ok(Tree::Comb(Arc::new(Comb { stored, hole: self.hole })))
    }

    /// Returns the spine and the rows.
    fn write(&self, access: Access) -> Result<(ImageBytes, ImageBytes), StoreError> {
        let mut spine = Vec::new();
        let mut rows = Vec::new();
        for side in &self.sides {
            let contents = side.parked_contents(access)?;
            let image = contents.image.ok_or(Malformed("segment"))?;
            write_side(&mut spine, side, matches!(contents.tail, Tail::Parked), &image.filter.0);
            wire::put_bytes(&mut rows, &image.read(access)?.0);
        }
        spine.shrink_to_fit();
        rows.shrink_to_fit();
        Ok((ImageBytes(spine.into()), ImageBytes(rows.into())))
    }
}
