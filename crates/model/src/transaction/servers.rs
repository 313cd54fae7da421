//! What the chain knows of its servers, and the changes to them that end an epoch.
//!
//! The members decide who votes. Each server says for itself where it is and which rules it can run, so a move needs no vote.

use crate::{
    Catalogue, Cell, Committee, Condition, Moment, Order, PublicKey, Query, Reason, Rows, Scan, Value, row,
    system::servers::{
        self, ANNOUNCED_AT, ANNOUNCEMENTS_LEFT, INCARNATION, IS_VALIDATOR, KEY, PEER_ADDRESS, RULES, URL,
    },
};
use borsh::{BorshDeserialize, BorshSerialize};
use std::time::Duration;

/// How the next epoch differs from the one in which this is proposed.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct EpochChange {
    pub added: Vec<PublicKey>,
    pub dropped: Vec<PublicKey>,
    pub rules: Option<u16>,
}

/// A server's own word that it has caught up. It is the only statement that a server's key may sign.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Announcement {
    /// Where clients reach it. `None` stands for the address that a founding server has in `network.json`.
    pub url: Option<String>,
    /// Where validators reach it, as `HOST:PORT`. `None` stands for a founding server's address in their settings.
    pub peer_address: Option<String>,
    /// The newest version of the rules that it can run.
    pub rules: u16,
    /// The highest number by which a folder of this server's has taken over from another. Earlier folders then stop voting.
    pub incarnation: Option<u64>,
}

/// A row of `troth_servers`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ServerRecord {
    pub key: PublicKey,
    /// Otherwise it is a candidate: a proposal has named it, and has not been enacted.
    pub is_validator: bool,
    pub announcement: Announcement,
    /// In seconds since 1970.
    pub announced_at: Option<i64>,
    /// How many more it could make at `announced_at`. A candidate's proposer has paid for those, and a validator earns more.
    pub announcements_left: i64,
}

impl EpochChange {
    /// The checks that need no state.
    pub(crate) fn check(&self) -> Result<(), Reason> {
        let keys = [self.added.as_slice(), &self.dropped].concat();
        let repeated = keys.iter().enumerate().find(|(n, key)| keys[..*n].contains(key));
        repeated.map_or(Ok(()), |(_, &key)| Err(Reason::ServerNamedTwice { key }))
    }
}

impl Announcement {
    pub const ADDRESS_BYTES_MAX: usize = 270;
    /// The most that a transaction which a server signs may take.
    pub const TRANSACTION_BYTES_MAX: usize = 768;
    pub const INTERVAL_MIN: Duration = Duration::from_secs(10);
    /// A validator has no quota, so this bounds what it can make the others store: it earns one announcement in each such time.
    pub const EARNED_EVERY: Duration = Duration::from_secs(3600);
    /// How many a validator can save up, and how many it starts with.
    pub const SAVED_MAX: i64 = 100;
    /// A candidate counts as ready for this long after an announcement.
    pub const LIFE: Duration = Duration::from_secs(3600);

    /// Addresses are shown to people and put into requests, so they hold only what an address needs.
    pub fn is_sound(&self) -> bool {
        let is_plain = |address: &str| {
            (1..=Self::ADDRESS_BYTES_MAX).contains(&address.len())
                && address.bytes().all(|byte| byte.is_ascii_alphanumeric() || b".-_:/[]".contains(&byte))
        };
        let is_url = |url: &str| is_plain(url) && (url.starts_with("http://") || url.starts_with("https://"));
        self.url.as_deref().is_none_or(is_url) && self.peer_address.as_deref().is_none_or(is_plain)
    }
}

impl ServerRecord {
    /// Asks for the rows of `committee`. `None` if the network has no such table yet.
    ///
    /// It names their keys, because no summary covers `is_validator`, and any member can add thousands of candidates' rows.
    pub fn query(catalogue: &Catalogue, Committee(keys): &Committee) -> Option<Query> {
        let (table, _) = catalogue.find(servers::NAME)?;
        let rows = Some(Rows { order: Order(Vec::new()), limit: None });
        // A committee's keys are sorted and distinct already.
        let condition = Condition::In(KEY, keys.iter().map(|key| Value::Bytes(key.0.into())).collect());
        Some(Query { as_of: Moment::Now, scans: vec![Scan { rows, ..Scan::new(table, condition) }] })
    }

    pub fn from_row(cells: &[Cell]) -> Option<Self> {
        let text = |column| row::cell(cells, column).bytes().map(|bytes| String::from_utf8_lossy(bytes).into_owned());
        Some(Self {
            key: PublicKey(row::cell(cells, KEY).bytes()?.try_into().ok()?),
            is_validator: row::cell(cells, IS_VALIDATOR).int()? != 0,
            announcement: Announcement {
                url: text(URL),
                peer_address: text(PEER_ADDRESS),
                rules: row::cell(cells, RULES).int()?.try_into().ok()?,
                incarnation: row::cell(cells, INCARNATION).int().map(i64::cast_unsigned),
            },
            announced_at: row::cell(cells, ANNOUNCED_AT).int(),
            announcements_left: row::cell(cells, ANNOUNCEMENTS_LEFT).int()?,
        })
    }

    pub fn to_row<'a>(&'a self, since: Cell<'a>) -> [Cell<'a>; 10] {
        let text = |text: &'a Option<String>| text.as_ref().map_or(Cell::Null, |text| Cell::Bytes(text.as_bytes()));
        [
            since,
            Cell::Null,
            Cell::Bytes(&self.key.0),
            Cell::Int(self.is_validator.into()),
            text(&self.announcement.url),
            text(&self.announcement.peer_address),
            Cell::Int(self.announcement.rules.into()),
            self.announced_at.map_or(Cell::Null, Cell::Int),
            Cell::Int(self.announcements_left),
            self.announcement.incarnation.map_or(Cell::Null, |number| Cell::Int(number.cast_signed())),
        ]
    }

    /// How long before `now` it last announced itself. Both are in seconds since 1970.
    pub fn silence(&self, now: i64) -> Duration {
        self.announced_at.map_or(Duration::MAX, |at| Duration::from_secs(now.saturating_sub(at).max(0) as u64))
    }

    /// Whether a block dated `now` may hold an announcement of this server's.
    pub fn may_announce(&self, now: i64) -> bool {
        self.silence(now) >= Announcement::INTERVAL_MIN && self.announcements_left_at(now) > 0
    }

    pub fn announcements_left_at(&self, now: i64) -> i64 {
        if !self.is_validator {
            return self.announcements_left;
        }
        let earned = self.silence(now).as_secs() / Announcement::EARNED_EVERY.as_secs();
        self.announcements_left.saturating_add_unsigned(earned).min(Announcement::SAVED_MAX)
    }

    /// Whether a candidate may become a validator at `now`.
    pub fn is_ready(&self, now: i64) -> bool {
        let Announcement { url, peer_address, .. } = &self.announcement;
        url.is_some() && peer_address.is_some() && self.silence(now) <= Announcement::LIFE
    }
}
