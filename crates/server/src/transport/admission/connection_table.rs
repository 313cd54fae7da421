//! Keeps what clients can make a server hold within bounds: connections, the bytes of large messages, and time.
//!
//! All strangers share one [`Allocation`], and each validator has its own for state sync. See [`super::pool`] for who is
//! evicted when one is full.

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use std::{
    sync::{
        Arc,
        atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};
use tokio::{
    sync::{Notify, OwnedSemaphorePermit, Semaphore},
    time::{Instant, sleep, timeout_at},
};
use utoipa::ToSchema;

use super::{
    address_prefix::AddressPrefix,
    pending_connections::{Counted, PendingConnections},
    policy::{
        ACTIVE_BYTES, HANDSHAKE_BYTES, HANDSHAKE_TIME_MAX, IDLE_BYTES, IDLE_TIME_MAX, PENDING_CONNECTIONS_PER_THREAD,
        REQUEST_BYTES, SHEDDING_INTERVAL, STALL_TIME_MAX, WAIT_MAX,
    },
    pool::{Lease, Pool, WaitingFor},
};
use troth_node::Limits;

const SPARE_SOCKETS_MAX: usize = 128;
/// A state sync fetches up to twelve chunks at once, in replies of about 1 MiB.
const VALIDATOR_CONNECTIONS: usize = 16;
const VALIDATOR_BYTES_MIN: usize = 16 << 20;
/// Every request takes its pool's lock three times, so many threads must not share one pool.
const THREADS_PER_SHARD: usize = 2;
/// A smaller shard would be full by chance while others have room.
const SHARD_CONNECTIONS_MIN: usize = 2048;

pub struct ConnectionTable {
    strangers: Allocation,
    by_validator: Vec<Allocation>,
    pub pending_connections: PendingConnections,
    sockets: Arc<Semaphore>,
    open: AtomicUsize,
    accepted: AtomicU64,
    evicted: AtomicU64,
    busy_replies: AtomicU64,
}

/// What has become of clients' connections. All but `open` count from when the server last began to listen.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ConnectionCounts {
    pub open: usize,
    /// Those that were given a place in the table.
    pub accepted: u64,
    /// Those that were closed to make room for others. If this grows, the server needs more memory or more open files.
    pub evicted: u64,
    /// Those that were reset before their handshake, because the processor or the table had no room for them.
    pub refused: u64,
    /// For how long the port has refused all new connections. Those are not counted.
    #[serde(default)]
    #[schema(required)]
    pub paused_ms: u64,
    /// Requests that were refused with the status 429.
    pub busy_replies: u64,
}

struct Allocation {
    /// They limit both the number of connections and their memory. Connections are dealt to these equal shards in turn.
    connections: Vec<Arc<Pool>>,
    messages: Arc<Pool>,
}

/// One connection's entry in the table.
pub struct Slot {
    table: Arc<ConnectionTable>,
    /// How many connections were admitted before it.
    number: u64,
    evicted: Arc<Notify>,
    state: Mutex<State>,
}

struct State {
    lease: Lease,
    /// The lease is for what the connection holds in the process, and for what its socket holds in the kernel.
    own_bytes: usize,
    socket_bytes: usize,
    /// What the current request holds while it waits for the server, apart from its reply.
    waiting_bytes: usize,
    /// Whether that is a write's receipt, or anything else that the server owes it.
    waiting_for: WaitingFor,
    /// For a large reply that waits for its time reading.
    reply_lease: Option<Lease>,
    validator: Option<usize>,
    deadline: Instant,
}

impl ConnectionTable {
    pub fn new(limits: &Limits, sockets: usize, threads: usize, validators: usize) -> Arc<Self> {
        // An evicted connection keeps its socket until its thread has dropped it, so some are left spare.
        let spare = ((sockets / 32).min(SPARE_SOCKETS_MAX) + validators * VALIDATOR_CONNECTIONS).min(sockets / 2);
        let pending_connections = (threads * PENDING_CONNECTIONS_PER_THREAD).min(sockets / 16);
        let connections = limits.connections.min(sockets - spare - pending_connections);
        let validator_bytes = VALIDATOR_BYTES_MIN.max(2 * limits.peer_queue_bytes);
        let for_validator = |_| Allocation::new(1, VALIDATOR_CONNECTIONS, usize::MAX, validator_bytes);
        Arc::new(Self {
            strangers: Allocation::new(threads, connections, limits.connection_bytes, limits.large_message_bytes),
            by_validator: (0..validators).map(for_validator).collect(),
            pending_connections: PendingConnections::new(pending_connections),
            sockets: Arc::new(Semaphore::new(sockets)),
            open: AtomicUsize::new(0),
            accepted: AtomicU64::new(0),
            evicted: AtomicU64::new(0),
            busy_replies: AtomicU64::new(0),
        })
    }

