//! The addresses that the chain lists for validators that have joined or moved.
//!
//! A client has a fixed number of *places*, one for each address that it was given, and the first belong to the validators of
//! its `network.json` in order. A newcomer takes the place of a validator that has left, and any further ones share places. A
//! validator that has stayed keeps its given address for as long as that answers, since it may be a proxy that the client is meant
//! to use. Each failure switches a place to the next of its addresses. No answer depends on any of this.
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
    /// The places that have been switched, and which of its addresses each now uses.
    switched: Vec<(usize, usize)>,
    /// How many calls were made before any had a reply.
    first_calls: usize,
    unreachable: Vec<usize>,
    /// The height by which a validator has last moved, as the latest reply claims. It is `None` before the first reply.
    moved_at: Option<Height>,
    /// When the table was last asked for, and whether that failed.
    refreshed: Option<(Duration, bool)>,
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

    /// The addresses of one of so many `places`, in the order in which to try them. `None` is the one that the client was given.
    fn urls_of(&self, place: usize, places: usize, Committee(listed): &Committee) -> Vec<Option<&str>> {
        let listed = &listed[..listed.len().min(places)];
        let has_left = |place: &usize| self.validators.iter().all(|(key, _)| *key != listed[*place]);
        let (mut vacancies, mut shared) = ((0..listed.len()).filter(has_left), (0..places).cycle());
        let mut urls = vec![None];
        for (key, url) in self.validators.iter().filter(|(_, url)| url.is_some()) {
            let own = listed.iter().position(|other| other == key);
            let vacancy = if own.is_none() { vacancies.next() } else { None };
            if own.or(vacancy).or_else(|| shared.next()) == Some(place) {
                urls.insert(if vacancy.is_some() { 0 } else { urls.len() }, url.as_deref());
            }
        }
        urls
    }
}

impl Client {
    /// See [`AddressBook::urls_of`].
    pub(crate) fn urls_of(&self, place: usize) -> Vec<Option<&str>> {
        let (book, listed) = (&self.memory.addresses, self.signature_cache.listed());
        if !self.limits.learns_addresses || book.epoch < listed.epoch() {
            return vec![None];
        }
        book.urls_of(place, self.selector.servers(), listed.committee())
    }

    /// The address for a call to `place` that begins now, with its number. It also says whether a call that gets no connection
    /// there should go on to the next at once, which each place does one time in a run.
    ///
    /// Old addresses that drop packets would not fail before a short run's time is up. So until a run has had a reply, every second
    /// call begins with its place's second address.
    pub(crate) fn dial(&mut self, place: usize) -> (Option<String>, usize, bool) {
        if self.dialling.moved_at.is_none() && self.choice(place).is_none() && self.urls_of(place).len() > 1 {
            self.dialling.first_calls += 1;
            if self.dialling.first_calls.is_multiple_of(2) && self.urls_of(place)[0].is_none() {
                self.dialling.switched.push((place, 1));
            }
        }
        let (urls, choice) = (self.urls_of(place), self.choice(place));
        let number = choice.unwrap_or(0) % urls.len();
        (urls[number].map(String::from), number, choice.is_none() && urls.len() > 1)
    }

    fn choice(&self, place: usize) -> Option<usize> {
        self.dialling.switched.iter().find(|(other, _)| *other == place).map(|&(_, number)| number)
    }

    pub(crate) fn note_reply(&mut self, moved_at: Height) {
        self.dialling.moved_at = Some(moved_at);
    }

    /// More than f unreachable places are more than faults explain. `number` says which address of `place` was called.
    pub(crate) fn note_failed_call(&mut self, place: usize, number: usize, fault: &Fault) {
        let is_unreachable = matches!(fault, Fault::Unreachable(_) | Fault::NotConnected(_));
        if is_unreachable
            || matches!(fault, Fault::Silent | Fault::Dropped | Fault::Refused { status: 404 | 502 | 504, .. })
        {
            self.dialling.switched.retain(|(other, _)| *other != place);
            self.dialling.switched.push((place, number + 1));
        }
        let unreachable = &mut self.dialling.unreachable;
        if is_unreachable && !unreachable.contains(&place) {
            unreachable.push(place);
            if unreachable.len() == self.signature_cache.trust().committee().faults() + 1 {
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
        let (book, trust) = (&self.memory.addresses, self.signature_cache.trust());
        let known_epoch = book.epoch.max(self.signature_cache.listed().epoch());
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
        let Dialling { switched, unreachable, refreshed, .. } = &mut self.dialling;
        if validators != self.memory.addresses.validators {
            switched.clear();
        }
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
    let (mut book, listed) =
        (AddressBook { validators, ..AddressBook::default() }, Committee([1, 3, 5, 7].map(key).into()));
    let urls = |book: &AddressBook| {
        let named = |place| Vec::from_iter(book.urls_of(place, 5, &listed).iter().map(|url| url.unwrap_or("given")));
        [0, 1, 2, 3, 4].map(|place| named(place).join(" ").replace("http://", ""))
    };
    assert_eq!(urls(&book), ["given", "new-2 given", "given moved-5", "new-8 given", "given"]);

    book.validators.extend([9, 10].map(|n| (key(n), Some(format!("http://new-{n}")))));
    assert_eq!(urls(&book)[..2], ["given new-9", "new-2 given new-10"], "a committee that has grown is not all used");
}
