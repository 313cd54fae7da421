//! All that follows from one seed: clients that take turns, and blocks that come between any two of their steps.

use super::{
    Coverage,
    judge::{Judge, Record},
    sqlite::{Rows, State, TABLES},
    steps::{Author, FUNDS, INDEXES, SCHEMA, Step},
};
use crate::dice::Dice;
use rusqlite::types::Value;
use troth_client::Session;
use troth_database::Budget;
use troth_model::{Datum, SignedTransaction, TableId};
use troth_testkit::{Ran, TestChain};

const TRANSACTIONS: usize = 150;

struct Case {
    dice: Dice,
    ids: i64,
    test_chain: TestChain,
    judge: Judge,
    /// Sent, and not yet in a block.
    waiting: Vec<(SignedTransaction, Record)>,
}

struct Client {
    session: Session,
    ahead: std::vec::IntoIter<Step>,
    record: Record,
}

pub fn run(seed: u64) -> Coverage {
    let mut case = Case::found(Dice::new(seed));
    let (mut clients, block_chance) = (case.dice.several(2..=8, || case.begin()), case.dice.pick(&[4, 15, 40]));
    for _ in 0..TRANSACTIONS {
        let finished = loop {
            if case.dice.percent(block_chance) {
                case.make_block();
            }
            let turn = case.dice.below(clients.len());
            let Some(step) = clients[turn].ahead.next() else { break turn };
            case.take(step, &mut clients[turn]);
        };
        let client = std::mem::replace(&mut clients[finished], case.begin());
        case.send(client);
    }
    case.make_block();
    case.judge.coverage
}

impl Case {
    fn found(dice: Dice) -> Self {
        let (schema, ids) = (SCHEMA.to_string() + &dice.some_of(0..=4, INDEXES).concat(), dice.pick(&[40, 100, 300]));
        let owner = |fund: i64| 2 - fund % 2;
        let gift = |id: i64| {
            let fund = dice.within(1..=FUNDS - 2);
            [id, owner(fund), fund, 0, dice.within(1..=95), dice.within(1..=8), 100 + id].map(Into::into)
        };
        let mut test_chain = TestChain::with_rows(&schema, |genesis| {
            (1..FUNDS).try_for_each(|id| genesis.insert(TableId(3), [id, owner(id), 50].map(Into::into)))?;
            (1..=ids).filter(|_| dice.percent(20)).try_for_each(|id| genesis.insert(TableId(4), gift(id)))
        })
        .expect("the first rows keep the rules");
        let judge = Judge::new(state(&test_chain));
        if dice.percent(30) {
            test_chain.budget = Budget { nodes: 40, bytes: 600 };
        }
        Self { dice, ids, test_chain, judge, waiting: Vec::new() }
    }

    fn begin(&self) -> Client {
        let (member, mut session) = (self.dice.pick(&[1, 1, 2]), Session::without_checks());
        self.test_chain.run(&mut session, "BEGIN").unwrap();
        let ahead = Author { dice: &self.dice, charity: member, ids: self.ids }.transaction().into_iter();
        Client { session, ahead, record: Record::of(member) }
    }

    fn take(&mut self, step: Step, Client { session, record, .. }: &mut Client) {
        let sql = match &step {
            Step::Read(read) => read.sql.clone(),
            Step::Write { sql, .. } => sql.clone(),
            Step::Guard(claim) => format!("ASSERT {claim}"),
        };
        match self.test_chain.run(session, &sql).unwrap_or_else(|error| panic!("{sql}: {error}\n{record:#?}")) {
            Ran::Rows { rows, as_of } => {
                assert_eq!(*record.height.get_or_insert(self.test_chain.header().height), as_of);
                record.steps.push((step, values(rows)));
                self.judge.read(record);
            }
            _ => record.steps.push((step, Rows::new())),
        }
    }

    fn send(&mut self, Client { mut session, record, .. }: Client) {
        let Ok(Ran::Commit(intent)) = self.test_chain.run(&mut session, "COMMIT") else { panic!("{record:#?}") };
        self.waiting.push((self.test_chain.sign(&TestChain::key(record.member as u8), intent), record));
    }

    /// A leader picks the order, and may keep some waiting.
    fn make_block(&mut self) {
        let mut block = self.dice.some_of(999..=999, self.waiting.drain(..));
        self.waiting.extend(self.dice.maybe(20, || block.pop()).flatten());
        assert_eq!(self.test_chain.commit(&Vec::from_iter(block.iter().map(|(signed, _)| signed.clone()))), []);
        if self.dice.percent(20) {
            self.test_chain.database.save().expect("the store works");
        }
        for (signed, record) in &block {
            self.judge.ending(record, self.test_chain.receipt(signed.id()).expect("it was included"));
        }
        assert!(block.is_empty() || state(&self.test_chain) == self.judge.state, "the states differ after {block:#?}");
        self.judge.states.push(self.judge.state.clone());
    }
}

fn state(test_chain: &TestChain) -> State {
    TABLES
        .map(|(table, _)| {
            (table, values(test_chain.select(&format!("SELECT *, _since FROM {table} ORDER BY id")).rows))
        })
        .into()
}

fn values(rows: Vec<Vec<Datum>>) -> Rows {
    let value = |datum| match datum {
        Datum::Null => Value::Null,
        Datum::Integer(n) => Value::Integer(n.try_into().expect("amounts are small")),
        other => Value::Text(other.to_string()),
    };
    rows.into_iter().map(|row| row.into_iter().map(value).collect()).collect()
}
