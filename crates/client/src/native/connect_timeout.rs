//! How long TCP's handshake may take.
//!
//! [`Call::CONNECT_TIME_MAX`] keeps a crowd from repeating the attempts that an overloaded server drops. But no handshake
//! ends that soon on a link with a longer round trip. So once several attempts in a row have run out of time, one attempt at
//! a time waits longer. How long a handshake then takes sets the limit for the next.

use crate::Call;
use std::{
    io,
    sync::{Mutex, MutexGuard},
    time::Duration,
};
use tokio::time::{Instant, timeout};

/// This is more than the faulty servers among twelve.
const TIMEOUTS_BEFORE_LONG_WAIT: u64 = 4;
/// The request itself takes as long again, and must end within [`Call::TIME_MAX`].
const LONG_WAIT: Duration = Duration::from_secs(7);

/// It is shared by all the connections of a client, since they share its link.
#[derive(Debug, Default)]
pub(super) struct ConnectTimeout {
    recent: Mutex<Recent>,
    /// The attempt that waits longer holds this.
    long_wait: tokio::sync::Mutex<()>,
}

#[derive(Clone, Copy, Debug, Default)]
struct Recent {
    /// How long the latest handshake that succeeded took, and how many have run out of time since.
    took: Duration,
    timeouts: u64,
}

impl ConnectTimeout {
    pub async fn limit<T>(&self, handshake: impl Future<Output = io::Result<T>>) -> io::Result<T> {
        let (began, (time_max, _long_wait)) = (Instant::now(), self.begin());
        let connected = timeout(time_max, handshake).await.inspect_err(|_| self.recent().timeouts += 1)??;
        *self.recent() = Recent { took: began.elapsed(), timeouts: 0 };
        Ok(connected)
    }

    /// Returns the time that an attempt may take, and what it must hold until it ends.
    fn begin(&self) -> (Duration, Option<tokio::sync::MutexGuard<'_, ()>>) {
        let Recent { took, timeouts } = *self.recent();
        match self.long_wait.try_lock() {
            Ok(long_wait) if timeouts >= TIMEOUTS_BEFORE_LONG_WAIT => (LONG_WAIT, Some(long_wait)),
            _ => (Call::CONNECT_TIME_MAX.max(took * 3 / 2).min(LONG_WAIT), None),
        }
    }

    fn recent(&self) -> MutexGuard<'_, Recent> {
        self.recent.lock().expect("nothing panics under this lock")
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use futures_util::future::join_all;

    #[tokio::test]
    async fn after_four_timeouts_one_attempt_waits_longer_and_its_time_sets_the_limit() {
        let limit = ConnectTimeout::default();
        assert_eq!(limit.begin().0, Call::CONNECT_TIME_MAX);
        join_all((0..4).map(|_| limit.limit(std::future::pending::<io::Result<()>>()))).await;
        assert_eq!([limit.begin(), limit.begin()].map(|attempt| attempt.0), [LONG_WAIT, Call::CONNECT_TIME_MAX]);

        let distant = async {
            tokio::time::sleep(Duration::from_secs(2)).await;
            Ok(())
        };
        limit.limit(distant).await.unwrap();
        assert!([limit.begin(), limit.begin()].iter().all(|attempt| attempt.0 >= Duration::from_secs(3)));
    }
}
