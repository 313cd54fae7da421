//! Which server to ask for the next page, so that no liar can make an answer much dearer than it should be.
//!
//! The client cannot know how many bytes the honest answer takes. But it knows each server's *depth*: how many that server
//! has sent towards one way of completing the answer. An honest server's depth never passes the honest bytes. If j servers
//! lie, then one of the j + 1 deepest is honest, so the honest answer is at least as large as the depth of the last of
//! those. For every j, the client therefore keeps
//!
//! ```text
//! all bytes received <= j * (one largest reply + 8 * the depth of the server ranked j + 1)
//! ```
//!
//! While that leaves room for a reply it goes on with the deepest attempt, so that honest servers do no work twice.
//! Before the room runs out, it asks the server ranked j + 1 for a *second opinion*, alongside that attempt. So the
//! attempt waits only if a second opinion is late. A second opinion always adds to its server's depth, because it goes on
//! from that server's last page even if the shared state has moved on.
//!
//! Bytes say nothing of time, and a liar could spin out a small answer in small pages. So for each turn that an answer has
//! waited, one further server is asked for a page. If the answer is small, an honest one then completes it. If it is long, a
//! server that is far slower than another is *outpaced*, and loses the lead.
//!
//! # The bound on bytes
//!
//! Let H be the bytes of the answer from one honest server. Two kinds of cursor pass from server to server, since they
//! only take rows away from what a proof must open. One is a cursor in the query's own order. The other is a cursor in
//! the order of an index, if every row is wanted and in no order. Neither passes if the scan asks for totals, if it
//! leaves a small batch of a join or any batch of an ordered join unfinished, or if it yields no row while over 4 MiB
//! of groups or rows wait. So an honest server does only a part of the work that it would have done alone, and its
//! depth stays within H.
//!
//! The inequality above then allows each liar one largest reply and 8 H. Another 8 H pays for the second opinions of
//! honest servers. That part grows with the logarithm of the number of addresses, and the tests cover up to 30. The
//! bound has these limits:
//!
//! - It counts the bodies of replies. A call ends once HTTP's and TLS's own bytes pass 512 KiB and a sixteenth of the
//!   body, where the transport shows those.
//! - An honest attempt that is dropped for lack of memory starts again.
//! - If an export's server changes its order halfway, that cursor is passed on once 32 MiB of rows wait for it. A liar
//!   that sends as many true rows can do the same, and for each 32 MiB can make an honest server start again from the
//!   rows that were handed over.
//! - Padding counts against the budget of proof without a final row. No cursor is passed on once a quarter of that is
//!   spent, so each server keeps at least three quarters. Once f + 1 attempts have each spent that budget, the
//!   remaining servers split one more.
//!
//! # Round trips
//!
//! An honest answer of N pages takes N round trips, since second opinions travel beside the leading server's pages.
//! They need not be strict, because a strict first reply has already raised the height that later replies must reach.
//! The tests simulate 2 to 30 honest addresses. With pages of up to 2 MiB, and servers that differ in speed by up to
//! twice, an answer waits at most one more round trip. A total in pages of 4 to 6 MiB, which only hostile keys cause,
//! waits up to 7 more among 12 addresses and 11 among 30. Slower servers do hold up a long answer, and so does each
//! dead one, for a turn or two.

use super::time_budget::Timing;
use crate::{
    Accepted, Failure, Fault, WinningCall,
    request::{SMALL_PAGE_HALVINGS, TURN, Turn},
};
use std::time::Duration;
use troth_model::{Reply, Request};
use troth_verify::{AnswerBudget, AnswerError, Piece, ScanResults, Verified};

