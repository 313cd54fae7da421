//! Answers, transactions and subscriptions across an erasure.

use crate::*;
use std::{
    cell::{Cell, RefCell},
    pin::pin,
    sync::atomic::AtomicUsize,
    task::{Context, Poll, Waker},
    time::Duration,
};
use troth_client::{
    Call, Client, Delivery, Error, Fault, LightClientOn, Limits, Now, Platform, Session, SharedClient, SignatureCache,
};
use troth_database::Budget;
use troth_model::{Domain, Request, digest};
use troth_testkit::Ran;
use troth_verify::{Answer, AnswerBudget, AnswerError};

fn with_rows() -> Network {
    let mut network = Network::of_payees();
    let rows = Vec::from_iter((0..300).map(|id| format!("({id}, 1, 'name {id:03}', 'note {id:03}')")));
    network.succeed(1, &format!("INSERT INTO payees VALUES {}", rows.join(", ")));
    network
}

/// Answers `sql` in small pages, and does something `between` the first two.
fn paged(network: &mut Network, sql: &str, between: impl FnOnce(&mut Network)) -> Result<Answer, AnswerError> {
    let (mut answer, mut between) = (network.chain.answer(sql, AnswerBudget::default()), Some(between));
    while let Some(query) = answer.next_query() {
        network.chain.budget = Budget { nodes: 100, ..Budget::DEFAULT };
        let results = network.chain.ask(query);
        network.chain.budget = Budget::DEFAULT;
        answer.follow_labels(network.chain.catalogue())?;
        answer.accept(results)?;
        between.take().into_iter().for_each(|act| act(network));
    }
    Ok(answer)
}

#[test]
fn an_erasure_between_two_pages_fails_the_answers_that_it_could_change() {
    for (column, is_by_owner) in [("name", true), ("note", false)] {
        for sql in [
            format!("SELECT id FROM payees ORDER BY {column}"),
            format!("SELECT id FROM payees WHERE {column} LIKE '%9'"),
            format!("SELECT upper({column}), count(*) FROM payees GROUP BY 1"),
            format!("SELECT id FROM payees WHERE id IN (SELECT id FROM payees WHERE length({column}) > 1)"),
        ] {
            let (mut network, erase) = (with_rows(), format!("ERASE {column} FROM payees WHERE id = 299"));
            let erase = |it: &mut Network| if is_by_owner { it.succeed(1, &erase) } else { it.pass(&erase) };
            assert_eq!(paged(&mut network, &sql, erase).err(), Some(AnswerError::Erased), "{sql}");
            let again = paged(&mut network, &sql, |it| it.succeed(1, "DELETE FROM payees WHERE id = 5")).unwrap();
            assert_eq!(again.erasures(), 1, "{sql}");
        }
    }
}

#[test]
fn an_answer_that_only_shows_the_column_goes_on_and_costs_no_more() {
    let mut network = with_rows();
    let erase = |it: &mut Network| it.succeed(1, "ERASE name FROM payees WHERE id = 299");
    let mut answer = paged(&mut network, "SELECT name, erased_by(name) FROM payees ORDER BY id", erase).unwrap();
    let rows = answer.take_rows();
    assert_eq!((rows.len(), rows[299][1].to_string(), answer.erasures()), (300, "1".into(), 0));

    let mut answer = network.chain.answer("SELECT name FROM payees WHERE id = 7", AnswerBudget::default());
    answer.follow_labels(network.chain.catalogue()).unwrap();
    answer.accept(network.chain.ask(answer.next_query().unwrap())).unwrap();
    assert!(answer.next_query().is_none());
}

