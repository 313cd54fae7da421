//! A network of twelve keys whose tables are all empty, and a clock that jumps from one event to the next.

use super::history::{History, position};
use crate::{
    Accepted, Call, Client, Delivery, Error, Event, Fault, Limits, Now, Question, RequestTask, SignatureCache, Step,
};
use std::{
    collections::BTreeMap,
    sync::{LazyLock, Mutex},
    time::Duration,
};
use troth_model::{
    Catalogue, Cell, Committee, Condition, EpochConfig, EpochProof, Era, Genesis, Header, HeaderDomain, HeaderId,
    Height, Moment, Network, Nonce, Order, PublicKey, Query, Reply, Request, Rows, Rules, Scan, SecretKey, Signer,
    Stamp, StampDomain, Submission, Table, TableId, TimeReading, Timestamp, Tree,
    proof::{Node, PieceHead, ProofWriter},
    row, seal, state, system, wire,
};
use troth_verify::Verified;

pub const START: Timestamp = Timestamp(1_800_000_000_000);
pub const SERVERS: usize = 12;
/// How long a time reading takes in the models of waiting. The targets for later queries among bad servers do not allow for one.
/// That is a known issue, so the tests that hold them to those targets are expected to fail, and each has a twin that does.
pub const READING_MS: u128 = 90;

static STAGE: LazyLock<Stage> = LazyLock::new(Stage::new);
/// By [`Script::block_ms`].
static HISTORIES: Mutex<BTreeMap<u64, History>> = Mutex::new(BTreeMap::new());

pub struct Stage {
    pub network: Network,
    pub keys: Vec<SecretKey>,
}

/// What goes into a reply. The default is an honest answer to [`query`].
#[derive(Clone)]
pub struct Script {
    pub height: u64,
    pub time: Timestamp,
    /// How far apart the headers before it are dated.
    pub block_ms: u64,
    pub signers: usize,
    pub table: TableId,
    pub catalogue: Catalogue,
}

/// How long a scripted server takes, and what it then returns.
pub type Response = (Duration, Result<Vec<u8>, Fault>);

pub struct Run<T> {
    pub result: Result<Accepted<Verified<T>>, Error>,
    pub asked: Vec<usize>,
    pub took: Duration,
}

impl Stage {
    pub fn new() -> Self {
        Self::under(Rules::NEWEST)
    }

    /// Its scripts need the same rules, and a [`Script::block_ms`] that no other stage has.
    pub fn under(rules: &'static Rules) -> Self {
        let mut keys: Vec<_> = (0..SERVERS as u8).map(|n| SecretKey::from_seed([n; 32])).collect();
        keys.sort_by_key(SecretKey::public);
        let catalogue = Catalogue::with_rules(rules, system::tables());
        let committee = Committee(keys.iter().map(SecretKey::public).collect());
        let founding = Genesis { time: START, committee, catalogue: catalogue.hash(), tries: tries(&catalogue).hash() };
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
        Self { network, keys }
    }

    /// Has the history with this `block_ms` adopt the newest rules at `height`. No script may have used it yet.
    pub fn vote(&self, block_ms: u64, height: usize) -> EpochProof {
        let founding = &self.network.founding;
        let next = EpochConfig { rules: Rules::NEWEST.version, number: 1, committee: founding.committee.clone() };
        let mut history = History::new(founding.header(), block_ms);
        let header = history.end_epoch(height, next.hash());
        assert!(HISTORIES.lock().unwrap().insert(block_ms, history).is_none());
        EpochProof { certificate: self.certificate(header.id(), SERVERS), header, next }
    }

    pub fn signature_cache(&self) -> SignatureCache {
        SignatureCache::new(&self.network).unwrap()
    }

    pub fn client(&self, servers: usize, seed: u64) -> Client {
        Client::new(self.signature_cache().into(), servers, Limits::default(), secret(seed))
    }

    /// It has a time reading, and asks server 0 first.
    pub fn awake_client(&self) -> Client {
        let mut client = self.client(SERVERS, 0);
        client.prefer(0);
        run(&mut client, query(), |_, _| self.honest(1)).result.unwrap();
        client
    }

    pub fn reply(&self, script: Script) -> Vec<u8> {
        self.reply_with_row(script, None)
    }

    /// Proves that `key` speaks for `signer`, at a height that no other script has.
    pub fn key_reply(&self, key: PublicKey, signer: Signer, time: Timestamp) -> Vec<u8> {
        let staff = if signer.is_staff { Cell::Bytes(b"ana") } else { Cell::Null };
        let row = [Cell::Int(0), Cell::Null, Cell::Bytes(&key.0), Cell::Int(signer.member), staff];
        self.reply_with_row(Script { time, ..Script::at(63) }, Some(&row))
    }