const LARGEST_REPLY: u64 = Reply::BYTES_MAX as u64;
/// A higher figure lets a liar cost more. A lower one asks more often for second opinions on a large honest answer.
const MULTIPLE: u64 = 8;
/// No server is asked with less room than this. Honest pages are about a quarter of it.
const ROOM_MIN: u64 = LARGEST_REPLY / 2;
/// What a page that is on its way is expected to take.
const USUAL_PAGE: u64 = ROOM_MIN / 4;
/// No second opinion is asked for until this much has come, so most answers need none.
const SMALL_ANSWER: u64 = 2 * USUAL_PAGE;
/// A second opinion is asked for while there is still room for this many pages.
const PAGES_AHEAD: u64 = 6;
/// The room that is kept for each further server that may be sending at the same time.
const OVERLAP_ROOM: u64 = 2 * USUAL_PAGE;
/// The longer an answer is, the more second opinions can fall due at once. Room is kept for this fraction of its bytes.
const BURST_DIVISOR: u64 = 24;
/// A page that is cut short counts as at least this, so that the rule limits round trips as well as bytes.
const PAGE_BYTES_MIN: u64 = 256 << 10;
/// No honest server cuts a page as small as this, except for a query with hundreds of conditions.
const SCANT_BYTES: usize = 16 << 10;
/// The size of scan up to which a server's budget for a page is not reduced.
const PLAIN_SCAN_SIZE: usize = 32;
/// See [`ByteBudget::yield_needed`].
const YIELD_BYTES_MIN: usize = 1 << 20;
/// A server is passed over after this many failures in a row. One late page should not cost it a long attempt.
const STRIKES: u32 = 2;
/// On a slow link, one failure is enough once a server's failures have taken this long, and half as long as its pages.
const LOST_TIME_FREE: Duration = Duration::from_secs(9);
/// An answer that is known to be long waits this many turns for each server that it has tried, before it tries another.
const LONG_ANSWER_TURNS: u32 = 4;
/// A server is outpaced once its pages have taken a turn more than this many times what the quickest would have needed.
const SLOWNESS_MAX: u64 = 4;
/// Pages that were made small for a slow link grow again until they take up to this long.
const PAGE_TIME: Duration = Duration::from_secs(2);
/// A page of this size takes TCP about one round trip.
const SHORT_PAGE_BYTES: u64 = 16 << 10;
/// That is 256 kbit/s.
const SLOW_LINK_BYTES_PER_MILLI: u64 = 32;
/// A small page on a new connection takes up to this many round trips.
const LATENCIES_PER_TURN: u32 = 4;
/// A page whose rows did not fit in memory is asked for again with this many more halvings.
const MEMORY_HALVINGS: u8 = 3;

#[derive(Debug, Default)]
pub(super) struct ByteBudget {
    /// Of all replies, accepted or not.
    bytes: u64,
    pub budget: AnswerBudget,
    /// Of the attempts that were given up, each counting for at most one budget.
    failed_bytes: u64,
    /// The size of the largest page so far, from any server.
    largest_page: u64,
    servers: Vec<Share>,
    /// How many validators may be faulty.
    faults: usize,
    /// Why an attempt was last given up.
    failure: Option<AnswerError>,
    /// How long all requests have taken.
    waited: Duration,
    /// How long the latest page took.
    page_took: Duration,
    pub last_sender: Option<usize>,
    /// How often pages are halved for the link, once one has been too slow.
    link_halvings: Option<u8>,
}

#[derive(Clone, Debug, Default)]
struct Share {
    /// What the server has added to the shared state.
    shared_bytes: u64,
    attempt_bytes: u64,
    /// The most that those two have come to.
    depth: u64,
    /// Whether its attempt began from an earlier shared state.
    is_outdated: bool,
    /// Whether it has had to drop an outdated attempt.
    has_restarted: bool,
    strikes: u32,
    /// What was received in vain by the requests in which it failed.
    lost_bytes: u64,
    /// How long those requests took, on a slow link.
    lost_millis: u64,
    /// Whether its latest page was mostly padding.
    is_padding: bool,
    /// Whether a call to it has failed by its own fault.
    has_failed: bool,
    /// The size of all its pages, and how long their calls took.
    sent_bytes: u64,
    sent_millis: u64,
    is_outpaced: bool,
    /// The least that a call for a short page has taken, apart from the time of its bytes on a slow link.
    latency: Option<Duration>,
    /// How often its pages are halved, so that their rows fit in memory. It is its own, or a liar could shrink everybody's.
    memory_halvings: u8,
    /// Whether its next page has been cut off as too slow. Other servers' pages may be quick only because they are at an
    /// easier part of the answer, so it is asked for a small one until that has come.
    is_cut_off: bool,
    is_disqualified: bool,
    is_given_up: bool,
    /// The most that its reply may take, if one is on its way. Otherwise several liars could each fill the same room.
    reserved_bytes: Option<u64>,
}

