//! Answers a compound query. Its [`Evaluation`] asks for one plain plan after another, and the [`Answer`] reads each in turn,
//! as it would read a whole query. All are read at the height of the first, and the evaluation sees nothing but their rows.
//! For the sake of a materialized view, the answer may forget them all and [begin again](present).

mod present;

use std::{iter, sync::Arc};

use troth_model::{Catalogue, Condition, Datum, Height, Moment, Query, Range, Scan, Statement, Timestamp, wire};
use troth_sql::{Compound, Evaluation, EvaluationError, Operand, Plan, Step};

use super::{Answer, AnswerBudget, AnswerError, Explanation, budget, output};
use crate::Piece;

/// Conditions travel in the transaction. If one is longer than this, its whole table counts as read.
const RANGE_BYTES_MAX: usize = 64 << 10;
/// Only a recursion can come near this. Each plan takes a round trip.
const PLANS_MAX: usize = 2000;

#[derive(Clone, Debug)]
pub struct Steps {
    /// The whole query.
    pub query: Arc<Plan>,
    compound: Arc<Compound>,
    phase: Phase,
    evaluation: Evaluation,
    plans: usize,
    /// The height of the answer.
    pub as_of: Option<Height>,
    /// Present in a transaction.
    pub writes: Option<Arc<[Statement]>>,
    /// What the plans that are finished depended on.
    pub ranges: Vec<Range>,
    pub shows_own_writes: bool,
    /// The answer's rows, unless they are those of the last plan. For EXPLAIN, those of the plans that are finished.
    pub rows: Vec<Vec<Datum>>,
    pub carried: present::Carried,
}

/// What the plan that is being read is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Phase {
    /// It has no rows, and is asked to learn the height.
    Height,
    /// It finds the date of that height, for `now()`.
    Date,
    /// It has no rows, and is asked so that the last reply is as of the answer's height.
    Return,
    Input,
    /// Its rows are the answer.
    Last,
    /// No plan is being read, since the evaluation has paused.
    Paused,
    /// The evaluation has given the answer.
    Done,
}

impl Steps {
    /// Whether the plan that is being read is one of the query's own.
    pub fn reads_a_table(&self) -> bool {
        matches!(self.phase, Phase::Input | Phase::Last)
    }

    #[inline(never)]
    pub fn follow_labels(&mut self, catalogue: &Catalogue) {
        let headings = &mut Arc::make_mut(&mut self.query).headings;
        headings.iter_mut().for_each(|heading| heading.kind.follow_labels(catalogue.tables()));
    }

    pub fn is_paused(&self) -> bool {
        self.phase == Phase::Paused
    }

    pub fn bytes(&self) -> usize {
        self.evaluation.bytes() + self.carried.bytes()
    }

    pub fn final_bytes(&self) -> usize {
        output::bytes_of_rows(&self.rows)
    }
}

impl Answer {
    #[inline(never)]
    pub(super) fn of_compound(query: Plan, compound: Arc<Compound>, budget: AnswerBudget) -> Answer {
        let fresh = Evaluation::new(compound.clone(), Timestamp::default());
        let mut evaluation = fresh.clone();
        // Even a query of no table takes one reply, so that it is answered at a proven height.
        let (phase, plan) = match (!compound.uses_now && !query.sources.is_empty())
            .then(|| iter::repeat_with(|| evaluation.resume(&query.headings, budget.memory_bytes)))
            .and_then(|mut steps| steps.find(|step| !matches!(step, Ok(Step::Paused))))
        {
            Some(Ok(Step::Read(plan))) => (Phase::Input, *plan),
            Some(Ok(Step::Stream(plan))) => (Phase::Last, *plan),
            _ => {
                evaluation = fresh;
                (Phase::Height, compound.date_lookup(None))
            }
        };
        let first = Answer::new(Plan { as_of: query.as_of, ..plan }, budget);
        let (as_of, writes, ranges, rows, carried) = Default::default();
        let steps = Steps {
            query: query.into(),
            compound,
            phase,
            evaluation,
            plans: 0,
            as_of,
            writes,
            ranges,
            shows_own_writes: false,
            rows,
            carried,
        };
        Answer { steps: Some(steps.into()), ..first }
    }

