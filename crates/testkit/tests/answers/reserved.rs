//! A transaction generates its own ids, times and UUIDs, and validators keep those for its member.

use crate::{commit, expect, governed, shown};
use std::time::Duration;
use troth_client::{Action, Session, TransactionBody, WantedIds};
use troth_model::{
    Approval, Catalogue, ColumnId, Condition, Datum, Ending, Expression, Function, GeneratedColumn, Hash, Reason,
    Rules, SignedTransaction, Statement, Transaction, Upsert, Value,
};
use troth_sql::{Schema, Writer};
use troth_testkit::{Ran, TestChain};

const SCHEMA: &str = "
    CREATE TABLE notes (id SERIAL PRIMARY KEY, n INT, at TIMESTAMPTZ DEFAULT now() CHECK (at <= now()));
    CREATE TABLE tickets (id UUID PRIMARY KEY DEFAULT gen_random_uuid(), note INT REFERENCES notes);
    CREATE TABLE stamps (id SMALLSERIAL PRIMARY KEY, at TIMESTAMPTZ DEFAULT now() CHECK (at = now()));
    CREATE TABLE jars (id INT PRIMARY KEY, coins NUMERIC(8, 2), best INT, state TEXT)";
const ID: ColumnId = ColumnId(2);

fn chain(rules: &'static Rules) -> TestChain {
    let mut schema = Schema::with_rules(rules);
    schema.read(SCHEMA).unwrap();
    governed(schema.finish())
}

/// One client of a member, which signs its own reservations as the light client does.
struct Client {
    member: u8,
    session: Session,
    reservations: usize,
}

impl Client {
    fn new(chain: &TestChain, member: u8, seed: u8) -> Self {
        let writer = Writer::generating(TestChain::key(member).public(), chain.header().network, [seed; 32]);
        Self { member, session: Session::of_writer(writer.reserving(None)), reservations: 0 }
    }

    fn run(&mut self, chain: &mut TestChain, sql: &str) -> String {
        self.run_by(&chain.catalogue().clone(), chain, sql)
    }

    /// For a client that has yet to hear of any change since the `known` catalogue.
    fn run_by(&mut self, known: &Catalogue, chain: &mut TestChain, sql: &str) -> String {
        let action = self.session.read(sql, &[], known).unwrap_or_else(|error| panic!("{sql}: {error}"));
        let Action::Read(mut reading) = action else { return String::new() };
        let mut rows = Vec::new();
        while !reading.is_complete() {
            if let Some(WantedIds { writer, now, counts }) = reading.wanted_ids() {
                let [(of, count)] = counts[..] else { panic!("{counts:?}") };
                let reserved = writer.ids_to_reserve(of, count, now);
                assert_eq!(end(chain, self.member, vec![reserve(of, reserved)]), Ending::Committed);
                let last = &chain.select("SELECT last_id FROM troth_id_ranges ORDER BY _since DESC LIMIT 1").rows[0][0];
                let last: i64 = last.to_string().parse().unwrap();
                let first = last - i64::from(reserved) + 1;
                writer.keep_ids(of, first + i64::from(count)..=last, chain.header().time);
                reading.use_ids(vec![(of, first)]);
                self.reservations += 1;
            }
            rows.append(&mut chain.answer_once(&mut reading).unwrap_or_else(|error| panic!("{sql}: {error}")));
        }
        self.session.finish(*reading);
        shown(&rows)
    }

    fn close(&mut self, chain: &TestChain) -> TransactionBody {
        let Ok(Ran::Commit(body)) = chain.run(&mut self.session, "COMMIT") else { panic!("it cannot commit") };
        body
    }
}

fn reserve(GeneratedColumn { table, column }: GeneratedColumn, count: u16) -> Statement {
    Statement::ReserveIds { table, column, count }
}

fn ids_of(chain: &TestChain, table: &str) -> GeneratedColumn {
    GeneratedColumn { table: chain.catalogue().find(table).unwrap().0, column: ID }
}

fn note(chain: &TestChain, id: i64) -> Vec<Statement> {
    vec![Statement::Insert {
        table: ids_of(chain, "notes").table,
        rows: vec![vec![id.into(), Value::Null, Value::Null]],
    }]
}

