//! One database, and a committee whose keys it holds: real blocks, certificates and proofs, with no consensus and no
//! sockets. It is for tests and measurements, so it panics where a server would report.

mod epochs;
mod session;
mod test_client;

pub use session::Ran;
pub use test_client::TestClient;

use crate::{wasm_twin, wasm_twin::Verifier};
use rayon::prelude::*;
use std::{path::Path, sync::Arc, time::Duration};
use troth_client::TransactionBody;
use troth_database::{
    Allowance, Budget, Database, Inadmissible, ProveError, Quota, State, StateBuilder, StateBuilderError, Transition,
};
use troth_model::{
    Catalogue, Committee, Coverage, Datum, Ending, Freshness, Genesis, Hash, Header, Height, Network, Nonce, Query,
    Receipt, Reply, Request, SecretKey, SignedTransaction, Stamp, StampDomain, Statement, TimeReading, Timestamp,
    Transaction, TransactionId, wire,
};
use troth_sql::{Command, Schema};
use troth_trie::{MemoryBudget, MemoryStore, Store, StoreError};
use troth_verify::{Answer, AnswerBudget, CertifiedHeader, Rejection, ScanResults, TrustAnchor, Verified};

/// A clone stays at its height, and shares the database.
#[derive(Clone)]
pub struct TestChain {
    /// Make it small to force many pages.
    pub budget: Budget,
    pub network: Network,
    pub trust: TrustAnchor,
    pub verifier: Verifier,
    pub database: Database,
    state: State,
    header: Header,
    /// The newest header, once there is a block.
    certified: Option<CertifiedHeader>,
    head: Vec<u8>,
    servers: Vec<SecretKey>,
    salt: u128,
    /// What the first block stores as the founding committee.
    stored_committee: Committee,
    /// Set if the newest block has ended its epoch by enacting a proposal.
    enacted_epoch: Option<troth_model::EpochConfig>,
}

impl TestChain {
    pub const SERVERS: u8 = 12;
    /// The servers that sign each header.
    pub const QUORUM: [usize; 9] = [0, 1, 2, 3, 4, 5, 6, 7, 8];
    pub const MEMBERS: u8 = 40;
    pub const FOUNDED: Timestamp = Timestamp(1_800_000_000_000);
    pub const BLOCK_INTERVAL: Duration = Duration::from_millis(250);

    /// Empty tables, in memory.
    pub fn new(schema: &str) -> Self {
        Self::with_rows(schema, |_| Ok(())).expect("there is no row to break a rule")
    }

    /// The same, for a catalogue that no schema file can give.
    pub fn with_catalogue(catalogue: Catalogue) -> Self {
        let no_rows = |_: &mut StateBuilder| Ok::<_, StateBuilderError>(());
        Self::found(catalogue, Arc::new(MemoryStore::default()), &std::env::temp_dir(), 64 << 20, no_rows)
            .expect("there is no row to break a rule")
    }

    /// The same, with a quota for each member.
    pub fn with_quotas(schema: &str, quota_of: impl Fn(i64) -> Quota) -> Self {
        let mut tables = Schema::new();
        tables.read(schema).unwrap_or_else(|error| panic!("{error}"));
        let (catalogue, store) = (tables.finish().with_quotas(), Arc::new(MemoryStore::default()));
        Self::found(catalogue, store, &std::env::temp_dir(), 64 << 20, |genesis| genesis.add_quotas(quota_of))
            .expect("the quotas are above 0")
    }

    pub fn with_rows(
        schema: &str,
        rows: impl FnOnce(&mut StateBuilder) -> Result<(), StateBuilderError>,
    ) -> Result<Self, StateBuilderError> {
        let mut tables = Schema::new();
        tables.read(schema).unwrap_or_else(|error| panic!("{error}"));
        Self::found(tables.finish(), Arc::new(MemoryStore::default()), &std::env::temp_dir(), 64 << 20, rows)
    }