impl Share {
    fn is_out(&self) -> bool {
        self.is_disqualified || self.is_given_up
    }

    /// A server that is out ranks first, as the faulty one that it is, so that the rule never calls for it.
    fn depth(&self) -> u64 {
        if self.is_out() { u64::MAX } else { self.depth }
    }

    fn is_untried(&self) -> bool {
        self.depth() == 0 && !self.has_failed
    }

    fn is_busy(&self) -> bool {
        self.reserved_bytes.is_some()
    }

    /// Whether it has an attempt that could still become the shared state.
    fn is_rival(&self) -> bool {
        !self.is_outdated && self.has_attempt()
    }

    fn has_attempt(&self) -> bool {
        self.attempt_bytes > 0 || self.is_busy()
    }

    /// The least that its depth will be once the reply that is on its way has come.
    fn expected_depth(&self) -> u64 {
        self.depth().saturating_add(if self.is_busy() { PAGE_BYTES_MIN } else { 0 })
    }

    /// The least of these belongs to the leading attempt.
    fn lead(&self) -> (bool, u32, bool, bool, u64) {
        (self.is_out(), self.strikes / STRIKES, self.is_outpaced, self.is_outdated, u64::MAX - self.attempt_bytes)
    }
}

impl ByteBudget {
    /// Each server's place in the next request, or `None` if those under way are enough. It is an error if every attempt
    /// has been given up.
    pub fn turns(&mut self, servers: usize, faults: usize) -> Result<Option<Vec<Turn>>, AnswerError> {
        self.faults = faults;
        self.servers.resize(servers, Share::default());
        if let Some(failure) = self.failure.clone().filter(|_| self.servers.iter().all(Share::is_out)) {
            return Err(failure);
        }

        let depths = self.ranked(Share::depth);
        let rank = |share: &Share| depths.partition_point(|&deeper| deeper >= share.depth());
        let mut busy = Vec::new();
        for share in &self.servers {
            if let Some(bytes) = share.reserved_bytes {
                busy.push((rank(share), bytes));
            }
        }
        let room = |j: usize| {
            let reserved: u64 = busy.iter().filter(|&&(rank, _)| rank <= j).map(|(_, bytes)| bytes).sum();
            limit(j, &depths).saturating_sub(self.bytes + reserved)
        };
        let room_of = |share: &Share| (rank(share)..servers).map(room).fold(u64::MAX, u64::min);

        let leading = self.servers.iter().map(Share::lead).min();
        let is_leading = |share: &Share| Some(share.lead()) == leading;
        let room_needed = self.room_needed();
        let spent = (1..servers).rev().find(|&j| room(j) < room_needed);
        // The next page comes before any second opinion, which could take its room.
        let is_for_leader = spent.is_none() && !self.servers.iter().any(|share| is_leading(share) && share.is_busy());
        let may_ask = |share: &Share| !is_for_leader || is_leading(share);
        let lagging_soon = self.lagging_soon(|share| may_ask(share) && room_of(share) >= room_needed);
        let lagging = match spent {
            // If several servers could send that page, it goes to one whose second opinion is due.
            _ if is_for_leader => lagging_soon,
            Some(j) if busy.is_empty() => Some(depths[j]),
            // Early second opinions cost honest servers more bytes, and an attempt that pads is not worth that.
            _ if self.servers.iter().any(|share| is_leading(share) && share.is_padding) => return Ok(None),
            _ if lagging_soon.is_none() => return Ok(None),
            _ => lagging_soon,
        };

        let turn = |share: &Share| {
            let room = room_of(share);
            // The other half of the room is left for replies that overlap this one, unless a page may need it.
            let bytes_max = (room / 2).max(room.min(room_needed)).clamp(ROOM_MIN, LARGEST_REPLY) as usize;
            match lagging {
                _ if share.is_out() => Turn::Never,
                _ if share.is_busy() => Turn::LastResort { bytes_max },
                Some(lagging) if share.depth > lagging => Turn::LastResort { bytes_max },
                Some(lagging) if share.depth == lagging && may_ask(share) => Turn::First { bytes_max },
                None if is_leading(share) => Turn::First { bytes_max },
                _ => Turn::Next { bytes_max },
            }
        };
        Ok(Some(self.servers.iter().map(turn).collect()))
    }