    /// Waits until one more socket may be opened.
    pub async fn socket_permit(&self) -> OwnedSemaphorePermit {
        self.sockets.clone().acquire_owned().await.expect("it is never closed")
    }

    /// Makes room for a connection that has sent nothing yet.
    pub fn admit(self: &Arc<Self>) -> Arc<Slot> {
        self.open.fetch_add(1, Relaxed);
        let number = self.accepted.fetch_add(1, Relaxed);
        let evicted = Arc::new(Notify::new());
        let mut lease = self.strangers.shard(number).lease(&evicted).before_admission();
        lease.renew(IDLE_BYTES, WaitingFor::Client);
        let deadline = Instant::now() + IDLE_TIME_MAX;
        let state = State {
            lease,
            own_bytes: IDLE_BYTES,
            socket_bytes: 0,
            waiting_bytes: 0,
            waiting_for: WaitingFor::Server,
            reply_lease: None,
            validator: None,
            deadline,
        };
        Arc::new(Slot { table: self.clone(), number, evicted, state: state.into() })
    }

    /// Waits briefly until a new connection may take a place for good. Returns false if it must be refused.
    pub async fn wait_for_room(&self) -> bool {
        let deadline = Instant::now() + WAIT_MAX;
        while self.strangers.connections.iter().any(|shard| shard.is_churning(Instant::now())) {
            if Instant::now() >= deadline {
                return false;
            }
            sleep(SHEDDING_INTERVAL).await;
        }
        true
    }

    pub fn open(&self) -> usize {
        self.open.load(Relaxed)
    }

    pub fn count_busy_reply(&self) {
        self.busy_replies.fetch_add(1, Relaxed);
    }

    pub fn counts(&self) -> ConnectionCounts {
        ConnectionCounts {
            open: self.open(),
            accepted: self.accepted.load(Relaxed),
            evicted: self.evicted.load(Relaxed),
            refused: self.pending_connections.refused.load(Relaxed),
            paused_ms: self.pending_connections.paused_us.load(Relaxed) / 1000,
            busy_replies: self.busy_replies.load(Relaxed),
        }
    }

    fn allocation(&self, validator: Option<usize>) -> &Allocation {
        validator.map_or(&self.strangers, |validator| &self.by_validator[validator])
    }
}

impl Allocation {
    fn new(threads: usize, connections: usize, connection_bytes: usize, message_bytes: usize) -> Self {
        let connections = connections.min(connection_bytes / IDLE_BYTES);
        let shards = (threads / THREADS_PER_SHARD).min(connections / SHARD_CONNECTIONS_MIN).max(1);
        let shard = |_| Pool::with_holders_max(connection_bytes / shards, connections / shards);
        Self { connections: (0..shards).map(shard).collect(), messages: Pool::new(message_bytes) }
    }

    fn shard(&self, connection_number: u64) -> &Arc<Pool> {
        &self.connections[connection_number as usize % self.connections.len()]
    }
}

impl Slot {
    /// Waits until the connection must close, because it has been evicted or its time is up.
    pub async fn ended(&self) {
        // A timer for each step of each request would be costly. No step has less time than a handshake, so looking that
        // often misses no deadline.
        loop {
            let now = Instant::now();
            let deadline = self.state.lock().deadline;
            if deadline <= now {
                return;
            }
            if timeout_at(deadline.min(now + HANDSHAKE_TIME_MAX), self.evicted.notified()).await.is_ok() {
                self.table.evicted.fetch_add(1, Relaxed);
                return;
            }
        }
    }

