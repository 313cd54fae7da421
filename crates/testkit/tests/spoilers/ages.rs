//! Time passes at each step of an answer: in requests, in the client's own work, and between a transaction's queries.

use crate::{
    holding::Chain,
    scripted::{Delay, Response, Stage},
};
use std::time::Duration;
use troth_client::{Action, Error, Limits, Session, Warrant};
use troth_model::{Datum, Request};
use troth_testkit::TestChain;

const SECOND: Duration = Duration::from_secs(1);

fn chain() -> TestChain {
    let mut chain = TestChain::new("CREATE TABLE t (id BIGINT PRIMARY KEY)");
    chain
        .write(0, &format!("INSERT INTO t VALUES {}", Vec::from_iter((0..1500).map(|id| format!("({id})"))).join(",")));
    chain
}

/// Returns the last answer. Each reply takes a second, and each pause of a computation a millisecond.
fn run(chain: &TestChain, limits: Limits, script: &[&str]) -> Result<(Vec<Vec<Datum>>, Warrant), Error> {
    let stage = Stage::new(chain, 0, |_, request, _| {
        Response::after(SECOND, chain.serve(request, chain.header().time).unwrap())
    });
    let (phone, mut session, mut last) = (stage.phone(chain, 1, limits), Session::default(), None);
    for sql in script {
        if let Action::Read(mut reading) = session.read(sql, &[], chain.catalogue()).unwrap() {
            last = Some((stage.run(phone.complete(&mut reading))?, session.finish(*reading)));
        }
    }
    Ok(last.unwrap())
}

#[test]
fn a_long_join_counts_towards_the_age_and_the_timeout() {
    let join = |rows| {
        format!("SELECT count(*) FROM generate_series(1, {rows}) a, generate_series(1, {rows}) b WHERE a + b < 3")
    };
    let (chain, short, long) = (chain(), join(10), join(1500));
    let age = run(&chain, Limits::default(), &[&short]).unwrap().1.age;
    assert!(run(&chain, Limits::default(), &[&long]).unwrap().1.age > age);
    let timeout = SECOND + Duration::from_millis(1);
    for limits in [Limits { max_answer_age: Some(age), ..Limits::default() }, Limits { timeout, ..Limits::default() }] {
        run(&chain, limits, &[&short]).unwrap();
        assert!(matches!(run(&chain, limits, &[&long]), Err(Error::Late(_))));
    }
}

#[test]
fn pauses_change_no_row_of_any_kind_of_join() {
    let chain = chain();
    for (from, count) in [
        ("t a JOIN t b ON a.id + b.id < 10", 55),
        ("t a LEFT JOIN t b ON a.id + b.id < 10 LEFT JOIN t c ON a.id + c.id < 1", 55 + 1490),
        (
            "(SELECT a.id FROM t a JOIN t b ON a.id + b.id < 10, generate_series(1, 1) g UNION ALL SELECT id FROM t) s",
            1555,
        ),
        ("t a FULL JOIN t b ON a.id + b.id < 10 JOIN t c ON c.id = a.id", 55 + 1490),
        ("t a FULL JOIN t b ON a.id + b.id < 10", 55 + 2 * 1490),
        ("t a WHERE EXISTS (SELECT 1 FROM t b WHERE a.id + 2 * b.id = 1000)", 501),
    ] {
        let (rows, _) = run(&chain, Limits::default(), &[&format!("SELECT count(*) FROM {from}")]).unwrap();
        assert_eq!(rows, [[Datum::Integer(count)]], "{from}");
    }
}

fn life_after_a_slow_reading(life: Option<Duration>) -> Duration {
    let chain = chain();
    // The request takes all of the eight seconds, so the stamps are of the moment at which the write is signed.
    let now = chain.header().time.after(8 * SECOND);
    let stage = Stage::new(&chain, 0, |_, request, _| Response::after(8 * SECOND, chain.serve(request, now).unwrap()));
    let phone = stage.phone(&chain, 1, Limits { life, ..Limits::default() });
    let (write, _) = stage.run(phone.unsigned(TestChain::key(0).public(), Vec::new())).unwrap();
    write.expiry.since(now)
}

#[test]
fn a_slow_time_reading_does_not_lengthen_the_life_that_a_write_was_given() {
    assert_eq!(life_after_a_slow_reading(Some(3 * SECOND)), 4 * SECOND);
}

/// A known issue.
#[test]
#[should_panic(expected = "E8:")]
fn nor_does_it_lengthen_the_usual_life() {
    assert!(life_after_a_slow_reading(None) <= Limits::default().life() + SECOND, "E8: the write lives longer");
}

/// A known issue. Here the reply takes all of the eight seconds, and the client cannot tell that.
#[test]
#[should_panic(expected = "CD3:")]
fn a_slow_reply_does_not_use_up_the_life_that_a_write_was_given() {
    assert!(life_after_a_slow_reading(Some(3 * SECOND)) > 8 * SECOND, "CD3: it has expired before it is signed");
}

/// Runs a script on a chain that has a block every second, and checks the age of each answer as it is handed over.
/// Returns how many steps the client took, and whether every query was answered.
fn check_ages(states: &Chain, limits: Limits, script: &[&str], delay: Option<Delay>) -> (u32, bool) {
    let first = states.at(Duration::ZERO);
    let stage = Stage::new(&first, 0, |_, request, now| {
        let small = Request { page_halvings: Request::PAGE_HALVINGS_MAX, ..request.clone() };
        Response::after(SECOND / 10, states.at(now).serve(&small, first.header().time.after(now)).unwrap())
    });
    stage.delay.set(delay);
    let (phone, mut session) = (stage.phone(&first, 4, limits), Session::default());
    for sql in script {
        let (sql, is_saved) = sql.strip_prefix("save ").map_or((*sql, false), |sql| (sql, true));
        let Action::Read(mut reading) = session.read(sql, &[], first.catalogue()).unwrap() else { continue };
        if stage.run(phone.complete(&mut reading)).is_err()
            || is_saved && stage.run(phone.prove_date(&mut reading)).is_err()
        {
            return (stage.steps.get(), false);
        }
        let warrant = session.finish(*reading);
        let age = stage.true_elapsed() - SECOND * (warrant.as_of.0 - first.header().height.0) as u32;
        assert!(warrant.age >= age, "{sql} with {delay:?} is {age:?} old, and states {:?}", warrant.age);
        assert!(limits.max_answer_age.is_none_or(|most| age <= most), "{sql} with {delay:?} is {age:?} old");
    }
    (stage.steps.get(), true)
}

#[test]
fn a_delay_at_any_step_is_in_the_stated_age_and_lets_no_answer_pass_its_limit() {
    let states = Chain::new(chain());
    let (one, paged) = ("SELECT * FROM t WHERE id = 7", "SELECT * FROM t WHERE id < 150");
    for script in [&[one][..], &[one, one], &[paged], &[&format!("save {paged}")], &["BEGIN", one, one]] {
        for max_answer_age in [None, Some(5 * SECOND)] {
            let limits = Limits { max_answer_age, ..Limits::default() };
            let (steps, is_answered) = check_ages(&states, limits, script, None);
            assert!(is_answered, "{script:?}");
            for (step, is_sleep) in (0..steps).flat_map(|step| [(step, false), (step, true)]) {
                for length in [SECOND / 2, 7 * SECOND, 15 * SECOND] {
                    let (_, is_answered) = check_ages(&states, limits, script, Some(Delay { step, length, is_sleep }));
                    assert!(is_answered || length > SECOND, "{script:?} fails for a short delay at step {step}");
                }
            }
        }
    }
}
