//! A publisher's hint in one UDP datagram each way, on the port of its URL.
//!
//! The hint then arrives while a client's first connection is still being opened, and costs no server anything. It needs no
//! trust, so nothing is signed. A request is padded, so that a reply to a forged address is never larger than what caused it.
//! `docs/protocol.md` has the format.

use super::resolver;
use futures_util::future::select_ok;
use hyper::Uri;
use std::{
    io,
    net::{Ipv4Addr, Ipv6Addr, SocketAddr},
    time::Duration,
};
use tokio::{
    net::UdpSocket,
    time::{sleep, timeout},
};
use troth_model::{Network, OverloadNote, ServerAddress, wire};

const PREFIX: &[u8] = b"troth hint ";
const NONCE_BYTES: usize = 32;
/// It leaves room in the reply for 100 servers.
const REQUEST_BYTES: usize = 256;
/// A request of this size asks for the notes of an overload too. No path splits it, and it leaves room for those of 15 validators.
const LONG_REQUEST_BYTES: usize = 1200;
/// A client asks only the first so many publishers, and goes by the first reply.
const PUBLISHERS_MAX: usize = 4;
/// Each of them has this long to itself. Asking all at once would take a fifth of the packets of their servers' links.
const HEAD_START: Duration = Duration::from_millis(250);
const WAIT_MAX: Duration = Duration::from_secs(2);

/// The `unresponsive`, `slow_ms` and `overload` of a [`troth_model::Checked`].
type Hint = (Option<Vec<u16>>, Option<u16>, Vec<u8>);

/// The datagrams about one list of servers.
#[derive(Debug)]
pub struct HintDatagrams {
    /// How every request begins. It names the list, since a hint gives only positions in that.
    head: Vec<u8>,
    publishers: Vec<(String, u16)>,
}

impl HintDatagrams {
    pub fn new(network: &Network) -> Self {
        let urls = Vec::from_iter(network.servers.iter().map(ServerAddress::public_url));
        let address = |uri: Uri| Some((uri.host()?.trim_matches(['[', ']']).to_owned(), uri.port_u16()?));
        let publishers = network.publishers.iter().filter_map(|publisher| address(publisher.url.parse().ok()?));
        Self {
            head: [PREFIX, blake3::hash(urls.join(" ").as_bytes()).as_bytes()].concat(),
            publishers: publishers.take(PUBLISHERS_MAX).collect(),
        }
    }

    /// Returns a publisher's reply, unless `request` is anything but a request about this list.
    pub fn reply(&self, request: &[u8], (unresponsive, slow_ms, overload): &Hint) -> Option<Vec<u8>> {
        let is_whole = [REQUEST_BYTES, LONG_REQUEST_BYTES].contains(&request.len());
        let rest = request.strip_prefix(&self.head[..]).filter(|_| is_whole)?;
        let mut reply = [&rest[..NONCE_BYTES], &wire::encode(&(unresponsive, slow_ms))].concat();
        let room = request.len().checked_sub(reply.len() + 1)?;
        if request.len() == LONG_REQUEST_BYTES {
            reply.extend(overload.chunks(OverloadNote::BYTES).take(room / OverloadNote::BYTES).flatten());
        }
        Some(reply)
    }

    pub(super) fn has_publishers(&self) -> bool {
        !self.publishers.is_empty()
    }

    /// Returns the hint, if any publisher replies. There must be one to ask.
    pub(super) async fn ask(&self, nonce: [u8; NONCE_BYTES]) -> Option<Hint> {
        let turns = self.publishers.len().max(2);
        let ask_in_turn = async |turn: usize| {
            if turn > 0 {
                sleep(HEAD_START * turn as u32).await;
            }
            let (host, port) = &self.publishers[(usize::from(nonce[0]) + turn) % self.publishers.len()];
            // A publisher of release 0.3.0 ignores a long request.
            self.ask_one(host, *port, nonce, if turn + 1 < turns { LONG_REQUEST_BYTES } else { REQUEST_BYTES }).await
        };
        let asking = Vec::from_iter((0..turns).map(|turn| Box::pin(ask_in_turn(turn))));
        Some(timeout(WAIT_MAX, select_ok(asking)).await.ok()?.ok()?.0)
    }

    fn request(&self, nonce: [u8; NONCE_BYTES], bytes: usize) -> Vec<u8> {
        let mut request = [&self.head[..], &nonce].concat();
        request.resize(bytes, 0);
        request
    }

