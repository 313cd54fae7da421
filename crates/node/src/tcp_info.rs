//! What the kernel knows about a TCP connection.

use std::{os::fd::BorrowedFd, time::Duration};

/// The kernel's estimate of the round trip. For a socket that has just been accepted, it is the time that the handshake took.
#[cfg(target_os = "linux")]
#[expect(unsafe_code, reason = "no library in use wraps this option")]
pub fn round_trip(socket: BorrowedFd) -> Option<Duration> {
    use nix::libc::{IPPROTO_TCP, TCP_INFO, getsockopt};
    use std::os::fd::AsRawFd;

    /// The place of `tcpi_rtt` in `tcp_info`, counted in words.
    const ROUND_TRIP: usize = 17;
    let mut info = [0u32; ROUND_TRIP + 1];
    let mut bytes = size_of_val(&info) as u32;
    // SAFETY: the kernel writes at most `bytes` into `info`, and both outlive the call.
    unsafe { getsockopt(socket.as_raw_fd(), IPPROTO_TCP, TCP_INFO, info.as_mut_ptr().cast(), &raw mut bytes) };
    (info[ROUND_TRIP] > 0).then(|| Duration::from_micros(info[ROUND_TRIP].into()))
}

#[cfg(not(target_os = "linux"))]
pub fn round_trip(_: BorrowedFd) -> Option<Duration> {
    None
}
