//! The phones that ask a benchmark's queries.

use parking_lot::Mutex;
use std::sync::Arc;
use troth_client::{Limits, Phone, Servers};

/// At once, on one load machine. Each may hold a few sockets.
const VISITORS: usize = 2_000;

pub enum Donors {
    /// They stay for the whole run, and share connections. So one machine can hold many, and they learn as they go.
    Residents(Vec<Arc<Phone>>),
    /// A phone that wakes is a new one. It has to connect, and knows nothing of how the servers have been doing.
    Visitors(Vec<Mutex<Arc<Phone>>>, Servers),
}

impl Donors {
    pub fn visitors(servers: Servers) -> Self {
        Self::Visitors((0..VISITORS).map(|_| visitor(&servers).into()).collect(), servers)
    }

    /// The phone whose turn it is. If it `wakes`, it has no time reading.
    pub fn phone(&self, turn: usize, wakes: bool) -> Arc<Phone> {
        match self {
            Self::Residents(phones) => {
                let phone = &phones[turn % phones.len()];
                if wakes {
                    phone.resume();
                }
                phone.clone()
            }
            Self::Visitors(seats, servers) => {
                let mut phone = seats[turn % seats.len()].lock();
                if wakes {
                    *phone = visitor(servers);
                }
                phone.clone()
            }
        }
    }
}

fn visitor(servers: &Servers) -> Arc<Phone> {
    Phone::new(&servers.apart(), Limits::default()).into()
}
