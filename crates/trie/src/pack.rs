//! The end of a block: every new node is hashed, once, as it is packed into its page.

use crate::{
    StoreError, bits,
    merge::Edit,
    page::{At, Builder, Page},
    tree::{Parts, Tree, with_stack},
};
use std::sync::Arc;

impl Edit<'_> {
    /// Makes `tree` a page of its own, and leaves a link to that page in its place.
    pub fn pack(&self, tree: &mut Tree) -> Result<(), StoreError> {
        if tree.link().is_some() {
            return Ok(());
        }
        self.settle(tree, tree.weight().level())?;
        let mut builder = Builder::new(self.shape);
        build(tree, &mut builder)?;
        let page = builder.finish();

        let key = tree.sample_key(self.shape)?;
        let shared = tree.shared_bits().unwrap_or(8 * key.len());
        let link = Page::link_to(page.root(), &bits::prefix(&key, shared), shared);
        let (address, bytes) = (link.root().address(self.shape.id), page.encode());
        self.layer.lock().expect("no holder panics").writes.insert(address, Some(bytes));
        self.pages.remember(self.shape.id, page.into());
        *tree = Tree::whole(Arc::new(link));
        Ok(())
    }

    /// Leaves in `tree` just what belongs in a page of `level`.
    fn settle(&self, tree: &mut Tree, level: u8) -> Result<(), StoreError> {
        if tree.weight().level() < level {
            return self.pack(tree);
        }
        match tree {
            // A link at the page's own level is one whose parent has shrunk. The two pages become one.
            Tree::Stored(page, index) => *tree = self.unlink(Tree::Stored(page.clone(), *index))?,
            Tree::New(new) => {
                let Parts::Branch { left, right, .. } = &mut new.parts else { return Ok(()) };
                let is_worth_sharing = level > 0 && matches!((&left, &right), (Tree::New(_), Tree::New(_)));
                let mut left = || with_stack(|| self.settle(left, level));
                let mut right = || with_stack(|| self.settle(right, level));
                let (left, right) = if is_worth_sharing { rayon::join(left, right) } else { (left(), right()) };
                left.and(right)?;
            }
        }
        Ok(())
    }
}

fn build(tree: &Tree, builder: &mut Builder) -> Result<(), StoreError> {
    match tree {
        Tree::Stored(page, index) => builder.copy(At { page, index: *index }),
        Tree::New(new) => match &new.parts {
            Parts::Row { row, .. } => builder.row(row)?,
            Parts::Branch { bit, left, right } => {
                with_stack(|| build(left, builder).and_then(|()| build(right, builder)))?;
                builder.branch(*bit)?;
            }
        },
    }
    Ok(())
}
