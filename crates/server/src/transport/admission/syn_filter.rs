//! Has the kernel drop the connection attempts of a few flooding addresses, before they cost anything or take a
//! place in its queue. Nobody else's is dropped, since a browser repeats one at a cost of 20 packets.
//!
//! The filter is a classic BPF program on the listening socket, which needs no privileges. Accepted sockets inherit it,
//! so it lets every packet pass but the first of a connection.

use socket2::SockRef;
use std::io;

use super::address_prefix::AddressPrefix;

/// Replaces the filter on `socket`. It fails on systems other than Linux.
#[cfg(not(target_os = "linux"))]
pub fn ignore(_: SockRef, _: &[AddressPrefix]) -> io::Result<()> {
    Err(io::ErrorKind::Unsupported.into())
}

/// Replaces the filter on `socket`.
#[cfg(target_os = "linux")]
pub fn ignore(socket: SockRef, subscribers: &[AddressPrefix]) -> io::Result<()> {
    use nix::libc::{BPF_ABS, BPF_ALU, BPF_AND, BPF_B, BPF_JEQ, BPF_JMP, BPF_LD, BPF_RET, BPF_W, SKF_NET_OFF};
    use socket2::SockFilter;

    const TCP_FLAGS: u32 = 13;
    const SYN: u32 = 0x02;
    const ACK: u32 = 0x10;
    const IP_VERSION: u32 = SKF_NET_OFF as u32;
    const IPV4_SOURCE: u32 = IP_VERSION + 12;
    const IPV6_SOURCE: u32 = IP_VERSION + 8;

    if subscribers.is_empty() {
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
    program.push(pass());
    socket.attach_filter(&program)
}