    /// Whether `server` has neither sent a page nor failed to.
    pub fn is_untried(&self, server: usize) -> bool {
        self.servers.get(server).is_none_or(Share::is_untried)
    }

    /// Whether the answer has waited so long that an untried server must be asked. Only one is asked at a time, since the
    /// cause may be a slow link.
    pub fn is_overdue(&self) -> bool {
        let tried = self.servers.iter().filter(|share| !share.is_untried()).count() as u32;
        // Once f + 1 servers have sent pages, an honest one has, and the answer is not small. Only mirrors can still mislead.
        let is_long = self.servers.iter().filter(|share| share.sent_bytes > 0).count() > self.faults;
        let turns = tried.max(1) * if is_long { LONG_ANSWER_TURNS } else { 1 };
        self.waited >= TURN * turns && !self.servers.iter().any(|share| share.is_untried() && share.is_busy())
    }

    /// Whether the link may be too slow for two pages at once. Each would take twice as long, and might come too late.
    pub fn is_slow(&self) -> bool {
        self.page_took > TURN || self.link_halvings > Some(0)
    }

    pub fn has_met_slow_link(&self) -> bool {
        self.link_halvings.is_some()
    }

    /// How long a call has to itself on a slow link. If a hedge came sooner, its smallest page would win every time.
    /// It is longer than usual only if more than f servers are distant, so liars cannot lengthen it.
    pub fn slow_turn(&self) -> Duration {
        let latencies = self.servers.iter().filter_map(|share| share.latency);
        let is_known = latencies.clone().count() > self.faults.min(self.servers.len() - 1);
        latencies.min().filter(|_| is_known).map_or(TURN, |least| TURN.max(LATENCIES_PER_TURN * least))
    }

    /// See [`Request::page_halvings`].
    pub fn page_halvings(&self, server: usize) -> u8 {
        let Share { memory_halvings, is_cut_off, .. } = self.servers[server];
        memory_halvings.max(self.link_halvings.unwrap_or(0)).max(if is_cut_off { SMALL_PAGE_HALVINGS } else { 0 })
    }

    /// Asks `server` for smaller pages from now on. Returns false if they are as small as they can be.
    pub fn shrink_pages(&mut self, server: usize) -> bool {
        let halvings = &mut self.of(server).memory_halvings;
        let before = std::mem::replace(halvings, Request::PAGE_HALVINGS_MAX.min(*halvings + MEMORY_HALVINGS));
        before < *halvings
    }

    /// Finds out which servers are outpaced. That changes only who leads, so the bound on bytes holds whoever is quickest.
    pub fn compare_speeds(&mut self) {
        let is_usable = |share: &&Share| !share.is_out() && share.strikes < STRIKES;
        let bytes_per_second = |share: &Share| share.sent_bytes * 1000 / share.sent_millis.max(1);
        let best = self.servers.iter().filter(is_usable).map(bytes_per_second).max().unwrap_or(0).max(1);
        for share in &mut self.servers {
            share.is_outpaced =
                share.sent_millis > TURN.as_millis() as u64 + SLOWNESS_MAX * share.sent_bytes * 1000 / best;
        }
    }

