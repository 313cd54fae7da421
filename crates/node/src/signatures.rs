//! Checking many transactions' signatures at once.
//!
//! A transaction counts as good only if its statements also decode. That is checked second, so a forger cannot make a
//! server decode anything.

use parking_lot::{Mutex, MutexGuard};
use rand::{CryptoRng, SeedableRng, rngs::StdRng};
use rayon::prelude::*;
use std::collections::BTreeSet;
use troth_model::{Governance, Malformed, Rules, SignedTransaction, Statement, Vote};

use crate::mempool::Mempool;

/// Larger batches save little more, and one forgery in a batch means checking all of it singly.
const BATCH_LEN_MAX: usize = 512;
/// Up to so many batches of gossip are checked on the caller's thread. The usual gossip then neither queues behind a
/// block's execution in the thread pool, nor takes every core from the queries.
const SERIAL_BATCHES_MAX: usize = 2;
/// Decoding so much of a block takes less CPU than waking the pool's threads.
const SERIAL_BYTES_MAX: usize = 128 << 10;

/// A transaction whose signature has been found good. Its statements may still be malformed.
pub struct WellSigned(SignedTransaction);

impl WellSigned {
    /// Checks the signatures as one batch on this thread. It returns all the transactions, or none if any is forged.
    pub fn all(transactions: Vec<SignedTransaction>, random: &mut impl CryptoRng) -> Vec<Self> {
        let are_signed = !transactions.is_empty() && SignedTransaction::all_signed(&transactions, random);
        transactions.into_iter().filter(|_| are_signed).map(Self).collect()
    }

    pub fn is(&self, transaction: &SignedTransaction) -> bool {
        self.0 == *transaction
    }
}

/// Whether each transaction's signature is good. None is checked that a block has had checked already.
pub fn check_new(transactions: &[&SignedTransaction], mempool: &Mempool, random: &mut impl CryptoRng) -> Vec<bool> {
    let mut verdicts = Vec::from_iter(transactions.iter().map(|one| mempool.is_vouched(one)));
    let new = Vec::from_iter(transactions.iter().zip(&verdicts).filter(|&(_, &known)| !known).map(|(&one, _)| one));
    let unknown = verdicts.iter_mut().filter(|known| !**known);
    unknown.zip(check_each(&new, random)).for_each(|(verdict, is_good)| *verdict = is_good);
    verdicts
}

/// Whether every transaction is good. It stops at the first batch with a forgery, so forgeries cost no more than good ones.
pub fn all_good(transactions: &[SignedTransaction], random: &mut impl CryptoRng) -> bool {
    let batches = into_batches(transactions, random);
    let are_signed = |(batch, random): (&[_], _)| SignedTransaction::all_signed(batch, random);
    let decodes = |transaction| check_well_formed(transaction).is_ok();
    if batches.len() <= 1 && transactions.iter().map(|one| one.bytes().len()).sum::<usize>() <= SERIAL_BYTES_MAX {
        batches.into_iter().all(are_signed) && transactions.iter().all(decodes)
    } else {
        batches.into_par_iter().all(are_signed) && transactions.par_iter().with_min_len(16).all(decodes)
    }
}

pub fn check_well_formed(transaction: &SignedTransaction) -> Result<(), Malformed> {
    let _turn = turn_to_decode(transaction);
    transaction.check_well_formed()
}

/// Whether a good transaction may enter a mempool under `rules`. That is stricter than what makes a block valid, since
/// validators of earlier releases must judge blocks alike.
pub fn check_allowed_by(rules: &Rules, transaction: &SignedTransaction) -> Result<(), Malformed> {
    check_valid_under(rules, transaction)?;
    if rules.has_revocable_votes && !rules.approvals_undo_revocations && approves_after_revoking(transaction) {
        return Err(Malformed(
            "transaction: before version 5 of the rules, APPROVE cannot follow REVOKE APPROVAL in one",
        ));
    }
    Ok(())
}

/// Rules 3 and 4 would store two versions under one key, which no copy of the state can reproduce.
fn approves_after_revoking(transaction: &SignedTransaction) -> bool {
    let (_turn, mut revoked) = (turn_to_decode(transaction), BTreeSet::new());
    transaction.transaction().statements.iter().any(|statement| match statement {
        Statement::Govern(Governance::RevokeVote(Vote::Approval { proposal })) => {
            revoked.insert(*proposal);
            false
        }
        Statement::Govern(Governance::Approve { proposal, relayed }) => {
            relayed.is_empty() && revoked.contains(proposal)
        }
        _ => false,
    })
}

/// Whether `rules` allow all the statements of a good transaction.
pub fn check_valid_under(rules: &Rules, transaction: &SignedTransaction) -> Result<(), Malformed> {
    let _turn = (!rules.allows_every_statement()).then(|| turn_to_decode(transaction));
    transaction.check_allowed_by(rules)
}

/// A decoded transaction can be 72 times larger than its bytes, so only one thread at a time decodes a large one.
fn turn_to_decode(transaction: &SignedTransaction) -> Option<MutexGuard<'static, ()>> {
    const SMALL_BYTES_MAX: usize = 32 << 10;
    static TURN: Mutex<()> = Mutex::new(());
    (transaction.bytes().len() > SMALL_BYTES_MAX).then(|| TURN.lock())
}

