//! The addresses that the chain lists for validators that have joined or moved.
//!
//! A client has a fixed number of *places*, one for each address that it was given, and the first belong to the validators of
//! its `network.json` in order. A newcomer takes the place of a validator that has left. A validator that has stayed keeps its
//! given address for as long as that answers, since it may be a proxy that the client is meant to use. Each failure switches a
//! place between its two addresses. No answer depends on any of this.
//!
//! The table is read when a reply tells of a move, when the committee has changed, and when over f places are out of reach.

use crate::{Client, Fault};
use borsh::{BorshDeserialize, BorshSerialize};
use std::time::Duration;
use troth_model::{Committee, Domain, Hash, Height, PublicKey, Query, ServerRecord, digest, row, wire};
use troth_verify::{ScanResults, Verified};

/// A client reads the table of servers no more often than this, unless it has been told of a change. Overloaded servers refuse
/// connections too, and must not get many more queries for that.
const REFRESH_PAUSE: Duration = Duration::from_secs(60);

/// What `troth_servers` held when this client last read it. It is stored in the home.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct AddressBook {
    height: Height,
    epoch: u64,
    /// Whether there has since been a reason to think that validators have moved.
    is_doubted: bool,
    /// Every validator, in order, with its URL if it has announced one.
    validators: Vec<(PublicKey, Option<String>)>,
}

/// How one run has fared with the addresses.
#[derive(Debug, Default)]
pub(crate) struct Dialling {
    /// The places that have been switched, and whether each now uses the chain's URL.
    switched: Vec<(usize, bool)>,
    /// The places that were called before any had replied.
    tried: Vec<usize>,
    unreachable: Vec<usize>,
    /// The height by which a validator has last moved, as the latest reply claims. It is `None` before the first reply.
    moved_at: Option<Height>,
    /// When the table was last asked for, and whether that failed.
    refreshed: Option<(Duration, bool)>,
}

impl Dialling {
    fn choice(&self, place: usize) -> Option<bool> {
        self.switched.iter().find(|(other, _)| *other == place).map(|&(_, uses_chain)| uses_chain)
    }

    fn choose(&mut self, place: usize, uses_chain: bool) {
        match self.switched.iter_mut().find(|(other, _)| *other == place) {
            Some(choice) => choice.1 = uses_chain,
            None => self.switched.push((place, uses_chain)),
        }
    }
}

impl AddressBook {
    /// Keeps whichever knows more.
    pub fn merge(&mut self, other: Self) {
        if (other.height, other.is_doubted) > (self.height, self.is_doubted) {
            *self = other;
        }
    }

    /// No signature covers the book, so nothing else would show that it is damaged.
    pub fn checksum(&self) -> Hash {
        digest(Domain::Checksum, &wire::encode(self))
    }

    /// The chain's URL for `place`, and whether the validator that is `listed` there has left.
    fn url_for(&self, place: usize, Committee(listed): &Committee) -> Option<(&String, bool)> {
        let find = |key: &PublicKey| self.validators.iter().find(|(validator, _)| validator == key);
        if let Some((_, url)) = find(listed.get(place)?) {
            return Some((url.as_ref()?, false));
        }
        let earlier_vacancies = listed[..place].iter().filter(|key| find(key).is_none()).count();
        let newcomers = self.validators.iter().filter(|(key, _)| !listed.contains(key));
        Some((newcomers.filter_map(|(_, url)| url.as_ref()).nth(earlier_vacancies)?, true))
    }
}

impl Client {
    /// The URL to call for `place`, if that is not the one which the client was given.
    pub(crate) fn learnt_url(&self, place: usize) -> Option<String> {
        let (url, has_left) = self.url_on_chain(place)?;
        self.dialling.choice(place).unwrap_or(has_left).then(|| url.clone())
    }

    /// Both addresses of `place`. `None` stands for the one that the client was given.
    pub(crate) fn urls_of(&self, place: usize) -> impl Iterator<Item = Option<String>> + use<> {
        [None].into_iter().chain(self.url_on_chain(place).map(|(url, _)| Some(url.clone())))
    }

    fn url_on_chain(&self, place: usize) -> Option<(&String, bool)> {
        let (book, listed) = (&self.memory.addresses, self.certifier.listed());
        if !self.limits.learns_addresses || book.epoch < listed.epoch() {
            return None;
        }
        book.url_for(place, listed.committee())
    }

