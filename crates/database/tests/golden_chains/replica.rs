//! A database in memory that executes recorded blocks. The recorder and the replay share it, and it is the only file
//! of the replay that has to follow changes to the database's interface.

use crate::recording::{Block, Epochs, FirstState, Outcome, Prefix};
use std::sync::Arc;
use troth_database::{
    Allowance, Budget, Database, Executed, Inadmissible, MemoryBudget, Quota, State, StateBuilder, Transition,
};
use troth_model::{
    Catalogue, Committee, Era, Genesis, Header, Receipt, Reply, SignedTransaction,
    proof::{Node, PieceHead, ProofReader},
    row,
    system::receipts,
    wire::Reader,
};
use troth_trie::MemoryStore;

/// With so little memory, a page of an interior has three entries, and large blocks write their own pages.
pub const PAGING_SERVER_BYTES: u64 = 3 << 20;
/// Execution stores the certificate that ended an epoch, but does not check it.
const CERTIFICATE: &[u8] = &[7; 300];

pub struct Replica {
    pub database: Database,
    pub state: State,
    pub header: Header,
    pub epochs: Epochs,
}

impl Replica {
    /// Builds the first state in an empty store.
    pub fn create(first: &FirstState, epochs: Epochs, store: Arc<MemoryStore>, budget: MemoryBudget) -> Self {
        let catalogue = Catalogue::decode(&first.catalogue).unwrap();
        let mut builder = StateBuilder::new(store.clone(), catalogue, &std::env::temp_dir()).unwrap();
        for (member, key) in (0..).zip(&first.members) {
            builder.add_key(member, *key).unwrap();
        }
        if !first.quotas.is_empty() {
            let quota_of = |member| {
                let (bytes, bytes_per_day) = first.quotas[member as usize];
                Quota { bytes, bytes_per_day }
            };
            builder.add_quotas(quota_of).unwrap();
        }
        for (table, row) in &first.rows {
            builder.insert(*table, row).unwrap();
        }
        builder.finish().unwrap();

        let (database, state) = Database::open(store, budget).unwrap();
        let founding = Genesis {
            time: first.time,
            committee: Committee(epochs.founders.clone()),
            catalogue: state.catalogue().hash(),
            tries: state.tries(),
        };
        Self { database, state, header: founding.header(), epochs }
    }

    /// Executes the first `count` transactions of `block`, and leaves the replica as it was.
    pub fn execute(&self, block: &Block, count: usize) -> Executed {
        let transactions = Vec::from_iter(block.transactions[..count].iter().map(|bytes| self.decode(bytes)));
        let allowance = Allowance {
            block: block.block_allowance,
            member: block.member_allowance,
            used: block.used_allowance.clone(),
        };
        let (height, founders) = (self.header.height.next().0, Committee(self.epochs.founders.clone()));
        let transition = if self.epochs.closing_height == Some(height) {
            Some(Transition::Close(&founders))
        } else if self.epochs.naming_heights.contains(&height) {
            Some(Transition::Name)
        } else if self.has_epoch_ended() {
            Some(Transition::Open(CERTIFICATE))
        } else {
            (height == 1).then_some(Transition::Found(&founders))
        };
        self.database
            .execute_with(transition, &self.state, &self.header, block.time, &transactions, &allowance)
            .unwrap()
    }

    pub fn prefix(&self, block: &Block, transactions: usize) -> Prefix {
        let executed = self.execute(block, transactions);
        let start_of_root = *executed.state.root().0.first_chunk().unwrap();
        Prefix { transactions, work: executed.total_work(), start_of_root }
    }

    pub fn outcome(&self, block: &Block, executed: &Executed) -> Outcome {
        Outcome {
            header: self.header_after(block, &executed.state).hash(),
            work: executed.work.clone(),
            least_work: executed.least_work.clone(),
            included_bytes: executed.included_bytes.clone(),
            unfitted_bytes: executed.in_vain.unfitted_bytes.clone(),
            junk_bytes: executed.in_vain.junk_bytes,
            revoked: executed.revoked.iter().copied().collect(),
            left_out: executed.left_out.iter().map(|&(position, why)| (position, recorded_name(why))).collect(),
        }
    }

    /// Reads how a transaction of `block` ended from its receipt in `state`, which is the state after that block.
    pub fn ending(&self, block: &Block, position: usize, state: &State) -> String {
        let id = self.decode(&block.transactions[position]).id();
        if !state.has_receipt(id).unwrap() {
            return "no receipt".into();
        }
        let head = Reply::head(&self.header_after(block, state), &[]);
        let mut proof = Vec::new();
        state.prove_query(Budget::DEFAULT, &Receipt::query(id), &head, &mut proof).unwrap();

        let mut reader = Reader(&proof);
        let table = state.catalogue().table(receipts::TABLE).unwrap();
        let index = &table.indexes[usize::from(PieceHead::read(&mut reader).unwrap().index)];
        let mut nodes = ProofReader::new(table, index.layout(Era::Live), &mut reader);
        let mut cells = row::Cells::new();
        loop {
            if let Node::Row(_) = nodes.read(&mut cells).unwrap()
                && let Some(receipt) = Receipt::from_row(self.header.network, &cells)
                && receipt.id == id
            {
                return receipt.ending.reason().map_or("committed", |reason| reason.code()).into();
            }
        }
    }

    pub fn finalize(&mut self, block: &Block, state: State) {
        self.header = self.header_after(block, &state);
        self.database.finalize(&state, &self.header);
        self.state = state;
    }

    pub fn decode(&self, bytes: &[u8]) -> SignedTransaction {
        SignedTransaction::decode(self.header.network, bytes).unwrap()
    }

    fn has_epoch_ended(&self) -> bool {
        self.state.epoch_config(self.header.epoch + 1).unwrap().is_some()
    }

    fn header_after(&self, block: &Block, state: &State) -> Header {
        let parent = &self.header;
        let epoch = parent.epoch + u64::from(self.has_epoch_ended());
        Header {
            epoch,
            next_committee: state.epoch_config(epoch + 1).unwrap().map_or(parent.next_committee, |next| next.hash()),
            height: state.height(),
            time: block.time,
            parent: parent.hash(),
            state: state.root(),
            ..parent.clone()
        }
    }
}

/// These words are in the files, so they stay the same even if a variant or its message changes.
fn recorded_name(why: Inadmissible) -> String {
    match why {
        Inadmissible::Expired => "expired".into(),
        Inadmissible::ExpiresTooLate => "expires too late".into(),
        Inadmissible::UnknownKey => "unknown key".into(),
        Inadmissible::AlreadyIncluded => "already included".into(),
        Inadmissible::KeyBarred => "key barred".into(),
        Inadmissible::BlockFull => "block full".into(),
        Inadmissible::NotAnnouncement => "not an announcement".into(),
        Inadmissible::AnnouncedTooOften => "announced too often".into(),
        Inadmissible::OverQuota { member, room_at } => format!("member {member} is over its quota until {room_at}"),
    }
}