fn end(chain: &mut TestChain, member: u8, body: impl Into<TransactionBody>) -> Ending {
    let signed = chain.sign(&TestChain::key(member), body);
    assert_eq!(chain.commit(std::slice::from_ref(&signed)), []);
    chain.receipt(signed.id()).unwrap().ending
}

fn pass(chain: &mut TestChain, changes: &str) {
    let signed = chain.sign(&TestChain::key(0), chain.statements(&format!("PROPOSE 'A title' AS $$ {changes} $$")));
    chain.commit(std::slice::from_ref(&signed));
    let id = chain.receipt(signed.id()).unwrap().proposal.unwrap();
    let approvals = Vec::from_iter((0..30).map(|member| format!("'{}'", Approval::new(&TestChain::key(member), id))));
    commit(chain, 0, &format!("APPROVE '{id}' SIGNED BY {}", approvals.join(", ")));
    commit(chain, 0, &format!("ENACT '{id}'"));
}

fn is_refused(ending: Ending) -> bool {
    matches!(ending, Ending::Rejected(Reason::UnsettableColumn { .. }))
}

#[test]
fn open_transactions_know_their_values_at_once_and_all_commit() {
    let chain = &mut chain(Rules::V4);
    let mut clients = Vec::from_iter((0..32).map(|n| Client::new(chain, n % 3, n)));
    let mut returned = Vec::new();
    for (n, client) in clients.iter_mut().enumerate() {
        client.run(chain, "BEGIN");
        let note = client.run(chain, &format!("INSERT INTO notes (n) VALUES ({n}) RETURNING id, at"));
        let id = note.split(' ').next().unwrap();
        let ticket = client.run(chain, &format!("INSERT INTO tickets (note) VALUES ({id}) RETURNING id"));
        returned.push(format!("{note} {ticket}"));
        commit(chain, 1, "INSERT INTO notes (n) VALUES (-1)");
    }
    for client in clients.iter_mut().rev() {
        let body = client.close(chain);
        assert_eq!(body.reads, None);
        assert_eq!(end(chain, client.member, body), Ending::Committed);
    }
    let stored = chain.select("SELECT n.id, at, t.id FROM notes n JOIN tickets t ON note = n.id ORDER BY n");
    assert_eq!(shown(&stored.rows), returned.join("; "));
    expect(chain, "SELECT count(*), max(id) FROM notes", "64 64");
}

#[test]
fn a_write_that_is_planned_again_keeps_its_reserved_id_or_reserves_the_one_that_it_now_needs() {
    let replacement = "DROP TABLE tickets; DROP TABLE notes; CREATE TABLE notes (id SERIAL PRIMARY KEY, n INT)";
    for (change, reservations) in [("CREATE TABLE unrelated (id INT PRIMARY KEY)", 1), (replacement, 2)] {
        let chain = &mut chain(Rules::V4);
        let (known, mut client) = (chain.catalogue().clone(), Client::new(chain, 0, 0));
        pass(chain, change);
        client.run(chain, "BEGIN");
        client.run(chain, "SELECT * FROM jars");
        assert_eq!(client.run_by(&known, chain, "INSERT INTO notes (n) VALUES (7) RETURNING id"), "1", "{change}");
        commit(chain, 1, "INSERT INTO notes (n) VALUES (8)");
        let body = client.close(chain);
        assert_eq!((end(chain, 0, body), client.reservations), (Ending::Committed, reservations), "{change}");
        expect(chain, "SELECT id, n FROM notes ORDER BY id", "1 7; 2 8");
    }
}

