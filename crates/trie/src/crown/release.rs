//! Freeing the nodes that only an old version still holds.
//!
//! They have long left the processor's cache, so a recursive drop would wait for each in turn. Here they are freed a group
//! at a time, and all that a group points to is asked for first.

use super::{Pins, Root, Tree};

const GROUP_NODES: usize = 32;

impl Drop for Root {
    fn drop(&mut self) {
        let Some(top) = self.0.take().filter(Tree::is_unique) else { return };
        let mut waiting = vec![top];
        let mut group = Vec::with_capacity(GROUP_NODES);
        while !waiting.is_empty() {
            group.extend(waiting.drain(waiting.len().saturating_sub(GROUP_NODES)..));
            group.iter().for_each(prefetch_parts);
            for tree in group.drain(..) {
                let children = {
                    let pins = Pins::default();
                    let children = pins.resident_children(&tree);
                    [children.first().cloned(), children.get(1).cloned()]
                };
                drop(tree);
                for child in children {
                    waiting.extend(child.filter(Tree::is_unique));
                }
            }
        }
    }
}

fn prefetch_parts(tree: &Tree) {
    match tree {
        Tree::Page(page) => page.prefetch_top(),
        Tree::Segment(segment) => segment.prefetch_handles(),
        _ => tree.children().iter().for_each(Tree::prefetch_header),
    }
}
