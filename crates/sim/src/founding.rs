//! The small network that a simulation starts from.

use rand::RngExt;
use std::{sync::Arc, time::Duration};
use troth_database::{Quota, StateBuilder};
use troth_model::{
    Catalogue, Column, ColumnId, Committee, Comparison, Condition, Genesis, Network, Rules, SecretKey,
    SignedTransaction, Statement, Table, TableId, Timestamp, Transaction, Type, WitnessList, system,
};
use troth_trie::MemoryStore;

use super::ballast::{Ballast, MEMBERS};

const NOTE_LIFE: Duration = Duration::from_secs(120);

/// What kind of network to found.
#[derive(Clone, Copy)]
pub struct Setup {
    pub servers: usize,
    /// How many more machines have a key and the first state, but no vote. They get the highest numbers.
    pub spares: usize,
    /// How many members there are beside the one that writes notes.
    pub load_members: u8,
    pub quota: Option<Quota>,
    /// If it is set, the network has all the system tables of those rules, and needs a quota.
    pub rules: Option<&'static Rules>,
    /// Whether the genesis lists the keys of [`witness_keys`]. That needs `rules`.
    pub lists_witnesses: bool,
}

impl Setup {
    pub fn plain(servers: usize) -> Self {
        Self { servers, spares: 0, load_members: MEMBERS, quota: None, rules: None, lists_witnesses: false }
    }
}

pub fn witness_keys() -> [SecretKey; 3] {
    [201, 202, 203].map(|seed| SecretKey::from_seed([seed; 32]))
}

pub struct Founded {
    pub network: Network,
    pub server_keys: Vec<SecretKey>,
    pub first_state: Arc<MemoryStore>,
    pub ballast: Ballast,
    member: SecretKey,
    load_members: u8,
    notes: TableId,
    id: ColumnId,
}

impl Founded {
    pub fn new(
        Setup { servers, spares, load_members, quota, rules, lists_witnesses }: Setup,
        random: &mut impl rand::Rng,
    ) -> Self {
        let member = SecretKey::from_seed(random.random());
        let mut server_keys: Vec<_> = (0..servers + spares).map(|_| SecretKey::from_seed(random.random())).collect();
        server_keys.sort_by_key(SecretKey::public);

        let mut table = Table::new("notes");
        let id = table.add_column(Column::required("id", Type::Integer));
        table.set_primary_key(&[id], &[]);
        let catalogue = Catalogue::with_rules(
            rules.unwrap_or(Rules::NEWEST),
            system::tables().into_iter().chain([table, Ballast::table()]).collect(),
        );
        let catalogue = match (rules, quota) {
            (Some(_), _) => catalogue.with_quotas_and_governance(),
            (None, Some(_)) => catalogue.with_quotas(),
            (None, None) => catalogue,
        };
        let (notes, _) = catalogue.find("notes").expect("it was just added");

        let (first_state, scratch) = (Arc::new(MemoryStore::default()), tempfile::tempdir().expect("a scratch folder"));
        let mut genesis =
            StateBuilder::new(first_state.clone(), catalogue.clone(), scratch.path()).expect("the table is sound");
        genesis.add_key(0, member.public()).expect("the key is sound");
        Ballast::add_members(&mut genesis, load_members);
        if let Some(quota) = quota {
            genesis.add_quotas(|_| quota).expect("the quota is above 0");
        }
        if lists_witnesses {
            let list = WitnessList::widest(witness_keys().iter().map(SecretKey::public).collect(), servers);
            genesis.add_witnesses(&list, servers).expect("there are enough validators");
        }
        let founding = Genesis {
            time: Timestamp(0),
            committee: Committee(server_keys[..servers].iter().map(SecretKey::public).collect()),
            catalogue: catalogue.hash(),
            tries: genesis.finish().expect("memory does not fail").tries(),
        };
        let network = Network {
            publishers: Vec::new(),
            caches: Vec::new(),
            checked: None,
            id: founding.id(),
            servers: Vec::new(),
            tls_roots: Vec::new(),
            epochs: Vec::new(),
            founding,
            catalogue: catalogue.bytes().into(),
        };
        let ballast = Ballast::new(&network.founding, &catalogue, &first_state);
        Self { network, server_keys, first_state, ballast, member, load_members, notes, id }
    }

    pub fn note(&self, id: i64, now: Timestamp) -> SignedTransaction {
        self.sign(Statement::Insert { table: self.notes, rows: vec![vec![id.into()]] }, now)
    }

    pub fn erasure(&self, id: i64, now: Timestamp) -> SignedTransaction {
        let condition = Condition::Compare(self.id, Comparison::Equal, id.into());
        self.sign(Statement::Delete { table: self.notes, condition }, now)
    }

    /// Every member's own key.
    pub fn member_keys(&self) -> impl Iterator<Item = SecretKey> {
        [self.member.clone()].into_iter().chain(Ballast::member_keys(self.load_members))
    }

    pub fn sign(&self, statement: Statement, now: Timestamp) -> SignedTransaction {
        let (expiry, statements) = (now.after(NOTE_LIFE), vec![statement]);
        Transaction { signer: self.member.public(), salt: [0; 16], expiry, reads: None, statements }
            .sign(self.network.id, &self.member)
    }
}
