//! Whether validators have signed that this visitor is one of those whom the network cannot carry.
//!
//! A server's own refusal cannot end a query, or a liar could send the client away. But a query that all servers refuse takes five
//! times the packets of one that is answered, so a crowd that found out for itself would fill the links for good. It therefore goes
//! by the notes of a quorum, or of 2f + 1 whose links are full. Whoever passes those on needs no trust.

use crate::{Client, Now};
use std::{mem::take, time::Duration};
use troth_model::OverloadNote;

/// A visitor stays away for this long, unless a newer hint comes first.
const ABSENCE: Duration = Duration::from_secs(3);
/// It keeps its place for about one visit. One that has stayed away then dials for as long, whatever the notes say.
/// So neither a wrong clock nor the keys of a retired committee can keep it from ever hearing of a server.
const PLACE_LIFE: Duration = Duration::from_secs(20);
/// No note counts for more.
const PERCENT_MAX: u8 = 95;

/// All times are by the monotonic clock.
#[derive(Debug, Default)]
pub(crate) struct Place {
    /// Among a hundred visitors, of whom the first stay away.
    number: u8,
    kept_until: Duration,
    was_out: bool,
    /// It is zero unless the latest hint has turned this visitor away.
    pub stays_away_until: Duration,
}

impl Client {
    /// Judges this visitor's place by `notes`, instead of any earlier ones.
    pub(crate) fn take_overload_notes(&mut self, notes: &[u8], now: Now) {
        if now.steady >= self.place.kept_until {
            let number = if take(&mut self.place.was_out) { PERCENT_MAX } else { self.selector.draw_percentile() };
            (self.place.number, self.place.kept_until) = (number, now.steady + PLACE_LIFE);
        }
        let (trust, place) = (self.signature_cache.trust(), self.place.number);
        // A visitor has no time reading before its first answer. One whose clock is wrong finds no note fresh, and dials.
        let time = self.time(now).unwrap_or(now.wall);
        let (mut last, mut against, mut of_full_links) = (None, 0, 0);
        for note in OverloadNote::decode_all(notes) {
            let covers = place < (note.percent & !OverloadNote::FULL_LINK).min(PERCENT_MAX);
            if last < Some(note.server) && covers && note.holds(trust.id(), trust.committee(), time) {
                against += 1;
                of_full_links += usize::from(note.percent >= OverloadNote::FULL_LINK);
            }
            last = last.max(Some(note.server));
        }
        let is_out = against >= trust.committee().quorum() || of_full_links > 2 * trust.committee().faults();
        if is_out {
            // So it does not come back whenever the figure wavers, and pay a handshake for the rest of its visit.
            (self.place.number, self.place.was_out) = (place / 2, true);
        }
        self.place.stays_away_until = if is_out { now.steady + ABSENCE } else { Duration::ZERO };
    }
}
