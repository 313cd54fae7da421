//! A leader and a voter that differ in all that must not matter.
//!
//! The leader has four threads and a cache, saves seldom, and sees candidates that it leaves out of its blocks. The voter
//! has one thread and no cache, and saves after every block.

use crate::{
    rows,
    transactions::{MEMBERS, key},
    validator::Validator,
};
use troth_database::{Allowance, StateBuilder};
use troth_model::{Committee, Genesis, Header, Reply, SignedTransaction, TableId, Timestamp};

pub struct Network {
    pub leader: Validator,
    pub voter: Validator,
    pub header: Header,
}

impl Network {
    pub fn new(schema_text: &str) -> Self {
        let mut schema = troth_sql::Schema::new();
        schema.read(schema_text).unwrap();
        let catalogue = schema.finish();
        let add_members = |mut genesis: StateBuilder| {
            for member in 0..MEMBERS {
                genesis.add_key(member as i64, key(member).public()).unwrap();
            }
            genesis.finish().unwrap();
        };
        let leader = Validator::new(&catalogue, 4, 64 << 20, add_members);
        let voter = Validator::new(&catalogue, 1, 0, add_members);
        let founding = Genesis {
            time: Timestamp(0),
            committee: Committee(Vec::new()),
            catalogue: catalogue.hash(),
            tries: leader.state.tries(),
        };
        Self { leader, voter, header: founding.header() }
    }

    /// The leader proposes a block and the voter executes it. Returns how many candidates were left out.
    pub fn commit(&mut self, candidates: &[SignedTransaction], allowance: &Allowance) -> usize {
        let Self { leader, voter, header: parent } = self;
        let height = parent.height.next();
        let time = Timestamp(height.0);
        let propose = || leader.database.propose(&leader.state, parent, time, candidates, allowance);
        let proposed = leader.threads.install(propose).unwrap();
        let is_included = |n: &usize| proposed.left_out.iter().all(|(left_out, _)| left_out != n);
        let body: Vec<_> = (0..candidates.len()).filter(is_included).map(|n| candidates[n].clone()).collect();
        let executed = voter.threads.install(|| voter.database.execute(&voter.state, parent, time, &body)).unwrap();

        assert_eq!(executed.left_out, [], "the voter refuses the block at height {height}");
        assert_eq!(executed.work, proposed.work, "at height {height}");
        assert_eq!(executed.state.root(), proposed.state.root(), "at height {height}");
        *parent = Header { height, time, parent: parent.hash(), state: proposed.state.root(), ..parent.clone() };
        leader.finalize(proposed.state, parent, height.0.is_multiple_of(7));
        voter.finalize(executed.state, parent, true);
        proposed.left_out.len()
    }

    /// Replaces the voter by one that is built from the leader's rows. That fails unless it reaches the same root.
    pub fn sync_voter(&mut self) {
        let catalogue = self.leader.state.catalogue();
        self.voter = Validator::new(catalogue, 1, 0, |mut genesis| {
            for table in (0..catalogue.tables().len() as u16).map(TableId) {
                for row in rows::encoded_versions(self, table) {
                    genesis.restore(table, &row).unwrap();
                }
            }
            genesis.finish_as(&self.header, &[]).unwrap();
        });
    }

    pub fn reply_head(&self) -> Vec<u8> {
        Reply::head(&self.header, &[])
    }
}