    /// It starts at height 1, since the first state has no certificate.
    pub fn found<E: From<StateBuilderError>>(
        catalogue: Catalogue,
        store: Arc<dyn Store>,
        scratch: &Path,
        cache_bytes: u64,
        rows: impl FnOnce(&mut StateBuilder) -> Result<(), E>,
    ) -> Result<Self, E> {
        Self::load(catalogue, store.clone(), scratch, rows)?;
        Ok(Self::open(store, MemoryBudget::of_cache(cache_bytes)).map_err(StateBuilderError::from)?)
    }

    /// Fills an empty store with the members' keys and `rows`.
    pub fn load<E: From<StateBuilderError>>(
        catalogue: Catalogue,
        store: Arc<dyn Store>,
        scratch: &Path,
        rows: impl FnOnce(&mut StateBuilder) -> Result<(), E>,
    ) -> Result<(), E> {
        let mut genesis = StateBuilder::new(store, catalogue, scratch)?;
        (0..Self::MEMBERS).try_for_each(|member| genesis.add_key(member.into(), Self::key(member).public()))?;
        rows(&mut genesis)?;
        genesis.finish()?;
        Ok(())
    }

    /// Starts from a store that [`Self::load`] filled. If its state is above height 0, a header is made up for it.
    pub fn open(store: Arc<dyn Store>, budget: MemoryBudget) -> Result<Self, StoreError> {
        let mut test_chain = Self::before_first_block(store, budget)?;
        test_chain.commit(&[]);
        Ok(test_chain)
    }

    /// The same, but execution takes `committee` for the founding one. The usual twelve still sign.
    pub fn open_with_stored_committee(store: Arc<dyn Store>, committee: Committee) -> Self {
        let mut test_chain =
            Self::before_first_block(store, MemoryBudget::of_cache(64 << 20)).expect("the store works");
        test_chain.stored_committee = committee;
        test_chain.commit(&[]);
        test_chain
    }

    fn before_first_block(store: Arc<dyn Store>, budget: MemoryBudget) -> Result<Self, StoreError> {
        let (database, state) = Database::open(store, budget)?;
        let catalogue = state.catalogue();

        let mut servers: Vec<_> = (0..Self::SERVERS).map(|n| SecretKey::from_seed([200 + n; 32])).collect();
        servers.sort_by_key(SecretKey::public);
        let committee = Committee(servers.iter().map(SecretKey::public).collect());
        let founding = Genesis { time: Self::FOUNDED, committee, catalogue: catalogue.hash(), tries: state.tries() };
        let height = state.height();
        let time = Timestamp(Self::FOUNDED.0 + Self::BLOCK_INTERVAL.as_millis() as u64 * height.0);
        let header = Header { height, time, view: height.0, ..founding.header() };
        let network = Network {
            publishers: Vec::new(),
            caches: Vec::new(),
            checked: None,
            id: founding.id(),
            servers: Vec::new(),
            tls_roots: Vec::new(),
            epochs: Vec::new(),
            founding,
            catalogue: catalogue.bytes().to_vec(),
        };
        let verifier = Verifier::new(&network).expect("the founding is sound");
        let (budget, trust, head) = (Budget::DEFAULT, verifier.trust().clone(), Vec::new());
        let stored_committee = network.founding.committee.clone();
        Ok(Self {
            stored_committee,
            budget,
            network,
            trust,
            verifier,
            database,
            state,
            header,
            certified: None,
            head,
            servers,
            salt: 0,
            enacted_epoch: None,
        })
    }

    pub fn key(member: u8) -> SecretKey {
        SecretKey::from_seed([member; 32])
    }

    pub fn state(&self) -> &State {
        &self.state
    }

    pub fn header(&self) -> &Header {
        &self.header
    }

    pub fn catalogue(&self) -> &Catalogue {
        self.state.catalogue()
    }