    /// A pending connection gives up its place meanwhile, so that a crowd which will be refused evicts no visitors.
    ///
    /// Connections that were accepted while they were silent may all speak at once, as a reverse proxy's do after a delay.
    /// Those beyond the limit for pending connections keep their places.
    pub fn note_waiting_for_first_turn(&self, address_prefix: AddressPrefix) -> Counted<'_> {
        let counted = self.table.pending_connections.count(address_prefix);
        if counted.is_within_limit {
            self.state.lock().lease = self.table.strangers.shard(self.number).lease(&self.evicted);
        }
        counted
    }

    pub fn note_handshake(&self) {
        self.state.lock().lease.note_admission();
        self.wait_for_client(HANDSHAKE_BYTES, WaitingFor::Client, HANDSHAKE_TIME_MAX);
    }

    pub fn note_receiving_head(&self) {
        self.wait_for_client(ACTIVE_BYTES, WaitingFor::Client, IDLE_TIME_MAX);
    }

    /// It goes by each request, because a reverse proxy sends many clients' requests over one connection.
    pub fn note_request(&self, validator: Option<usize>) {
        let mut state = self.state.lock();
        state.validator = validator;
        state.deadline = Instant::now() + STALL_TIME_MAX;
    }

    /// Only a part of a body, or of a handshake's message, has arrived or left.
    pub fn note_partial_message(&self) {
        self.hold(&mut self.state.lock(), ACTIVE_BYTES, WaitingFor::Client);
    }

    /// The request is whole, and waits for the server. With whatever arrived after it, it takes `received_bytes`.
    pub fn note_waiting(&self, received_bytes: usize) {
        let bytes = IDLE_BYTES + REQUEST_BYTES + received_bytes;
        let mut state = self.state.lock();
        (state.waiting_bytes, state.waiting_for) = (bytes, WaitingFor::Server);
        self.hold(&mut state, bytes, WaitingFor::Server);
    }

    /// Keeps the connection of a write open until its receipt comes. Returns false if too many writes wait already.
    pub fn try_to_wait_for_receipt(&self) -> bool {
        let state = &mut *self.state.lock();
        let has_room = self.table.allocation(state.validator).shard(self.number).has_room_for_write();
        if has_room {
            state.waiting_for = WaitingFor::Receipt;
            self.hold(state, state.waiting_bytes, state.waiting_for);
        }
        has_room
    }

    /// The request now holds its reply too, and may still have to wait for a time reading.
    pub fn note_proven(&self, reply_bytes: usize) {
        let state = &mut *self.state.lock();
        let bytes = state.waiting_bytes + reply_bytes;
        if bytes <= ACTIVE_BYTES {
            self.hold(state, bytes, state.waiting_for);
        } else {
            let lease = self.table.allocation(state.validator).messages.lease(&self.evicted);
            state.reply_lease.insert(lease).renew(reply_bytes, WaitingFor::Server);
        }
    }

    /// The socket has taken a step of the reply, and there is more to send. The sender answers for the reply from now on.
    /// Further requests that came early take `received_bytes`.
    pub fn note_sending(&self, received_bytes: usize) {
        self.wait_for_client(ACTIVE_BYTES + received_bytes, WaitingFor::Client, IDLE_TIME_MAX);
    }

    pub fn note_idle(&self) {
        self.wait_for_client(IDLE_BYTES, WaitingFor::NextRequest, IDLE_TIME_MAX);
    }

    /// The kernel holds so much in the socket's buffers, whatever the connection goes on to do.
    pub fn note_socket_bytes(&self, bytes: usize) {
        let state = &mut *self.state.lock();
        state.socket_bytes = bytes;
        state.lease.resize(state.own_bytes + bytes);
    }

    pub fn message_lease(&self) -> Lease {
        self.table.allocation(self.state.lock().validator).messages.lease(&self.evicted)
    }

    fn wait_for_client(&self, bytes: usize, waiting_for: WaitingFor, time_max: Duration) {
        let mut state = self.state.lock();
        state.deadline = Instant::now() + time_max;
        state.reply_lease = None;
        self.hold(&mut state, bytes, waiting_for);
    }

    fn hold(&self, state: &mut State, bytes: usize, waiting_for: WaitingFor) {
        let connections = self.table.allocation(state.validator).shard(self.number);
        if !state.lease.is_from(connections) {
            state.lease = connections.lease(&self.evicted);
        }
        state.own_bytes = bytes;
        state.lease.renew(bytes + state.socket_bytes, waiting_for);
    }
}

impl Drop for Slot {
    fn drop(&mut self) {
        self.table.open.fetch_sub(1, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use futures::FutureExt;

    #[test]
    fn the_shards_together_hold_just_the_limit() {
        let connections = 4 * SHARD_CONNECTIONS_MIN;
        let limits = Limits { connections, connection_bytes: connections * IDLE_BYTES, ..Limits::default() };
        let table = ConnectionTable::new(&limits, 10 * connections, 14, 0);
        assert_eq!(table.strangers.connections.len(), 4);
        let slots = Vec::from_iter((0..connections + 10).map(|_| table.admit()));
        let evicted = slots.iter().filter(|slot| slot.evicted.notified().now_or_never().is_some());
        assert_eq!(Vec::from_iter(evicted.map(|slot| slot.number)), Vec::from_iter(0..10));
    }
}