#[test]
fn a_transaction_queries_what_it_has_generated_and_has_one_time() {
    let chain = &mut chain(Rules::V4);
    commit(chain, 0, "INSERT INTO notes (n, at) VALUES (0, NULL)");
    let mut client = Client::new(chain, 0, 0);
    for sql in [
        "BEGIN",
        "INSERT INTO notes (n) VALUES (1), (2)",
        "UPDATE notes SET at = now() WHERE n = 0",
        "INSERT INTO notes (n) SELECT n + 10 FROM notes WHERE n > 0 ORDER BY n",
        "INSERT INTO tickets (note) SELECT id FROM notes",
    ] {
        client.run(chain, sql);
    }
    let query = "SELECT n.id, n, at, t.id FROM notes n JOIN tickets t ON note = n.id ORDER BY 1";
    let seen = client.run(chain, query);
    assert_eq!(client.run(chain, "SELECT count(*) FROM notes WHERE at = now()"), "5");
    let body = client.close(chain);
    assert!(body.stamped_at.is_some());
    assert_eq!(end(chain, 0, body), Ending::Committed);
    assert_eq!(shown(&chain.select(query).rows), seen);
}

#[test]
fn a_thousand_inserts_take_few_reservations_and_waste_few_ids() {
    let chain = &mut chain(Rules::V4);
    let mut client = Client::new(chain, 0, 0);
    client.run(chain, "BEGIN");
    (0..1000).for_each(|n| drop(client.run(chain, &format!("INSERT INTO notes (n) VALUES ({n})"))));
    let body = client.close(chain);
    assert_eq!((client.reservations, end(chain, 0, body)), (10, Ending::Committed));
    expect(chain, "SELECT count(*) FROM notes WHERE id = n + 1", "1000");
    expect(chain, "SELECT max(last_id) FROM troth_id_ranges", "1023");
}

#[test]
fn only_its_member_can_use_a_reserved_id_and_only_for_an_hour() {
    let chain = &mut chain(Rules::V4);
    let (notes, stamps) = (ids_of(chain, "notes"), ids_of(chain, "stamps"));
    assert_eq!(end(chain, 0, vec![reserve(notes, 3)]), Ending::Committed);
    assert_eq!(end(chain, 1, vec![reserve(notes, 1), reserve(stamps, 9)]), Ending::Committed);
    for (member, id, is_own) in
        [(1, 1, false), (1, 3, false), (0, 4, false), (1, 5, false), (0, 0, false), (0, 3, true), (1, 4, true)]
    {
        assert_eq!(is_refused(end(chain, member, note(chain, id))), !is_own, "{member} {id}");
    }
    assert!(is_refused(end(chain, 0, [note(chain, 2), note(chain, 5)].concat())));
    commit(chain, 2, "INSERT INTO notes (n) VALUES (1)");
    expect(chain, "SELECT id FROM notes ORDER BY id", "3; 4; 5");
    chain.commit_at(chain.header().time.after(Transaction::LIFE_MAX + Duration::from_secs(1)), &[]);
    assert!(is_refused(end(chain, 0, note(chain, 1))));
}

#[test]
fn a_reservation_stays_within_its_column_and_one_that_fails_takes_no_ids() {
    let chain = &mut chain(Rules::V4);
    let stamps = ids_of(chain, "stamps");
    for bad in [
        reserve(stamps, 0),
        reserve(stamps, 32_768),
        reserve(ids_of(chain, "jars"), 1),
        reserve(ids_of(chain, "troth_keys"), 1),
    ] {
        assert!(matches!(end(chain, 0, vec![reserve(stamps, 5), bad]), Ending::Rejected(_)));
    }
    commit(chain, 0, "INSERT INTO stamps DEFAULT VALUES");
    expect(chain, "SELECT id, (SELECT count(*) FROM troth_id_ranges) FROM stamps", "1 0");
}

#[test]
fn no_other_member_can_take_a_generated_uuid() {
    let chain = &mut chain(Rules::V4);
    commit(chain, 1, "INSERT INTO tickets VALUES ('00000000-0000-4000-8000-000000000000')");
    let mut client = Client::new(chain, 0, 0);
    client.run(chain, "BEGIN");
    let uuid = client.run(chain, "INSERT INTO tickets DEFAULT VALUES RETURNING id");
    assert!(is_refused(chain.write(1, &format!("INSERT INTO tickets VALUES ('{uuid}')"))));
    assert!(is_refused(chain.write(1, &format!("UPDATE tickets SET id = '{uuid}'"))));
    let body = client.close(chain);
    assert_eq!(end(chain, 0, body), Ending::Committed);
    commit(chain, 1, "UPDATE tickets SET note = NULL");
    assert_eq!(ids_of(chain, "tickets").owner_of(troth_model::Uuid::parse(&uuid).unwrap(), Hash([9; 32])), None);
}

