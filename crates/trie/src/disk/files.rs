//! Opening the tree's files for reading single pages.
//!
//! Left alone, the system takes a read beside a cached part of a file for the start of a scan, and reads up to megabytes
//! more. That pushes out what is of use. Merges open the files for themselves, so they still read ahead.

use lsm_tree::{DescriptorTable, GlobalTableId, Table, TreeId};
use std::{fs::File, sync::Arc};

#[derive(Clone)]
pub struct OpenFiles {
    pub tree: TreeId,
    /// Where the tree looks before it opens a file itself.
    pub descriptors: Arc<DescriptorTable>,
}

impl OpenFiles {
    /// Comes before each read of `table`.
    pub fn open(&self, table: &Table, may_read_ahead: bool) -> lsm_tree::Result<()> {
        let id = GlobalTableId::from((self.tree, table.id()));
        if !may_read_ahead && self.descriptors.access_for_table(&id).is_none() {
            let file = File::open(&*table.path)?;
            // A system that refuses is only slower.
            #[cfg(target_os = "linux")]
            let _ = rustix::fs::fadvise(&file, 0, None, rustix::fs::Advice::Random);
            self.descriptors.insert_for_table(id, file.into());
        }
        Ok(())
    }
}