    /// Only a page that is cut off makes pages smaller. So one quick page undoes whatever slow liars have done.
    /// A short page's time is mostly round trips, which a smaller one would take too. So those do not keep it from growing.
    fn fit_pages(&mut self, &WinningCall { mut took, page_halvings, .. }: &WinningCall, server: usize, mut bytes: u64) {
        if bytes <= SHORT_PAGE_BYTES {
            let latency = took.saturating_sub(Duration::from_millis(bytes / SLOW_LINK_BYTES_PER_MILLI));
            let least = self.of(server).latency.get_or_insert(latency);
            *least = latency.min(*least);
        }
        if self.link_halvings.is_some() || page_halvings > self.of(server).memory_halvings {
            let (mut halvings, is_distant) = (page_halvings, self.slow_turn() > TURN);
            while halvings > 0 && (took <= PAGE_TIME / 2 || is_distant && bytes <= SHORT_PAGE_BYTES) {
                (halvings, took, bytes) = (halvings - 1, 2 * took, 2 * bytes);
            }
            self.link_halvings = Some(halvings.min(SMALL_PAGE_HALVINGS));
        }
    }

    /// The turns of a request in which the server `first` has a whole turn to itself.
    pub fn turns_after(&self, first: usize) -> Vec<Turn> {
        let turn = |(server, share): (usize, &Share)| match server == first {
            true => Turn::USUAL,
            false if share.is_out() => Turn::Never,
            false => Turn::LastResort { bytes_max: self.room_needed() as usize },
        };
        self.servers.iter().enumerate().map(turn).collect()
    }

    /// The depth of a server that should be asked now, so that the leading attempt will not have to wait for it.
    ///
    /// The j deepest servers can only be asked while the limit for j has room, and several may be asked at once. So the
    /// larger j is, the earlier its second opinion is asked for.
    fn lagging_soon(&self, may_ask: impl Fn(&Share) -> bool) -> Option<u64> {
        if self.bytes < SMALL_ANSWER {
            return None;
        }
        let depths = self.ranked(Share::expected_depth);
        let pages_ahead = PAGES_AHEAD * self.largest_page.clamp(USUAL_PAGE, ROOM_MIN);
        let expected_bytes = self.bytes + self.bytes / BURST_DIVISOR + pages_ahead + self.room_needed();
        let is_due = |j: usize| limit(j, &depths) < expected_bytes + (j as u64 - 1) * OVERLAP_ROOM;
        let can_ask = |j: usize| {
            self.servers.iter().any(|share| share.depth() == depths[j] && !share.is_busy() && may_ask(share))
        };
        (1..depths.len()).rev().find(|&j| is_due(j) && can_ask(j)).map(|j| depths[j])
    }

    /// The room that a server must have to be asked. A page that outgrows its room is cut off, which wastes a round trip.
    fn room_needed(&self) -> u64 {
        if self.largest_page > ROOM_MIN { LARGEST_REPLY } else { ROOM_MIN }
    }

    /// The servers' depths, deepest first.
    fn ranked(&self, depth: fn(&Share) -> u64) -> Vec<u64> {
        let mut depths = Vec::new();
        for depth in self.servers.iter().map(depth) {
            // A sort of its own would add kilobytes to the wasm build.
            depths.insert(depths.partition_point(|&deeper| deeper > depth), depth);
        }
        depths
    }

    /// Holds room for a reply from `server`, until [`Self::release`].
    pub fn reserve(&mut self, server: usize, bytes: usize) {
        self.servers[server].reserved_bytes = Some(bytes as u64);
    }

    pub fn release(&mut self, server: usize) {
        self.servers[server].reserved_bytes = None;
    }

    /// Counts bytes that added to no attempt, and the failures that came with them.
    pub fn waste(&mut self, bytes: u64, failures: &[Failure], took: Duration) {
        self.bytes += bytes;
        self.waited += took;
        // A server that merely lost to a hedged request within its turn has not failed.
        for failure in failures.iter().filter(|failure| !matches!(failure.fault, Fault::Silent) || took >= TURN) {
            self.fail(failure.server, &failure.fault, bytes, took);
        }
    }

