//! Every constant that decides who waits and who is refused when a server has more work than time.

use std::time::Duration;

/// A queue that drains within this time held only a burst. One that does not is overloaded.
pub const BURST: Duration = Duration::from_millis(30);

/// An overloaded queue that has not drained after this much work is saturated, and refuses what has waited too long.
/// It counts work and not time, so that neither a large burst nor a pause of the whole machine causes refusals.
pub const SATURATION: Duration = Duration::from_millis(250);

/// A thread that gets only a part of a core would take seconds to do that much. So once a queue has not drained for this
/// long, a fifth of that work saturates it.
pub const SLOW_SATURATION: Duration = Duration::from_millis(500);

/// A new connection that waits for longer in a saturated queue takes a place from those that may wait.
pub const WAIT_MAX: Duration = Duration::from_millis(80);

/// Each pause of the port costs a new socket, so a full queue pauses it for at least this long.
pub const PAUSE_MIN: Duration = Duration::from_millis(20);

/// How long a query or a handshake may wait in a saturated queue. It gets long, because a refused client must then connect elsewhere.
pub const QUERY_WAIT_MAX: Duration = Duration::from_secs(2);

/// How often a saturated queue looks for what has waited too long.
pub const SHEDDING_INTERVAL: Duration = Duration::from_millis(10);

/// What an address, or one connection, may use of an overloaded thread at once: a whole visit, even on a slow machine.
pub const ALLOWANCE: Duration = Duration::from_millis(4);

/// An address regains its allowance as if it shared the thread with this many others. A flood from more addresses than
/// this cannot be told from a crowd.
pub const ADDRESSES: u32 = 1024;

/// The same for a connection, among those of its own address.
pub const CONNECTIONS: u32 = 4096;

/// However much there is to read, a thread gives a turn for each such span of reading.
pub const READING_PER_TURN_MAX: Duration = Duration::from_micros(500);

/// A thread gives turns for this long before it looks for new requests, which takes a system call.
pub const TURNS_WITHOUT_READING_MAX: Duration = Duration::from_millis(1);

/// An overloaded thread lets one call for a time reading pass its queue in each such interval, or a burst's worth at once.
/// That is enough for five mirrors, and takes under a hundredth of the thread.
pub const PASSING_INTERVAL: Duration = Duration::from_millis(2);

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

/// At most so many new connections for each serving thread wait for their first turn.
pub const PENDING_CONNECTIONS_PER_THREAD: usize = 256;

/// An overload lowers that limit, but to no fewer than this for the whole server.
pub const PENDING_CONNECTIONS_MIN: usize = 16;

/// An address with more than one in so many of those is a flooder. It is ignored, so that others can be accepted.
pub const FLOODERS_MAX: usize = 64;

/// An address that has been a flooder within this time does not count as one of those others.
pub const FLOODER_MEMORY: Duration = Duration::from_secs(10);

/// An address that makes more new connections than this in an overload, and regains one in each interval, is *frequent*.
/// While enough are waiting and others want to connect, its further connections are closed at once.
pub const VISITOR_CONNECTIONS: u32 = 3;
pub const VISITOR_INTERVAL: Duration = Duration::from_secs(10);

/// So many addresses are remembered for each connection that may wait: twice [`ADDRESSES`] for each serving thread.
pub const REMEMBERED_PER_PENDING_CONNECTION: usize = 8;

/// Others count as wanting to connect for this long after one of them did.
pub const BYSTANDER_MEMORY: Duration = Duration::from_secs(2);

/// While none is known, a server that would pause its port looks for such others for so long in each interval.
pub const SEARCH_TIME: Duration = Duration::from_millis(100);
pub const SEARCH_INTERVAL: Duration = Duration::from_millis(500);

/// The kernel's queue of connections. When a server dies its clients all turn to the others at once, and a connection
/// that overflows this waits for a second.
pub const BACKLOG: i32 = 4096;

/// What a connection takes between requests, as measured: 5.5 KiB with its TLS session, and 3.8 KiB in the kernel.
pub const IDLE_BYTES: usize = 9_600;

/// What a socket's buffers still hold this long after a reply is charged to its connection. Later looks wait twice as long
/// each time, up to the second figure.
pub const SOCKET_LOOK_DELAY: Duration = Duration::from_millis(100);
pub const SOCKET_LOOK_DELAY_MAX: Duration = Duration::from_millis(1600);

/// What the state of a waiting request takes, apart from its own bytes and those of its reply.
pub const REQUEST_BYTES: usize = 8 << 10;

/// What a connection takes while it waits for the next message of a handshake.
pub const HANDSHAKE_BYTES: usize = 16 << 10;

/// What a connection can take while a message is on its way, apart from a large message itself.
pub const ACTIVE_BYTES: usize = 64 << 10;

/// A connection that has been idle for longer is the first to be evicted.
pub const THINK_TIME_MAX: Duration = Duration::from_secs(5);

/// A full table evicts its other connections only so quickly that replacing them all would take this long, which is
/// about two visits. Further pending connections are refused, since each evicted visitor comes back and evicts another.
pub const TURNOVER_TIME: Duration = Duration::from_secs(20);

/// Even a small table may evict one of those this often. Any table may run ahead of its pace by the burst.
pub const EVICTION_INTERVAL_MAX: Duration = Duration::from_millis(20);
pub const EVICTION_BURST: Duration = Duration::from_secs(1);

/// Once a table has had to evict a request that had waited for the server for less than this, it refuses pending connections for the pause.
/// It does not refuse them for good, since a flood of such requests could then keep everyone out.
pub const PROMPT_REQUEST_TIME: Duration = Duration::from_secs(2);
pub const PROMPT_EVICTION_PAUSE: Duration = Duration::from_millis(100);

/// A client that starts a handshake and never finishes it holds its connection no longer than this.
pub const HANDSHAKE_TIME_MAX: Duration = Duration::from_secs(10);

/// From a request's head to the start of its reply; and for a reply that the client has stopped reading.
pub const STALL_TIME_MAX: Duration = Duration::from_secs(20);

/// Longer than a client keeps an idle connection, so that it is the client that closes it.
pub const IDLE_TIME_MAX: Duration = Duration::from_secs(120);
