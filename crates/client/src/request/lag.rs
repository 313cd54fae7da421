//! How a client notices that a server has fallen behind the others, well before its header is too old to accept.
//!
//! A header's age alone cannot show that. In an overload every server's header is old, and if clients then went from
//! server to server they would deepen it. So each stamp of a time reading also says how old the newest certified
//! header was. A reply without a reading is held to the last one, and is asked for again with a nonce if it seems to lag.

use crate::{Client, Fault, Now};
use std::time::Duration;
use troth_model::{Header, TimeReading};

/// No header this young is questioned.
const RECENT: Duration = Duration::from_secs(3);
/// Nor is one that is this much younger than the client's limit. With the usual limit that is the same.
const MARGIN: Duration = Duration::from_secs(7);
/// An honest server sends clients on by itself once it is a second behind.
const LAG_MAX: Duration = Duration::from_millis(1500);
/// For how long an old header that came with a reading excuses later ones that are as old. It is about one visit.
const EXCUSE_LIFE: Duration = Duration::from_secs(20);

impl Client {
    /// `reading` is the reply's own, if it was asked for one, and has been checked.
    pub(crate) fn check_lag(
        &mut self,
        header: &Header,
        age: Duration,
        reading: Option<&TimeReading>,
        may_lag: bool,
        now: Now,
    ) -> Result<(), Fault> {
        let recent = RECENT.max(self.limits.max_age.saturating_sub(MARGIN));
        let excuses = |(at, old): (Now, Duration)| old > recent && now.since(at) <= EXCUSE_LIFE && age <= old + LAG_MAX;
        if age > recent && self.clock.excuse.is_some_and(excuses) {
            return Ok(());
        }
        match reading.map(|reading| reading.latest().since(header.time).saturating_sub(reading.header_age())) {
            Some(lag) if lag > LAG_MAX && age > recent && !may_lag => return Err(Fault::Lagging { lag }),
            Some(_) => self.clock.excuse = Some((now, age)),
            None if age > recent && !may_lag => return Err(Fault::Lapsed),
            None => {}
        }
        Ok(())
    }
}
