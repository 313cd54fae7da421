//! The parts of a server that take bytes from outside, over one table of 50,000 rows, and what one input costs them.

use commonware_codec::{Decode, Encode};
use commonware_runtime::{Runner, Supervisor, deterministic};
use futures::executor::block_on;
use socket2::SockRef;
use std::{
    hint::black_box,
    io::{Read, Write},
    net::{SocketAddr, TcpStream},
    sync::Arc,
    time::Duration,
};
use tokio::{runtime::Runtime, sync::mpsc};
use troth_database::{Database, MemoryBudget, State, StateBuilder};
use troth_model::{
    Committee, Freshness, Genesis, Hash, Height, Nonce, Receipt, Request, SecretKey, Signature, SignedTransaction,
    Submission, Timestamp, Transaction, Value, WIRE_VERSION, wire,
};
use troth_trie::MemoryStore;

use super::{ALLOCATOR, Cost, Input, Target};
use crate::{api, cpu_time, host::usage::Meter};
use troth_node::{
    Head, Limits, Service, Timing,
    block::{Block, Chain, read_transactions},
    feed::Feed,
    fixtures::{Waiting, whole_list},
    gossip::{Gossip, Unchecked},
    mempool::Mempool,
    ordering::{BackPressure, Orderer, Watermark},
    relay::{Assembly, Step, Stock},
    service::Inbox,
    states::proof_cache::ProofCache,
};

pub const VIEW: u64 = 1;
const SCHEMA: &str = "CREATE TABLE entries (id BIGINT PRIMARY KEY, fund BIGINT, amount BIGINT, memo TEXT);
    CREATE INDEX by_fund ON entries (fund, amount);";
const ROWS: i64 = 50_000;
const EXPIRY: Timestamp = Timestamp(60_000);

pub struct Victim {
    state: State,
    chain: Chain,
    mempool: Mempool,
    service: Service,
    inbox: Inbox,
    address: SocketAddr,
    threads: api::Threads,
    _runtime: Runtime,
    _folder: tempfile::TempDir,
}

/// The moment from which a cost is counted.
struct Start {
    wire_bytes: usize,
    allocated: usize,
    cpu_time: Duration,
}

fn member() -> SecretKey {
    SecretKey::from_seed([7; 32])
}

pub fn founding() -> Genesis {
    let committee = Committee(vec![SecretKey::from_seed([1; 32]).public()]);
    Genesis { time: Timestamp(0), committee, catalogue: Hash::default(), tries: Hash::default() }
}

impl Victim {
    pub fn new() -> Self {
        let mut schema = troth_sql::Schema::new();
        schema.read(SCHEMA).unwrap();
        let catalogue = schema.finish();
        let table = catalogue.find("entries").unwrap().0;
        let store = Arc::new(MemoryStore::default());
        let folder = tempfile::tempdir().unwrap();
        let mut genesis = StateBuilder::new(store.clone(), catalogue.clone(), folder.path()).unwrap();
        genesis.add_key(0, member().public()).unwrap();
        for id in 0..ROWS {
            let row = [id.into(), (id % 100).into(), (id * 7919 % 10_007).into(), Value::Bytes(vec![b'a'; 40])];
            genesis.insert(table, row).unwrap();
        }
        let founding = Genesis { catalogue: catalogue.hash(), tries: genesis.finish().unwrap().tries(), ..founding() };
        let (_, state) = Database::open(store, MemoryBudget::of_cache(256 << 20)).unwrap();

        let mempool = Mempool::new(Limits::default().pending_bytes, usize::MAX);
        let (service, inbox) = Service::new(founding.id(), mempool.clone(), Feed::new(0), ProofCache::new(0));
        service.publish(founding.header(), &[], state.clone());
        let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
        let listener = runtime.block_on(async { api::Listener::bind(([127, 0, 0, 1], 0).into()) }).unwrap();
        let address = listener.address();
        let threads = api::Threads::start(1, usize::MAX).unwrap();
        let meter = Meter::start(runtime.handle(), folder.path());
        let timing = Timing { floor_wait_ms: 0, ..Timing::default() };
        let roster = crate::membership::roster::Roster::of_founding(&founding, &catalogue);
        let endpoints =
            api::Endpoints { service: service.clone(), roster, validator: None, timing, limits: Limits::default() };
        api::serve(listener, threads.handles(), meter, endpoints);
        let chain = Chain::new(&founding).unwrap();
        Self { state, chain, mempool, service, inbox, address, threads, _runtime: runtime, _folder: folder }
    }

