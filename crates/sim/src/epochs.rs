//! Changing the validators and the rules.

use commonware_runtime::deterministic;
use std::time::Duration;
use troth_database::Quota;
use troth_model::{
    Announcement, Approval, Change, Ending, EpochChange, Governance, Hash, Height, Receipt, Rules, SignedTransaction,
    Statement, Transaction,
};

use super::{Setup, Simulation};

impl Setup {
    /// A network that was founded under `rules`, with all their system tables. It has four members, since the approvals
    /// of 45 would keep a storm's slowest machines busy for over a minute.
    pub(crate) fn governed(servers: usize, spares: usize, rules: &'static Rules) -> Self {
        let quota = Quota { bytes: 1 << 40, bytes_per_day: 1 << 30 };
        Self { servers, spares, load_members: 3, quota: Some(quota), rules: Some(rules), lists_witnesses: false }
    }
}

impl Simulation {
    /// Like [`Self::run_unstarted`], on a network that was founded under `rules`. The `spares` have no vote.
    pub fn run_governed<T>(
        seed: u64,
        (servers, spares): (usize, usize),
        rules: &'static Rules,
        story: impl AsyncFnOnce(&mut Self) -> T,
    ) -> T {
        Self::found_and_run(
            deterministic::Config::new().with_seed(seed),
            Setup::governed(servers, spares, rules),
            story,
        )
    }

    /// Like [`Self::run_unstarted`], on a network whose genesis lists three witnesses.
    pub fn run_with_listed_witnesses<T>(seed: u64, servers: usize, story: impl AsyncFnOnce(&mut Self) -> T) -> T {
        let setup = Setup { lists_witnesses: true, ..Setup::governed(servers, 0, Rules::NEWEST) };
        Self::found_and_run(deterministic::Config::new().with_seed(seed), setup, story)
    }

    /// The numbers of the validators of an epoch that some server has reached.
    pub fn validators(&self, epoch: u64) -> Vec<usize> {
        self.wires.shared.validators(epoch)
    }

    /// The newest epoch that any validator has reached.
    pub fn newest_epoch(&self) -> u64 {
        self.wires.shared.newest_epoch()
    }

    /// The newest epoch that a running server has reached.
    pub fn epoch_of(&self, server: usize) -> u64 {
        self.service(server).states.epochs.newest_number()
    }

    pub fn change_of(&self, added: &[usize], dropped: &[usize], rules: Option<u16>) -> EpochChange {
        let keys = |servers: &[usize]| servers.iter().map(|&server| self.key(server).public()).collect();
        EpochChange { added: keys(added), dropped: keys(dropped), rules }
    }

    pub fn proposal(&self, change: EpochChange) -> SignedTransaction {
        self.govern(Governance::Propose { title: "A new epoch".into(), changes: vec![Change::Epoch(change)] })
    }

    /// Relays the approvals of all members.
    pub fn approval(&self, proposal: Hash) -> SignedTransaction {
        let relayed = self.founded.member_keys().map(|key| Approval::new(&key, proposal)).collect();
        self.govern(Governance::Approve { proposal, relayed })
    }

    pub fn enactment(&self, proposal: Hash) -> SignedTransaction {
        self.govern(Governance::Enact { proposal })
    }

    /// Says in a server's name that it has caught up, and can run this version of the rules. `last_at` is from its row.
    pub fn announcement(&self, server: usize, rules: u16, last_at: Option<i64>) -> SignedTransaction {
        let address = self.wires.shared.internet.address_of(server);
        let (url, peer_address) = (Some(address.url()), Some(address.peer()));
        let announcement = Announcement { url, peer_address, rules, incarnation: None };
        let statements = vec![Statement::Govern(Governance::Announce { announcement, last_at })];
        let (key, expiry) = (self.key(server), self.now().after(Duration::from_secs(120)));
        Transaction { signer: key.public(), salt: [0; 16], expiry, reads: None, statements }
            .sign(self.network().id, key)
    }

    /// When `server` last announced itself, as `witness` has it.
    pub fn announced_at(&self, witness: usize, server: usize) -> Option<i64> {
        let newest = self.service(witness).states.newest().ok()?;
        newest.state.server(&self.key(server).public()).expect("the store is sound")?.announced_at
    }

    /// Sends such an announcement to `witness`, and waits until the chain has it.
    pub async fn announce(&self, witness: usize, server: usize, rules: u16) {
        let last_at = self.announced_at(witness, server);
        self.service(witness).intake.offer(self.announcement(server, rules, last_at)).expect("the server takes it");
        while self.announced_at(witness, server) == last_at {
            self.wait(Duration::from_millis(10)).await;
        }
    }

    fn govern(&self, statement: Governance) -> SignedTransaction {
        self.founded.sign(Statement::Govern(statement), self.now())
    }

    /// Sends a transaction to `server`, and waits for the proof of how it ended.
    pub async fn settle(&self, server: usize, transaction: SignedTransaction) -> Receipt {
        let (service, id) = (self.service(server), transaction.id());
        service.states.reached(Height(0)).await;
        service.intake.offer(transaction).expect("the server takes it");
        service.intake.settled(id).await.expect("the server answers");
        self.receipt(server, id).expect("the server answers").into_inner().expect("it was included")
    }

    /// Has a change proposed and approved through `server`, and its newcomers announced. Returns the proposal's id.
    pub async fn agree_on(&self, server: usize, added: &[usize], dropped: &[usize], rules: Option<u16>) -> Hash {
        let proposed = self.settle(server, self.proposal(self.change_of(added, dropped, rules))).await;
        let id = proposed.proposal.unwrap_or_else(|| panic!("the proposal has failed: {:?}", proposed.ending));
        for &newcomer in added {
            self.announce(server, newcomer, Rules::NEWEST.version).await;
        }
        assert_eq!(self.settle(server, self.approval(id)).await.ending, Ending::Committed);
        id
    }
}
