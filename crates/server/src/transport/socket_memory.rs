//! Charges a connection for what the kernel holds in its socket's buffers. cgroup v2 counts that against the server's limit.
//!
//! A reply counts as sent once the kernel has it, but it stays there until the client has read it. A usual client does so
//! within a round trip. So the socket is looked at only a moment later, and then ever more rarely until it is empty.
//!
//! That wakes the connection once more for each request. So while memory is ample, a connection that falls idle looks at
//! once, and stays charged for its whole reply until its next request.

use std::{
    sync::{Arc, LazyLock},
    time::Duration,
};
use tokio::{net::TcpStream, time::Instant};

use super::admission::{
    connection_table::Slot,
    policy::{SOCKET_LOOK_DELAY, SOCKET_LOOK_DELAY_MAX},
};

/// Looks are due at whole steps from this instant, so that a thread wakes once for many.
static ORIGIN: LazyLock<Instant> = LazyLock::new(Instant::now);

pub struct SocketMemory {
    slot: Arc<Slot>,
    /// What the last look found.
    bytes: usize,
    /// Whether those have had the time to leave.
    is_stuck: bool,
    /// How long the next look waits if this one finds something.
    delay: Duration,
    next_look: Option<Instant>,
}

#[derive(Default)]
struct Buffers {
    receiving_bytes: usize,
    sending_bytes: usize,
}

impl SocketMemory {
    pub fn new(slot: Arc<Slot>) -> Self {
        Self { slot, bytes: 0, is_stuck: false, delay: SOCKET_LOOK_DELAY, next_look: None }
    }

    /// `None` if the socket is known to hold no more than it is charged for.
    pub fn next_look(&self) -> Option<Instant> {
        self.next_look
    }

    /// Whether the last look found bytes that had not moved on.
    pub fn is_stuck(&self) -> bool {
        self.is_stuck
    }

    /// Whether the client has yet to acknowledge something that was sent.
    pub fn has_unsent(&self, socket: &TcpStream) -> bool {
        (self.next_look.is_some() || self.bytes > 0) && buffers(socket).sending_bytes > 0
    }

    /// Bytes are about to be sent, or have arrived and will not be read at once.
    pub fn note_growth(&mut self, socket: &TcpStream) {
        let now = Instant::now();
        if self.next_look.is_some_and(|due| due <= now) {
            self.look(socket);
        }
        self.delay = SOCKET_LOOK_DELAY;
        let soon = step_after(now + SOCKET_LOOK_DELAY);
        self.next_look = Some(self.next_look.map_or(soon, |due| due.min(soon)));
    }

    /// The connection waits for its next request.
    pub fn note_idle(&mut self, socket: &TcpStream) {
        if self.slot.has_ample_room() {
            (self.bytes, self.is_stuck, self.next_look) = (buffers(socket).total_bytes(), false, None);
        }
        self.slot.note_idle(self.bytes);
    }

    pub fn look(&mut self, socket: &TcpStream) {
        let bytes = buffers(socket).total_bytes();
        self.is_stuck = bytes > 0;
        if std::mem::replace(&mut self.bytes, bytes) != bytes {
            self.slot.note_socket_bytes(bytes);
        }
        self.next_look = (bytes > 0).then(|| step_after(Instant::now() + self.delay));
        self.delay = SOCKET_LOOK_DELAY_MAX.min(2 * self.delay);
    }
}

impl Buffers {
    fn total_bytes(&self) -> usize {
        self.receiving_bytes + self.sending_bytes
    }
}

fn step_after(instant: Instant) -> Instant {
    let past_step = instant.duration_since(*ORIGIN).as_nanos() % SOCKET_LOOK_DELAY.as_nanos();
    instant + SOCKET_LOOK_DELAY - Duration::from_nanos(past_step as u64)
}

#[cfg(target_os = "linux")]
fn buffers(socket: &TcpStream) -> Buffers {
    use nix::{getsockopt_impl, libc, sys::socket};

    /// The start of the kernel's array, which it cuts to the length that is asked for.
    type Counters = [u32; libc::SK_MEMINFO_WMEM_QUEUED as usize + 1];
    #[derive(Clone, Copy)]
    struct MemInfo;
    getsockopt_impl!(MemInfo, libc::SOL_SOCKET, libc::SO_MEMINFO, Counters, socket::sockopt::GetStruct<Counters>);

    let counters = socket::getsockopt(socket, MemInfo).unwrap_or_default();
    Buffers {
        receiving_bytes: counters[libc::SK_MEMINFO_RMEM_ALLOC as usize] as usize,
        sending_bytes: counters[libc::SK_MEMINFO_WMEM_QUEUED as usize] as usize,
    }
}

#[cfg(not(target_os = "linux"))]
fn buffers(_: &TcpStream) -> Buffers {
    Buffers::default()
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;
    use crate::transport::admission::connection_table::ConnectionTable;
    use tokio::{io::AsyncWriteExt, net::TcpSocket};
    use troth_node::Limits;

    #[tokio::test]
    async fn an_idle_connection_is_charged_for_an_unread_reply_at_once_if_memory_is_ample_and_else_soon() {
        for (connection_bytes, is_ample) in [(100 << 20, true), (1 << 20, false)] {
            let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
            let client = TcpSocket::new_v4().unwrap();
            client.set_recv_buffer_size(2048).unwrap();
            let _client = client.connect(listener.local_addr().unwrap()).await.unwrap();
            let mut socket = listener.accept().await.unwrap().0;
            let table = ConnectionTable::new(&Limits { connection_bytes, ..Limits::default() }, 1024, 1, 0);
            let mut memory = SocketMemory::new(table.admit());
            memory.note_growth(&socket);
            socket.write_all(&[0; 20_000]).await.unwrap();
            memory.note_idle(&socket);
            assert_eq!((memory.bytes >= 15_000, memory.next_look().is_none()), (is_ample, is_ample));
            assert!(memory.has_unsent(&socket) && !memory.is_stuck());
        }
    }
}