fn check_each(transactions: &[&SignedTransaction], random: &mut impl CryptoRng) -> Vec<bool> {
    let batches = into_batches(transactions, random);
    let check = |(batch, random): (&[&SignedTransaction], StdRng)| {
        let all_good = batch.len() > 1 && SignedTransaction::all_signed(batch.iter().copied(), random);
        let is_good = |one: &&SignedTransaction| (all_good || one.is_signed()) && check_well_formed(one).is_ok();
        batch.iter().map(is_good).collect::<Vec<_>>()
    };
    if batches.len() <= SERIAL_BATCHES_MAX {
        batches.into_iter().flat_map(check).collect()
    } else {
        batches.into_par_iter().flat_map_iter(check).collect()
    }
}

/// Splits `items` into the fewest batches, of about equal length, each with its own source of coefficients.
fn into_batches<'a, T>(items: &'a [T], random: &mut impl CryptoRng) -> Vec<(&'a [T], StdRng)> {
    if items.is_empty() {
        return Vec::new();
    }
    let batch_len = items.len().div_ceil(items.len().div_ceil(BATCH_LEN_MAX));
    items.chunks(batch_len).map(|batch| (batch, StdRng::from_rng(random))).collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{
        fixtures::transaction,
        mempool::tests::{forged, malformed},
    };

    #[test]
    fn a_signature_that_was_vouched_for_is_not_checked_again_and_excuses_no_other() {
        let (mempool, [one, two, three]) = (Mempool::new(0, 0), [1, 2, 3].map(transaction));
        // Only a forgery can show that nobody looked.
        mempool.vouch(vec![two.clone(), forged(&one)]);
        let verdicts = check_new(&[&forged(&two), &forged(&one), &three, &two], &mempool, &mut rand::rng());
        assert_eq!(verdicts, [false, true, true, true]);
    }

    #[test]
    fn a_well_signed_transaction_that_does_not_decode_is_not_good() {
        let sent = [malformed(), transaction(1)];
        let mut message = Vec::new();
        crate::write_transactions(&sent, &mut message);
        let arrived = crate::block::read_transactions(troth_model::Hash::default().into(), &message).unwrap();
        assert!(arrived == sent && arrived[0].is_signed());
        assert_eq!(check_each(&[&arrived[0], &arrived[1]], &mut rand::rng()), [false, true]);
        assert!(!all_good(&arrived, &mut rand::rng()));
    }

    #[test]
    fn verdicts_keep_their_order_across_batches_on_one_thread_and_on_many() {
        for batches in [SERIAL_BATCHES_MAX, SERIAL_BATCHES_MAX + 1] {
            let len = batches * BATCH_LEN_MAX - 1;
            let mut all = Vec::from_iter((0..len as u64).map(transaction));
            assert!(all_good(&all, &mut rand::rng()));
            let mut expected = vec![true; len];
            for place in [len - 1, BATCH_LEN_MAX, BATCH_LEN_MAX - 1] {
                all[place] = forged(&all[place]);
                expected[place] = false;
                assert_eq!(check_each(&Vec::from_iter(&all), &mut rand::rng()), expected);
                assert!(!all_good(&all, &mut rand::rng()));
            }
        }
    }

    #[test]
    fn finds_exactly_the_forgeries_in_any_batch() {
        let is_good = |n: u64| ![5, 127, 256].contains(&n);
        let all: Vec<_> = (0..257).map(|n| if is_good(n) { transaction(n) } else { forged(&transaction(n)) }).collect();
        let verdicts = check_each(&all.iter().collect::<Vec<_>>(), &mut rand::rng());
        assert_eq!(verdicts, (0..257).map(is_good).collect::<Vec<_>>());
        for (range, expected) in [(0..0, true), (128..256, true), (128..257, false), (6..200, false)] {
            assert_eq!(all_good(&all[range], &mut rand::rng()), expected);
        }
    }
}

#[test]
fn older_rules_keep_an_approval_that_follows_its_revocation_out_of_mempools_but_not_out_of_blocks() {
    let (key, proposal) = (troth_model::SecretKey::from_seed([9; 32]), troth_model::Hash([1; 32]));
    let votes =
        [Governance::RevokeVote(Vote::Approval { proposal }), Governance::Approve { proposal, relayed: Vec::new() }];
    let [revoking_first, approving_first] = [[0, 1], [1, 0]].map(|order| {
        let statements = order.map(|place| Statement::Govern(votes[place].clone())).into();
        let transaction = troth_model::Transaction {
            signer: key.public(),
            statements,
            ..crate::fixtures::transaction(1).transaction()
        };
        transaction.sign(troth_model::History::from(proposal), &key)
    });
    for (rules, is_taken) in [(Rules::V3, false), (Rules::V4, false), (Rules::V5, true)] {
        assert_eq!(check_allowed_by(rules, &revoking_first).is_ok(), is_taken);
        assert!(check_valid_under(rules, &revoking_first).is_ok() && check_allowed_by(rules, &approving_first).is_ok());
    }
}
