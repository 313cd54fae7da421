//! The endpoints, called directly, over a state with one member and no chain.

use futures::FutureExt;
use std::sync::mpsc;
use troth_database::{Database, MemoryBudget, StateBuilder};
use troth_model::{Catalogue, Committee, Genesis, Header, system};
use troth_trie::MemoryStore;

use super::*;
use crate::transport::admission::scheduler::{Caller, Scheduler};
use troth_node::{feed::Feed, fixtures::transaction, mempool::Mempool, states::proof_cache::ProofCache};

const NOW: Timestamp = Timestamp(1000);

fn api(threads: &Threads) -> Arc<Api> {
    let store = Arc::new(MemoryStore::default());
    let folder = tempfile::tempdir().unwrap();
    let catalogue = Catalogue::new(system::tables().to_vec());
    let mut genesis = StateBuilder::new(store.clone(), catalogue.clone(), folder.path()).unwrap();
    genesis.add_key(0, transaction(0).signer()).unwrap();
    let tries = genesis.finish().unwrap().tries();
    let committee = Committee(vec![transaction(0).signer()]);
    let founding = Genesis { time: NOW, committee, catalogue: catalogue.hash(), tries };
    let header = founding.header();
    let (service, _) =
        Service::new(Hash::default(), Mempool::new(1 << 20, usize::MAX), Feed::new(0), ProofCache::new(0));
    service.publish(header, &[], Database::open(store, MemoryBudget::of_cache(1 << 20)).unwrap().1);
    Arc::new(Api {
        acceptor: Acceptor::Plain,
        table: table(),
        service,
        roster: Roster::of_founding(&founding, &catalogue),
        meter: Meter::start(&tokio::runtime::Handle::current(), folder.path()),
        worker_pools: WorkerPools::new(&threads.handles()),
        signature_batches: SignatureBatches::default(),
        state_sync: WorkerPool::new(&threads.handles().state_sync, 1),
        log_turn: Arc::default(),
        forwarder: None,
        validators: None,
        excess_percent: Arc::default(),
        floor_wait: Duration::ZERO,
        receipt_wait: Duration::ZERO,
    })
}

fn table() -> Arc<ConnectionTable> {
    ConnectionTable::new(&Limits::default(), 1000, 1, 0)
}

fn with_api(story: impl AsyncFnOnce(Arc<Api>)) {
    let threads = Threads::start(1, usize::MAX).unwrap();
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    runtime.block_on(async { story(api(&threads)).await });
}

fn admission() -> Extension<Admission> {
    let turns = Scheduler::start(&tokio::runtime::Handle::current());
    Extension(Admission {
        validator: None,
        accepts_stale: false,
        accepts_split: false,
        caller: Caller::new(&turns, Source::numbered(0)),
        slot: table().admit(),
        early_reading: None,
    })
}

#[test]
fn only_a_new_write_exempts_its_connection_from_the_queue() {
    with_api(async |api| {
        let admission = admission();
        let is_exempt_after = async |transaction: &SignedTransaction| {
            let request = Request::new(Height(0), Hash::default(), Receipt::query(transaction.id()));
            let body = Submission { transaction: transaction.bytes().into(), request }.encode();
            submit(State(api.clone()), admission.clone(), RawQuery(None), body.into()).await.unwrap();
            admission.caller.is_exempt()
        };
        let [expired, first, second] = [NOW.0 - 1, NOW.0 + 1, NOW.0 + 2].map(transaction);
        assert!(is_exempt_after(&first).await);
        assert!(!is_exempt_after(&first).await, "anyone can replay a pending transaction");
        assert!(is_exempt_after(&second).await);
        assert!(!is_exempt_after(&expired).await, "or one that has settled");
        assert_eq!(api.service.intake.pending(), 2);
    });
}

#[test]
fn a_validator_that_fills_the_state_sync_lane_holds_up_no_stranger_and_no_other_validator() {
    with_api(async |api| {
        let ask = |validator| {
            let body = Request::new(Height(0), Hash::default(), Header::query(Height(0))).encode();
            let admission = Extension(Admission { validator, ..admission().0 });
            Box::pin(query(State(api.clone()), admission, RawQuery(None), body.into()))
        };
        // It holds the lane's only thread, on behalf of validator 0, until its sender is dropped.
        let (began, has_begun) = mpsc::channel();
        let block = || {
            let (open, gate) = mpsc::channel::<()>();
            let began = began.clone();
            let work = move || (began.send(()), gate.recv());
            let mut job = Box::pin(api.state_sync.run(Source::numbered(0), Class::Query, work));
            assert!(job.as_mut().now_or_never().is_none());
            (open, job)
        };
        let running = block();
        has_begun.recv().unwrap();
        let _oldest = block();
        let [mut greedy, mut modest] = [Some(0), Some(1)].map(ask);
        assert!(greedy.as_mut().now_or_never().is_none() && modest.as_mut().now_or_never().is_none());
        let _newest = block();

        assert!(ask(None).await.is_ok());
        tokio::time::sleep(2 * crate::transport::admission::policy::BURST).await;
        assert!(modest.as_mut().now_or_never().is_none(), "validators have a lane of their own");
        drop(running);
        assert!(timeout(Duration::from_secs(60), modest).await.unwrap().is_ok());
        has_begun.recv().unwrap();
        assert!(greedy.now_or_never().is_none());
    });
}

#[test]
fn a_server_that_is_behind_takes_writes_but_answers_only_those_who_come_back() {
    with_api(async |api| {
        let ask = async |flags: Option<&str>| {
            let body = Request::new(Height(0), Hash::default(), Header::query(Height(0))).encode();
            query(State(api.clone()), admission(), RawQuery(flags.map(String::from)), body.into()).await
        };
        api.service.states.note_certified(NOW.after(Duration::from_millis(1000)));
        assert!(ask(None).await.is_ok() && status(State(api.clone())).await.ready);

        api.service.states.note_certified(NOW.after(Duration::from_millis(1001)));
        assert!(matches!(ask(None).await, Err(Refused(Refusal::Lagging(_)))));
        assert!(matches!(ask(Some("spare")).await, Err(Refused(Refusal::Lagging(_)))));
        assert!(ask(Some("again")).await.is_ok() && ask(Some("again&spare")).await.is_ok());
        let Json(status) = status(State(api.clone())).await;
        assert_eq!((status.ready, status.lag_ms), (false, Some(1001)));

        let write = transaction(NOW.0 + 1);
        let request = Request::new(Height(0), Hash::default(), Receipt::query(write.id()));
        let body = Submission { transaction: write.bytes().into(), request }.encode();
        let reply = submit(State(api.clone()), admission(), RawQuery(None), body.into()).await;
        assert!(matches!(reply, Err(Refused(Refusal::Lagging(_)))));
        assert_eq!(api.service.intake.pending(), 1);
    });
}
