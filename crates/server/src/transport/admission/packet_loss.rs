//! Tells from the kernel's counters whether this machine loses more packets than it usually does.
//!
//! Peers are late both when this server's link is full and when they are short of processor time. But their kernels
//! acknowledge promptly in the second case, so that nothing has to be sent again.

use std::time::Duration;

use super::policy::{LOSS_MEMORY, LOSS_RISE_MIN, USUAL_LOSS_MEMORY};

/// TCP segments.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Segments {
    pub sent: f64,
    pub retransmitted: f64,
}

#[derive(Default)]
pub struct PacketLoss {
    total: Option<Segments>,
    recent: Segments,
    /// Of the times when nothing suggested a full link. Clients on poor links cause some loss at all times.
    usual: Segments,
}

impl Segments {
    /// Of this network namespace so far. Only Linux says.
    pub fn total() -> Option<Self> {
        Self::parse(&std::fs::read_to_string("/proc/net/snmp").ok()?)
    }

    fn parse(snmp: &str) -> Option<Self> {
        let mut lines = snmp.lines().filter(|line| line.starts_with("Tcp:"));
        let counters = lines.next()?.split(' ').zip(lines.next()?.split(' '));
        let count = |wanted| counters.clone().find(|(name, _)| *name == wanted)?.1.parse().ok();
        // A sandbox may show zeros.
        Some(Self { sent: count("OutSegs")?, retransmitted: count("RetransSegs")? }).filter(|total| total.sent > 0.0)
    }

    fn fade_and_add(&mut self, lifetimes: f64, new: Self) {
        let kept = (-lifetimes).exp();
        *self =
            Self { sent: self.sent * kept + new.sent, retransmitted: self.retransmitted * kept + new.retransmitted };
    }

    fn loss(self) -> f64 {
        self.retransmitted / self.sent.max(1.0)
    }
}

impl PacketLoss {
    /// Takes the [`Segments::total`], which was last read `elapsed` ago.
    pub fn observe(&mut self, total: Option<Segments>, elapsed: Duration, is_usual: bool) {
        let Some((old, total)) = std::mem::replace(&mut self.total, total).zip(total) else { return };
        let new = Segments { sent: total.sent - old.sent, retransmitted: total.retransmitted - old.retransmitted };
        // A count over a long time would hide what has just begun.
        let lately = if elapsed > LOSS_MEMORY { Segments::default() } else { new };
        self.recent.fade_and_add(elapsed.div_duration_f64(LOSS_MEMORY), lately);
        if is_usual {
            self.usual.fade_and_add(elapsed.div_duration_f64(USUAL_LOSS_MEMORY), new);
        }
    }

    /// False if the kernel does not say.
    pub fn is_as_usual(&self) -> bool {
        self.total.is_some() && self.recent.loss() < self.usual.loss() + LOSS_RISE_MIN
    }
}

#[test]
fn the_counters_are_found_by_their_names() {
    let snmp =
        "Ip: Forwarding\nIp: 1\nTcp: MaxConn InSegs OutSegs RetransSegs\nTcp: -1 7 900 3\nUdp: InErrors\nUdp: 0\n";
    assert_eq!(Segments::parse(snmp), Some(Segments { sent: 900.0, retransmitted: 3.0 }));
    assert_eq!([Segments::parse(&snmp.replace("900", "0")), Segments::parse("")], [None, None]);
}
