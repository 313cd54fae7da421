//! Random transactions and queries that no SQL would make: wrong types, unknown columns, extreme values, long texts.
//!
//! Nothing may panic or report damage. A leader and a voter that run differently must agree on every state root and on
//! all work. Every constraint must hold of the rows, and a state that is rebuilt from them, as by state sync, must have
//! the same root and execute the next blocks alike.
//!
//! `TROTH_SEEDS=100..5000 cargo test -p troth-database --test hand_made` runs other seeds, for a longer search.

mod combs;
mod generator;
mod network;
mod queries;
mod rows;
mod transactions;
mod validator;
#[path = "../common/versions.rs"]
mod versions;

use generator::Generator;
use network::Network;
use std::{collections::BTreeMap, env, ops::Range};
use troth_database::{Budget, ProveError};

/// `rows::check_constraints` and `transactions` know these tables and columns by their numbers.
const SCHEMA: &str = "
    CREATE TABLE parents (
        id BIGINT PRIMARY KEY, owner BIGINT NOT NULL, name TEXT UNIQUE, n BIGINT CHECK (n * n / (n - 3) <> 16),
        OWNED BY (owner));
    CREATE TABLE children (
        name TEXT, id BIGINT, owner BIGINT NOT NULL, parent BIGINT, n BIGINT, at TIMESTAMPTZ, data BYTEA,
        PRIMARY KEY (name, id), OWNED BY (owner), FOREIGN KEY (parent, owner) REFERENCES parents (id, owner));
    CREATE INDEX ON children (parent, month(at), interleave(magnitude(n), at)) INCLUDE (data);
    CREATE INDEX ON children (data);
    ALTER TABLE children ADD CONSTRAINT solvent FOR EACH (parent) CHECK (sum(n) >= 0);
    CREATE TABLE tree (id BYTEA PRIMARY KEY, parent BYTEA REFERENCES tree (id));";

const BLOCKS: u64 = 40;
const BLOCKS_BETWEEN_SYNCS: u64 = 20;
const QUERIES_PER_BLOCK: usize = 60;

/// What the runs must have met, or they would pass by testing nothing.
const MUST_SEE: [&str; 16] = [
    "committed",
    "conflict",
    "check_violation",
    "undefined_constraint",
    "undefined_condition",
    "not_owner",
    "unique_violation",
    "missing_parent",
    "still_referenced",
    "group_violation",
    "guard_failed",
    "wrong_type",
    "nul_in_text",
    "left out",
    "query proven",
    "query refused",
];

#[test]
fn validators_agree_and_constraints_hold_whatever_members_send() {
    let mut seen = BTreeMap::<String, usize>::new();
    for seed in seeds() {
        println!("seed {seed}");
        run(seed, &mut |what| *seen.entry(what.into()).or_default() += 1);
    }
    println!("{seen:#?}");
    for what in MUST_SEE {
        assert!(seen.contains_key(what), "no seed met {what:?}");
    }
}

fn seeds() -> Range<u64> {
    let text = env::var("TROTH_SEEDS").unwrap_or("0..12".into());
    let (first, end) = text.split_once("..").expect("TROTH_SEEDS is FIRST..END");
    first.parse().unwrap()..end.parse().unwrap()
}

fn run(seed: u64, count: &mut impl FnMut(&str)) {
    let mut network = Network::new(SCHEMA);
    let mut generator = Generator::new(seed, network.leader.state.catalogue().clone());
    for height in 1..=BLOCKS {
        generator.height = height;
        let candidates = generator.many(150, |generator| generator.transaction(network.header.network));
        let left_out = network.commit(&candidates, &generator.allowance());
        (0..left_out).for_each(|_| count("left out"));

        for n in 0..QUERIES_PER_BLOCK {
            let state = if n % 4 == 0 { &network.voter.state } else { &network.leader.state };
            let budget = Budget { nodes: 1 << (2 + generator.below(14)), bytes: 1 << (8 + generator.below(14)) };
            count(match state.prove_query(budget, &generator.query(), &network.reply_head(), &mut Vec::new()) {
                Err(ProveError::Store(damage)) => panic!("an intact store is reported damaged: {damage}"),
                Err(_) => "query refused",
                Ok(()) => "query proven",
            });
        }
        if height % BLOCKS_BETWEEN_SYNCS == 0 {
            rows::check_constraints(&network);
            network.sync_voter();
        }
    }
    for receipt in rows::receipts(&network) {
        count(receipt.ending.reason().map_or("committed", |reason| reason.code()));
    }
}
