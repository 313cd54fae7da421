//! From a final block to a state and its header. Validators and mirrors share this, so they cannot disagree.

use std::time::Instant;
use troth_database::{BatchBlock, Database, Executed, State, Transition};
use troth_model::{Committee, EpochConfig, Genesis, Hash, Header, Height, History, Rules, TransactionId};

use crate::{
    Error,
    block::{Block, Boundary, Head},
    metrics::EXECUTION_SECONDS,
};

/// The state after the last block that was executed.
pub struct Replica {
    database: Database,
    header: Header,
    state: State,
    founders: Committee,
    next_epoch: Option<EpochConfig>,
}

pub struct Outcome {
    pub executed: Executed,
    /// The transactions that got a receipt. Being in a final block does not mean that.
    pub included: Vec<TransactionId>,
}

/// A batch of so many blocks did not come to the state that a quorum has signed.
#[derive(Debug)]
pub struct WrongGuess {
    pub blocks: usize,
}

impl Outcome {
    fn of(block: &Block, executed: Executed) -> Self {
        let is_included =
            |&(n, _): &(usize, _)| executed.left_out.binary_search_by_key(&n, |&(place, _)| place).is_err();
        let included = block.transactions().iter().enumerate().filter(is_included).map(|(_, one)| one.id()).collect();
        Self { executed, included }
    }
}

impl Replica {
    /// `state` is the last one that `database` saved, and `header` is its header.
    pub fn new(founding: &Genesis, database: Database, header: Header, state: State) -> Result<Self, Error> {
        let next_epoch = state.epoch_config(header.epoch + 1)?;
        Ok(Self { database, header, state, founders: founding.committee.clone(), next_epoch })
    }

    /// Set if the newest header is the last of its epoch. The next block must then be the first of that epoch.
    pub fn next_epoch(&self) -> Option<&EpochConfig> {
        self.next_epoch.as_ref()
    }

    pub fn header(&self) -> &Header {
        &self.header
    }

    /// `None` if it has not reached `height`.
    pub fn header_at(&self, height: Height) -> Result<Option<Header>, Error> {
        Ok(if height == self.header.height { Some(self.header.clone()) } else { self.state.past_header(height)? })
    }

    pub fn database(&self) -> &Database {
        &self.database
    }

    pub fn state(&self) -> &State {
        &self.state
    }

    /// Executes the next final block, whose signatures a quorum has checked.
    pub fn execute(&mut self, block: &Block) -> Result<Outcome, Error> {
        let head = block.head();
        let parent = &self.header;
        let transition = self.transition_to(head)?;
        let (time, transactions) = (head.time, block.transactions());
        let began = Instant::now();
        let executed =
            self.database.execute_with(transition, &self.state, parent, time, transactions, &head.allowance)?;
        EXECUTION_SECONDS.observe(began.elapsed().as_secs_f64());
        let next_committee = match &executed.next_epoch {
            Some(next) if head.boundary == Some(Boundary::Naming) => History::name_from(head.hash(), next),
            Some(next) => next.hash(),
            None => parent.next_committee,
        };
        self.header = header_of(head, parent, executed.state.root(), next_committee);
        self.next_epoch.clone_from(&executed.next_epoch);
        self.state = executed.state.clone();
        Ok(Outcome::of(block, executed))
    }

    /// Executes some of the next final `blocks` as one batch, and returns the outcome of each. The batch may be empty.
    ///
    /// `proven` are their headers, which a quorum must vouch for. They supply the roots of the states that a batch does not make.
    /// Nothing changes unless the last state has the root that its header gives.
    pub fn execute_batch(
        &mut self,
        blocks: &[&Block],
        proven: &[Header],
        node_bytes_max: u64,
    ) -> Result<Vec<Outcome>, WrongGuess> {
        let (mut parent, mut batch) = (&self.header, Vec::new());
        for (block, header) in blocks.iter().zip(proven) {
            let head = block.head();
            let is_ordinary = self.next_epoch.is_none() && head.boundary.is_none() && head.height > Height(1);
            let follows = head.height == parent.height.next() && head.parent == parent.block;
            // That also rules out the last header of an epoch, and a header of another history.
            if !is_ordinary || !follows || *header != header_of(head, parent, header.state, parent.next_committee) {
                break;
            }
            let (time, candidates, allowance) = (head.time, block.transactions(), &head.allowance);
            batch.push(BatchBlock { parent_header: parent, time, candidates, allowance });
            parent = header;
        }
        // A store that has really failed does so again when the blocks are executed one by one.
        let guess = self.database.execute_batch(&self.state, &batch, node_bytes_max);
        let executed = guess.map_err(|_| WrongGuess { blocks: batch.len() })?;
        if let Some((last, header)) = executed.iter().zip(proven).next_back() {
            if last.state.root() != header.state || last.next_epoch.is_some() {
                return Err(WrongGuess { blocks: executed.len() });
            }
            (self.header, self.state) = (header.clone(), last.state.clone());
        }
        Ok(blocks.iter().zip(executed).map(|(block, executed)| Outcome::of(block, executed)).collect())
    }

    /// Fails unless `head` follows the newest header.
    fn transition_to<'a>(&'a self, head: &'a Head) -> Result<Option<Transition<'a>>, Error> {
        let parent = &self.header;
        let (parent_block, transition) = match (&self.next_epoch, &head.boundary) {
            (Some(next), Some(Boundary::Opening(certificate))) => {
                Rules::of_version(next.rules)?;
                (Head::after(parent).hash(), Some(Transition::Open(certificate)))
            }
            (None, Some(Boundary::Closing)) => (parent.block, Some(Transition::Close(&self.founders))),
            (None, Some(Boundary::Naming)) => (parent.block, Some(Transition::Name)),
            (None, None) => (parent.block, (parent.height == Height(0)).then_some(Transition::Found(&self.founders))),
            (Some(_), _) | (None, Some(Boundary::Opening(_))) => return Err(Error::Mismatched(parent.height)),
        };
        // The first header names no block.
        let follows =
            head.height == parent.height.next() && (parent.height == Height(0) || head.parent == parent_block);
        if follows { Ok(transition) } else { Err(Error::Mismatched(parent.height)) }
    }

    /// Lets the next save write the newest state. It must be called once after each block or batch.
    pub fn finalize(&self) {
        self.database.finalize(&self.state, &self.header);
    }
}

fn header_of(head: &Head, parent: &Header, state: Hash, next_committee: Hash) -> Header {
    Header {
        network: parent.network,
        epoch: head.epoch,
        height: head.height,
        time: head.time,
        view: head.view,
        leader: head.leader,
        parent: parent.hash(),
        block: head.hash(),
        state,
        next_committee,
    }
}
