//! Shares the room for gossip among the lanes of the mempool, so that one member's flood holds up no other's writes.
//!
//! Each lane's transactions go in their order. Lanes take turns with those that fit the room. One transaction at a time that
//! does not is sent in pieces, which get at least half of the room.

use std::collections::{BTreeMap, VecDeque};
use troth_model::{SignedTransaction, Signer};

use super::{
    Pace,
    frames::{Cut, Frame},
};
use crate::{
    block::{encoded_len, write_transactions},
    mempool::Mempool,
};

#[derive(Default)]
pub struct Outbox {
    cut: Option<(SignedTransaction, Cut)>,
    /// How many more bytes each lane has had sent in pieces than the lane that was chosen last.
    leads: BTreeMap<Signer, usize>,
}

impl Outbox {
    /// The next message, which has at most `room` bytes of transactions. Those that it completes count as gossiped.
    pub fn next(&mut self, mempool: &Mempool, pace: &Pace, room: usize) -> Option<Vec<u8>> {
        let mut lanes = mempool.ungossiped_by_lane(room);
        let lanes_before = lanes.len();
        lanes.retain(|(_, lane)| self.cut.as_ref().is_none_or(|(transaction, _)| lane[0] != *transaction));
        // It has left the mempool.
        self.cut.take_if(|_| lanes.len() == lanes_before);

        let reserved = self.cut.as_ref().map_or(0, |(_, cut)| cut.bytes_left().min(room / 2));
        let mut told = take_turns(&mut lanes, room - reserved);
        let mut batch = Vec::new();
        write_transactions(&told, &mut batch);
        if self.cut.is_none() {
            self.cut = self.choose(&lanes).map(|transaction| (transaction.clone(), Cut::new(transaction)));
        }
        let piece_len = self.cut.as_ref().map_or(0, |(_, cut)| cut.bytes_left().min(room - batch.len()));
        if piece_len + batch.len() == 0 {
            return None;
        }
        let message = match pace.note_sent(piece_len + batch.len(), piece_len > 0) {
            Some(position) => {
                let piece = self.cut.as_mut().map(|(_, cut)| cut.next_piece(piece_len)).unwrap_or_default();
                Frame { position, piece, batch: &batch }.encode()
            }
            None => batch,
        };
        told.extend(self.cut.take_if(|(_, cut)| cut.bytes_left() == 0).map(|(transaction, _)| transaction));
        mempool.note_told(&told);
        Some(message)
    }

    fn choose<'a>(&mut self, lanes: &'a [(Signer, VecDeque<SignedTransaction>)]) -> Option<&'a SignedTransaction> {
        let lead = |signer| self.leads.get(signer).copied().unwrap_or(0);
        let firsts = lanes.iter().filter_map(|(signer, lane)| Some((lead(signer), signer, lane.front()?)));
        let (least, &signer, transaction) = firsts.min_by_key(|&(lead, ..)| lead)?;
        self.leads.values_mut().for_each(|lead| *lead = lead.saturating_sub(least));
        self.leads.insert(signer, encoded_len(transaction));
        Some(transaction)
    }
}

/// Takes one from each lane in turn, for as long as any fits. The lane whose first is shortest begins.
fn take_turns(lanes: &mut [(Signer, VecDeque<SignedTransaction>)], mut room: usize) -> Vec<SignedTransaction> {
    lanes.sort_by_key(|(_, lane)| lane.front().map(encoded_len));
    let (mut turns, mut taken) = (VecDeque::from_iter(lanes.iter_mut().map(|(_, lane)| lane)), Vec::new());
    while let Some(lane) = turns.pop_front() {
        if let Some(one) = lane.pop_front_if(|one| encoded_len(one) <= room) {
            room -= encoded_len(&one);
            taken.push(one);
            turns.push_back(lane);
        }
    }
    taken
}