    async fn ask_one(&self, host: &str, port: u16, nonce: [u8; NONCE_BYTES], bytes: usize) -> io::Result<Hint> {
        let mut failure = io::ErrorKind::NotFound.into();
        for address in resolver::SYSTEM.resolve(host, port).await? {
            match self.exchange(address, nonce, bytes).await {
                Ok(hint) => return Ok(hint),
                Err(error) => failure = error,
            }
        }
        Err(failure)
    }

    async fn exchange(&self, publisher: SocketAddr, nonce: [u8; NONCE_BYTES], bytes: usize) -> io::Result<Hint> {
        let any = if publisher.is_ipv4() { Ipv4Addr::UNSPECIFIED.into() } else { Ipv6Addr::UNSPECIFIED.into() };
        let socket = UdpSocket::bind(SocketAddr::new(any, 0)).await?;
        socket.connect(publisher).await?;
        socket.send(&self.request(nonce, bytes)).await?;
        let mut reply = vec![0; bytes];
        let length = socket.recv(&mut reply).await?;
        let mut rest = reply[..length].strip_prefix(&nonce).ok_or(io::ErrorKind::InvalidData)?;
        let (unresponsive, slow_ms) = borsh::BorshDeserialize::deserialize(&mut rest)?;
        Ok((unresponsive, slow_ms, rest.into()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn about(list: u8, publishers: &[&UdpSocket]) -> HintDatagrams {
        let address = |socket: &&UdpSocket| ("127.0.0.1".into(), socket.local_addr().unwrap().port());
        HintDatagrams { head: [PREFIX, &[list; 32]].concat(), publishers: publishers.iter().map(address).collect() }
    }

    #[test]
    fn only_a_whole_request_about_the_same_list_gets_a_reply_and_that_is_smaller() {
        let (datagrams, hint) = (about(1, &[]), (Some(vec![3]), None, Vec::new()));
        let request = datagrams.request([7; 32], REQUEST_BYTES);
        let reply = datagrams.reply(&request, &hint).unwrap();
        for other in [&[][..], &request[..REQUEST_BYTES - 1], &about(2, &[]).request([7; 32], REQUEST_BYTES), &reply] {
            assert_eq!(datagrams.reply(other, &hint), None);
        }
        assert!(
            datagrams.reply(&request, &(Some(vec![0; 100]), Some(u16::MAX), Vec::new())).unwrap().len() < request.len()
        );
        assert_eq!(datagrams.reply(&request, &(Some(vec![0; 200]), None, Vec::new())), None);
    }

    #[tokio::test]
    async fn a_hint_of_an_overload_brings_as_many_notes_as_fit_and_does_without_those_of_an_older_publisher() {
        let publisher = UdpSocket::bind("127.0.0.1:0").await.unwrap();
        let datagrams = about(1, &[&publisher]);
        let hint = |notes| (None, Some(1000), vec![1; notes * OverloadNote::BYTES]);
        let reply = async |bytes| {
            let mut request = [0; LONG_REQUEST_BYTES];
            loop {
                let (length, client) = publisher.recv_from(&mut request).await.unwrap();
                if length == bytes {
                    let reply = datagrams.reply(&request[..length], &hint(20)).unwrap();
                    return assert!(publisher.send_to(&reply, client).await.unwrap() < length);
                }
            }
        };
        assert_eq!(tokio::join!(datagrams.ask([7; 32]), reply(LONG_REQUEST_BYTES)).0, Some(hint(15)));
        assert_eq!(tokio::join!(datagrams.ask([7; 32]), reply(REQUEST_BYTES)).0, Some(hint(0)));
    }

    #[tokio::test]
    async fn one_publisher_suffices_beside_one_that_is_silent_and_one_that_repeats_an_old_reply() {
        let bind = async || UdpSocket::bind("127.0.0.1:0").await.unwrap();
        let (silent, stale, sound) = (bind().await, bind().await, bind().await);
        let datagrams = about(1, &[&silent, &stale, &sound]);
        let publishers = async {
            let mut request = [0; REQUEST_BYTES];
            let client = stale.recv_from(&mut request).await.unwrap().1;
            stale
                .send_to(
                    &datagrams.reply(&datagrams.request([6; 32], REQUEST_BYTES), &(None, None, Vec::new())).unwrap(),
                    client,
                )
                .await
                .unwrap();
            let client = sound.recv_from(&mut request).await.unwrap().1;
            sound
                .send_to(&datagrams.reply(&request, &(Some(vec![3]), Some(450), Vec::new())).unwrap(), client)
                .await
                .unwrap();
        };
        assert_eq!(tokio::join!(datagrams.ask([0; 32]), publishers).0, Some((Some(vec![3]), Some(450), Vec::new())));
    }
}
