//! The end of a block: every new node is hashed, once, as it is packed into its page.

use crate::{
    StoreError, bits,
    merge::Edit,
    page::{Builder, Page},
    tree::{Parts, Tree, with_stack},
};

impl Edit<'_> {
    /// Makes `tree` a page of its own, and leaves a link to that page in its place.
    pub fn pack(&self, tree: &mut Tree) -> Result<(), StoreError> {
        if tree.link().is_some() {
            return Ok(());
        }
        self.settle(tree)?;
        let mut builder = Builder::new(self.shape);
        build(tree, &mut builder)?;
        let page = builder.finish();

        let key = tree.sample_key(self.shape)?;
        let shared = tree.shared_bits().unwrap_or(8 * key.len());
        let link = Page::link_to(self.shape, page.root(), &bits::prefix(&key, shared), shared);
        let (address, bytes) = (link.root().address(self.shape.id), page.encode());
        self.log.lock().expect("no holder panics").written.push((address, bytes));
        self.pages.remember(self.shape.id, page);
        *tree = Tree::whole(link);
        Ok(())
    }

    /// Leaves below `tree` just what belongs in its page.
    pub fn settle(&self, tree: &mut Tree) -> Result<(), StoreError> {
        let level = tree.weight().level();
        let Tree::New(new) = tree else { return Ok(()) };
        let (false, Parts::Branch { left, right, .. }) = (new.is_settled, &mut new.parts) else { return Ok(()) };
        new.is_settled = true;
        let is_worth_sharing = level > 0 && left.is_unsettled() && right.is_unsettled();
        let settle = |child: &mut Tree| match child.link() {
            _ if child.weight().level() < level => with_stack(|| self.pack(child)),
            // A link at the page's own level is one whose parent has shrunk. The two pages become one.
            Some(link) => self.unlink(link).map(|page| *child = page),
            None => with_stack(|| self.settle(child)),
        };
        let (left, right) = if is_worth_sharing {
            rayon::join(|| settle(left), || settle(right))
        } else {
            (settle(left), settle(right))
        };
        left.and(right)
    }
}

fn build(tree: &Tree, builder: &mut Builder) -> Result<(), StoreError> {
    match tree {
        Tree::Stored(held) => builder.copy(held.node()),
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
