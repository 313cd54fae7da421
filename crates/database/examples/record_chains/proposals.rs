//! The steps of a proposal, for the scenarios that change a network.

use crate::recorder::{MEMBERS, Recorder, key};
use troth_model::{Approval, Change, Governance, Hash, Proposal, Signature, Statement, Transaction};

/// Member 0 sends all of these.
impl Recorder {
    pub fn govern(&self, statement: Governance) -> Transaction {
        self.transaction(0, vec![Statement::Govern(statement)])
    }

    pub fn changes(&self, sql: &str) -> Vec<Change> {
        match self.parse(&format!("PROPOSE 'Plan' AS $$ {sql} $$")).remove(0) {
            Statement::Govern(Governance::Propose { changes, .. }) => changes,
            other => panic!("{other:?} is not a proposal"),
        }
    }

    pub fn proposal(&self, changes: Vec<Change>) -> Transaction {
        self.govern(Governance::Propose { title: "Plan".into(), changes })
    }

    pub fn approvals(&self, proposal: Hash, signers: impl IntoIterator<Item = i64>) -> Transaction {
        let relayed = signers.into_iter().map(|signer| Approval::new(&key(signer), proposal)).collect();
        self.govern(Governance::Approve { proposal, relayed })
    }

    pub fn enactment(&self, proposal: Hash) -> Transaction {
        self.govern(Governance::Enact { proposal })
    }

    /// Records a proposal, and returns its id.
    #[track_caller]
    pub fn propose(&mut self, sql: &str) -> Hash {
        let (changes, network) = (self.changes(sql), self.recording.network);
        let transaction = self.proposal(changes.clone());
        let proposal = Proposal {
            transaction: transaction.clone().signed_with(network, |_| Signature([0; 64])).id().hash,
            member: 0,
            expires_at: self.time.after(Proposal::LIFE).int() / 1000,
            title: "Plan".into(),
            changes,
        };
        self.expect("committed", transaction);
        proposal.id(network)
    }

    /// The same, with the approvals of all founding members but the last.
    #[track_caller]
    pub fn approved(&mut self, sql: &str) -> Hash {
        let id = self.propose(sql);
        self.expect("committed", self.approvals(id, 0..MEMBERS - 1));
        id
    }

    #[track_caller]
    pub fn pass(&mut self, sql: &str) {
        let id = self.approved(sql);
        self.expect("committed", self.enactment(id));
    }
}