    /// Takes each reply, which was proven under a header of this height and date.
    #[inline(never)]
    pub(super) fn advance_steps(
        &mut self,
        asked: &Query,
        mut pieces: Vec<Piece>,
        header: (Height, Timestamp),
    ) -> Result<(), AnswerError> {
        let Some(steps) = &mut self.steps else { return Ok(()) };
        if let Some(height) = steps.carried.height_to_return_to() {
            let spent_bytes = self.fruitless_bytes + budget::charge(&pieces);
            self.return_to(height, spent_bytes);
            return self.budget.allow_proof(spent_bytes);
        }
        steps.carried.take_pieces(&asked.scans[0], &mut pieces, &steps.compound.catalogue);
        // An index has had its chance, and needs several pages.
        let is_costly = pieces[0].end.is_some() && self.as_of != Some(header.0) && self.waiting.is_empty();
        if is_costly && steps.carried.may_carry(&asked.scans[0], &steps.compound.catalogue) {
            let spent_bytes = self.fruitless_bytes + budget::charge(&pieces);
            if let Some(again) = self.begun_again(&asked.scans[0], spent_bytes) {
                *self = again;
                return self.budget.allow_proof(spent_bytes);
            }
        }
        self.advance(asked, pieces)?;
        self.step(header)
    }

    /// Once a plan is complete, it starts the next. It goes on for as long as the first reply has carried their pieces.
    #[inline(never)]
    pub(super) fn step(&mut self, header: (Height, Timestamp)) -> Result<(), AnswerError> {
        while let Some(mut steps) = self.steps.take() {
            let started = self.next_plan(&mut steps, header).and_then(|plan| match plan {
                Some(plan) => self.start(plan, &steps).map(|()| steps.reads_a_table()),
                None => Ok(false),
            });
            let steps = self.steps.insert(steps);
            let Some(asked) = started?.then(|| self.query.clone()).flatten() else { break };
            let (scan, catalogue) = (&asked.scans[0], &steps.compound.catalogue);
            if let Some(piece) = steps.carried.piece_for(scan).cloned() {
                self.as_of = steps.as_of;
                self.advance(&asked, vec![piece])?;
                continue;
            }
            if steps.carried.is_worth_carrying(scan, self.fruitless_bytes, catalogue)
                && let Some(again) = self.begun_again(scan, self.fruitless_bytes)
            {
                *self = again;
            }
            break;
        }
        Ok(())
    }

    /// The same query from its start, with a first reply that will prove `scan` too. It is `None` if the height is not free.
    /// A scan that a view can stand for gives only totals, so no row has been handed over before it is complete.
    fn begun_again(&self, scan: &Scan, spent_bytes: u64) -> Option<Answer> {
        let steps = self.steps.as_ref().filter(|steps| steps.query.as_of == Moment::Now && steps.writes.is_none())?;
        let mut again = self.afresh(steps, spent_bytes);
        again.steps.as_mut()?.carried = steps.carried.with(scan, again.query.as_mut()?, steps.as_of?, spent_bytes)?;
        Some(again)
    }

    /// Reads the whole query at a `height` that it has left.
    fn return_to(&mut self, height: Height, spent_bytes: u64) {
        let Some(steps) = &self.steps else { return };
        *self = self.afresh(steps, spent_bytes).pinned_at(height);
        self.steps.iter_mut().for_each(|steps| steps.as_of = Some(height));
    }

    fn afresh(&self, steps: &Steps, spent_bytes: u64) -> Answer {
        let again = Answer::of_compound((*steps.query).clone(), steps.compound.clone(), self.budget);
        let explanation = self.explanation.as_ref().map(|_| Explanation::new(&again.plan, &steps.compound.catalogue));
        Answer { explanation, fruitless_bytes: spent_bytes, ..again }
    }

