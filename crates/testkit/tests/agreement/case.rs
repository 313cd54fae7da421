//! All that follows from one seed: a database and its mirror, written to and asked in turn.

mod cunning;
mod transaction;

use crate::{
    coverage::{Coverage, Feature},
    dialects::Sql,
    dice::Dice,
    expected,
    expression::Author,
    mirror::Mirror,
    query::Select,
    schema::{self, Table},
    strict::Overflow,
    values,
};
use troth_database::Budget;
use troth_model::{Datum, Ending, Height, Query, Reason, Request, Version};
use troth_sql::{Command, Plan};
use troth_testkit::TestChain;
use troth_verify::{Answer, AnswerBudget, AnswerError};

pub const QUERIES: u64 = 50;

/// No answer here has half as many rows and groups to go through. More pages mean that it is going in circles.
const PAGES_MAX: usize = 40_000;

/// A transaction's work is limited, so Troth may reject what SQLite takes. But never one of fewer changes than this.
const CHANGES_ALWAYS_ALLOWED: u64 = 50;

struct Case {
    dice: Dice,
    tables: Vec<Table>,
    test_chain: TestChain,
    mirror: Mirror,
    coverage: Coverage,
    story: Story,
}

/// Told if the case fails.
struct Story {
    schema: String,
    doing: String,
}

pub fn run(seed: u64) -> Coverage {
    let mut case = Case::found(seed);
    for _ in 0..QUERIES {
        while case.dice.percent(45) {
            case.commit_a_block();
        }
        case.ask_a_query();
    }
    case.coverage
}

impl Case {
    fn found(seed: u64) -> Self {
        let (dice, coverage) = (Dice::new(seed), Coverage::default());
        let mut tables = schema::tables(&dice);
        let schema = schema::definitions(&Author::new(&dice, 0, false), &tables);
        let story = Story { schema: format!("seed {seed}:\n{}", schema.troth), doing: String::new() };
        let mirror = Mirror::new(&schema.sqlite, &tables);
        for n in 0..tables.len() {
            for _ in 0..dice.below(dice.pick(&[1, 5, 40, 100, 100, 400, 400, 1000, 6000])) {
                let row = tables[n].new_row(&dice, &tables);
                if mirror.load(&tables[n], &row) {
                    tables[n].known.push(row);
                }
            }
            coverage.count(Feature::FoundedEmpty, tables[n].known.is_empty().into());
            coverage.count(Feature::FoundedWithThousands, (tables[n].known.len() >= 2000).into());
        }
        let test_chain = TestChain::with_rows(&schema.troth, |genesis| {
            tables.iter().try_for_each(|table| {
                let place = genesis.catalogue().tables().iter().position(|known| known.name == table.name);
                let id = troth_model::TableId(place.expect("it was declared") as u16);
                table
                    .known
                    .iter()
                    .try_for_each(|row| genesis.insert(id, Vec::from_iter(row.iter().map(values::stored))))
            })
        });
        Self { test_chain: test_chain.expect("SQLite took these rows"), dice, tables, mirror, coverage, story }
    }

