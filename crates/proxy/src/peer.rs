//! Who is at the other end. There is no password, so this is all that keeps other users from signing with the key.

use std::{
    fs,
    net::{IpAddr, SocketAddr, TcpStream},
    os::unix::fs::MetadataExt,
};

/// Only Linux says who owns a socket in a way that needs no unsafe code.
pub const IS_KNOWN: bool = cfg!(target_os = "linux");

const ESTABLISHED: &str = "01";
/// The kernel may skip a line if other sockets close while the list is being read.
const LOOKS_MAX: usize = 3;

/// Whether the client runs as the proxy's own user.
pub fn is_own_user(socket: &TcpStream) -> bool {
    let (Ok(theirs), Ok(ours), Ok(process)) = (socket.peer_addr(), socket.local_addr(), fs::metadata("/proc/self"))
    else {
        return false;
    };
    let lists = ["/proc/net/tcp", "/proc/net/tcp6"].repeat(LOOKS_MAX);
    lists.into_iter().find_map(|list| owner(&fs::read_to_string(list).ok()?, theirs, ours)) == Some(process.uid())
}

/// A socket that has been closed is listed as root's, so only one that is still open counts.
fn owner(list: &str, from: SocketAddr, to: SocketAddr) -> Option<u32> {
    list.lines().find_map(|line| match line.split_whitespace().collect::<Vec<_>>()[..] {
        [_, local, remote, ESTABLISHED, _, _, _, user, _, inode, ..] if inode != "0" => {
            (address(local)? == from && address(remote)? == to).then(|| user.parse().ok())?
        }
        _ => None,
    })
}

/// The address is written in words of 32 bits, each in the machine's byte order.
fn address(text: &str) -> Option<SocketAddr> {
    let (host, port) = text.split_once(':')?;
    let host = hex::decode(host).ok()?;
    let bytes: Vec<u8> = host.as_chunks().0.iter().flat_map(|&word| u32::from_be_bytes(word).to_ne_bytes()).collect();
    let host = <[u8; 4]>::try_from(&bytes[..]).map(IpAddr::from).or(<[u8; 16]>::try_from(&bytes[..]).map(IpAddr::from));
    Some(SocketAddr::new(host.ok()?.to_canonical(), u16::from_str_radix(port, 16).ok()?))
}

#[cfg(all(test, target_endian = "little"))]
mod tests {
    #[test]
    fn the_owner_is_that_of_the_open_socket_at_the_far_end() {
        let list = "
            0: 0100007F:1539 0100007F:9C40 01 00000000:00000000 00:00000000 00000000  1000 0 71 1
            1: 0100007F:9C40 0100007F:1539 01 00000000:00000000 00:00000000 00000000  1001 0 72 1
            2: 0100007F:9C41 0100007F:1539 05 00000000:00000000 03:00000F2B 00000000     0 0 0 3
            3: 0000000000000000FFFF00000100007F:9C42 0000000000000000FFFF00000100007F:1539 01 0:0 0:0 0 1002 0 73 1";
        let owner = |port| super::owner(list, ([127, 0, 0, 1], port).into(), ([127, 0, 0, 1], 5433).into());
        assert_eq!([40_000, 40_001, 40_002, 40_003].map(owner), [Some(1001), None, Some(1002), None]);
    }
}
