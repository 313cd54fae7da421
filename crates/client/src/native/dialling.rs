//! Keeps a client with very many calls at once from flooding one server, and itself, with attempts to connect.
//!
//! The pool makes an attempt for each call that finds no idle connection, and gives that call whichever connection is ready first.

use super::sockets::CALL_CONTEXT;
use std::{
    io,
    sync::{Arc, Mutex},
    time::Duration,
};
use tokio::time::{Instant, sleep};

/// Of so many connections, one is soon free.
const MANY_CONNECTIONS: usize = 64;
/// After a refusal, a pool with many connections makes do with those for this long.
const PAUSE: Duration = Duration::from_secs(1);
const RECHECK: Duration = Duration::from_millis(50);

/// One pool's state.
#[derive(Debug, Default)]
pub(super) struct Dialling {
    /// Each open connection holds a clone.
    connections: Arc<()>,
    refused_at: Mutex<Option<Instant>>,
}

impl Dialling {
    /// Makes the attempt to `connect`, unless its call finds another connection during a pause. The connection counts as open
    /// until the second result is dropped.
    pub async fn dial<T, E: From<io::Error>>(
        &self,
        connect: impl Future<Output = Result<T, E>>,
    ) -> Result<(T, Arc<()>), E> {
        // Once a call has found another connection, the pool polls its attempt in a task of its own.
        let is_wanted = || CALL_CONTEXT.try_with(|_| ()).is_ok();
        let began = Instant::now();
        while is_wanted() && self.is_paused() && began.elapsed() < PAUSE {
            sleep(RECHECK).await;
            if !is_wanted() {
                return Err(io::Error::from(io::ErrorKind::Interrupted).into());
            }
        }
        let connected = connect.await;
        if connected.is_err()
            && let Ok(mut refused_at) = self.refused_at.lock()
        {
            *refused_at = Some(Instant::now());
        }
        Ok((connected?, self.connections.clone()))
    }

    /// The connections of a server that has died close, so calls still learn of that at once.
    fn is_paused(&self) -> bool {
        Arc::strong_count(&self.connections) > MANY_CONNECTIONS
            && self.refused_at.lock().is_ok_and(|refused_at| refused_at.is_some_and(|at| at.elapsed() < PAUSE))
    }
}

#[cfg(test)]
mod tests {
    use super::{super::sockets::CallContext, *};
    use futures_util::FutureExt;

    #[tokio::test]
    async fn after_a_refusal_only_a_pool_with_many_connections_waits_for_one_of_those() {
        let dialling = Dialling::default();
        let dial = || Box::pin(dialling.dial(async { io::Result::Ok(()) }));
        let context = || CallContext {
            is_slow_to_connect: Arc::default(),
            nonce: None,
            began: Instant::now(),
            has_low_priority: false,
        };
        let refuse =
            async || dialling.dial::<(), io::Error>(async { Err(io::ErrorKind::ConnectionRefused.into()) }).await;
        let connect_at_once = || CALL_CONTEXT.scope(context(), dial()).now_or_never().unwrap().unwrap();

        refuse().await.unwrap_err();
        let open = Vec::from_iter((0..MANY_CONNECTIONS).map(|_| connect_at_once()));
        let mut needless = dial();
        assert!(CALL_CONTEXT.scope(context(), &mut needless).now_or_never().is_none());
        assert!(needless.await.is_err(), "its call has found another connection");
        assert!(CALL_CONTEXT.scope(context(), dial()).await.is_ok(), "the pause ends");

        refuse().await.unwrap_err();
        drop(open);
        connect_at_once();
    }
}
