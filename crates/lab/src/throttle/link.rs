//! One phone's link: a relay in front of each server, all sharing one delay and one rate in each direction.
//!
//! Connecting costs a round trip. TLS passes through, and so pays for its own. TCP's slow start and loss are not imitated.

use parking_lot::Mutex;
use std::{io, net::Ipv4Addr, sync::Arc, time::Duration};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{
        TcpListener, TcpStream,
        tcp::{ReadHalf, WriteHalf},
    },
    sync::mpsc,
    task::JoinSet,
    time::{Instant, sleep_until},
};
use troth_model::Network;

/// Each way, a connection has this many packets under way at most, which is enough to fill the link.
const PACKETS_MAX: usize = 32;
const PACKET_BYTES: usize = 3 * 1460;
/// How far ahead of the wire a connection may queue. It covers the timer's coarseness, and keeps the sharing fair.
const QUEUE: Duration = Duration::from_millis(5);

/// It relays until it is dropped.
pub struct Link {
    network: Network,
    _relays: JoinSet<()>,
}

/// When each direction's wire has sent all that it was given.
struct Wires {
    up: Mutex<Instant>,
    down: Mutex<Instant>,
    round_trip: Duration,
}

impl Wires {
    fn new(round_trip: Duration) -> Self {
        Self { up: Instant::now().into(), down: Instant::now().into(), round_trip }
    }
}

impl Link {
    const ROUND_TRIP: Duration = Duration::from_millis(50);
    const BITS_PER_S: f64 = 10e6;

    /// It adds to the round trip only what the `distance` of this machine from the servers leaves.
    pub async fn start(network: &Network, distance: Duration) -> io::Result<Self> {
        let wires = Arc::new(Wires::new(Self::ROUND_TRIP.saturating_sub(distance)));
        let (mut network, mut relays) = (network.clone(), JoinSet::new());
        for address in &mut network.servers {
            let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await?;
            let server = Arc::from(address.host_and_port());
            address.url = address.url.replace(&*server, &listener.local_addr()?.to_string());
            relays.spawn(accept(listener, server, wires.clone()));
        }
        Ok(Self { network, _relays: relays })
    }

    /// As the phone sees it.
    pub fn network(&self) -> &Network {
        &self.network
    }

    pub fn time_to_send(bytes: u64) -> Duration {
        Duration::from_secs_f64(bytes as f64 * 8.0 / Self::BITS_PER_S)
    }
}

async fn accept(listener: TcpListener, server: Arc<str>, wires: Arc<Wires>) {
    loop {
        match listener.accept().await {
            Ok((phone, _)) => drop(tokio::spawn(relay(phone, server.clone(), wires.clone()))),
            // This process is out of files for now. The link must work again once it is not.
            Err(_) => tokio::time::sleep(QUEUE).await,
        }
    }
}

async fn relay(mut phone: TcpStream, server: Arc<str>, wires: Arc<Wires>) -> io::Result<()> {
    // The handshake, after which the phone would learn that a server is down, or else send its request.
    let server = TcpStream::connect(&*server).await;
    sleep_until(Instant::now() + wires.round_trip).await;
    let mut server = server?;
    phone.set_nodelay(true)?;
    server.set_nodelay(true)?;
    let ((from_phone, to_phone), (from_server, to_server)) = (phone.split(), server.split());
    tokio::select! {
        ended = carry(from_phone, &wires.up, wires.round_trip / 2, to_server) => ended,
        ended = carry(from_server, &wires.down, wires.round_trip / 2, to_phone) => ended,
    }
}

/// Ends once all that was sent has arrived.
async fn carry(
    mut from: ReadHalf<'_>,
    wire: &Mutex<Instant>,
    delay: Duration,
    mut to: WriteHalf<'_>,
) -> io::Result<()> {
    let (sender, mut under_way) = mpsc::channel(PACKETS_MAX);
    let send = async move {
        let mut buffer = [0; PACKET_BYTES];
        while let Ok(length @ 1..) = from.read(&mut buffer).await {
            let sent = {
                let mut free = wire.lock();
                *free = Instant::now().max(*free) + Link::time_to_send(length as u64);
                *free
            };
            sender.send((sent + delay, buffer[..length].to_vec())).await.map_err(io::Error::other)?;
            if sent > Instant::now() + QUEUE {
                sleep_until(sent - QUEUE).await;
            }
        }
        Ok(())
    };
    let deliver = async move {
        while let Some((arrival, packet)) = under_way.recv().await {
            sleep_until(arrival).await;
            to.write_all(&packet).await?;
        }
        io::Result::Ok(())
    };
    tokio::try_join!(send, deliver).map(drop)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A busy machine can only make these waits longer.
    #[tokio::test]
    async fn connections_share_the_rate_and_each_pays_for_connecting() {
        const BYTES: usize = 250_000;
        let bind = || TcpListener::bind((Ipv4Addr::LOCALHOST, 0));
        let (server, near) = (bind().await.unwrap(), bind().await.unwrap());
        let (wires, address) = (Wires::new(Link::ROUND_TRIP), near.local_addr());
        tokio::spawn(accept(near, server.local_addr().unwrap().to_string().into(), wires.into()));
        tokio::spawn(async move {
            while let Ok((mut socket, _)) = server.accept().await {
                socket.read_u8().await.unwrap();
                socket.write_all(&[7; BYTES]).await.unwrap();
            }
        });

        let (address, started) = (address.unwrap(), Instant::now());
        let fetch = async || {
            let (mut socket, mut reply) = (TcpStream::connect(address).await.unwrap(), Vec::new());
            socket.write_u8(0).await.unwrap();
            socket.read_to_end(&mut reply).await.unwrap();
            assert!(reply == [7; BYTES]);
        };
        tokio::join!(fetch(), fetch());
        assert!(started.elapsed() >= Duration::from_millis(50 + 50 + 400));
    }
}