    fn next_plan(
        &mut self,
        steps: &mut Steps,
        (newest, date): (Height, Timestamp),
    ) -> Result<Option<Plan>, AnswerError> {
        let memory_bytes = self.budget.for_compound().memory_bytes;
        let height = *steps.as_of.get_or_insert(self.as_of.expect("a reply has been accepted"));
        let rows = self.output.take_operands();
        match (steps.phase, rows.first().map(|row| &row[..])) {
            (Phase::Date, Some([Operand::Int(date)])) => {
                steps.evaluation = Evaluation::new(steps.compound.clone(), Timestamp(*date as u64));
            }
            (Phase::Height, _) => steps.evaluation = Evaluation::new(steps.compound.clone(), date),
            _ => steps.evaluation.receive(rows),
        }
        if self.query.is_some() {
            return self.budget.for_compound().allow_memory(steps.bytes() + self.held_bytes()).map(|()| None);
        }

        if steps.reads_a_table() {
            self.note_finished(steps);
        }
        if steps.phase == Phase::Last || self.explanation.as_ref().is_some_and(Explanation::is_cut_short) {
            return Ok(None);
        }
        let (phase, plan, moment) = match steps.phase {
            Phase::Height if steps.compound.uses_now && newest != height => {
                (Phase::Date, steps.compound.date_lookup(Some(height)), Height(height.0 + 1))
            }
            Phase::Date => (Phase::Return, steps.compound.date_lookup(None), height),
            _ => match steps.evaluation.resume(&steps.query.headings, memory_bytes) {
                Ok(Step::Read(plan)) => (Phase::Input, *plan, height),
                Ok(Step::Stream(plan)) => (Phase::Last, *plan, height),
                Ok(Step::Paused) => {
                    steps.phase = Phase::Paused;
                    return Ok(None);
                }
                Ok(Step::Done(rows)) => {
                    steps.phase = Phase::Done;
                    steps.rows.extend(rows.into_iter().filter(|_| self.explanation.is_none()));
                    return Ok(None);
                }
                Err(EvaluationError::TooLarge) => return Err(AnswerError::TooLargeToCompute(memory_bytes)),
                Err(EvaluationError::Value(error)) => return Err(error.into()),
            },
        };
        (steps.phase, steps.plans) = (phase, steps.plans + 1);
        if steps.plans > PLANS_MAX {
            return Err(AnswerError::Invalid(
                troth_sql::ErrorKind::TooComplex,
                "the query needs over 2,000 round trips",
            ));
        }
        self.budget.allow_proof(self.fruitless_bytes)?;
        Ok(Some(Plan { as_of: Moment::Height(moment), ..plan }))
    }

    fn note_finished(&mut self, steps: &mut Steps) {
        for mut range in self.reads().into_iter().flat_map(|reads| reads.ranges) {
            if wire::encode(&range).len() > RANGE_BYTES_MAX {
                range = Range { table: range.table, condition: Condition::TRUE, last: None };
            }
            steps.ranges.extend((!steps.ranges.contains(&range)).then_some(range));
        }
        steps.shows_own_writes |= self.shows_own_writes();
        if self.explanation.is_some() {
            steps.rows.append(&mut self.take_rows());
        }
    }

    fn start(&mut self, plan: Plan, steps: &Steps) -> Result<(), AnswerError> {
        let catalogue = &steps.compound.catalogue;
        let explanation = self.explanation.as_ref().map(|_| Explanation::new(&plan, catalogue));
        let mut next = Answer { explanation, fruitless_bytes: self.fruitless_bytes, ..Answer::new(plan, self.budget) };
        if let Some(writes) = steps.writes.as_ref().filter(|_| steps.reads_a_table()) {
            next.follow_writes(writes, catalogue)?;
        }
        *self = Answer { erasures: std::mem::take(&mut self.erasures), ..next };
        Ok(())
    }
}
