//! Awaiting a JavaScript promise.
//!
//! A query awaits a dozen. For each, `JsFuture` would make two closures that the garbage collector has to watch, and would
//! wake its task even after it was dropped. Here every promise reports to the same function, with its number bound to it.

use js_sys::Promise;
use std::{
    cell::{Cell, RefCell},
    pin::Pin,
    task::{Context, Poll, Waker},
};
use wasm_bindgen::prelude::*;

#[wasm_bindgen]
extern "C" {
    type Callback;
    #[wasm_bindgen(method)]
    fn bind(this: &Callback, receiver: u32, number: f64, is_fulfilled: bool) -> Callback;

    type Thenable;
    #[wasm_bindgen(method)]
    fn then(this: &Thenable, on_fulfilled: Callback, on_rejected: Callback);
}

/// Gives what a promise is fulfilled or rejected with.
pub struct Settled {
    number: f64,
}

struct Awaited {
    number: f64,
    outcome: Option<Result<JsValue, JsValue>>,
    waker: Option<Waker>,
}

thread_local! {
    static LAST_NUMBER: Cell<f64> = const { Cell::new(0.0) };
    /// One for each [`Settled`] that exists, in the order of their numbers.
    static AWAITED: RefCell<Vec<Awaited>> = const { RefCell::new(Vec::new()) };
    static SETTLE: Closure<dyn Fn(f64, bool, JsValue)> = Closure::new(settle);
}

impl Settled {
    pub fn new(promise: Promise) -> Self {
        let number = LAST_NUMBER.get() + 1.0;
        LAST_NUMBER.set(number);
        AWAITED.with_borrow_mut(|all| all.push(Awaited { number, outcome: None, waker: None }));
        SETTLE.with(|settle| {
            let settle: &Callback = settle.as_ref().unchecked_ref();
            promise.unchecked_ref::<Thenable>().then(settle.bind(0, number, true), settle.bind(0, number, false));
        });
        Self { number }
    }
}

impl Future for Settled {
    type Output = Result<JsValue, JsValue>;

    fn poll(self: Pin<&mut Self>, context: &mut Context) -> Poll<Self::Output> {
        AWAITED.with_borrow_mut(|all| {
            let Some(awaited) = place(all, self.number).map(|place| &mut all[place]) else { return Poll::Pending };
            awaited.waker = Some(context.waker().clone());
            awaited.outcome.take().map_or(Poll::Pending, Poll::Ready)
        })
    }
}

impl Drop for Settled {
    fn drop(&mut self) {
        // Dropping a waker may drop its task and so another of these. The list must be free by then.
        drop(AWAITED.with_borrow_mut(|all| place(all, self.number).map(|place| all.remove(place))));
    }
}

fn settle(number: f64, is_fulfilled: bool, value: JsValue) {
    let waker = AWAITED.with_borrow_mut(|all| {
        let awaited = place(all, number).map(|place| &mut all[place])?;
        awaited.outcome = Some(if is_fulfilled { Ok(value) } else { Err(value) });
        awaited.waker.take()
    });
    waker.into_iter().for_each(Waker::wake);
}

fn place(all: &[Awaited], number: f64) -> Option<usize> {
    all.binary_search_by(|awaited| awaited.number.total_cmp(&number)).ok()
}