#[test]
fn a_search_of_the_past_says_that_there_have_been_erasures_since() {
    let mut network = with_rows();
    let before = network.chain.header().height;
    network.succeed(1, "ERASE name FROM payees WHERE id < 2");
    let sql = format!("SELECT id FROM payees FOR SYSTEM_TIME AS OF HEIGHT {before} WHERE name = 'name 001'");
    let mut answer = paged(&mut network, &sql, |_| {}).unwrap();
    assert_eq!((answer.take_rows().len(), answer.erasures(), answer.as_of()), (0, 2, Some(before)));

    // A saved answer is dated by the height in this warrant, which must not be that of the count.
    let troth_sql::Command::Select(plan) = troth_sql::parse(&sql, &[], network.chain.catalogue()).unwrap() else {
        panic!("it is a query")
    };
    let mut reading = troth_client::PagedQuery::new(plan);
    network.chain.complete(&mut reading).unwrap();
    assert_eq!(reading.finish().as_of, before);
}

#[test]
fn a_transaction_cannot_write_back_what_it_read_before_an_erasure() {
    let (mut network, mut session) = (with_rows(), Session::default());
    for sql in ["BEGIN", "SELECT name FROM payees WHERE id = 7", "UPDATE payees SET name = 'name 007' WHERE id = 7"] {
        network.chain.run(&mut session, sql).unwrap();
    }
    let Ok(Ran::Commit(body)) = network.chain.run(&mut session, "COMMIT") else { panic!("it has writes") };
    network.succeed(1, "ERASE name FROM payees WHERE id = 7");
    let transaction = network.chain.sign(&key(1), body);
    assert_eq!(code(&network.include(transaction)), "conflict");
}

/// One honest server, whose newest block is always of this moment.
struct World(RefCell<Network>, Cell<u64>);

impl Platform for &World {
    fn now(&self) -> Now {
        let wall = self.0.borrow().chain.header().time;
        Now { wall, steady: wall.since(TestChain::FOUNDED) }
    }

    fn random(&self) -> [u8; 32] {
        digest(Domain::Uuid, &self.1.replace(self.1.get() + 1).to_le_bytes()).0
    }

    async fn sleep_until(&self, steady: Duration) {
        while self.now().steady < steady {
            self.0.borrow_mut().chain.commit(&[]);
        }
    }

    async fn call(&self, call: Call, _: &AtomicUsize) -> Result<Delivery, Fault> {
        let chain = &self.0.borrow().chain;
        let request = Request::decode(&call.body).ok();
        let body = request.map_or(Vec::new(), |request| chain.serve(&request, chain.header().time).unwrap());
        Ok(Delivery { wire_bytes: body.len() as u64, body: body.into() })
    }

    async fn at_home<T>(&self, client: &SharedClient, act: impl FnOnce(&mut Client) -> T) -> Result<T, Error> {
        Ok(act(&mut client.lock()))
    }

    fn keep_experience(&self, _: impl FnOnce() -> Vec<u8>) {}
}

fn at_once<T>(future: impl Future<Output = T>) -> T {
    let Poll::Ready(done) = pin!(future).poll(&mut Context::from_waker(Waker::noop())) else { panic!("nothing waits") };
    done
}

#[test]
fn a_subscriber_is_told_of_the_erasures_in_the_columns_that_it_reads() {
    let world = World(with_rows().into(), 0.into());
    let light_client = LightClientOn::on(
        &world,
        Arc::new(SignatureCache::new(&world.0.borrow().chain.network).unwrap()),
        12,
        Limits::default(),
    );
    let watch = |sql| at_once(light_client.watch(sql, &[], None)).unwrap();
    let mut all =
        ["SELECT name FROM payees", "SELECT id FROM payees WHERE note <> ''", "SELECT id FROM payees"].map(watch);
    let mut network = world.0.borrow_mut();
    network.succeed(1, "ERASE name FROM payees WHERE id = 7");
    let of_name = network.chain.header().height;
    network.pass("ERASE note FROM payees WHERE id = 7");
    let of_note = network.chain.header().height;
    drop(network);
    for (subscription, heights) in all.iter_mut().zip([vec![of_name], vec![of_note], Vec::new()]) {
        let mut changes = Vec::new();
        for _ in 0..3 {
            at_once(light_client.poll(subscription)).unwrap();
            changes.extend(subscription.take());
        }
        let erased = |height| troth_client::Change { height, erased: true, ..Default::default() };
        assert_eq!(changes, Vec::from_iter(heights.into_iter().map(erased)));
    }
}
