use commonware_cryptography::{Signer, ed25519::PrivateKey};
use commonware_runtime::{Runner, deterministic};
use parking_lot::RwLock;
use std::{io, sync::mpsc as sync, thread};
use troth_database::{Database, Genesis};
use troth_model::{
    Catalogue, Column, ColumnId, Committee, Condition, Founding, Hash, SecretKey, Statement, Table, TableId, Timestamp,
    Transaction, Type, system,
};
use troth_trie::{MemoryBudget, MemoryStore, Store};

use super::*;
use crate::{
    feed::Feed,
    pending::tests::transaction,
    relay::tests::{Waiting, large},
    shared_proofs::SharedProofs,
};

const ROWS: i64 = 2000;
/// Only a test that fails waits it out.
const PATIENCE: Duration = Duration::from_secs(50);

/// While `hold` is locked, it never answers those who read ahead. It tells of each read of theirs.
#[derive(Clone)]
struct Disk {
    store: Arc<MemoryStore>,
    hold: Arc<RwLock<()>>,
    reads: sync::Sender<()>,
}

impl Store for Disk {
    fn read(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        if thread::current().name() == Some("reader") {
            let _ = self.reads.send(());
            drop(self.hold.read());
        }
        self.store.read(offset, buffer)
    }

    fn write(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.store.write(offset, bytes)
    }

    fn sync(&self) -> io::Result<()> {
        self.store.sync()
    }
}

fn delete(key: &SecretKey, table: TableId, column: ColumnId, id: i64) -> SignedTransaction {
    let statements = vec![Statement::Delete { table, condition: Condition::equal(column, id.into()) }];
    Transaction { signer: key.public(), salt: [0; 16], expiry: Timestamp(60_000), reads: None, statements }
        .sign(Hash::default(), key)
}

#[test]
fn reading_ahead_that_is_stuck_holds_up_neither_gossip_nor_a_block() {
    let (store, scratch) = (Arc::new(MemoryStore::default()), tempfile::tempdir().unwrap());
    let (key, mut notes) = (SecretKey::from_seed([7; 32]), Table::new("notes"));
    let id = notes.add_column(Column::required("id", Type::Integer));
    notes.set_primary_key(&[id], &[]);
    let catalogue = Catalogue::new(system::tables().into_iter().chain([notes]).collect());
    let notes = catalogue.find("notes").unwrap().0;
    let mut genesis = Genesis::new(store.clone(), catalogue.clone(), scratch.path()).unwrap();
    genesis.add_key(0, key.public()).unwrap();
    (0..ROWS).for_each(|n| genesis.insert(notes, [(2 * n).into()]).unwrap());
    let (tries, committee) = (genesis.finish().unwrap().tries(), Committee(vec![key.public()]));
    let header = Founding { time: Timestamp(0), committee, catalogue: catalogue.hash(), tries }.header();

    let (hold, (reads, read)) = (Arc::new(RwLock::new(())), sync::channel());
    let (database, state) =
        Database::open(Arc::new(Disk { store, hold: hold.clone(), reads }), MemoryBudget::of_cache(1 << 20)).unwrap();
    let pending = Pending::new(1 << 20, usize::MAX);
    let service = Service::new(Hash::default(), pending.clone(), Feed::new(0), SharedProofs::new(0)).0;
    service.publish(header.clone(), &[], state.clone());
    let gossip = Gossip { service, pending, interval: Duration::ZERO };
    let block = Vec::from_iter((0..ROWS).step_by(10).map(|n| delete(&key, notes, id, 2 * n)));

    let (_stuck, (done, ended)) = (hold.write(), sync::channel());
    thread::spawn(move || {
        let under_way = Arc::new(());
        (0..READINGS_MAX).for_each(|_| gossip.read_ahead(&block, &under_way));
        read.recv().unwrap();
        // Counted now, since the block fills the cache, and so lets a reader that starts late run on.
        let readings = Arc::strong_count(&under_way);
        // It needs the very segment that a reader is waiting for.
        let executed = database.execute(&state, &header, Timestamp(1), &block).unwrap();
        done.send((readings, executed.left_out.len())).unwrap();
    });
    assert_eq!(ended.recv_timeout(PATIENCE), Ok((READINGS_MAX, 0)));
}

fn message(transactions: &[SignedTransaction]) -> Vec<u8> {
    let mut bytes = Vec::new();
    write_transactions(transactions, &mut bytes);
    bytes
}

/// A liar sends its `lies`, and then an honest peer a message. Returns how many of the liar's reach a checker that is stuck.
fn heard_of(lies: Vec<Vec<u8>>) -> usize {
    let [liar, honest] = [1, 2].map(|seed| PrivateKey::from_seed(seed).public_key());
    let lies = lies.into_iter().map(|lie| (liar.clone(), lie));
    let peers = Waiting(lies.chain([(honest.clone(), message(&vec![large(0); 3]))]).collect());
    let (checker, mut heard) = mpsc::unbounded_channel();
    deterministic::Runner::default().start(|clock| Unchecked::default().hear(clock, Hash::default(), peers, checker));
    let mut senders = Vec::from_iter(std::iter::from_fn(|| Some(heard.try_recv().ok()?.peer.clone())));
    assert_eq!(senders.pop(), Some(honest));
    senders.len()
}

#[test]
fn a_peer_goes_unheard_after_a_malformed_or_overlong_batch() {
    let good = message(&[transaction(1)]);
    assert_eq!(heard_of(vec![good.clone(); 3]), 3);
    for bad in [[&good[..], &[1]].concat(), Vec::new(), message(&vec![large(0); 4])] {
        assert_eq!(heard_of(vec![good.clone(), bad, good.clone()]), 1);
    }
}

#[test]
fn one_peer_cannot_fill_the_room_for_unchecked_gossip() {
    assert_eq!(heard_of(vec![message(&[large(0)]); 20]), 4);
}
