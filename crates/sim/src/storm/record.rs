//! What the servers have shown their clients during a storm, and the promises that it is held to.

use std::{collections::BTreeMap, time::Duration};
use troth_model::{Hash, Header, Height, Receipt, Timestamp, TransactionId, Value, system::headers, wire};
use troth_node::Refusal;

use super::{Counts, Simulation, faults::SKEW_MAX_MS};

/// No block is dated further from the true time: the worst clock, and the half second that a voter allows.
const DATE_ERROR_MAX: Duration = Duration::from_millis(SKEW_MAX_MS as u64 + 500);
/// A server that holds no more writes than this has no excuse to refuse one.
const BACKLOG_MIN: usize = 32;

#[derive(Default)]
pub struct Record {
    /// Each with the time when it was first seen.
    headers: BTreeMap<Height, (Header, Timestamp)>,
    /// For each server, the least height that it may show.
    floors: BTreeMap<usize, Height>,
    /// Writes, with the servers that took them.
    unconfirmed: Vec<(TransactionId, usize)>,
    confirmed: BTreeMap<TransactionId, Receipt>,
    writes: i64,
}

impl Record {
    /// Sends a note, or the erasure of an earlier one, if the server will take it.
    pub fn write(&mut self, simulation: &Simulation, server: usize) -> Option<TransactionId> {
        let service = simulation.running(server)?;
        service.states.newest().ok()?;
        self.writes += 1;
        let write =
            if self.writes % 4 == 0 { simulation.erasure(self.writes - 3) } else { simulation.note(self.writes) };
        let id = write.id();
        let offered = service.intake.offer(write);
        // A server that cannot get its writes into blocks, as when it is cut off, refuses more once they have piled up.
        let is_backed_up =
            service.intake.pending() > BACKLOG_MIN && self.unconfirmed.iter().any(|&(_, taker)| taker == server);
        if is_backed_up && matches!(offered, Err(Refusal::Overloaded { .. })) {
            return None;
        }
        offered.expect("an honest server takes a sound write");
        self.unconfirmed.push((id, server));
        Some(id)
    }

    pub fn is_confirmed(&self, id: TransactionId) -> bool {
        self.confirmed.contains_key(&id)
    }

    /// A server catches up before it answers. It goes by its own clock and a leader's, and both may be wrong.
    pub fn note_start(&mut self, simulation: &Simulation, server: usize) {
        let is_old = |(_, seen): &&(Header, _)| simulation.now().since(*seen) > 2 * DATE_ERROR_MAX;
        self.floors.insert(server, self.headers.values().rfind(is_old).map_or(Height(0), |(header, _)| header.height));
    }

    /// Takes the header that `server` now answers under.
    pub fn observe(&mut self, simulation: &Simulation, server: usize, header: &Header) {
        let floor = self.floors.insert(server, header.height).expect("the server was started");
        let (known, _) = self.headers.entry(header.height).or_insert_with(|| (header.clone(), simulation.now()));
        assert_eq!(known, header, "two headers at one height");
        assert!(header.height >= floor, "server {server} answers at {}, having to be at {floor}", header.height);
        assert!(header.time.since(simulation.now()) <= DATE_ERROR_MAX, "a block from the future is final: {header:?}");

        if header.height > floor {
            for (id, _) in self.unconfirmed.iter().filter(|&&(_, taker)| taker == server) {
                let receipt = simulation.receipt(server, *id).expect("it answers").into_inner();
                self.confirmed.extend(receipt.map(|receipt| (*id, receipt)));
            }
            self.unconfirmed.retain(|(id, _)| !self.confirmed.contains_key(id));
        }
    }

    /// Checks that each of `servers` proves every receipt and header that any server ever showed.
    pub async fn assert_all_is_kept(&self, simulation: &Simulation, servers: &[usize]) -> Hash {
        let (&height, (last, _)) = self.headers.last_key_value().expect("there was progress");
        for &server in servers {
            // A header enters the table with the next block.
            simulation.service(server).states.reached(height.next()).await;
            for (&id, receipt) in &self.confirmed {
                let kept = simulation.receipt(server, id).expect("it answers");
                assert_eq!(kept.as_ref(), Some(receipt), "server {server} has lost a confirmed write");
            }
            let chain = &simulation.everything(server, height.next())[usize::from(headers::TABLE.0)];
            for (header, _) in self.headers.values() {
                let kept = &chain[header.height.0 as usize][headers::HEADER.index()];
                assert_eq!(*kept, Value::Bytes(wire::encode(header)), "server {server} has another chain");
            }
        }
        last.hash()
    }

    pub fn counts(&self) -> Counts {
        let blocks = self.headers.last_key_value().map_or(0, |(height, _)| height.0);
        Counts::from([("blocks".into(), blocks), ("confirmed writes".into(), self.confirmed.len() as u64)])
    }
}
