//! Looks up host names, once for all the connections that a process makes at about the same time.
//!
//! The system's resolver takes a thread for each look-up, and cannot be cancelled. With one look-up for each connection, a
//! burst would queue up look-ups whose calls have long given up, and every later call would wait behind them.

use futures_util::{
    FutureExt,
    future::{BoxFuture, Shared},
};
use std::{
    collections::BTreeMap,
    io,
    net::{IpAddr, SocketAddr, ToSocketAddrs},
    sync::{Arc, Mutex},
    thread,
    time::{Duration, Instant},
};
use tokio::sync::oneshot;

/// The system does not say how long an answer holds, so it is kept only briefly.
const ANSWER_LIFE: Duration = Duration::from_secs(1);

pub(super) static SYSTEM: Resolver = Resolver::new(|host| Ok((host, 0).to_socket_addrs()?.collect()));

pub(super) struct Resolver {
    look_up: fn(&str) -> io::Result<Vec<SocketAddr>>,
    by_host: Mutex<BTreeMap<String, LookUp>>,
}

struct LookUp {
    answer: Answer,
    ended_at: Option<Instant>,
}

type Answer = Shared<BoxFuture<'static, Result<Vec<SocketAddr>, Arc<io::Error>>>>;

impl Resolver {
    const fn new(look_up: fn(&str) -> io::Result<Vec<SocketAddr>>) -> Self {
        Self { look_up, by_host: Mutex::new(BTreeMap::new()) }
    }

    pub async fn resolve(&'static self, host: &str, port: u16) -> io::Result<Vec<SocketAddr>> {
        if let Ok(address) = host.parse::<IpAddr>() {
            return Ok(vec![(address, port).into()]);
        }
        let answer = self.join_or_start(host, Instant::now())?.await;
        let mut addresses = answer.map_err(|error| io::Error::new(error.kind(), error))?;
        addresses.iter_mut().for_each(|address| address.set_port(port));
        Ok(addresses)
    }

    /// The look-up has a thread of its own, since its callers may be on different runtimes, any of which may end.
    fn join_or_start(&'static self, host: &str, now: Instant) -> io::Result<Answer> {
        let lock = || self.by_host.lock().expect("nothing panics under this lock");
        let mut by_host = lock();
        by_host.retain(|_, look_up| look_up.ended_at.is_none_or(|at| now < at + ANSWER_LIFE));
        if let Some(look_up) = by_host.get(host) {
            return Ok(look_up.answer.clone());
        }
        let ((sender, receiver), name) = (oneshot::channel(), host.to_owned());
        thread::Builder::new().name("resolver".into()).spawn(move || {
            let answer = (self.look_up)(&name).map_err(Arc::new);
            lock().entry(name).and_modify(|look_up| look_up.ended_at = Some(Instant::now()));
            let _ = sender.send(answer);
        })?;
        let answer = receiver.map(|answer| answer.expect("a look-up does not panic")).boxed().shared();
        by_host.insert(host.into(), LookUp { answer: answer.clone(), ended_at: None });
        Ok(answer)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use futures_util::future::join_all;
    use std::sync::{
        Barrier,
        atomic::{AtomicU8, Ordering::Relaxed},
    };

    #[tokio::test]
    async fn a_burst_shares_one_look_up_and_a_later_call_sees_a_new_address() {
        static LOOK_UPS: AtomicU8 = AtomicU8::new(0);
        static MOVING: Resolver = Resolver::new(|_| Ok(vec![([192, 0, 2, LOOK_UPS.fetch_add(1, Relaxed)], 0).into()]));
        let now = Instant::now();
        let answers = join_all((0..1000).map(|_| MOVING.join_or_start("a.test", now).unwrap())).await;
        assert!(answers.into_iter().all(|answer| answer.unwrap() == [([192, 0, 2, 0], 0).into()]));
        let later = MOVING.join_or_start("a.test", Instant::now() + ANSWER_LIFE).unwrap();
        assert_eq!(later.await.unwrap(), [([192, 0, 2, 1], 0).into()]);
    }

    #[tokio::test]
    async fn a_name_that_hangs_takes_one_thread_and_holds_up_no_other_name() {
        static RELEASE: Barrier = Barrier::new(2);
        static RESOLVER: Resolver = Resolver::new(|host| {
            if host == "hangs.test" {
                RELEASE.wait();
                return Err(io::Error::other("no such host"));
            }
            Ok(vec![([192, 0, 2, 1], 0).into()])
        });
        let ask = |count| RESOLVER.join_or_start("hangs.test", Instant::now() + count * ANSWER_LIFE).unwrap();
        let hung = Vec::from_iter((0..1000).map(ask));
        assert_eq!(RESOLVER.resolve("b.test", 80).await.unwrap(), [([192, 0, 2, 1], 80).into()]);
        RELEASE.wait();
        assert!(join_all(hung).await.into_iter().all(|answer| answer.unwrap_err().to_string() == "no such host"));
    }
}
