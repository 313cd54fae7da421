//! Who is at the other end. There is no password, so this is all that keeps other users from signing with the key.
//!
//! Linux lists every socket in `/proc`. Other systems have no such list that safe code can read, so `lsof` is asked there.

use std::{
    fs,
    net::{IpAddr, SocketAddr, TcpStream},
    process::Command,
};

const ESTABLISHED: &str = "01";
/// The kernel may skip a line if other sockets close while the list is being read.
const LOOKS_MAX: usize = 3;
/// macOS ships it at the first place, which a service's `PATH` may lack.
const LSOF: [&str; 2] = ["/usr/sbin/lsof", "lsof"];

/// The client's socket.
#[derive(Clone, Copy)]
pub struct Peer {
    from: SocketAddr,
    to: SocketAddr,
}

impl Peer {
    pub fn of(socket: &TcpStream) -> std::io::Result<Self> {
        Ok(Self { from: socket.peer_addr()?, to: socket.local_addr()? })
    }

    /// Whether the client is known to run as the proxy's own user.
    pub fn is_own_user(self) -> bool {
        let user = rustix::process::geteuid().as_raw();
        if cfg!(target_os = "linux") { self.owner() == Some(user) } else { self.is_listed_by_lsof(user) }
    }

    fn owner(self) -> Option<u32> {
        let lists = ["/proc/net/tcp", "/proc/net/tcp6"].repeat(LOOKS_MAX);
        lists.into_iter().find_map(|list| self.find_in(&fs::read_to_string(list).ok()?))
    }

    /// A socket that has been closed is listed as root's, so only one that is still open counts.
    fn find_in(self, list: &str) -> Option<u32> {
        list.lines().find_map(|line| match line.split_whitespace().collect::<Vec<_>>()[..] {
            [_, local, remote, ESTABLISHED, _, _, _, user, _, inode, ..]
                if inode != "0" && address(local)? == self.from && address(remote)? == self.to =>
            {
                user.parse().ok()
            }
            _ => None,
        })
    }

    /// Whether a process of `user` holds the socket. The proxy's own end is listed too, with its addresses the other way round.
    fn is_listed_by_lsof(self, user: u32) -> bool {
        let options = ["-nP", "-Fn", "-a", &format!("-u{user}"), &format!("-iTCP:{}", self.from.port())];
        let output = LSOF.iter().find_map(|program| Command::new(program).args(options).output().ok());
        let wanted = format!("n{}->{}", self.from, self.to);
        output.is_some_and(|output| String::from_utf8_lossy(&output.stdout).lines().any(|line| line == wanted))
    }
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
    use super::*;
    use std::net::TcpListener;

    #[test]
    fn lsof_tells_whose_the_far_end_is() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let client = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let (accepted, _) = listener.accept().unwrap();
        let (peer, user) = (Peer::of(&accepted).unwrap(), rustix::process::geteuid().as_raw());
        assert!(peer.is_listed_by_lsof(user));
        assert!(!peer.is_listed_by_lsof(user + 1));
        // The user now holds only the proxy's end, as it does if the client is another user's.
        drop(client);
        assert!(!peer.is_listed_by_lsof(user));
    }

    #[test]
    fn the_owner_is_that_of_the_open_socket_at_the_far_end() {
        let list = "
            0: 0100007F:1539 0100007F:9C40 01 00000000:00000000 00:00000000 00000000  1000 0 71 1
            1: 0100007F:9C40 0100007F:1539 01 00000000:00000000 00:00000000 00000000  1001 0 72 1
            2: 0100007F:9C41 0100007F:1539 05 00000000:00000000 03:00000F2B 00000000     0 0 0 3
            3: 0000000000000000FFFF00000100007F:9C42 0000000000000000FFFF00000100007F:1539 01 0:0 0:0 0 1002 0 73 1";
        let peer = |port| Peer { from: ([127, 0, 0, 1], port).into(), to: ([127, 0, 0, 1], 5433).into() };
        let owner = |port| peer(port).find_in(list);
        assert_eq!([40_000, 40_001, 40_002, 40_003].map(owner), [Some(1001), None, Some(1002), None]);
    }
}
