//! The same random queries, inside transactions. Here the oracle is the query outside one, which agrees with SQLite.

use super::Case;
use troth_client::TransactionBody;
use troth_model::{Ending, Moment, Reads, Statement, Version, system};
use troth_sql::{Command, Plan};
use troth_testkit::TestChain;
use troth_verify::{Answer, AnswerBudget, AnswerError};

const ROUNDS: usize = 40;

#[test]
fn a_transaction_sees_what_its_commit_will_leave() {
    let changed: usize = seeds().map(|seed| Case::found(seed).count(Case::foresee)).sum();
    println!("{changed} answers were changed by their own transaction");
    assert!(changed >= 20, "only {changed} answers were changed");
}

#[test]
fn no_answer_changes_without_a_conflict() {
    let changed: usize = seeds().map(|seed| Case::found(seed).count(Case::overtake)).sum();
    println!("{changed} answers were changed by other transactions");
    assert!(changed >= 20, "only {changed} answers were changed");
}

fn seeds() -> impl Iterator<Item = u64> {
    let (first, queries) = (crate::setting("TROTH_SEED", 0), crate::setting("TROTH_QUERIES", 1000));
    first..first + queries.div_ceil(ROUNDS as u64)
}

impl Case {
    /// How many of the rounds showed something.
    fn count(mut self, round: fn(&mut Self, &Plan) -> Option<bool>) -> usize {
        let round = |_: &usize| {
            let plan = self.query_of_the_present();
            round(&mut self, &plan) == Some(true)
        };
        (0..ROUNDS).filter(round).count()
    }

    /// Returns whether the writes changed the answer.
    fn foresee(&mut self, plan: &Plan) -> Option<bool> {
        let writes = Vec::from_iter((0..self.dice.within(1..=3)).map(|_| self.statement()));
        self.story.doing += &format!("\nafter {writes:#?}");
        let statements = Vec::from_iter(writes.iter().flat_map(|write| self.test_chain.statements(&write.troth)));
        let ((before, _), (foreseen, _)) = (self.read(plan, &[])?, self.read(plan, &statements)?);

        let member = self.dice.below(4) as u8;
        if self.ending(member, statements.into()) != Ending::Committed {
            return None;
        }
        let texts = Vec::from_iter(writes.iter().map(|write| write.sqlite.as_str()));
        self.mirror.attempt(Version::new(self.test_chain.header().height, 0).0, member, &texts).expect("SQLite agrees");
        self.mirror.end(true);
        assert!(foreseen == self.read(plan, &[])?.0, "the transaction saw something else");
        Some(foreseen != before)
    }

    /// Returns whether others changed the answer.
    fn overtake(&mut self, plan: &Plan) -> Option<bool> {
        let (before, reads) = self.read(plan, &[])?;
        self.commit_a_block();
        let is_changed = self.read(plan, &[])?.0 != before;
        let ending = self.ending(
            0,
            TransactionBody {
                stamped_at: None,
                meaning: Default::default(),
                computed_insert: None,
                reads: Some(reads),
                statements: Vec::new(),
            },
        );
        assert!(!is_changed || ending != Ending::Committed, "the answer changed, and its ranges missed that");
        Some(is_changed)
    }

    /// It leaves out the network's own tables, which every commit changes.
    fn query_of_the_present(&mut self) -> Plan {
        loop {
            let author = self.author(true);
            let (sql, parameters) =
                (author.select(&self.tables, &self.mirror).sql.troth, author.parameters.into_inner());
            self.story.doing = format!("{sql} with {parameters:?}");
            if let Ok(Command::Select(plan)) = troth_sql::parse(&sql, &parameters, self.test_chain.catalogue())
                && plan.as_of == Moment::Now
                && plan.sources.iter().all(|source| !source.name.starts_with(system::PREFIX))
            {
                return plan;
            }
        }
    }

    /// The rows, sorted. `None` if the phone refuses, as it may.
    fn read(&mut self, plan: &Plan, writes: &[Statement]) -> Option<(Vec<String>, Reads)> {
        let allowed =
            |error| assert!(matches!(error, AnswerError::Unforeseen(_) | AnswerError::Undefined(_)), "{error}");
        let answer =
            Answer::new(plan.clone(), AnswerBudget::default()).in_transaction(writes, self.test_chain.catalogue());
        let mut answer = answer.map_err(allowed).ok()?;
        while let Some(query) = answer.next_query() {
            self.test_chain.budget = self.small_budget();
            answer.accept(self.page(query)).map_err(allowed).ok()?;
        }
        let mut rows = Vec::from_iter(answer.take_rows().iter().map(|row| format!("{row:?}")));
        rows.sort();
        Some((rows, answer.reads().expect("it is of the present")))
    }

    fn ending(&mut self, member: u8, intent: TransactionBody) -> Ending {
        let signed = self.test_chain.sign(&TestChain::key(member), intent);
        self.test_chain.commit(std::slice::from_ref(&signed));
        self.test_chain.receipt(signed.id()).expect("it was included").ending
    }
}