    /// Reads writes, parted by `;`.
    pub fn statements(&self, sql: &str) -> Vec<Statement> {
        let mut splitter = troth_sql::Splitter::new();
        splitter.push(sql);
        splitter.finish();
        let statement = |text: String| match troth_sql::parse(&text, &[], self.catalogue()) {
            Ok(Command::Write(writes)) => writes.statements,
            other => panic!("{text} is not a write: {other:?}"),
        };
        std::iter::from_fn(|| splitter.next_statement()).flat_map(statement).collect()
    }

    /// A transaction that expires in a minute.
    pub fn sign(&mut self, key: &SecretKey, intent: impl Into<TransactionBody>) -> SignedTransaction {
        self.salt += 1;
        self.sign_with_salt(key, self.salt, intent)
    }

    /// The same, for callers who sign side by side.
    pub fn sign_with_salt(&self, key: &SecretKey, salt: u128, intent: impl Into<TransactionBody>) -> SignedTransaction {
        let (reads, statements) = intent.into().into_parts(self.catalogue());
        let (salt, expiry) = (salt.to_be_bytes(), self.header.time.after(Duration::from_secs(60)));
        Transaction { signer: key.public(), salt, expiry, reads, statements }.sign(self.network.id, key)
    }

    /// Makes and certifies a block. Returns the candidates that it could not include.
    pub fn commit(&mut self, candidates: &[SignedTransaction]) -> Vec<(usize, Inadmissible)> {
        self.commit_at(self.header.time.after(Self::BLOCK_INTERVAL), candidates)
    }

    pub fn commit_at(&mut self, time: Timestamp, candidates: &[SignedTransaction]) -> Vec<(usize, Inadmissible)> {
        let left_out = self.advance(time, candidates);
        let certified = self.certify(&self.header);
        self.head = Reply::head(&self.header, certified.certificate());
        self.certified = Some(certified);
        self.follow_enacted_epoch();
        left_out
    }

    /// Makes empty blocks, quickly: they are certified side by side, and saved as they go.
    pub fn idle(&mut self, mut blocks: u64) {
        const BATCH: u64 = 256;
        while blocks > BATCH {
            let mut next = || {
                self.advance(self.header.time.after(Self::BLOCK_INTERVAL), &[]);
                self.header.clone()
            };
            let headers: Vec<_> = (0..BATCH).map(|_| next()).collect();
            headers.par_iter().for_each(|header| drop(self.certify(header)));
            self.database.save().expect("the store works");
            blocks -= BATCH;
        }
        (0..blocks).for_each(|_| drop(self.commit(&[])));
    }

    fn advance(&mut self, time: Timestamp, candidates: &[SignedTransaction]) -> Vec<(usize, Inadmissible)> {
        let parent = &self.header;
        let founders = &self.stored_committee;
        let ending = self.trust.proof(parent.epoch).filter(|_| self.enacted_epoch.is_some());
        let transition = match ending {
            Some(proof) => Some(Transition::Open(&proof.certificate)),
            None => (parent.height == Height(0)).then_some(Transition::Found(founders)),
        };
        let executed = self.database.execute_with(transition, &self.state, parent, time, candidates, &Allowance::WHOLE);
        let executed = executed.expect("the store works");
        let is_included = |&(n, _): &(usize, _)| executed.left_out.binary_search_by_key(&n, |(out, _)| *out).is_err();
        let included: Vec<_> = candidates.iter().cloned().enumerate().filter(is_included).map(|(_, one)| one).collect();
        self.header = Header {
            height: parent.height.next(),
            time,
            view: parent.view + 1,
            parent: parent.hash(),
            block: SignedTransaction::body_hash(&included),
            state: executed.state.root(),
            epoch: self.trust.epoch(),
            next_committee: executed.next_epoch.as_ref().map_or(parent.next_committee, troth_model::EpochConfig::hash),
            ..parent.clone()
        };
        self.database.finalize(&executed.state, &self.header);
        self.state = executed.state;
        self.enacted_epoch = executed.next_epoch;
        executed.left_out
    }