    fn reply_with_row(
        &self,
        Script { height, time, block_ms, signers, table, catalogue }: Script,
        row: Option<&[Cell]>,
    ) -> Vec<u8> {
        let layout = catalogue.table(table).unwrap().indexes[0].layout(Era::Live);
        let position = position(&catalogue, table);
        let row_bytes = row.map(row::encode);
        let mut seal = Vec::new();
        row.iter().zip(&row_bytes).for_each(|(row, bytes)| seal::leaf(layout, bytes, row, &mut seal));
        // Every header follows those of the honest scripts.
        let (honest, mut hashes) = {
            let mut histories = HISTORIES.lock().unwrap();
            let history =
                histories.entry(block_ms).or_insert_with(|| History::new(self.network.founding.header(), block_ms));
            (history.header(height as usize), history.trie_hashes(height as usize, &catalogue))
        };
        hashes[position] = state::trie_hash(&seal);
        let (founding, tries) = (&self.network.founding, state::tries(&hashes));
        let state = state::root(catalogue.hash(), tries.hash());
        let header = Header { time, state, ..honest };

        let mut proofs = wire::encode(&PieceHead::default());
        ProofWriter::new(layout, &mut proofs).write(row_bytes.as_deref().map_or(Node::Empty, Node::Row)).unwrap();
        proofs.extend(tries.path(position).flat_map(|hash| hash.0));

        let certificate = self.certificate(header.id(), signers);
        let catalogue =
            if catalogue.hash() == founding.catalogue { Vec::new() } else { catalogue.with_proof(tries.hash()) };
        Reply::new(header, &certificate, &catalogue, &proofs).encode()
    }

    /// Gives `reply` the reading and the lineage that the request in `body` asks for, unless it has them already.
    /// It says that the reply's header is the newest.
    pub fn date(&self, body: &[u8], reply: Vec<u8>, time: Timestamp) -> Vec<u8> {
        let header_age = Reply::decode(&reply).map_or(Duration::ZERO, |reply| time.since(reply.header.time));
        self.date_with_age(body, reply, time, header_age)
    }

    pub fn date_with_age(&self, body: &[u8], reply: Vec<u8>, time: Timestamp, header_age: Duration) -> Vec<u8> {
        self.date_with_ages(body, reply, time, &[header_age; 4])
    }

    /// The reading has a stamp for each of `header_ages`.
    pub fn date_with_ages(
        &self,
        body: &[u8],
        mut reply: Vec<u8>,
        time: Timestamp,
        header_ages: &[Duration],
    ) -> Vec<u8> {
        let request = Request::decode(body).or_else(|_| Submission::decode(body).map(|submission| submission.request));
        let is_undated = Reply::decode(&reply).is_ok_and(|reply| reply.reading.is_none());
        let Request { floor, catching_up, freshness, .. } = request.unwrap();
        if let Ok(bare) = Reply::decode(&reply)
            && catching_up
            && bare.lineage.is_empty()
            && bare.header.needs_lineage_to(floor)
        {
            let (height, mut histories) = (bare.header.height.0 as usize, HISTORIES.lock().unwrap());
            let prove = |history: &mut History| {
                (history.header(height).parent == bare.header.parent).then(|| history.lineage(floor.0 as usize, height))
            };
            let lineage = histories.values_mut().find_map(prove).unwrap_or_default();
            reply = Reply { lineage: &lineage, ..bare }.encode();
        }
        if let Some(nonce) = freshness.nonce().filter(|_| is_undated) {
            let (batch, domain) = (Nonce::batch([nonce]), StampDomain::new(&self.network.founding));
            let coverage = troth_model::Coverage::FULL;
            let stamps = (0..).zip(header_ages).map(|(server, header_age): (u16, _)| {
                let header_age_ms = header_age.as_millis().try_into().unwrap_or(u16::MAX);
                let signature =
                    self.keys[usize::from(server)].sign(&domain.message(batch.hash(), time, header_age_ms, coverage));
                Stamp { server, time, header_age_ms, coverage, signature }
            });
            Reply::add_reading(&mut reply, &TimeReading::new(0, &batch, 0, stamps.collect()));
        }
        reply
    }

    pub fn honest(&self, height: u64) -> Response {
        soon(self.reply(Script::at(height)))
    }

