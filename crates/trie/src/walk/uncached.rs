//! Reading whole segments past the cache, so that copying a trie does not evict what queries need.

use super::{Node, Opened, Walk};
use crate::{
    StoreError,
    run::{self, Item},
    with_stack,
};

/// A node of a pruned subtree. A branch comes after both of its children.
#[derive(Clone, Copy)]
pub(crate) enum PostOrder<'a> {
    Row(&'a [u8]),
    Sealed(&'a [u8]),
    Branch,
}

impl Walk<'_> {
    /// Visits a segment in post-order. A part whose seal is not `wanted` stays sealed if that seal is at hand.
    pub(crate) fn visit_segment(
        &self,
        top: Node,
        wanted: &impl Fn(&[u8]) -> bool,
        visit: &mut impl FnMut(PostOrder),
    ) -> Result<(), StoreError> {
        let Some(segment) = top.segment() else {
            return self.detour(|walk| walk.visit_side_of_comb(top, visit));
        };
        let contents = segment.contents().with_spilled_tail(self.access)?;
        let mut loaded = None;
        let tail = match contents.tail.resident() {
            Some(tail) => Some(tail.clone()),
            None => loaded.insert(contents.clone().load(self.access)?).tail(self.shape())?,
        };
        let tail = tail.as_ref().map(|tail| tail.read()).transpose()?;
        match tail {
            Some(([], items)) => {
                visit_run(&items, wanted, visit);
                return Ok(());
            }
            Some((base_seal, _)) if !wanted(base_seal) => visit(PostOrder::Sealed(base_seal)),
            _ => {
                let loaded = loaded.map_or_else(|| contents.load(self.access), Ok)?;
                visit_run(&loaded.base(self.shape())?, wanted, visit);
            }
        }
        if let Some((_, items)) = tail {
            visit_run(&items, wanted, visit);
            visit(PostOrder::Branch);
        }
        Ok(())
    }

    fn visit_side_of_comb(&self, node: Node, visit: &mut impl FnMut(PostOrder)) -> Result<(), StoreError> {
        match self.open(node)? {
            Opened::Row(row) => visit(PostOrder::Row(row)),
            Opened::Branch { left, right } => {
                with_stack(|| [left, right].into_iter().try_for_each(|child| self.visit_side_of_comb(child, visit)))?;
                visit(PostOrder::Branch);
            }
        }
        Ok(())
    }
}

pub(crate) fn visit_run(items: &[Item], wanted: &impl Fn(&[u8]) -> bool, visit: &mut impl FnMut(PostOrder)) {
    match (items, run::stored_seal(items)) {
        ([], _) => {}
        ([only], _) => visit(PostOrder::Row(only.row)),
        (_, Some(seal)) if !wanted(seal) => visit(PostOrder::Sealed(seal)),
        _ => {
            let (left, right) = run::split(items);
            visit_run(left, wanted, visit);
            visit_run(right, wanted, visit);
            visit(PostOrder::Branch);
        }
    }
}
