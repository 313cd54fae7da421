//! Open bugs, by their ids in `docs/bugs.md`. Each test asserts what should hold, and is expected to fail until that is so.

use crate::harness::{Site, until};
use socket2::{Domain, Socket, Type};
use std::{
    io::{self, ErrorKind, Read},
    net::{Ipv4Addr, SocketAddr},
    process::Command,
    thread,
    time::Duration,
};

/// H10. A peer that restarts must get to its handshake. The low limit on files leaves 21 places for those, and not 1,024.
/// Handshakes that stay silent run out of time in the order of their start, so one that ends before them was refused.
#[test]
#[should_panic(expected = "a validator's connection was refused while strangers kept theirs")]
fn strangers_cannot_take_every_place_on_the_port_for_peers() {
    let mut site = Site::openhand(4);
    site.kill(0..4);
    let mut serve = Command::new("sh");
    serve.args(["-c", "ulimit -n 256 && exec \"$0\" serve net/server-0", env!("CARGO_BIN_EXE_troth")]);
    serve.current_dir(site.path("")).env_clear();
    site.spawn_aloud(0, serve);
    let settings = site.read("net/server-0/settings.toml");
    let port = settings.lines().find(|line| line.starts_with("peer_listen")).unwrap();
    let port: SocketAddr = port.split('"').nth(1).unwrap().parse().unwrap();
    let connect = |from: Ipv4Addr| {
        let socket = Socket::new(Domain::IPV4, Type::STREAM, None)?;
        socket.bind(&SocketAddr::from((from, 0)).into())?;
        socket.connect(&port.into())?;
        socket.set_nonblocking(true)?;
        io::Result::Ok(socket)
    };
    let is_open = |mut socket: &Socket| socket.read(&mut [0]).is_err_and(|error| error.kind() == ErrorKind::WouldBlock);
    until("the port is open", || connect(Ipv4Addr::new(127, 99, 0, 1)).is_ok());

    // On a busy machine the strangers' time may run out before the validator calls.
    for attempt in 1..=5 {
        let strangers = Vec::from_iter((0..64).flat_map(|subnet| connect(Ipv4Addr::new(127, attempt, subnet, 1))));
        thread::sleep(Duration::from_millis(200));
        let validator = connect(Ipv4Addr::LOCALHOST);
        until("the validator's connection has ended", || !validator.as_ref().is_ok_and(is_open));
        assert!(!strangers.iter().any(is_open), "a validator's connection was refused while strangers kept theirs");
    }
}
