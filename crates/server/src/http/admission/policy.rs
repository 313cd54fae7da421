//! Every constant that decides who waits when a server has more work than time. `docs/overload.md` explains them.

use std::time::Duration;

/// A queue that drains within this time held only a burst. One that does not is overloaded.
pub const BURST: Duration = Duration::from_millis(30);

/// What an address, or one connection, may use of an overloaded thread at once: a whole visit, even on a slow machine.
pub const ALLOWANCE: Duration = Duration::from_millis(4);

/// An address regains its allowance as if it shared the thread with this many others. A flood from more addresses than
/// this cannot be told from a crowd.
pub const ADDRESSES: u32 = 1024;

/// The same for a connection, among those of its own address.
pub const CONNECTIONS: u32 = 4096;

/// However much there is to read, a thread gives a turn for each such span of reading.
pub const READING_PER_TURN_MAX: Duration = Duration::from_micros(500);

/// What a cheap request may enter. A page of 100 rows takes about 20, and over 200 if no index gives its order.
pub const CHEAP_PAGES: usize = 256;

/// One that asks for more rows than this is either short or very long, so less is wasted on finding out which.
pub const FEW_ROWS: u64 = 1_000;
pub const UNLIMITED_PAGES: usize = 32;

/// A larger scan costs more at every node, so it gets fewer pages.
pub const USUAL_SCAN_SIZE: usize = 32;

/// A costly query gets a quarter of a core that anything else wants. The other threads keep their priority: lowering it
/// made every query wait whenever the cores were busy.
pub const COSTLY_NICENESS: i32 = 5;

/// While so many new connections for each serving thread wait for their first turn, the server accepts no more.
pub const NEWCOMERS_PER_THREAD: usize = 256;

/// An address with more than one in so many of those is a flooder. It is ignored, so that others can be accepted.
pub const FLOODERS_MAX: usize = 64;

/// An address that has been a flooder within this time does not count as one of those others.
pub const FLOODER_MEMORY: Duration = Duration::from_secs(10);

/// An address that makes more new connections than this in an overload, and regains one in each interval, is *frequent*.
/// While enough are waiting and others want to connect, its further connections are closed at once.
pub const VISITOR_CONNECTIONS: u32 = 3;
pub const VISITOR_INTERVAL: Duration = Duration::from_secs(10);

/// So many addresses are remembered for each connection that may wait: twice [`ADDRESSES`] for each serving thread.
pub const REMEMBERED_PER_NEWCOMER: usize = 8;

/// A new connection that has had no turn by then is closed unread. Its client has asked other servers meanwhile.
pub const NEWCOMER_WAIT_MAX: Duration = Duration::from_secs(2);

/// While its link is full, a server admits an ever smaller share of the attempts to connect, and revises it this often.
pub const THROTTLE_STEP: Duration = Duration::from_millis(100);

/// That share does not fall while it accepts fewer connections a second than this, since they cannot be what fills the link.
pub const THROTTLE_CONNECTIONS_MIN: f64 = 10.0;

/// The kernel's queue of connections. When a server dies its clients all turn to the others at once, and a connection
/// that overflows this waits for a second.
pub const BACKLOG: i32 = 4096;

/// The same while the server holds back. A long queue there would be served oldest first, after its clients had left.
pub const SHORT_BACKLOG: i32 = 64;

/// What a connection takes between requests, with its TLS session and the kernel's socket.
pub const IDLE_BYTES: usize = 16 << 10;

/// What a connection can take during a handshake or a request, apart from a large message.
pub const ACTIVE_BYTES: usize = 64 << 10;

/// From a request's head to the start of its reply; and for a reply that the client has stopped reading.
pub const STALL_TIME_MAX: Duration = Duration::from_secs(20);

/// Longer than a client keeps an idle connection, so that it is the client that closes it.
pub const IDLE_TIME_MAX: Duration = Duration::from_secs(120);
