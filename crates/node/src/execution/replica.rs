//! From a final block to a state and its header. Validators and mirrors share this, so they cannot disagree.

use troth_database::{Database, Executed, State};
use troth_model::{Header, Height, TransactionId};

use crate::{Error, block::Block};

/// The state after the last block that was executed.
pub struct Replica {
    database: Database,
    header: Header,
    state: State,
}

pub struct Outcome {
    pub executed: Executed,
    /// The transactions that got a receipt. Being in a final block does not mean that.
    pub included: Vec<TransactionId>,
}

impl Replica {
    /// `state` is the last one that `database` saved, and `header` is its header.
    pub fn new(database: Database, header: Header, state: State) -> Self {
        Self { database, header, state }
    }

    pub fn header(&self) -> &Header {
        &self.header
    }

    pub fn state(&self) -> &State {
        &self.state
    }

    /// Executes the next final block, whose signatures a quorum has checked.
    pub fn execute(&mut self, block: &Block) -> Result<Outcome, Error> {
        let head = block.head();
        let parent = &self.header;
        // The first header names no block.
        if head.height != parent.height.next() || parent.height > Height(0) && head.parent != parent.block {
            return Err(Error::Mismatched(parent.height));
        }
        let executed = self.database.propose(&self.state, parent, head.time, block.transactions(), &head.allowance)?;
        self.header = Header {
            network: parent.network,
            epoch: head.epoch,
            height: head.height,
            time: head.time,
            view: head.view,
            leader: head.leader,
            parent: parent.hash(),
            block: head.hash(),
            state: executed.state.root(),
            next_committee: parent.next_committee,
        };
        self.state = executed.state.clone();
        let is_included =
            |&(n, _): &(usize, _)| executed.left_out.binary_search_by_key(&n, |&(place, _)| place).is_err();
        let included = block.transactions().iter().enumerate().filter(is_included).map(|(_, one)| one.id()).collect();
        Ok(Outcome { executed, included })
    }

    /// Lets the next save write the newest state. It must be called once after each block.
    pub fn finalize(&self) {
        self.database.finalize(&self.state, &self.header);
    }
}