    /// Counts a page, and the failures on the way to it.
    pub fn record(&mut self, reply: &Accepted<Verified<ScanResults>>, Timing { took, is_stalling }: Timing) {
        self.waste(reply.wasted_bytes, &reply.warrant.failures, took);
        (self.page_took, self.last_sender) = (took, Some(reply.warrant.server));
        self.fit_pages(&reply.call, reply.warrant.server, reply.warrant.wire_bytes);
        let share = self.of(reply.warrant.server);
        share.sent_bytes += reply.warrant.wire_bytes;
        share.sent_millis += reply.call.took.as_millis() as u64;
        let ScanResults { asked, pieces, .. } = &*reply.value;
        let mut cut = pieces.iter().zip(&asked.scans).filter(|(piece, _)| piece.end.is_some()).peekable();
        let bytes = reply.warrant.wire_bytes.max(if cut.peek().is_some() { PAGE_BYTES_MIN } else { 0 });
        let is_scant = cut.any(|(piece, scan)| {
            let reduction = pieces.len() * scan.size().max(PLAIN_SCAN_SIZE) / PLAIN_SCAN_SIZE;
            piece.cost.bytes < (SCANT_BYTES >> reply.call.page_halvings) / reduction
        });
        self.count(reply.warrant.server, bytes);
        // Hostile keys can make an honest page mostly seals, so a page that gets far enough is never padding.
        let is_padded = |piece: &Piece| {
            piece.end.is_some() && piece.cost.progress_bytes < (piece.cost.bytes / 2).min(PAGE_BYTES_MIN as usize)
        };
        self.of(reply.warrant.server).is_padding = pieces.iter().any(is_padded);
        if is_scant || is_stalling {
            self.strike(reply.warrant.server, STRIKES);
        }
    }

    fn count(&mut self, server: usize, bytes: u64) {
        self.bytes += bytes;
        self.largest_page = self.largest_page.max(bytes);
        let share = self.of(server);
        share.attempt_bytes += bytes;
        share.depth = share.depth.max(share.shared_bytes + share.attempt_bytes);
        (share.strikes, share.is_cut_off) = (0, false);
    }

    fn fail(&mut self, server: usize, fault: &Fault, lost_bytes: u64, took: Duration) {
        // A page that was cut off took little of that time, and liars' quick pages may be what made it so large.
        let is_charged = self.has_met_slow_link() && !matches!(fault, Fault::TooSlow);
        let lost_millis = if is_charged { took.as_millis() as u64 } else { 0 };
        let share = self.of(server);
        share.is_disqualified |= fault.disqualifies();
        share.has_failed |= !fault.is_blameless();
        share.is_cut_off |= matches!(fault, Fault::TooSlow);
        share.lost_bytes += lost_bytes;
        share.lost_millis += lost_millis;
        // A page clears a server's strikes, so a liar could otherwise break off a large reply between any two small ones.
        // On a slow link that wastes few bytes, but much time.
        let is_wasteful = share.lost_bytes > ROOM_MIN + share.depth
            || share.lost_millis > LOST_TIME_FREE.as_millis() as u64 + share.sent_millis / 2;
        let strikes = if is_wasteful { STRIKES } else { 1 };
        // The page that wins may be a liar's tiny one, which shows nothing about the link.
        if matches!(fault, Fault::TooSlow) {
            self.link_halvings.get_or_insert(0);
        }
        // An honest page can be this large, so its server keeps the lead, and is given more room next time.
        if matches!(fault, Fault::OverShare) {
            self.largest_page = LARGEST_REPLY;
        }
        self.strike(server, strikes);
    }

    fn strike(&mut self, server: usize, strikes: u32) {
        let bytes = self.bytes;
        let share = self.of(server);
        share.strikes += strikes;
        // One that is passed over counts as faulty. It is called for again once the answer has grown severalfold.
        if share.strikes >= STRIKES {
            share.depth = share.depth.max(bytes);
        }
    }

    /// The bytes of rows that the attempt of `server` must yield before it may make its rivals outdated. Otherwise a liar
    /// could do that to an honest attempt again and again, with pages that get nowhere. A server that has already had to
    /// start again is spared for as long as memory allows.
    pub fn yield_needed(&self, server: usize) -> usize {
        let rivals = self.servers.iter().enumerate().filter(|&(other, share)| other != server && share.is_rival());
        let needed = |share: &Share| match share.has_restarted {
            true => AnswerBudget::default().memory_bytes,
            false => YIELD_BYTES_MIN,
        };
        rivals.map(|(_, share)| needed(share)).max().unwrap_or(0)
    }

