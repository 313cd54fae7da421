//! Has the kernel drop the connection attempts of a few flooding addresses, before they cost anything or take a
//! place in its queue. Anyone else's is dropped only on [a full link](super::link_throttle), which would drop it anyway, since
//! a browser repeats one at a cost of 20 packets. The exception is a native client's [hedge or late retry](super::retry_throttle).
//!
//! The filter is a classic BPF program on the listening socket, which needs no privileges. Accepted sockets inherit it,
//! so it lets every packet pass but the first of a connection.

use socket2::SockRef;
use std::io;

use super::address_prefix::AddressPrefix;

/// The shares of the attempts to connect that pass.
#[derive(Clone, Copy, PartialEq)]
pub struct Admitted {
    pub all: f64,
    /// A hedge or a late retry must pass both draws.
    pub retries: f64,
}

impl Admitted {
    pub const EVERYONE: Self = Self { all: 1.0, retries: 1.0 };
}

/// Replaces the filter on `socket`. It fails on systems other than Linux.
#[cfg(not(target_os = "linux"))]
pub fn ignore(_: SockRef, _: &[AddressPrefix], _: Admitted) -> io::Result<()> {
    Err(io::ErrorKind::Unsupported.into())
}

/// Replaces the filter on `socket`. Of the attempts of all others, it lets the `admitted` pass.
#[cfg(target_os = "linux")]
pub fn ignore(socket: SockRef, subscribers: &[AddressPrefix], admitted: Admitted) -> io::Result<()> {
    use nix::libc::{
        BPF_ABS, BPF_ALU, BPF_AND, BPF_B, BPF_JEQ, BPF_JGE, BPF_JMP, BPF_LD, BPF_RET, BPF_W, SKF_AD_OFF, SKF_AD_RANDOM,
        SKF_NET_OFF,
    };
    use socket2::SockFilter;

    const TCP_FLAGS: u32 = 13;
    /// Every system puts the option for the size of segments first. It is of kind 2, and takes 4 bytes.
    const FIRST_TCP_OPTION: u32 = 20;
    const LOW_PRIORITY_OPTION: u32 = 0x0204_0000 + troth_client::Call::LOW_PRIORITY_SEGMENT_BYTES;
    const SYN: u32 = 0x02;
    const ACK: u32 = 0x10;
    const IP_VERSION: u32 = SKF_NET_OFF as u32;
    const IPV4_SOURCE: u32 = IP_VERSION + 12;
    const IPV6_SOURCE: u32 = IP_VERSION + 8;

    if subscribers.is_empty() && admitted == Admitted::EVERYONE {
        return socket.detach_filter();
    }
    let step = |code: u32, operand| SockFilter::new(code as u16, 0, 0, operand);
    let load_byte = |offset| step(BPF_LD | BPF_B | BPF_ABS, offset);
    let load_word = |offset| step(BPF_LD | BPF_W | BPF_ABS, offset);
    let mask = |bits| step(BPF_ALU | BPF_AND, bits);
    let skip_if = |value, steps| SockFilter::new((BPF_JMP | BPF_JEQ) as u16, steps, 0, value);
    let skip_unless = |value, steps| SockFilter::new((BPF_JMP | BPF_JEQ) as u16, 0, steps, value);
    let pass = || step(BPF_RET, u32::MAX);
    let discard = || step(BPF_RET, 0);

    let mut program = vec![load_byte(TCP_FLAGS), mask(SYN | ACK), skip_if(SYN, 1), pass()];
    for address_prefix in subscribers {
        program.extend([load_byte(IP_VERSION), mask(0xf0)]);
        match *address_prefix {
            AddressPrefix::V4(address) => {
                program.extend([skip_unless(0x40, 3), load_word(IPV4_SOURCE), skip_unless(address, 1), discard()]);
            }
            AddressPrefix::V6(prefix) => {
                program.extend([skip_unless(0x60, 5), load_word(IPV6_SOURCE), skip_unless((prefix >> 32) as u32, 3)]);
                program.extend([load_word(IPV6_SOURCE + 4), skip_unless(prefix as u32, 1), discard()]);
            }
        }
    }
    let discard_all_but = |share: f64| {
        let skip_if_below = SockFilter::new((BPF_JMP | BPF_JGE) as u16, 0, 1, (share * f64::from(u32::MAX)) as u32);
        [load_word((SKF_AD_OFF + SKF_AD_RANDOM) as u32), skip_if_below, discard()]
    };
    if admitted.all < 1.0 {
        program.extend(discard_all_but(admitted.all));
    }
    if admitted.retries < 1.0 {
        program.extend([load_word(FIRST_TCP_OPTION), skip_unless(LOW_PRIORITY_OPTION, 3)]);
        program.extend(discard_all_but(admitted.retries));
    }
    program.push(pass());
    socket.attach_filter(&program)
}
