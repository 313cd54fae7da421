//! Files in memory, and the changes from which they can be made again.

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;
use std::{collections::BTreeMap, sync::Arc};

/// A file that has been removed stays readable through those who hold this.
pub type Contents = Arc<Mutex<Vec<u8>>>;

#[derive(Default)]
pub struct Files(BTreeMap<String, BTreeMap<Vec<u8>, Contents>>);

/// This is a stored format.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct Change {
    pub partition: String,
    pub edit: Edit,
}

/// Each makes the partition if there is none, and a write or a resize also makes the file.
#[derive(BorshSerialize, BorshDeserialize)]
pub enum Edit {
    Clear,
    Write { name: Vec<u8>, offset: u32, bytes: Vec<u8> },
    Resize { name: Vec<u8>, len: u32 },
    Remove { name: Vec<u8> },
}

impl Files {
    pub fn apply(&mut self, Change { partition, edit }: &Change) {
        let files = self.0.entry(partition.clone()).or_default();
        match edit {
            Edit::Clear => files.clear(),
            Edit::Write { name, offset, bytes } => {
                let mut contents = files.entry(name.clone()).or_default().lock();
                let (start, end) = (*offset as usize, *offset as usize + bytes.len());
                if contents.len() < end {
                    contents.resize(end, 0);
                }
                contents[start..end].copy_from_slice(bytes);
            }
            Edit::Resize { name, len } => files.entry(name.clone()).or_default().lock().resize(*len as usize, 0),
            Edit::Remove { name } => drop(files.remove(name)),
        }
    }

    /// The changes that make all of this from nothing.
    pub fn snapshot(&self) -> Vec<Change> {
        let changes = self.0.iter().flat_map(|(partition, files)| {
            let write = |(name, contents): (&Vec<u8>, &Contents)| Edit::Write {
                name: name.clone(),
                offset: 0,
                bytes: contents.lock().clone(),
            };
            let edits = [Edit::Clear].into_iter().chain(files.iter().map(write));
            edits.map(|edit| Change { partition: partition.clone(), edit })
        });
        changes.collect()
    }

    pub fn names(&self, partition: &str) -> Option<Vec<Vec<u8>>> {
        Some(self.0.get(partition)?.keys().cloned().collect())
    }

    pub fn get(&self, partition: &str, name: &[u8]) -> Option<&Contents> {
        self.0.get(partition)?.get(name)
    }
}