    pub fn measure(&mut self, input: &Input) -> Cost {
        let cost = match input.target {
            Target::Http => self.send(&input.bytes, false),
            Target::Query => self.send(&self.query(Freshness::Known, &input.bytes), true),
            Target::WaitingQuery => self.send(&self.query(Freshness::Strict(Nonce([0; 32])), &input.bytes), false),
            Target::Write => self.send(&self.submission(&input.bytes), false),
            Target::Gossip => self.gossip(forgeries(input, 1 << 20)),
            Target::Proposal => self.relay(&self.list(&forgeries(input, 4 << 20))),
            Target::Block => self.block(&forgeries(input, 4 << 20)),
            Target::List => self.relay(&input.bytes),
        };
        self.mempool.expire(EXPIRY);
        while self.inbox.news.try_recv().is_ok() || self.inbox.wishes.try_recv().is_ok() {}
        cost
    }

    fn query(&self, freshness: Freshness, query: &[u8]) -> Vec<u8> {
        let fields = wire::encode(&(WIRE_VERSION, 0u8, Height(0), false, freshness, self.state.catalogue().hash()));
        post("/v1/query", &[&fields, query].concat())
    }

    /// Bytes that are no transaction are sent unsigned.
    fn submission(&self, rest: &[u8]) -> Vec<u8> {
        let bytes = transaction(0, rest);
        let decoded = wire::decode::<Transaction>(&bytes, usize::MAX, "transaction");
        let Ok(signed) = decoded.map(|transaction| transaction.sign(self.chain.history, &member())) else {
            return post("/v1/submit", &wire::encode(&(WIRE_VERSION, bytes)));
        };
        let request = Request::new(Height(0), self.state.catalogue().hash(), Receipt::query(signed.id()));
        post("/v1/submit", &Submission { transaction: signed.bytes().into(), request }.encode())
    }

    fn send(&self, request: &[u8], awaits_reply: bool) -> Cost {
        let mut stream = TcpStream::connect(self.address).unwrap();
        // Closed so, a connection leaves no port in use.
        SockRef::from(&stream).set_linger(Some(Duration::ZERO)).unwrap();
        stream.set_write_timeout(Some(Duration::from_millis(200))).unwrap();
        // Once this is answered, the connection is on the serving thread, and its own memory is not counted.
        stream.write_all(b"OPTIONS / HTTP/1.1\r\n\r\n").and_then(|()| stream.read(&mut [0; 1024])).unwrap();
        let start = Start::now(request.len());
        // The server may close the connection at any point.
        if stream.write_all(request).is_ok() && awaits_reply {
            while stream.read(&mut [0; 1 << 16]).is_ok_and(|count| count > 0) {}
        }
        self.let_the_server_run(request.len());
        let cost = start.cost();
        drop(stream);
        self.let_the_server_run(0);
        cost
    }

    /// Gives the serving thread enough turns to read so many bytes.
    fn let_the_server_run(&self, bytes: usize) {
        let turns = async move {
            for _ in 0..8 + bytes / 1024 {
                tokio::task::yield_now().await;
            }
        };
        block_on(self.threads.handles().io_threads[0].spawn(turns)).unwrap();
    }

