//! Keeps what clients can make a server hold within bounds: connections, and the bytes of large messages.
//!
//! All strangers share one [`Allocation`], and each validator has its own for state sync. See [`super::pool`] for who is
//! evicted when one is full.

use parking_lot::Mutex;
use std::sync::Arc;
use tokio::sync::Notify;

use super::{
    address_prefix::AddressPrefix,
    newcomers::{Counted, Newcomers},
    policy::{ACTIVE_BYTES, IDLE_BYTES, NEWCOMERS_PER_THREAD},
    pool::{Lease, Pool, WaitingFor},
};
use troth_node::Limits;

/// A state sync fetches eight parts at once, in replies of about 2 MiB.
const VALIDATOR_CONNECTIONS: usize = 16;
const VALIDATOR_BYTES_MIN: usize = 16 << 20;

pub struct ConnectionTable {
    strangers: Allocation,
    by_validator: Vec<Allocation>,
    /// New connections that wait for their first turn. They are kept apart, so that they evict only each other.
    waiting: Arc<Pool>,
    pub newcomers: Newcomers,
}

struct Allocation {
    /// It counts their memory.
    connections: Arc<Pool>,
    /// Where sockets run out before memory does, an idle connection counts for more than it takes.
    idle_bytes: usize,
    messages: Arc<Pool>,
}

/// One connection's entry in the table.
pub struct Slot {
    table: Arc<ConnectionTable>,
    evicted: Arc<Notify>,
    state: Mutex<State>,
}

struct State {
    lease: Lease,
    validator: Option<usize>,
}

impl ConnectionTable {
    pub fn new(limits: &Limits, sockets: usize, threads: usize, validators: usize) -> Arc<Self> {
        // An evicted connection keeps its socket until its thread has dropped it, so some are left spare.
        let spare = (sockets / 32 + validators * VALIDATOR_CONNECTIONS).min(sockets / 2);
        let newcomers = (threads * NEWCOMERS_PER_THREAD).min(sockets / 16);
        let connections = limits.connections.min(sockets - spare - 2 * newcomers);
        let validator_bytes = VALIDATOR_BYTES_MIN.max(2 * limits.peer_queue_bytes);
        let for_validator = |_| Allocation::new(VALIDATOR_CONNECTIONS, usize::MAX, validator_bytes);
        Arc::new(Self {
            strangers: Allocation::new(connections, limits.connection_bytes, limits.large_message_bytes),
            by_validator: (0..validators).map(for_validator).collect(),
            // Connections that were accepted while they were silent may all speak at once.
            waiting: Pool::new(2 * newcomers),
            newcomers: Newcomers::new(newcomers),
        })
    }

    /// Makes room for a connection that has sent nothing yet.
    pub fn admit(self: &Arc<Self>) -> Slot {
        let evicted = Arc::new(Notify::new());
        let state = State { lease: self.strangers.connections.lease(&evicted), validator: None };
        let slot = Slot { table: self.clone(), evicted, state: state.into() };
        slot.note_idle();
        slot
    }

    fn allocation(&self, validator: Option<usize>) -> &Allocation {
        validator.map_or(&self.strangers, |validator| &self.by_validator[validator])
    }
}

impl Allocation {
    fn new(connections: usize, connection_bytes: usize, message_bytes: usize) -> Self {
        let idle_bytes = (connection_bytes / connections.max(1)).clamp(IDLE_BYTES, ACTIVE_BYTES);
        let capacity = connection_bytes.min(connections * idle_bytes);
        Self { connections: Pool::new(capacity), idle_bytes, messages: Pool::new(message_bytes) }
    }
}

impl Slot {
    /// The connection must close once this is ready.
    pub async fn evicted(&self) {
        self.evicted.notified().await;
    }

    /// It goes by each request, because a reverse proxy sends many clients' requests over one connection.
    pub fn note_request(&self, validator: Option<usize>) {
        self.state.lock().validator = validator;
        self.note_progress(WaitingFor::Client);
    }

    pub fn note_progress(&self, waiting_for: WaitingFor) {
        self.hold(&self.allocation().connections, ACTIVE_BYTES, waiting_for);
    }

    pub fn note_idle(&self) {
        let allocation = self.allocation();
        self.hold(&allocation.connections, allocation.idle_bytes, WaitingFor::Client);
    }

    pub fn note_waiting_for_first_turn(&self, address_prefix: AddressPrefix) -> Counted<'_> {
        self.hold(&self.table.waiting, 1, WaitingFor::Server);
        self.table.newcomers.count(address_prefix)
    }

    pub fn message_lease(&self) -> Lease {
        self.allocation().messages.lease(&self.evicted)
    }

    fn allocation(&self) -> &Allocation {
        self.table.allocation(self.state.lock().validator)
    }

    fn hold(&self, pool: &Arc<Pool>, amount: usize, waiting_for: WaitingFor) {
        let lease = &mut self.state.lock().lease;
        if !lease.is_from(pool) {
            *lease = pool.lease(&self.evicted);
        }
        lease.renew(amount, waiting_for);
    }
}
