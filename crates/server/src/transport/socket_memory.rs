//! Charges a connection for what the kernel holds in its socket's buffers. cgroup v2 counts that against the server's limit.
//!
//! A reply counts as sent once the kernel has it, but it stays there until the client has read it. A usual client does so
//! within a round trip. So the socket is looked at only a moment later, and then ever more rarely until it is empty.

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
        Self { slot, bytes: 0, delay: SOCKET_LOOK_DELAY, next_look: None }
    }

    /// `None` if the socket is known to hold nothing.
    pub fn next_look(&self) -> Option<Instant> {
        self.next_look
    }

    /// Whether the last look found bytes that had not moved on.
    pub fn is_charged(&self) -> bool {
        self.bytes > 0
    }

    /// Whether the client has yet to acknowledge something that was sent.
    pub fn has_unsent(&self, socket: &TcpStream) -> bool {
        self.next_look.is_some() && buffers(socket).sending_bytes > 0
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

    pub fn look(&mut self, socket: &TcpStream) {
        let Buffers { receiving_bytes, sending_bytes } = buffers(socket);
        let bytes = receiving_bytes + sending_bytes;
        if std::mem::replace(&mut self.bytes, bytes) != bytes {
            self.slot.note_socket_bytes(bytes);
        }
        self.next_look = (bytes > 0).then(|| step_after(Instant::now() + self.delay));
        self.delay = SOCKET_LOOK_DELAY_MAX.min(2 * self.delay);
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