    /// The attempt of `server` has become the shared state. The others are outdated, or dropped if they have been passed
    /// over: one empty page should not make the rest of an export pay for second opinions.
    pub fn share(&mut self, server: usize) {
        let share = self.of(server);
        share.shared_bytes += std::mem::take(&mut share.attempt_bytes);
        for (other, share) in self.servers.iter_mut().enumerate() {
            share.is_outdated = other != server && share.strikes < STRIKES && share.has_attempt();
            if !share.is_outdated {
                share.attempt_bytes = 0;
            }
        }
    }

    pub fn is_outdated(&self, server: usize) -> bool {
        self.servers.get(server).is_some_and(|share| share.is_outdated)
    }

    /// `server` has dropped its attempt, and goes on from the shared state.
    pub fn restart(&mut self, server: usize) {
        let share = self.of(server);
        share.is_outdated = false;
        share.has_restarted = true;
        share.attempt_bytes = 0;
    }

    /// The attempt of `server` has been dropped to save memory. The pages that it sends again still add to its depth,
    /// or the leading attempt would wait for its second opinion for ever.
    pub fn evict(&mut self, server: usize) {
        let share = self.of(server);
        share.is_outdated = false;
        share.shared_bytes += std::mem::take(&mut share.attempt_bytes);
    }

    pub fn leader(&self) -> Option<usize> {
        (0..self.servers.len()).min_by_key(|&server| self.servers[server].lead())
    }

    /// If only servers with outdated attempts are left to lead, one of them must drop its attempt. Returns that server.
    pub fn restart_outdated_leader(&mut self) -> Option<usize> {
        let leader = self.leader()?;
        self.is_outdated(leader).then(|| {
            self.restart(leader);
            leader
        })
    }

    /// `server` is asked for no further page of this answer.
    pub fn dismiss(&mut self, server: usize) {
        let share = self.of(server);
        (share.is_disqualified, share.attempt_bytes) = (true, 0);
    }

    pub fn give_up(&mut self, server: usize, error: AnswerError) {
        let share = self.of(server);
        share.is_given_up = true;
        // Its last reply may have gone far past a small budget, and f liars must not pass for f + 1.
        self.failed_bytes += std::mem::take(&mut share.attempt_bytes).min(self.budget.proof_bytes);
        self.failure = Some(error);
    }

    /// A query that is too costly fails with every server, and a whole budget for each would be gigabytes. So once failed
    /// attempts have taken more budgets than there can be faulty validators, the remaining servers split one more.
    pub fn may_go_on(&mut self, server: usize) -> bool {
        let budget = self.budget.proof_bytes.max(1);
        let most = LARGEST_REPLY.min(budget / 8).max(budget / self.servers.len() as u64);
        let is_spent = self.failed_bytes / budget > self.faults as u64 && self.servers[server].attempt_bytes > most;
        if let Some(failure) = self.failure.clone().filter(|_| is_spent) {
            self.give_up(server, failure);
        }
        !is_spent
    }

    pub fn check_not_given_up(&self, server: usize) -> Result<(), AnswerError> {
        let is_given_up = self.servers.get(server).is_some_and(|share| share.is_given_up);
        self.failure.clone().filter(|_| is_given_up).map_or(Ok(()), Err)
    }

    /// Saved replies are checked without any request, and so without a list of servers.
    fn of(&mut self, server: usize) -> &mut Share {
        self.servers.resize(self.servers.len().max(server + 1), Share::default());
        &mut self.servers[server]
    }
}

/// The most bytes that may be received in all, if the j deepest servers are liars.
fn limit(j: usize, depths: &[u64]) -> u64 {
    depths[j].saturating_mul(MULTIPLE).saturating_add(LARGEST_REPLY).saturating_mul(j as u64)
}

#[cfg(test)]
mod tests;