#[test]
fn a_time_that_a_check_ties_to_the_block_is_left_to_validators() {
    let chain = &mut chain(Rules::V4);
    let mut client = Client::new(chain, 0, 0);
    client.run(chain, "BEGIN");
    assert_eq!(client.run(chain, "INSERT INTO stamps DEFAULT VALUES RETURNING id"), "1");
    let body = client.close(chain);
    assert_eq!(end(chain, 0, body), Ending::Committed);
    chain.run(&mut client.session, "BEGIN").unwrap();
    let error = chain.run(&mut client.session, "INSERT INTO stamps DEFAULT VALUES RETURNING at").unwrap_err();
    assert!(error.to_string().contains("only validators can generate"), "{error}");
}

#[test]
fn a_transaction_without_a_key_foresees_ids_above_those_that_are_reserved() {
    let chain = &mut chain(Rules::V4);
    assert_eq!(end(chain, 1, vec![reserve(ids_of(chain, "notes"), 7)]), Ending::Committed);
    let mut client = Client { session: Session::default(), ..Client::new(chain, 0, 0) };
    client.run(chain, "BEGIN");
    assert_eq!(client.run(chain, "INSERT INTO notes (n) VALUES (1) RETURNING id"), "8");
    client.run(chain, "INSERT INTO tickets (note) VALUES (8)");
    let body = client.close(chain);
    assert_eq!(end(chain, 0, body), Ending::Committed);
}

#[test]
fn a_lone_write_can_compute_with_the_parts_of_its_time() {
    let chain = &mut chain(Rules::V4);
    let sql = "INSERT INTO notes (n) VALUES (1) RETURNING extract(month FROM at) + 1, at - at";
    let Ok(Ran::Commit(body)) = chain.run(&mut Session::default(), sql) else { panic!("it was refused") };
    assert_eq!(end(chain, 0, body), Ending::Committed);
}

#[test]
fn upserts_that_all_saw_no_row_commit_in_turn() {
    let chain = &mut chain(Rules::V4);
    let upsert = |n: i64| {
        format!(
            "INSERT INTO jars VALUES (1, 0.5, {}, NULL) ON CONFLICT (id) DO UPDATE
             SET coins = coalesce(jars.coins, 0) + excluded.coins, best = greatest(jars.best, excluded.best),
                 state = CASE WHEN jars.coins >= 9.5 AND jars.state IS NULL THEN 'full' ELSE jars.state END
             WHERE jars.coins < 15",
            n * 7 % 30
        )
    };
    let bodies = Vec::from_iter((0..32).map(|n| chain.run(&mut Session::default(), &upsert(n))));
    for body in bodies {
        let Ok(Ran::Commit(body)) = body else { panic!("{body:?}") };
        assert_eq!(end(chain, 0, body), Ending::Committed);
    }
    expect(chain, "SELECT * FROM jars", "1 15.00 29 full");
}

#[test]
fn an_upsert_that_returns_what_it_leaves_alone_aborts_only_if_that_changes() {
    for (other, aborts) in [("coins = 5", false), ("state = 'full'", true)] {
        let chain = &mut chain(Rules::V4);
        commit(chain, 0, "INSERT INTO jars VALUES (1, 1)");
        let mut client = Client::new(chain, 0, 0);
        client.run(chain, "BEGIN");
        let upsert =
            "INSERT INTO jars VALUES (1) ON CONFLICT (id) DO UPDATE SET coins = jars.coins + 1 RETURNING id, state";
        assert_eq!(client.run(chain, upsert), "1 -");
        commit(chain, 1, &format!("UPDATE jars SET {other}"));
        let body = client.close(chain);
        assert_eq!(matches!(end(chain, 0, body).for_writer(), Ending::Aborted(_)), aborts);
    }
}

