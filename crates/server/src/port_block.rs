//! Finds ports for a network on this machine, which no other such network gets.
//!
//! A server listens on more ports than it is told: that for monitoring follows from that for peers. So ports are reserved in
//! blocks of 100. Whoever listens on the last port of a block has them all, and nobody else binds any of them, even to try it.
//! The tests in other languages keep the same rule, in `scripts/ports.py` and `js/testing/troth.ts`.

use std::{
    io,
    net::{Ipv4Addr, TcpListener},
    ops::Range,
};

/// Below the ports that the kernel hands to outgoing connections.
const RESERVABLE: Range<u16> = 12_000..32_000;

/// A free block of ports. It stays reserved until it is dropped, even while all its servers are down.
#[derive(Debug)]
pub struct Ports {
    first: u16,
    _last: TcpListener,
}

impl Ports {
    pub const COUNT: u16 = 100;

    pub fn reserve() -> io::Result<Self> {
        let mut others = RESERVABLE.step_by(Self::COUNT.into()).skip(1);
        Self::reserve_at(RESERVABLE.start).or_else(|cause| {
            let problem = format!("no {} ports in a row are free in {RESERVABLE:?}: {cause}", Self::COUNT);
            others.find_map(|first| Self::reserve_at(first).ok()).ok_or(io::Error::new(cause.kind(), problem))
        })
    }

    fn reserve_at(first: u16) -> io::Result<Self> {
        let (listen, last) = (|port: u16| TcpListener::bind((Ipv4Addr::LOCALHOST, port)), first + Self::COUNT - 1);
        let reserved = Self { first, _last: listen(last)? };
        (first..last).try_for_each(|port| listen(port).map(drop))?;
        Ok(reserved)
    }

    pub fn first(&self) -> u16 {
        self.first
    }
}
