//! Acts out a story of several clients, with real sessions, blocks and proofs.
//!
//! A line is `WHO: SQL => WHAT MUST COME OF IT`: some rows, `nothing`, `committed`, `aborted by WHO`, `left out`, or
//! `rejected: ` and some words of the reason. Every story is told twice: with a block for each transaction, and with as
//! many in one block as it allows.

use std::collections::BTreeMap;
use troth_client::Session;
use troth_model::{Datum, Ending, Hash, SecretKey, SignedTransaction, TransactionId};
use troth_testkit::{Ran, TestChain};

/// They sign as member 1, except `rival`, who is member 2. `$ana` in SQL stands for Ana's public key,
/// and `$ana_for_2` for her proof of possession for member 2.
const KEYS: [(&str, u8); 4] = [("rival", 2), ("ana", 101), ("ben", 102), ("own", 1)];

pub fn tell(schema: &str, story: &str) {
    for shares_blocks in [false, true] {
        let (test_chain, clients, waiting, senders) =
            (TestChain::new(schema), BTreeMap::new(), Vec::new(), BTreeMap::new());
        let mut stage = Stage { test_chain, shares_blocks, clients, waiting, senders };
        story
            .lines()
            .map(str::trim)
            .filter(|line| !line.is_empty() && !line.starts_with("--"))
            .for_each(|line| stage.act(line));
        stage.make_block();
    }
}

struct Stage<'a> {
    test_chain: TestChain,
    shares_blocks: bool,
    clients: BTreeMap<&'a str, Client>,
    /// Sent, and not yet in a block.
    waiting: Vec<(Line<'a>, SignedTransaction)>,
    senders: BTreeMap<TransactionId, &'a str>,
}

struct Client {
    session: Session,
    has_read: bool,
}

#[derive(Clone, Copy, Debug)]
struct Line<'a> {
    who: &'a str,
    sql: &'a str,
    expected: &'a str,
}

impl<'a> Stage<'a> {
    fn act(&mut self, text: &'a str) {
        let (who, rest) = text.split_once(": ").expect("a line starts with who acts");
        let (sql, expected) = rest.split_once("=>").unwrap_or((rest, ""));
        let (before, last) = sql.rsplit_once(';').unwrap_or(("", sql));
        before.split_terminator(';').for_each(|sql| self.run(Line { who, sql: sql.trim(), expected: "" }));
        self.run(Line { who, sql: last.trim(), expected: expected.trim() });
    }

    fn run(&mut self, line: Line<'a>) {
        // The stories are about validators, so a client sends even what it could know to be wrong.
        let newcomer = || Client { session: Session::without_checks(), has_read: false };
        let mut client = self.clients.remove(line.who).unwrap_or_else(newcomer);
        // A first read fixes a height, and the story means one after all that has been sent.
        if line.sql.starts_with("SELECT") && !client.has_read {
            self.make_block();
        }
        let with_key = |mut sql: String, (name, _): (&str, u8)| {
            for (suffix, network, member) in [
                ("1", self.test_chain.network.id, 1),
                ("2", self.test_chain.network.id, 2),
                ("another_network", Hash([1; 32]), 1),
            ] {
                let placeholder = format!("${name}_for_{suffix}");
                if sql.contains(&placeholder) {
                    sql = sql.replace(&placeholder, &format!("'{}'", key(name).prove_possession(network, member)));
                }
            }
            sql.replace(&format!("${name}"), &format!("'{}'", key(name).public()))
        };
        let sql = KEYS.into_iter().fold(line.sql.into(), with_key);
        match self.test_chain.run(&mut client.session, &sql).unwrap_or_else(|error| panic!("{line:?}: {error}")) {
            Ran::Nothing => self.check(line, ""),
            Ran::Rows { rows, .. } => {
                self.check(line, &show(&rows));
                client.has_read = true;
            }
            Ran::Commit(intent) => {
                let signed = self.test_chain.sign(&key(line.who), intent);
                self.senders.insert(signed.id(), line.who);
                self.waiting.push((line, signed));
            }
        }
        client.has_read &= client.session.is_in_transaction();
        self.clients.insert(line.who, client);
        if !self.shares_blocks {
            self.make_block();
        }
    }

    fn make_block(&mut self) {
        let (lines, block): (Vec<_>, Vec<_>) = self.waiting.drain(..).unzip();
        self.test_chain.commit(&block);
        for (line, signed) in lines.into_iter().zip(block) {
            let ending = match self.test_chain.receipt(signed.id()).map(|receipt| receipt.ending) {
                None => "left out".into(),
                Some(Ending::Committed) => "committed".into(),
                Some(Ending::Aborted(reason)) => {
                    let winner = self.senders.iter().find(|(id, _)| reason.to_string().contains(&id.to_string()));
                    format!("aborted by {}", winner.map_or("the network", |(_, who)| who))
                }
                Some(Ending::Rejected(reason)) => match line.expected.strip_prefix("rejected: ") {
                    Some(words) if reason.to_string().contains(words) => line.expected.into(),
                    _ => format!("rejected: {reason}"),
                },
            };
            self.check(line, &ending);
        }
    }

    fn check(&self, line: Line, found: &str) {
        assert_eq!(found, line.expected, "{}: {} (sharing blocks: {})", line.who, line.sql, self.shares_blocks);
    }
}

fn key(who: &str) -> SecretKey {
    TestChain::key(KEYS.into_iter().find(|(name, _)| *name == who).map_or(1, |(_, seed)| seed))
}

fn show(rows: &[Vec<Datum>]) -> String {
    let one = |row: &Vec<Datum>| format!("({})", Vec::from_iter(row.iter().map(Datum::to_string)).join(", "));
    if rows.is_empty() { "nothing".into() } else { Vec::from_iter(rows.iter().map(one)).join(" ") }
}
