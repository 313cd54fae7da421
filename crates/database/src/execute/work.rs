//! A transaction's budget. Work is counted in nodes and rows, never in pages or time, which differ between servers.

use super::Failure;

#[derive(Default)]
pub struct Work {
    done: u64,
    most: u64,
}

impl Work {
    /// What it costs to change one row in one trie, beside a unit for every 64 bytes. Visiting a node costs 1.
    pub const ROW: u64 = 16;

    pub fn up_to(most: u64) -> Self {
        Self { done: 0, most }
    }

    pub fn done(&self) -> u64 {
        self.done
    }

    pub fn charge(&mut self, work: u64) -> Result<(), Failure> {
        let asked = self.done.saturating_add(work);
        // Work is charged before it is done, so what is refused must not count against the block.
        self.done = asked.min(self.most);
        if asked > self.most {
            return Err(Failure::Rejected("the transaction does too much work; split it, or use an index".into()));
        }
        Ok(())
    }
}
