//! What a hostile writer can add to a reply, by making the paths to one row as deep as possible.

use super::{Alone, replies::ask};
use serde::Serialize;
use troth_model::{Ending, Period, Statement, Value, time};
use troth_testkit::{
    TestChain,
    workload::{Class, Entry, Fund, Kind, Question},
};

/// A reply's bytes beyond its result.
#[derive(Serialize)]
pub struct Deepened {
    pub class: Class,
    pub before: u64,
    pub after: u64,
}

impl Alone {
    /// One question of each class about one large payment, with its bytes beyond the result before and after the
    /// payment's own charity has made every path to it as deep as it can. Those rows are never saved.
    pub fn deepen(mut self) -> Vec<Deepened> {
        let is_target =
            |entry: &Entry| entry.fund == 7 && entry.kind == Kind::Payment && entry.amount > Question::LARGE;
        let target =
            (0..self.ledger.scale().rows).rev().map(|id| self.ledger.entry(id)).find(is_target).expect("fund 7 pays");
        let Entry { id, fund, at, party, .. } = target;
        let span = |period: Period| period.start(at)..period.next(at);
        let questions = [
            Question::Page { fund, month: span(Period::Month) },
            Question::Mine { donor: party },
            Question::Free { fund, over: target.amount - 1, days: span(Period::Week) },
            Question::Total { fund, year: span(Period::Year) },
            Question::Row { id },
            Question::Whole { fund, month: span(Period::Month) },
        ];
        let overhead = |alone: &Self, question: &Question| {
            let asked = ask(&alone.test_chain, &question.sql());
            asked.bytes.saturating_sub(asked.result_bytes)
        };

        let before = questions.each_ref().map(|question| overhead(&self, question));
        let statements = self.deepening(target);
        let transaction = self.test_chain.sign(&TestChain::key(target.charity as u8), statements);
        self.test_chain.commit(std::slice::from_ref(&transaction));
        assert_eq!(self.test_chain.receipt(transaction.id()).map(|receipt| receipt.ending), Some(Ending::Committed));
        questions
            .iter()
            .zip(before)
            .map(|(question, before)| Deepened { class: question.class(), before, after: overhead(&self, question) })
            .collect()
    }

    /// For each bit of each key column, a row that differs from `target` in that bit, and so hangs a branch on its path.
    fn deepening(&self, target: Entry) -> Vec<Statement> {
        let flips =
            |n: i64, taken: u64| (0..64).map(move |bit| n ^ 1 << bit).filter(move |&flipped| flipped as u64 >= taken);
        let funds = flips(target.fund, self.ledger.scale().funds);
        let grant = Entry { kind: Kind::Donation, amount: i64::MAX, ..target };
        let others = (funds.clone().map(|fund| Entry { fund, ..grant }))
            .chain(flips(target.party, 0).map(|party| Entry { party, ..grant }))
            .chain(flips(target.amount, 0).map(|amount| Entry { amount, ..target }))
            .chain(flips(target.at, 0).filter(|at| time::SECONDS.contains(at)).map(|at| Entry { at, ..target }));
        // A random id is all but certain to differ from every other in more than one bit.
        let first_free = self.ledger.scale().rows + self.writes;
        let twins = flips(target.id, first_free).map(|id| Entry { id, ..target });
        let entries = others.zip(3 << 61..).map(|(entry, id)| Entry { id, ..entry }).chain(twins);
        let funds = funds.map(|id| Fund { id, charity: target.charity, name: String::new(), budget: 0 });

        let insert = |name, rows: Vec<Vec<Value>>| Statement::Insert {
            table: self.test_chain.catalogue().find(name).expect("it is declared").0,
            rows,
        };
        vec![
            insert("funds", funds.map(|fund| fund.values()).collect()),
            insert("entries", entries.map(|entry| entry.values()).collect()),
        ]
    }
}
