//! Lies that a phone must refuse. [`Insider::check`] also fails a test if one is believed.

mod costly;
mod every;
mod evidence;
mod exact;
mod named;
mod narrow;
mod partial;
mod percentiles;
mod plain;
mod split;
mod timely;
mod typed;
mod unready;
mod views;

use std::{iter::repeat_n, sync::LazyLock};
use troth_model::{Cell, ColumnId, Query};
use troth_testkit::{
    TestChain,
    forgery::{Forgery, Insider, Node, specimen},
};
use troth_verify::Rejection;

static TEST_CHAIN: LazyLock<TestChain> = LazyLock::new(specimen::database);
static INSIDER: LazyLock<Insider> = LazyLock::new(|| Insider::new(&TEST_CHAIN));

const ID: ColumnId = ColumnId(2);
const AMOUNT: ColumnId = ColumnId(4);

/// The query for `sql`, and its honest reply.
fn asked(sql: &str) -> (Query, Forgery<'static>) {
    let query = specimen::query(&TEST_CHAIN, sql);
    let honest = INSIDER.honest(&query);
    INSIDER.check(&query, &honest.encode()).expect("the truth is believed");
    (query, honest)
}

#[track_caller]
fn refusal(query: &Query, forgery: &Forgery) -> Rejection {
    INSIDER.check(query, &forgery.encode()).expect_err("the forgery was accepted")
}

/// Why the reply to `sql` is refused once it has been edited.
#[track_caller]
fn refusal_of(sql: &str, edit: impl FnOnce(&mut Forgery<'static>)) -> Rejection {
    let (query, mut forgery) = asked(sql);
    edit(&mut forgery);
    refusal(&query, &forgery)
}

/// `leaves` under branches that each have one of them on the right, so that the first lies at the bottom.
fn chain(leaves: Vec<Node>) -> Vec<Node> {
    repeat_n(Node::Branch, leaves.len() - 1).chain(leaves).collect()
}

/// Where the first trie shows the row with this id.
fn place_of(forgery: &mut Forgery, id: i64) -> usize {
    forgery.trie().find(|row| row[ID.index()] == Cell::Int(id)).expect("the row is shown")
}
