//! What the evaluator calls back into while it runs one query, and the count of that query's work.

use super::{VALUE_STEPS_MAX, objects::Objects, value::Value};
use crate::{
    problem::{Checked, Problem},
    settings::Settings,
    sqlstate,
};
use std::sync::{
    Arc, Mutex,
    atomic::{AtomicUsize, Ordering::Relaxed},
};
use troth_model::Catalogue;
use troth_sql::{ErrorKind, EvaluationError, Formula, Operand, ValueError, host::HostFunction};

/// What the evaluator is told of any problem. The problem itself is kept here.
const FAILED: ValueError = ValueError::Invalid(ErrorKind::Unsupported, "a function of the proxy has failed");

self_cell::self_cell!(
    struct Known {
        owner: Catalogue,
        #[covariant]
        dependent: Objects,
    }
);

pub struct Runtime {
    known: Known,
    pub settings: Settings<()>,
    pub now: Option<troth_model::Timestamp>,
    pub steps_max: usize,
    steps: AtomicUsize,
    last_problem: Mutex<Option<Problem>>,
}

pub fn too_much_work() -> Problem {
    Problem::new("54000", "this query is too much work for the proxy")
}

impl Runtime {
    pub fn new(
        catalogue: &Catalogue,
        settings: &Settings,
        now: Option<troth_model::Timestamp>,
        steps_max: usize,
    ) -> Self {
        let known = Known::new(catalogue.clone(), |catalogue| Objects::new(catalogue));
        Self { known, settings: settings.snapshot(), now, steps_max, steps: 0.into(), last_problem: None.into() }
    }

    pub fn objects(&self) -> &Objects<'_> {
        self.known.borrow_dependent()
    }

    pub fn charge(&self, steps: usize) -> Checked<()> {
        let total = self.steps.load(Relaxed).saturating_add(steps);
        self.steps.store(total, Relaxed);
        if total > self.steps_max { Err(too_much_work()) } else { Ok(()) }
    }

    pub fn problem(&self, error: EvaluationError) -> Problem {
        match error {
            EvaluationError::Value(FAILED) if let Ok(Some(problem)) = self.last_problem.lock().as_deref() => {
                problem.clone()
            }
            EvaluationError::Value(error) => problem_of(error),
            EvaluationError::TooLarge => too_much_work(),
        }
    }

    /// A call of `body`. Its `name` must say all that it does, since calls of one name count as equal.
    pub fn call(
        self: &Arc<Self>,
        name: impl Into<String>,
        arguments: Vec<Formula>,
        body: impl Fn(&Self, &[Value]) -> Checked<Value> + Send + Sync + 'static,
    ) -> Formula {
        let function = self.function(name, move |runtime, operands| {
            let value = body(runtime, &runtime.values(operands)?)?;
            let size = value.size();
            runtime.charge(if size > VALUE_STEPS_MAX { usize::MAX } else { size }).map(|()| vec![value.operand()])
        });
        function.of(arguments)
    }

    /// It fails if a row comes to it.
    pub fn refusal(self: &Arc<Self>, problem: Problem) -> Formula {
        HostFunction { is_late: true, ..self.function("refusal", move |_, _| Err(problem.clone())) }.of(Vec::new())
    }

    pub fn function(
        self: &Arc<Self>,
        name: impl Into<String>,
        body: impl Fn(&Self, &[Operand]) -> Checked<Vec<Operand>> + Send + Sync + 'static,
    ) -> HostFunction {
        let runtime = self.clone();
        let body = move |operands: &[Operand]| {
            body(&runtime, operands).map_err(|problem| {
                *runtime.last_problem.lock().expect("one thread runs the query") = Some(problem);
                FAILED
            })
        };
        HostFunction { name: name.into(), is_late: false, body: Box::new(body) }
    }

    pub fn values(&self, operands: &[Operand]) -> Checked<Vec<Value>> {
        self.charge(Operand::bytes_of(operands) / 256).map(|()| operands.iter().map(Value::of_operand).collect())
    }
}

pub fn problem_of(error: ValueError) -> Problem {
    match error {
        ValueError::Invalid(ErrorKind::TooComplex, _) => too_much_work(),
        ValueError::Invalid(kind, message) => Problem::new(sqlstate::of_error(kind), message),
        ValueError::Undefined(undefined) => Problem::new(sqlstate::of_arithmetic(undefined), undefined),
    }
}
