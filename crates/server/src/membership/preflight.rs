//! What a candidate checks before it announces that it is ready. The committee that admits it may have no quorum without it.

use std::{
    net::{SocketAddr, TcpListener},
    time::{Duration, UNIX_EPOCH},
};
use tokio::time::{Instant, sleep};
use troth_model::{Height, Timestamp};
use troth_node::Service;

use crate::settings::Settings;

/// This also allows for the time that a header takes to come.
const CLOCK_ERROR_MAX: Duration = Duration::from_secs(5);
const LOOK_EVERY: Duration = Duration::from_millis(500);
const EXPLAIN_EVERY: Duration = Duration::from_secs(15);

#[derive(Clone, Copy)]
pub struct Preflight {
    peer_listen: SocketAddr,
    clock_ahead: Duration,
}

impl Preflight {
    pub fn of(settings: &Settings) -> Self {
        Self {
            peer_listen: settings.peer_listen,
            clock_ahead: Duration::from_secs(settings.timing.clock_ahead_s.into()),
        }
    }

    /// Returns once the candidate has caught up, and nothing on its machine would keep it from voting.
    pub async fn until_passed(self, service: &Service) {
        let mut explain_at = Instant::now();
        loop {
            let date = service.states.reached(Height(0)).await.header.time;
            let Err(obstacle) = self.check(date) else { return };
            if Instant::now() >= explain_at {
                tracing::error!("this server could not vote, so it does not announce that it is ready: {obstacle}");
                explain_at = Instant::now() + EXPLAIN_EVERY;
            }
            sleep(LOOK_EVERY).await;
        }
    }

    fn check(self, newest: Timestamp) -> Result<(), String> {
        let Self { peer_listen: address, clock_ahead } = self;
        TcpListener::bind(address)
            .map_err(|cause| crate::Error::Listen { setting: "peer_listen", address, cause }.to_string())?;
        let now = Timestamp(0).after(UNIX_EPOCH.elapsed().unwrap_or_default() + clock_ahead);
        let (error, side) = if now < newest { (newest.since(now), "behind") } else { (now.since(newest), "ahead of") };
        if error <= CLOCK_ERROR_MAX {
            return Ok(());
        }
        Err(format!(
            "its clock is {} s {side} its newest block. Unless it lags or the chain has halted, correct the clock, or give \
             this server the validators' `timing.clock_ahead_s`, and start it again",
            error.as_secs()
        ))
    }
}