    fn certificate(&self, header: HeaderId, signers: usize) -> Vec<u8> {
        let message = HeaderDomain::new(&self.network.founding).message(&header);
        header.certificate(SERVERS, &self.keys[..signers].iter().map(|key| key.sign(&message)).enumerate().collect())
    }
}

/// Looks up the header at `floor` under the one at `height`, in the history with this `block_ms`.
pub fn lineage(block_ms: u64, floor: Height, height: Height) -> Vec<u8> {
    HISTORIES.lock().unwrap().get_mut(&block_ms).unwrap().lineage(floor.0 as usize, height.0 as usize)
}

impl Script {
    pub fn at(height: u64) -> Self {
        let catalogue = Catalogue::new(system::tables());
        Self { height, time: START, block_ms: 0, signers: 9, table: system::keys::TABLE, catalogue }
    }
}

fn tries(catalogue: &Catalogue) -> Tree {
    state::tries(&vec![state::trie_hash(&[]); catalogue.trie_count()])
}

pub fn wider_catalogue() -> Catalogue {
    let extra = Table { name: "extra".into(), ..system::tables().remove(2) };
    Catalogue::new([system::tables(), vec![extra]].concat())
}

pub fn query() -> Query {
    let rows = Some(Rows { order: Order(Vec::new()), limit: None });
    Query { as_of: Moment::Now, scans: vec![Scan { rows, ..Scan::new(system::keys::TABLE, Condition::TRUE) }] }
}

pub fn short_query() -> Query {
    let mut query = query();
    query.scans[0].rows = Some(Rows { order: Order(Vec::new()), limit: Some(100) });
    query
}

pub fn secret(seed: u64) -> [u8; 32] {
    std::array::from_fn(|n| seed.to_le_bytes()[n % 8])
}

/// Clocks that are right.
pub fn now(steady: Duration) -> Now {
    Now { wall: START.after(steady), steady }
}

pub fn soon(reply: Vec<u8>) -> Response {
    (Duration::from_millis(50), Ok(reply))
}

pub fn silent() -> Response {
    (Call::TIME_MAX, Err(Fault::Silent))
}

pub fn failing(fault: Fault) -> Response {
    (Duration::from_millis(50), Err(fault))
}

/// Spoils the proof, and leaves the header and its certificate good.
pub fn forged((delay, reply): Response) -> Response {
    let mut reply = reply.unwrap();
    *reply.last_mut().unwrap() ^= 1;
    (delay, Ok(reply))
}

pub fn returned(server: usize, reply: Result<Vec<u8>, Fault>) -> Event {
    let deliver = |body: Vec<u8>| Delivery { wire_bytes: body.len() as u64, body: body.into() };
    Event::Returned { server, result: reply.map(deliver) }
}

/// Runs one request to its end. `servers` is given each call, and the time at which it was made.
/// Their replies are given a reading of that time.
pub fn run<Q: Question>(
    client: &mut Client,
    question: Q,
    servers: impl FnMut(&Call, Now) -> Response,
) -> Run<Q::Answer> {
    run_from(Duration::ZERO, client, question, servers)
}

pub fn run_from<Q: Question>(
    start: Duration,
    client: &mut Client,
    question: Q,
    mut servers: impl FnMut(&Call, Now) -> Response,
) -> Run<Q::Answer> {
    let (mut clock, mut event) = (start, Event::Wake);
    let (mut task, mut asked, mut under_way) = (RequestTask::new(question, client, now(clock)), Vec::new(), Vec::new());
    loop {
        let (call, until) = match task.step(client, now(clock), event) {
            Step::Done(result) => return Run { result, asked, took: clock - start },
            Step::Wait { call, until } => (call, until),
        };
        assert!(until > clock || call.is_some(), "the errand would spin");
        if let Some(call) = call {
            let (delay, reply) = servers(&call, now(clock));
            let reply = reply.map(|reply| STAGE.date(&call.body, reply, now(clock).wall));
            asked.push(call.server);
            under_way.push((clock + delay, returned(call.server, reply)));
            under_way.sort_by_key(|(at, _)| std::cmp::Reverse(*at));
        }
        (clock, event) = under_way.pop_if(|(at, _)| *at <= until).unwrap_or((until, Event::Wake));
    }
}

impl<T> Run<T> {
    /// The fault of the one server that failed.
    pub fn fault(&self) -> Fault {
        let failures = self.result.as_ref().map_or_else(Error::failures, |accepted| &accepted.warrant.failures);
        let [failure] = failures else { panic!("expected one failure, and got {failures:?}") };
        failure.fault.clone()
    }
}