    /// The held memory is that of the message as it waits to be checked.
    fn gossip(&self, message: Vec<u8>) -> Cost {
        let gossip =
            Gossip { intake: self.service.intake.clone(), mempool: self.mempool.clone(), interval: Duration::ZERO };
        let peers = Waiting([(self.chain.leader(VIEW).clone(), message.clone())].into());
        deterministic::Runner::default().start(async |runtime| {
            let (checker, heard) = mpsc::unbounded_channel();
            let unchecked = Unchecked::default();
            let start = Start::now(message.len());
            let clock = runtime.child("hearing");
            unchecked.clone().hear(clock, self.chain.history, peers, checker).await;
            // The message itself was allocated before the start, and has been freed since.
            let held_bytes = (ALLOCATOR.current_usage() + message.len()).saturating_sub(start.allocated);
            gossip.listen(runtime, unchecked, heard, || true).await;
            Cost { held_bytes, ..start.cost() }
        })
    }

    fn list(&self, body: &[u8]) -> Vec<u8> {
        whole_list(VIEW, &read_transactions(self.chain.history, body).unwrap_or_default())
    }

    /// The held memory is what the relay keeps for the leader's turn.
    fn relay(&self, message: &[u8]) -> Cost {
        let stock = Stock { mempool: self.mempool.clone(), unchecked: Unchecked::default() };
        let mut assembly = Assembly::new(self.chain.clone(), stock);
        let (orderer, _) = Orderer::new(
            troth_model::Rules::NEWEST,
            0,
            &Limits::default(),
            self.mempool.clone(),
            Watermark::default(),
            BackPressure::new(0, 4, 1),
            Height(0),
        );
        let parent = Block::new(Head::first(&founding()), Vec::new(), self.chain.leader(0).clone());
        let start = Start::now(message.len());
        let step = assembly.hear_list(self.chain.leader(VIEW), message, VIEW);
        let held_bytes = start.cost().held_bytes;
        if let Some(Step::Deliver(_, block)) = step {
            orderer.is_valid(block.inner(), parent.inner(), &mut rand::rng());
        }
        Cost { held_bytes, ..start.cost() }
    }

    /// As the block log or a mirror reads one.
    fn block(&self, body: &[u8]) -> Cost {
        let transactions = read_transactions(self.chain.history, body).unwrap_or_default();
        let head = Head { body: SignedTransaction::body_hash(&transactions), ..Head::first(&founding()) };
        let message = Block::new(head, transactions, self.chain.leader(0).clone()).inner().encode();
        let start = Start::now(message.len());
        let _block = black_box(Block::decode_cfg(message.clone(), &self.chain));
        start.cost()
    }
}

fn post(path: &str, body: &[u8]) -> Vec<u8> {
    let head = format!("POST {path} HTTP/1.1\r\nconnection: close\r\ncontent-length: {}\r\n\r\n", body.len());
    [head.as_bytes(), body].concat()
}

/// `rest` is what follows the expiry.
fn transaction(salt: u128, rest: &[u8]) -> Vec<u8> {
    [&wire::encode(&(member().public(), salt, EXPIRY)), rest].concat()
}

/// Copies of a transaction in the member's name, as many as fit. Their signature is well formed, so checking it takes
/// the full time.
fn forgeries(input: &Input, bytes_max: usize) -> Vec<u8> {
    let Signature(signature) = member().sign(b"something else");
    let mut message = Vec::new();
    for salt in 0..input.copies {
        let bytes = [&transaction(salt as u128, &input.bytes), &signature[..]].concat();
        if message.len() + size_of::<u32>() + bytes.len() > bytes_max {
            break;
        }
        wire::put(&mut message, &bytes);
    }
    message
}

impl Start {
    fn now(wire_bytes: usize) -> Self {
        ALLOCATOR.reset_peak_usage();
        Self { wire_bytes, allocated: ALLOCATOR.current_usage(), cpu_time: cpu_time() }
    }

    fn cost(&self) -> Cost {
        Cost {
            wire_bytes: self.wire_bytes,
            time: cpu_time() - self.cpu_time,
            peak_bytes: ALLOCATOR.peak_usage().saturating_sub(self.allocated),
            held_bytes: ALLOCATOR.current_usage().saturating_sub(self.allocated),
        }
    }
}
