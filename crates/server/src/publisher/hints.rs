//! Gives installed clients the newest hint, [by datagram](HintDatagrams). It keeps nothing about them.

use parking_lot::Mutex;
use std::{convert::Infallible, time::Duration};
use tokio::{net::UdpSocket, time::Instant};
use troth_client::HintDatagrams;
use troth_model::{Checked, Network};

/// A publisher that has not looked at the servers for this long gives no hint, so that another's is used.
const AGE_MAX: Duration = Duration::from_secs(10);
/// It is more than a request takes, so that a longer datagram is not cut down to one.
const BUFFER_BYTES: usize = 1500;

#[derive(Default)]
pub struct Hints(Mutex<Option<Hint>>);

struct Hint {
    datagrams: HintDatagrams,
    checked: Checked,
    at: Instant,
}

impl Hints {
    pub fn set(&self, network: &Network, checked: &Checked) {
        *self.0.lock() =
            Some(Hint { datagrams: HintDatagrams::new(network), checked: checked.clone(), at: Instant::now() });
    }

    pub async fn answer(&self, socket: UdpSocket) -> Infallible {
        let mut request = [0; BUFFER_BYTES];
        loop {
            if let Ok((length, client)) = socket.recv_from(&mut request).await
                && let Some(reply) = self.reply(&request[..length])
            {
                drop(socket.send_to(&reply, client).await); // The client can do without.
            }
        }
    }

    fn reply(&self, request: &[u8]) -> Option<Vec<u8>> {
        let newest = self.0.lock();
        let hint = newest.as_ref().filter(|hint| hint.at.elapsed() < AGE_MAX)?;
        let Checked { unresponsive, slow_ms, overload, .. } = hint.checked.clone();
        hint.datagrams.reply(request, &(unresponsive, slow_ms, overload))
    }
}
