//! The port for peers, on which strangers cannot take the places that validators need for their handshakes.
//!
//! Until its handshake is over, a connection is known only by its address. So half of the places are divided among the
//! hosts in the setting `peers`. A validator that calls from any other address shares the other half with strangers.

use commonware_runtime::{
    Error, IoBufs, Listener, ListenerOf, Network, SinkOf, Spawner, Stream, StreamOf, Supervisor, tokio as engine,
};
use parking_lot::Mutex;
use std::{
    io,
    net::{IpAddr, SocketAddr},
    sync::{Arc, Weak},
    time::{Duration, Instant},
};
use tokio::{net::lookup_host, sync::Notify, time::timeout};

use super::{RealContext, RealMachine, dials::Attempt};
use crate::{host::sockets, settings::address::Address};
use troth_node::runtime::PeerSockets;

pub const CONNECT_TIME_MAX: Duration = Duration::from_secs(3);
pub const HANDSHAKE_TIME_MAX: Duration = Duration::from_secs(5);
/// A connection that is still open after this long has passed its handshake, and no longer takes a place.
const PLACE_TIME_MAX: Duration = HANDSHAKE_TIME_MAX.saturating_add(Duration::from_secs(1));
const RESOLVE_INTERVAL: Duration = Duration::from_secs(10);

/// The IP addresses of each server's host, as they were last resolved.
#[derive(Clone, Default)]
pub struct PeerAddresses(pub(crate) Arc<Mutex<Vec<Vec<IpAddr>>>>);

/// The servers that the settings give by name. A task for each keeps its entry in [`PeerAddresses`] up to date.
#[derive(Default)]
pub struct PeerNames(Mutex<Vec<Name>>);

struct Name {
    host: String,
    server: usize,
    /// Has the task look the name up again now.
    wanted: Arc<Notify>,
}

pub struct Port {
    listener: ListenerOf<engine::Context>,
    places: Places,
}

pub struct PlacedStream {
    stream: StreamOf<engine::Context>,
    _place: Option<Arc<()>>,
    attempt: Option<Attempt>,
}

struct Places {
    addresses: PeerAddresses,
    by_server: Vec<Pool>,
    shared: Pool,
}

struct Pool {
    size: usize,
    taken: Vec<(Instant, Weak<()>)>,
}

impl PeerAddresses {
    pub(crate) fn of(&self, server: usize) -> Vec<IpAddr> {
        self.0.lock().get(server).cloned().unwrap_or_default()
    }

    /// Adds the next server, or gives one a new address. Servers that are added before the port is opened get places of their own.
    pub fn keep_resolving(runtime: &RealContext, server: usize, peer: Option<&Address>) {
        let (addresses, names) = (runtime.machine().peer_addresses.clone(), &runtime.machine().peer_names);
        names.0.lock().retain(|name| name.server != server);
        {
            let mut hosts = addresses.0.lock();
            let count = hosts.len().max(server + 1);
            hosts.resize(count, Vec::new());
            hosts[server] = Vec::from_iter(peer.and_then(Address::ip).map(|ip| ip.to_canonical()));
        }
        let Some(host) = peer.and_then(Address::host_name).map(String::from) else { return };
        let wanted = Arc::new(Notify::new());
        names.0.lock().push(Name { host: host.clone(), server, wanted: wanted.clone() });
        runtime.child("resolver").spawn(move |_| async move {
            loop {
                let resolved = lookup_host((host.as_str(), 0)).await;
                // The name has been replaced.
                if Arc::strong_count(&wanted) == 1 {
                    return;
                }
                if let Ok(resolved) = resolved {
                    addresses.0.lock()[server] = resolved.map(|socket| socket.ip().to_canonical()).collect();
                }
                let _ = timeout(RESOLVE_INTERVAL, wanted.notified()).await;
            }
        });
    }
}

impl PeerSockets<engine::Context> for RealMachine {
    type Listener = Port;

    /// Returns the addresses that were found last. The next dial gets those of the lookup that this starts.
    fn resolve(&self, host: &str) -> Result<Vec<IpAddr>, Error> {
        let names = self.peer_names.0.lock();
        let named = || names.iter().filter(|name| name.host == host);
        named().for_each(|name| name.wanted.notify_one());
        let known = named().map(|name| self.peer_addresses.of(name.server)).find(|addresses| !addresses.is_empty());
        known.ok_or_else(|| Error::ResolveFailed(host.into()))
    }

    async fn bind(&self, engine: &engine::Context, socket: SocketAddr) -> Result<Port, Error> {
        let places = Places::new(self.peer_addresses.clone(), sockets::handshakes_max().get() as usize);
        Ok(Port { listener: engine.bind(socket).await?, places })
    }