#[test]
fn earlier_rules_refuse_the_new_statements_and_nothing_but_a_set_can_call_a_function() {
    let chain = &mut chain(Rules::V3);
    let of = ids_of(chain, "notes");
    let call = Expression::Call(Function::Coalesce, [Expression::Value(1.into())].into());
    let (table, key, filter) = (of.table, Condition::TRUE, Condition::TRUE);
    for statement in [
        reserve(of, 1),
        Statement::Upsert(Upsert { table, row: Vec::new(), key, set: Vec::new(), filter }.into()),
        Statement::Update { table, set: vec![(ColumnId(3), call.clone())], condition: Condition::TRUE },
    ] {
        let signed = chain.sign(&TestChain::key(0), vec![statement]);
        assert!(signed.check_allowed_by(Rules::V3).is_err() && signed.check_allowed_by(Rules::V4).is_ok());
        assert!(signed.check_well_formed().is_ok());
    }
    let condition = Condition::Formula(call, troth_model::Comparison::Equal, Expression::Value(1.into()));
    let signed = chain.sign(&TestChain::key(0), vec![Statement::Delete { table, condition }]);
    assert!(SignedTransaction::decode(signed.history(), signed.bytes()).is_err());

    let mut client = Client::new(chain, 0, 0);
    client.run(chain, "BEGIN");
    assert_eq!(client.run(chain, "INSERT INTO notes (n) VALUES (1) RETURNING id"), Datum::Integer(1).to_string());
    client.run(chain, "UPDATE jars SET best = greatest(best, 1)");
    let body = client.close(chain);
    assert_eq!(end(chain, 0, body), Ending::Committed);
}

#[test]
fn no_reservations_can_stop_the_inserts_of_others() {
    let chain = &mut chain(Rules::V4);
    let stamps = ids_of(chain, "stamps");
    for count in (0..14).rev().map(|bits| 1 << bits) {
        while end(chain, 1, vec![reserve(stamps, count)]) == Ending::Committed {}
    }
    commit(chain, 0, "INSERT INTO stamps DEFAULT VALUES");
    expect(chain, "SELECT id FROM stamps", "16384");
}

#[test]
fn no_two_rows_get_one_reserved_id_although_their_column_is_not_unique() {
    for (rules, is_checked) in [(Rules::V4, false), (Rules::V5, true)] {
        let mut schema = Schema::with_rules(rules);
        schema.read("CREATE TABLE gifts (receipt BIGSERIAL, reference INT PRIMARY KEY)").unwrap();
        let chain = &mut governed(schema.finish());
        let (of, mut references) = (ids_of(chain, "gifts"), 0i64..);
        let mut insert = |ids: &[i64]| {
            let rows = ids.iter().zip(&mut references).map(|(&id, reference)| vec![id.into(), reference.into()]);
            Statement::Insert { table: of.table, rows: rows.collect() }
        };
        assert_eq!(end(chain, 1, vec![reserve(of, 5), reserve(of, 4)]), Ending::Committed);
        assert_eq!(end(chain, 1, vec![insert(&[9, 2, 6, 5]), insert(&[3])]), Ending::Committed);
        commit(chain, 1, "DELETE FROM gifts WHERE receipt = 9");
        for repeated in
            [vec![insert(&[2])], vec![insert(&[9])], vec![insert(&[1, 1])], vec![insert(&[7]), insert(&[7])]]
        {
            assert_eq!(is_refused(end(chain, 1, repeated)), is_checked);
        }
        assert_eq!(end(chain, 1, vec![insert(&[8, 1, 7, 4])]), Ending::Committed);
        commit(chain, 2, "INSERT INTO gifts (reference) VALUES (-1)");
        let mut client = Client::new(chain, 1, 0);
        for reference in 100..103 {
            client.run(chain, "BEGIN");
            client.run(chain, &format!("INSERT INTO gifts (reference) VALUES ({reference}) RETURNING receipt"));
            let body = client.close(chain);
            assert_eq!(end(chain, 1, body), Ending::Committed);
        }
        expect(
            chain,
            "SELECT DISTINCT receipt FROM gifts ORDER BY 1",
            "1; 2; 3; 4; 5; 6; 7; 8; 9; 10; 11; 12; 13".replace("9; ", if is_checked { "" } else { "9; " }).as_str(),
        );
    }
}