    fn author(&self, is_query: bool) -> Author<'_> {
        Author::new(&self.dice, self.test_chain.header().height.0 as i64, is_query)
    }

    fn commit_a_block(&mut self) {
        let (mut members_and_texts, mut signed) = (Vec::new(), Vec::new());
        for _ in 0..self.dice.within(0..=4) {
            let statements = Vec::from_iter((0..self.dice.pick(&[1, 1, 1, 2, 4])).map(|_| self.statement()));
            let (member, text) = (self.dice.below(4) as u8, Sql::join(statements.clone(), ";\n").troth);
            signed.push(self.test_chain.sign(&TestChain::key(member), self.test_chain.statements(&text)));
            members_and_texts.push((member, statements));
        }
        assert_eq!(self.test_chain.commit(&signed), [], "the block left a transaction out");
        if self.dice.percent(20) {
            self.test_chain.database.save().expect("the store works");
        }

        for (position, ((member, statements), signed)) in (0..).zip(members_and_texts.iter().zip(&signed)) {
            let ending = self.test_chain.receipt(signed.id()).expect("it was included").ending;
            let version = Version::new(self.test_chain.header().height, position);
            let texts: Vec<_> = statements.iter().map(|statement| statement.sqlite.as_str()).collect();
            let feature = match (&ending, self.mirror.attempt(version.0, *member, &texts)) {
                (Ending::Committed, Some(_)) if self.mirror.met_overflow() != Overflow::Certain => Feature::Committed,
                (Ending::Rejected(_), None) => Feature::Rejected,
                (Ending::Rejected(Reason::UndefinedCondition { .. }), _)
                    if self.mirror.met_overflow() != Overflow::None =>
                {
                    Feature::Rejected
                }
                (Ending::Rejected(why), Some(CHANGES_ALWAYS_ALLOWED..))
                    if why.to_string().contains("too much work") =>
                {
                    Feature::RejectedForTooMuchWork
                }
                (_, changes) => panic!("Troth says {ending:?}, and SQLite made {changes:?} changes: {statements:#?}"),
            };
            self.mirror.end(ending == Ending::Committed);
            self.coverage.count(feature, 1);
        }
    }

    fn statement(&mut self) -> Sql {
        let n = self.dice.below(self.tables.len());
        let (statement, offered) = self.author(false).write(&self.tables[n], &self.tables);
        self.tables[n].known.extend(offered.into_iter().take(3));
        statement
    }

    fn ask_a_query(&mut self) {
        let author = self.author(true);
        let select = author.select(&self.tables, &self.mirror);
        let (parameters, used) = (author.parameters.into_inner(), author.used);
        self.story.doing = format!("{} with {parameters:?}", select.sql.troth);
        let plan = match troth_sql::parse(&select.sql.troth, &parameters, self.test_chain.catalogue()) {
            Ok(Command::Select(plan)) => plan,
            other => panic!("{other:?}"),
        };
        // SQLite is asked first, and so never sees what is written between the pages.
        let all = self.mirror.rows(&select.sql.sqlite);
        if let Some(rows) = self.answer_in_pages(&plan, &select, &used) {
            expected::assert_is_the_page(&rows, &select, &all);
            let is_wide = |datum: &Datum| matches!(datum, Datum::Integer(n) if i64::try_from(*n).is_err());
            used.note_if(!rows.is_empty(), Feature::SomeRows);
            used.note_if(rows.len() >= 200, Feature::HundredsOfRows);
            used.note_if(
                select.sql.troth.contains("sum(") && rows.iter().flatten().any(is_wide),
                Feature::SumBeyond64Bits,
            );
            used.count(Feature::Rows, rows.len());
            used.note(Feature::Query);
            if select.limit.is_some() || select.offset > 0 {
                self.assert_servers_cannot_choose(&rows, plan, Height(select.height as u64));
            }
            self.coverage.add(&used);
        } else {
            self.coverage.count(Feature::RefusedInSmallMemory, 1);
        }
        self.story.doing.clear();
    }

    /// `None` if the phone was given too little memory for it.
    fn answer_in_pages(&mut self, plan: &Plan, select: &Select, used: &Coverage) -> Option<Vec<Vec<Datum>>> {
        let small_memory = self.dice.maybe(12, || self.dice.pick(&[2000, 20_000, 200_000]));
        used.note_if(small_memory.is_some(), Feature::SmallMemory);
        let usual = AnswerBudget::default();
        let budget = AnswerBudget { memory_bytes: small_memory.unwrap_or(usual.memory_bytes), ..usual };
        self.story.doing += &format!(", within {budget:?}");
        let (mut answer, mut rows) = (Answer::new(plan.clone(), budget), Vec::new());
        let (is_stingy, mut blocks_left) = (self.dice.percent(65), self.dice.pick(&[0, 0, 1, 3]));
        for page in 0.. {
            let Some(query) = answer.next_query() else { break };
            assert!(page < PAGES_MAX, "the answer makes no progress: {query:?}");
            if page > 0 && blocks_left > 0 && self.dice.percent(50) {
                self.commit_a_block();
                blocks_left -= 1;
                used.note(Feature::WritesBetweenPages);
            }
            self.test_chain.budget = if is_stingy { self.small_budget() } else { Budget::DEFAULT };
            match answer.accept(self.page(query)) {
                Err(AnswerError::TooLarge(_)) if small_memory.is_some() && !select.streams => return None,
                accepted => accepted.expect("the answer is within the phone's budget"),
            }
            rows.extend(answer.take_rows());
            used.note_if(page > 0, Feature::SeveralPages);
            used.count(Feature::Pages, 1);
        }
        assert_eq!(answer.as_of(), Some(Height(select.height as u64)));
        Some(rows)
    }

    /// Each page gets its own, as if from another server. Some allow nothing, and the server must still get somewhere.
    fn small_budget(&self) -> Budget {
        let rows = self.tables.iter().map(|table| table.known.len()).max().unwrap_or(0);
        let up_to = |most: usize| self.dice.below(most / self.dice.pick(&[1, 1, 4, 100]) + 1);
        match self.dice.below(100) {
            0..60 => Budget { nodes: up_to(rows + 30), ..Budget::DEFAULT },
            60..98 => Budget { bytes: up_to(40 * rows + 2000), ..Budget::DEFAULT },
            _ => Budget::DEFAULT,
        }
    }

    fn over_the_wire(&self, query: &Query) -> Query {
        let (floor, catalogue) = (Height(0), self.test_chain.catalogue().hash());
        Request::decode(&Request::new(floor, catalogue, query.clone()).encode()).expect("servers read it").query
    }

    /// Among ties SQL allows many pages, but Troth promises one, however servers cut their pieces.
    fn assert_servers_cannot_choose(&mut self, rows: &[Vec<Datum>], plan: Plan, height: Height) {
        self.test_chain.budget = Budget::DEFAULT;
        let mut again = Answer::new(plan, AnswerBudget::default()).pinned_at(height);
        while let Some(query) = again.next_query() {
            again.accept(self.test_chain.ask(query)).expect("the answer is within the phone's budget");
        }
        assert!(again.take_rows() == rows, "the page depends on how it was cut into pieces");
    }
}

impl Drop for Story {
    fn drop(&mut self) {
        if std::thread::panicking() {
            eprintln!("{}\n{}\n", self.schema, self.doing);
        }
    }
}