    fn certify(&self, header: &Header) -> CertifiedHeader {
        self.trust
            .certify(header.clone(), &self.certificate(header, "_HEADER", &Self::QUORUM))
            .expect("a quorum signed")
    }

    /// Runs `sql` as one transaction, in a block of its own, and returns how it is proven to have ended.
    pub fn write(&mut self, member: u8, sql: &str) -> Ending {
        let transaction = self.sign(&Self::key(member), self.statements(sql));
        assert_eq!(self.commit(std::slice::from_ref(&transaction)), []);
        let mut ending = self.receipt(transaction.id()).expect("it was included").ending;
        ending.restore_text(&transaction);
        ending
    }

    pub fn receipt(&self, id: TransactionId) -> Option<Receipt> {
        let bytes = self.reply_within(Budget::DEFAULT, &Receipt::query(id)).expect("a lookup is answerable");
        let reply = Reply::decode(&bytes).expect("an honest reply");
        let header = self.certified.as_ref().expect("there is a block");
        self.verifier.check_receipt_under(id, header, reply.catalogue, reply.proofs).expect("an honest proof")
    }

    /// The signatures of `signers`, who may be too few or repeat, in the domain `kind`. The true one is `_HEADER`.
    pub fn certificate(&self, header: &Header, kind: &str, signers: &[usize]) -> Vec<u8> {
        let mut certificate = wire::encode(&header.id());
        let mut signed = Vec::new();
        wire::put_bytes(&mut signed, &[&self.network.founding.namespace(), kind.as_bytes()].concat());
        signed.extend(&certificate);
        certificate.extend(signers.iter().fold(0u16, |bits, signer| bits | 1 << signer).to_le_bytes());
        certificate.extend(signers.iter().flat_map(|&signer| self.servers[signer].sign(&signed).0));
        certificate
    }

    /// What a server would send.
    pub fn reply(&self, query: &Query) -> Result<Vec<u8>, ProveError> {
        self.reply_within(self.budget, query)
    }

    /// What an honest server sends for `/v1/epochs`, given the part of the target that follows `after=`.
    pub fn serve_epochs(&self, after: &str) -> Vec<u8> {
        let epoch = after.trim_end_matches("&brief").parse().expect("the client names an epoch");
        let proofs = self.trust.proofs().get(epoch..).unwrap_or_default();
        match after.ends_with("&brief") {
            true => proofs.last().map(|proof| proof.header.hash().0.into()).unwrap_or_default(),
            false => troth_model::EpochProof::encode_all(proofs),
        }
    }

    /// What a server would send to a phone, if the servers' clocks said `time`.
    pub fn serve(&self, request: &Request, time: Timestamp) -> Result<Vec<u8>, ProveError> {
        let mut reply = Vec::new();
        self.state.prove_within(self.budget, request, &self.head, &mut reply)?;
        let lacked = self.trust.proofs().iter().skip_while(|proof| proof.header.epoch < request.epoch);
        Reply::add_epochs(&mut reply, &Reply::fit_epochs(lacked));
        if let Some(nonce) = request.freshness.nonce() {
            let is_strict = request.freshness == Freshness::Strict(nonce);
            let stamps = Vec::from_iter((0..if is_strict { 7 } else { 4 }).map(|server| (server, time)));
            Reply::add_reading(&mut reply, &self.reading(nonce, &stamps));
        }
        Ok(reply)
    }

    /// A reading of `nonce`, one of a batch of 16, for which each of these servers stamped that time.
    pub fn reading(&self, nonce: Nonce, times: &[(u16, Timestamp)]) -> TimeReading {
        self.reading_that_covers(nonce, times, |_| Coverage::FULL)
    }

