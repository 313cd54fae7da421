//! The copy of the vote record in the machine's memory, which shows that the disk has not gone back to a snapshot.
//!
//! Each record is written to the disk, then here, and only then does its vote leave. So a disk holds every vote that has left if
//! its mark is the one that the copy names, or has directly replaced that one. A suspect server has no copy.

use std::{io, path::Path};
use troth_node::Clearance;

use super::{
    mark::{Mark, numbers},
    token::Token,
};

pub struct MemoryCopy {
    pub(super) token: Token,
    has_warned: bool,
}

impl MemoryCopy {
    pub fn of(server: &str, dir: &Path) -> io::Result<Self> {
        Ok(Self { token: Token::of("record", server, dir)?, has_warned: false })
    }

    /// The clearance that was stored with the copy, if that matches the genuine `mark`.
    pub fn clearance_of(&self, mark: Mark) -> Option<Clearance> {
        // An earlier release has written a mark that names no predecessor, and has kept no copy.
        let previous = mark.previous?;
        // An operator's word counts only once its command has written the copy.
        let of_previous = || self.token.read(previous).filter(|_| !mark.is_vouched);
        let [epoch, abstained_through] = numbers(&self.token.read(mark.fingerprint()).or_else(of_previous)?)?;
        Some(Clearance { epoch, abstained_through })
    }

    pub fn write(&mut self, mark: Mark, Clearance { epoch, abstained_through }: Clearance) -> io::Result<()> {
        self.token.write(mark.fingerprint(), &format!("{epoch}-{abstained_through}"))
    }

    /// A server can vote without a copy, but not beside an old one, which would match an old snapshot.
    pub fn write_or_erase(&mut self, mark: Mark, clearance: Clearance) -> io::Result<()> {
        let Err(cause) = self.write(mark, clearance) else { return Ok(()) };
        self.token.erase()?;
        if !std::mem::replace(&mut self.has_warned, true) {
            tracing::warn!("{cause}. A restart of this server will count as a reboot. See docs/restoring.md");
        }
        Ok(())
    }
}
