//! The addresses that validators sign for themselves, which need no block and so no quorum.
//!
//! A running validator signs anew each time that it tells its addresses, so hints are short-lived and are never stored.
//! A false one can only misdirect calls to its own signer, since the key decides who has answered.

use borsh::{BorshDeserialize, BorshSerialize};
use std::{collections::BTreeMap, time::Duration};
use troth_model::{Announcement, Hash, PublicKey, SecretKey, Signature, Timestamp, wire};

/// A hint is taken and passed on only while its time is within this of the server's own, either way.
const AGE_MAX: Duration = Duration::from_secs(300);
/// Two running copies of one folder sign different addresses. A peer keeps to one for as long as that signs this often.
const SILENCE_MAX: Duration = Duration::from_secs(10);
/// A hint that only repeats the addresses is worth the check of its signature once the known one is this much older.
const RENEW_AFTER: Duration = Duration::from_secs(3);

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Addresses {
    pub url: Option<String>,
    pub peer: Option<String>,
    /// Whether they are those of `[advertise]`. Otherwise there is only a founder's own entry in its setting `peers`. That serves
    /// only those who know no address, since another's settings may name a relay on purpose.
    pub are_advertised: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Hint {
    pub key: PublicKey,
    pub time: Timestamp,
    pub addresses: Addresses,
    signature: Signature,
}

/// At most one for each validator.
#[derive(Default)]
pub struct Hints(BTreeMap<PublicKey, Hint>);

impl Hint {
    pub const BYTES_MAX: usize = 2 * Announcement::ADDRESS_BYTES_MAX + 128;

    pub fn sign(network: Hash, key: &SecretKey, addresses: Addresses, time: Timestamp) -> Self {
        Self { key: key.public(), time, signature: key.sign(&message(network, time, &addresses)), addresses }
    }

    pub fn is_valid(&self, network: Hash, now: Timestamp) -> bool {
        let Addresses { url, peer, .. } = self.addresses.clone();
        is_fresh(self.time, now)
            && Announcement { url, peer_address: peer, rules: 0, incarnation: None }.is_sound()
            && self.key.signed(&message(network, self.time, &self.addresses), &self.signature)
    }
}

pub fn is_fresh(time: Timestamp, now: Timestamp) -> bool {
    now.since(time).max(time.since(now)) <= AGE_MAX
}

fn message(network: Hash, time: Timestamp, addresses: &Addresses) -> Vec<u8> {
    wire::encode(&(*b"troth addresses ", network, time, addresses))
}

impl Hints {
    pub fn of(&self, key: PublicKey) -> Option<&Addresses> {
        self.0.get(&key).map(|hint| &hint.addresses)
    }

    pub fn fresh(&self, now: Timestamp) -> impl Iterator<Item = &Hint> {
        self.0.values().filter(move |hint| is_fresh(hint.time, now))
    }

    /// Whether `hint` could add anything if it were valid. Every peer passes on every hint, so checking all would cost n² a round.
    pub fn is_news(&self, hint: &Hint, now: Timestamp) -> bool {
        self.0.get(&hint.key).filter(|old| is_fresh(old.time, now)).is_none_or(|old| {
            hint.time.since(old.time) > if old.addresses == hint.addresses { RENEW_AFTER } else { Duration::ZERO }
        })
    }

    /// Takes a valid hint, and says whether an address has changed. One that `is_on_chain` wins over another copy's.
    pub fn insert(&mut self, new: Hint, is_on_chain: bool) -> bool {
        let old = self.0.get(&new.key);
        let is_moved = old.is_none_or(|old| old.addresses != new.addresses);
        let lead_min = if is_moved && !is_on_chain { SILENCE_MAX } else { Duration::ZERO };
        if old.is_some_and(|old| new.time.since(old.time) <= lead_min) {
            return false;
        }
        self.0.insert(new.key, new);
        is_moved
    }

    /// A hint that was signed by a fast clock must not outrank those that come once that clock has been corrected.
    pub fn discount_future_time(&mut self, key: PublicKey, now: Timestamp) {
        if let Some(hint) = self.0.get_mut(&key).filter(|hint| hint.time.since(now) > AGE_MAX) {
            hint.time = Timestamp(0);
        }
    }

    /// Forgets the hints that overrule the chain, and says whether there were any.
    pub fn forget_advertised(&mut self) -> bool {
        self.0.extract_if(.., |_, hint| hint.addresses.are_advertised).count() > 0
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn hint(host: &str, seconds: u64) -> Hint {
        let addresses = Addresses { url: Some(format!("http://{host}")), peer: None, are_advertised: true };
        Hint::sign(Hash::default(), &SecretKey::from_seed([1; 32]), addresses, Timestamp(seconds * 1000))
    }

    #[test]
    fn a_hint_counts_only_from_its_signer_for_its_network_and_for_a_while() {
        let (network, now, good) = (Hash::default(), Timestamp(1_000_000), hint("a", 1000));
        assert!(good.is_valid(network, now) && !good.is_valid(Hash([1; 32]), now));
        for (fault, hint) in [
            ("too old", hint("a", 699)),
            ("too new", hint("a", 1301)),
            ("no address", hint("a b", 1000)),
            ("another's key", Hint { key: SecretKey::from_seed([2; 32]).public(), ..good.clone() }),
            ("another address", Hint { addresses: hint("b", 1000).addresses, ..good.clone() }),
            ("another time", Hint { time: Timestamp(1_000_001), ..good }),
        ] {
            assert!(!hint.is_valid(network, now), "{fault}");
        }
    }

    #[test]
    fn only_a_move_or_a_renewal_is_worth_a_check() {
        let (mut hints, now) = (Hints::default(), Timestamp(1_000_000));
        assert!(hints.is_news(&hint("a", 1000), now));
        hints.insert(hint("a", 1000), false);
        let heard = [("a", 999), ("a", 1000), ("a", 1003), ("b", 1000), ("a", 1004), ("b", 1001)];
        let are_news = heard.map(|(host, seconds)| hints.is_news(&hint(host, seconds), now));
        assert_eq!(are_news, [false, false, false, false, true, true]);
        assert!(hints.is_news(&hint("a", 1), Timestamp(1000)), "a hint from a fast clock hides the corrected one");
    }

    #[test]
    fn two_copies_do_not_keep_undoing_each_others_addresses() {
        let mut hints = Hints::default();
        let heard = [("a", 1, false), ("b", 2, false), ("a", 9, false), ("b", 18, false), ("b", 20, false)];
        let changes = heard.map(|(host, seconds, is_on_chain)| hints.insert(hint(host, seconds), is_on_chain));
        assert_eq!(changes, [true, false, false, false, true]);
        assert!(!hints.insert(hint("a", 9), true), "a replay has won");
        assert!(hints.insert(hint("a", 21), true));
    }
}
