//! Bounds the gossip that a peer can have this server screen in vain.
//!
//! No single transaction shows its sender to be faulty. An honest peer passes on one that this server already has. If it is
//! a little ahead or behind, it also passes on one that has just expired here, or whose key was just granted or revoked. Hostile
//! members can cause all of that on purpose, but only with their own signatures, and however many they are, only as fast as an
//! honest server ever gossips. So each peer has two budgets: one of that rate for what members have signed, and a small one for the rest.
//!
//! To check every signature would cost far more than the screening does. So one transaction, drawn at random, stands for its
//! message. It is checked as late as possible, when this server has had time to execute the grant of its key.

use rand::{Rng, RngExt};
use std::{
    collections::VecDeque,
    time::{SystemTime, UNIX_EPOCH},
};
use troth_model::{PublicKey, Signature, SignedTransaction, TransactionId};

/// The budget holds what one of a member's two lanes can take in during this time.
const BURST_SECONDS: usize = 8;
/// It regains one part in so many of a lane's rate.
const RATE_DIVISOR: usize = 4;
/// An honest server gossips at most what so many lanes take in.
const HONEST_LANES: usize = 4;
/// So much of that may come at once, as when this server was paused.
const HONEST_BURST_SECONDS: usize = 4;
/// An honest peer sends about 50 messages a second.
const SAMPLES_MAX: usize = 1024;

/// One peer's account.
pub struct Waste {
    lane_bytes_per_s: usize,
    debt: usize,
    /// What was moved here from the debt, since members had signed it.
    signed_debt: usize,
    reckoned_at: SystemTime,
    /// The oldest is first.
    samples: VecDeque<Sample>,
}

struct Sample {
    signer: PublicKey,
    id: TransactionId,
    signature: Signature,
    /// What its whole message wasted.
    bytes: usize,
}

/// The most that a server sends to each peer.
pub fn honest_bytes_per_s(lane_bytes_per_s: usize) -> usize {
    lane_bytes_per_s.max(SignedTransaction::BYTES_MAX).saturating_mul(HONEST_LANES)
}

impl Waste {
    pub fn new(lane_bytes_per_s: usize) -> Self {
        Self { lane_bytes_per_s, debt: 0, signed_debt: 0, reckoned_at: UNIX_EPOCH, samples: VecDeque::new() }
    }

    /// Counts the transactions of one message that were of no use. Returns whether the peer is still within its budget.
    pub fn charge(
        &mut self,
        wasted: &[&SignedTransaction],
        now: SystemTime,
        random: &mut impl Rng,
        is_members: impl Fn(&PublicKey) -> bool,
    ) -> bool {
        let seconds = now.duration_since(std::mem::replace(&mut self.reckoned_at, now)).unwrap_or_default();
        let regained = (self.lane_bytes_per_s / RATE_DIVISOR) as f64 * seconds.as_secs_f64();
        let honest_rate = honest_bytes_per_s(self.lane_bytes_per_s);
        self.signed_debt = self.signed_debt.saturating_sub((honest_rate as f64 * seconds.as_secs_f64()) as usize);
        let bytes: usize = wasted.iter().map(|one| one.bytes().len()).sum();
        self.debt = self.debt.saturating_sub(regained as usize) + bytes;
        if self.debt <= self.lane_bytes_per_s / RATE_DIVISOR {
            self.samples.clear();
        } else if bytes > 0 {
            // Each byte is as likely as any other, or many small genuine transactions would excuse a few large forgeries.
            let (drawn, mut passed) = (random.random_range(0..bytes), 0);
            let one = wasted.iter().find(|one| {
                passed += one.bytes().len();
                passed > drawn
            });
            let one = one.expect("the draw is within the bytes");
            if self.samples.len() == SAMPLES_MAX {
                self.samples.pop_front();
            }
            self.samples.push_back(Sample { signer: one.signer(), id: one.id(), signature: *one.signature(), bytes });
        }
        // A lane takes in one transaction, however low its rate is set.
        while self.debt > self.lane_bytes_per_s.max(SignedTransaction::BYTES_MAX).saturating_mul(BURST_SECONDS) {
            let Some(Sample { signer, id, signature, bytes }) = self.samples.pop_front() else { return false };
            if is_members(&signer) && signer.signed(&id.message(), &signature) {
                self.debt = self.debt.saturating_sub(bytes);
                self.signed_debt += bytes;
            }
        }
        self.signed_debt <= honest_rate.saturating_mul(HONEST_BURST_SECONDS)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{fixtures::transaction, mempool::tests::forged};
    use rand::{SeedableRng, rngs::StdRng};
    use std::time::Duration;
    use troth_model::{Hash, SecretKey, Statement, Transaction};

    const LANE: usize = 4 << 20;

    fn large() -> SignedTransaction {
        let key = SecretKey::from_seed([8; 32]);
        let statements =
            vec![Statement::Authorise { key: key.public(), name: "x".repeat(500_000), proof: key.sign(b"") }];
        Transaction { signer: key.public(), statements, ..transaction(0).transaction() }.sign(Hash::default(), &key)
    }

    /// A peer sends `message` at `bytes_per_s` for ten minutes. Returns how many MiB it had sent when it ran out of budget.
    fn ends_after(message: &[&SignedTransaction], bytes_per_s: usize, is_members: bool) -> Option<usize> {
        let bytes: usize = message.iter().map(|one| one.bytes().len()).sum();
        let (mut waste, mut random) = (Waste::new(LANE), StdRng::seed_from_u64(0));
        let mut sent = (0..600 * bytes_per_s).step_by(bytes);
        let at = |sent| UNIX_EPOCH + Duration::from_secs_f64(sent as f64 / bytes_per_s as f64);
        sent.find(|&sent| !waste.charge(message, at(sent), &mut random, |_| is_members)).map(|sent| sent >> 20)
    }

    #[test]
    fn only_what_a_member_signed_may_come_as_fast_as_an_honest_peer_takes_it_in() {
        let genuine = large();
        assert_eq!(ends_after(&[&genuine], 2 * LANE, true), None);
        assert!(ends_after(&[&genuine], 2 * LANE, false).is_some_and(|sent| sent < 40), "a stranger signed it");
        assert!(ends_after(&[&forged(&genuine)], 2 * LANE, true).is_some_and(|sent| sent < 40), "nobody signed it");
        assert!(ends_after(&[&genuine], 10 * LANE, true).is_some(), "a replay is faster than any honest peer");
        assert_eq!(ends_after(&[&genuine], LANE / 5, false), None);
    }

    /// Each of two members fills both of its lanes with what is of no use by the time that it arrives.
    #[test]
    fn two_members_cannot_get_an_honest_peers_gossip_ignored() {
        assert_eq!(ends_after(&[&large()], 4 * LANE, true), None, "an honest peer is ignored");
    }

    #[test]
    fn small_genuine_transactions_excuse_no_large_forgery() {
        let (small, forgery) = (transaction(1), forged(&large()));
        let message = [vec![&small; 100], vec![&forgery]].concat();
        assert!(ends_after(&message, 2 * LANE, true).is_some_and(|sent| sent < 50));
    }
}