    /// The same, with each server's own coverage.
    pub fn reading_that_covers(
        &self,
        nonce: Nonce,
        times: &[(u16, Timestamp)],
        coverage: impl Fn(u16) -> Coverage,
    ) -> TimeReading {
        self.stamp_leaf(nonce.leaf(), times, coverage)
    }

    /// What `/v1/time` gives for `leaf`.
    pub fn reading_of_leaf(&self, leaf: Hash, times: &[(u16, Timestamp)]) -> TimeReading {
        self.stamp_leaf(leaf, times, |_| Coverage::FULL)
    }

    fn stamp_leaf(&self, leaf: Hash, times: &[(u16, Timestamp)], coverage: impl Fn(u16) -> Coverage) -> TimeReading {
        let batch = TimeReading::batch((0..16).map(|n| if n == 5 { leaf } else { Nonce([100 + n; 32]).leaf() }));
        let domain = StampDomain::of_epoch(self.trust.history(), self.trust.epoch());
        let stamp = |&(server, time): &(u16, Timestamp)| {
            let header_age_ms = time.since(self.header.time).as_millis().try_into().unwrap_or(u16::MAX);
            let coverage = coverage(server);
            let message = domain.message(batch.hash(), time, header_age_ms, coverage);
            Stamp { server, time, header_age_ms, coverage, signature: self.servers[usize::from(server)].sign(&message) }
        };
        TimeReading::new(self.trust.epoch(), &batch, 5, times.iter().map(stamp).collect())
    }

    fn reply_within(&self, budget: Budget, query: &Query) -> Result<Vec<u8>, ProveError> {
        let request = Request::new(self.header.height, self.network.founding.catalogue, query.clone());
        let mut reply = Vec::with_capacity(16 << 10);
        self.state.prove_within(budget, &request, &self.head, &mut reply).map(|()| reply)
    }

    /// What a phone would make of `reply`, whoever made it. The newest certificate is not checked again.
    pub fn check(&self, query: &Query, reply: &[u8]) -> Result<Verified<ScanResults>, Rejection> {
        self.verifier.check_reply(query, reply, self.certified.as_ref().filter(|_| reply.starts_with(&self.head)))
    }

    /// One honest reply, verified.
    pub fn ask(&self, query: &Query) -> Verified<ScanResults> {
        let reply = self.reply(query).unwrap_or_else(|error| panic!("{error}: {query:?}"));
        self.check(query, &reply).unwrap_or_else(|error| panic!("an honest reply was refused: {error}: {query:?}"))
    }

    /// Starts on a SELECT or an EXPLAIN, for a caller who will ask each page itself.
    pub fn answer(&self, sql: &str, budget: AnswerBudget) -> Answer {
        match troth_sql::parse(sql, &[], self.catalogue()) {
            Ok(Command::Select(plan)) => Answer::new(plan, budget),
            Ok(Command::Explain(plan)) => Answer::explaining(plan, budget, self.catalogue()),
            other => panic!("{sql} is not a query: {other:?}"),
        }
    }

    /// The whole of an answer, from honest replies.
    pub fn select(&self, sql: &str) -> Selected {
        let (mut answer, mut replies, mut bytes) = (self.answer(sql, AnswerBudget::default()), 0, 0);
        while let Some(query) = answer.next_query() {
            let findings = self.ask(query);
            replies += 1;
            bytes += self.head.len() + findings.pieces.iter().map(|piece| piece.cost.bytes).sum::<usize>();
            answer.accept(findings).unwrap_or_else(|error| panic!("{sql}: {error}"));
        }
        let rows = answer.take_rows();
        wasm_twin::assert_selects(self, sql, Ok(&rows), |request| self.serve(request, self.header.time).ok());
        Selected { rows, replies, bytes }
    }
}

/// An answer's rows, and what they took.
pub struct Selected {
    pub rows: Vec<Vec<Datum>>,
    pub replies: usize,
    /// Of headers, certificates and proofs.
    pub bytes: usize,
}