    async fn dial(
        &self,
        engine: &engine::Context,
        socket: SocketAddr,
    ) -> Result<(SinkOf<engine::Context>, PlacedStream), Error> {
        let attempt = self.dials.begin(socket, &self.peer_addresses.0.lock(), Instant::now())?;
        match timeout(CONNECT_TIME_MAX, engine.dial(socket)).await.unwrap_or(Err(Error::Timeout)) {
            Ok((sink, stream)) => Ok((sink, PlacedStream { stream, _place: None, attempt })),
            Err(cause) => {
                if let Some(attempt) = attempt {
                    attempt.wait_for_port(self.peer_addresses.clone());
                }
                Err(cause)
            }
        }
    }
}

impl Listener for Port {
    type Sink = SinkOf<engine::Context>;
    type Stream = PlacedStream;

    async fn accept(&mut self) -> Result<(SocketAddr, Self::Sink, PlacedStream), Error> {
        loop {
            let (from, sink, stream) = self.listener.accept().await?;
            if let Some(place) = self.places.take(from.ip(), Instant::now()) {
                return Ok((from, sink, PlacedStream { stream, _place: Some(place), attempt: None }));
            }
        }
    }

    fn local_addr(&self) -> io::Result<SocketAddr> {
        self.listener.local_addr()
    }
}

impl Stream for PlacedStream {
    async fn recv(&mut self, len: usize) -> Result<IoBufs, Error> {
        let received = self.stream.recv(len).await;
        self.attempt = self.attempt.take().and_then(|attempt| match &received {
            Ok(_) => attempt.receive(len),
            Err(_) => {
                attempt.fail();
                None
            }
        });
        received
    }

    fn peek(&self, max_len: usize) -> &[u8] {
        self.stream.peek(max_len)
    }
}

impl Places {
    fn new(addresses: PeerAddresses, places: usize) -> Self {
        let servers = addresses.0.lock().len();
        let each = (places / 2 / servers.max(1)).max(1);
        let pool = |size| Pool { size, taken: Vec::new() };
        let shared = pool(places.saturating_sub(each * servers).max(1));
        Self { addresses, by_server: (0..servers).map(|_| pool(each)).collect(), shared }
    }

    /// The place is free again once the result is dropped.
    fn take(&mut self, from: IpAddr, now: Instant) -> Option<Arc<()>> {
        let addresses = self.addresses.0.lock();
        let own = self.by_server.iter_mut().zip(&*addresses).filter(|(_, host)| host.contains(&from.to_canonical()));
        own.map(|(pool, _)| pool).chain([&mut self.shared]).find_map(|pool| pool.take(now))
    }
}

impl Pool {
    fn take(&mut self, now: Instant) -> Option<Arc<()>> {
        self.taken.retain(|(since, place)| place.strong_count() > 0 && now - *since < PLACE_TIME_MAX);
        let place = (self.taken.len() < self.size).then(Arc::default)?;
        self.taken.push((now, Arc::downgrade(&place)));
        Some(place)
    }
}

#[test]
fn neither_strangers_nor_a_faulty_validator_can_take_another_validators_places() {
    let host = |n: u8| IpAddr::from([10, 0, 0, n]);
    let addresses = PeerAddresses(Arc::new(Mutex::new((0..4).map(|n| vec![host(n)]).collect())));
    let (mut places, now) = (Places::new(addresses, 21), Instant::now());
    let mut take_all = |from, now| Vec::from_iter(std::iter::from_fn(|| places.take(from, now)));
    let strangers = take_all(host(9), now);
    let faulty = take_all(host(3), now);
    assert_eq!((strangers.len(), faulty.len(), take_all(host(8), now).len()), (13, 2, 0));
    assert_eq!(take_all(host(1), now).len(), 2);
    assert_eq!(take_all("::ffff:10.0.0.1".parse().unwrap(), now).len(), 2, "those were closed");
    assert_eq!(take_all(host(8), now + PLACE_TIME_MAX).len(), 13, "those have passed their handshakes");
}

#[test]
#[should_panic(expected = "H10:")]
fn strangers_leave_a_place_for_a_validator_that_calls_from_an_unlisted_address() {
    let host = |n: u8| IpAddr::from([10, 0, 0, n]);
    let addresses = PeerAddresses(Arc::new(Mutex::new((0..12).map(|n| vec![host(n)]).collect())));
    let (mut places, now) = (Places::new(addresses, 1024), Instant::now());
    let _strangers = Vec::from_iter((100..107).cycle().take(7 * 80).map(|n| places.take(host(n), now)));
    assert!(places.take(host(200), now).is_some(), "H10: seven addresses took every shared place");
}