    /// The same for a call that begins now.
    ///
    /// Old addresses that drop packets would not fail before a short run's time is up. So until a run has had a reply, every second
    /// place that it calls begins with the chain's URL.
    pub(crate) fn dial(&mut self, place: usize) -> Option<String> {
        if self.dialling.moved_at.is_none() && !self.dialling.tried.contains(&place) {
            self.dialling.tried.push(place);
            if self.dialling.tried.len().is_multiple_of(2) && self.has_untried_url(place) {
                self.dialling.choose(place, true);
            }
        }
        self.learnt_url(place)
    }

    /// Whether the chain has a URL for `place` that this run has had no reason to call yet.
    pub(crate) fn has_untried_url(&self, place: usize) -> bool {
        self.dialling.choice(place).is_none() && self.url_on_chain(place).is_some_and(|(_, has_left)| !has_left)
    }

    pub(crate) fn note_reply(&mut self, moved_at: Height) {
        self.dialling.moved_at = Some(moved_at);
    }

    /// More than f unreachable places are more than faults explain. `is_learnt` says which address of `place` was called.
    pub(crate) fn note_failed_call(&mut self, place: usize, is_learnt: bool, fault: &Fault) {
        let is_unreachable = matches!(fault, Fault::Unreachable(_) | Fault::NotConnected(_));
        if is_unreachable
            || matches!(fault, Fault::Silent | Fault::Dropped | Fault::Refused { status: 404 | 502 | 504, .. })
        {
            self.dialling.choose(place, !is_learnt);
        }
        let unreachable = &mut self.dialling.unreachable;
        if is_unreachable && !unreachable.contains(&place) {
            unreachable.push(place);
            if unreachable.len() == self.certifier.trust().committee().faults() + 1 {
                self.memory.addresses.is_doubted = true;
            }
        }
    }

    /// Whether a server claims a move that the book lacks, and that a query would show.
    pub(crate) fn has_heard_of_move(&self) -> bool {
        self.dialling.moved_at.is_some_and(|at| self.memory.addresses.height < at && at <= self.memory.floor())
    }

    /// The query for the validators' addresses, if it is time to make it.
    pub(crate) fn address_query(&mut self, now: Duration) -> Option<Query> {
        let (book, trust) = (&self.memory.addresses, self.certifier.trust());
        let known_epoch = book.epoch.max(self.certifier.listed().epoch());
        let has_changed = self.has_heard_of_move()
            || self.memory.epoch > known_epoch
                && trust.committee_of(self.memory.epoch) != trust.committee_of(known_epoch);
        let is_pausing = self
            .dialling
            .refreshed
            .is_some_and(|(at, has_failed)| now < at + REFRESH_PAUSE && (has_failed || !has_changed));
        if !(has_changed || book.is_doubted) || is_pausing || !self.limits.learns_addresses || self.limits.undated {
            return None;
        }
        let query = ServerRecord::query(&self.memory.catalogue, trust.committee())?;
        self.dialling.refreshed = Some((now, true));
        Some(query)
    }

    /// Takes the answer to an [`Self::address_query`] that was made in `epoch`, and so names the validators of that.
    pub(crate) fn learn_addresses(&mut self, found: &Verified<ScanResults>, epoch: u64) {
        let Some(piece) = found.pieces.first().filter(|piece| piece.end.is_none()) else { return };
        let mut validators = Vec::<(PublicKey, _)>::new();
        for record in piece.rows.iter().filter_map(|values| ServerRecord::from_row(&row::cells(values))) {
            let url = record.announcement.url.map(|url| url.trim_end_matches('/').into());
            validators.insert(validators.partition_point(|(key, _)| *key < record.key), (record.key, url));
        }
        let Dialling { unreachable, refreshed, .. } = &mut self.dialling;
        unreachable.clear();
        *refreshed = refreshed.map(|(at, _)| (at, false));
        self.memory.addresses =
            AddressBook { height: found.header().header().height, epoch, is_doubted: false, validators };
    }
}

#[test]
fn newcomers_take_the_places_of_those_that_left() {
    let key = |n| PublicKey([n; 32]);
    let validators = [(1, None), (2, Some("http://new-2")), (5, Some("http://moved-5")), (8, Some("http://new-8"))];
    let validators = validators.map(|(n, url): (u8, Option<&str>)| (key(n), url.map(String::from))).into();
    let (book, listed) =
        (AddressBook { validators, ..AddressBook::default() }, Committee([1, 3, 5, 7].map(key).into()));
    let urls = [0, 1, 2, 3, 4].map(|place| book.url_for(place, &listed).map(|(url, has_left)| (&**url, has_left)));
    let expected =
        [None, Some(("http://new-2", true)), Some(("http://moved-5", false)), Some(("http://new-8", true)), None];
    assert_eq!(urls, expected);
}
