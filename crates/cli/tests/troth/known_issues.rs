//! Open bugs, by their ids in `docs/bugs.md`. Each test asserts what should hold, and is expected to fail until that is so.

use crate::{
    harness::{Site, until},
    mirrors::{said, status, url},
    relay::{Exchange, relay},
};
use socket2::{Domain, Socket, Type};
use std::{
    fs,
    io::{self, ErrorKind, Read},
    net::{Ipv4Addr, SocketAddr},
    process::Command,
    thread,
    time::Duration,
};
use troth_model::{Moment, Request, Versions};

fn height(url: &str) -> Option<u64> {
    let status = Exchange::get("/v1/status").pass_to(url)?;
    serde_json::from_slice::<serde_json::Value>(&status.body).ok()?["height"].as_u64()
}

/// J2. The upstream mirror is honest. Its feed holds a few blocks here, where it usually holds a minute of the peak,
/// and each piece of a snapshot is held until the chain is 16 blocks further.
#[test]
#[should_panic(expected = "each snapshot is too old by the time that it is whole")]
fn a_mirror_of_a_mirror_catches_up_though_its_snapshot_outlasts_the_feed() {
    let mut site = Site::new();
    site.up(&["--servers", "1"]);
    for (mirror, setting) in [(4, "limits.feed_bytes = 1000"), (5, "timing.catch_up_timeout_ms = 1000")] {
        fs::create_dir(site.path(format!("net/mirror-{mirror}"))).unwrap();
        site.write(&format!("net/mirror-{mirror}/settings.toml"), setting);
    }
    site.mirror(4, &[]);
    until("the upstream has caught up", || status(&site, 4)["ready"] == true);
    let upstream = url(&site, 4);
    let slow = relay(move |exchange| {
        if let Ok(Request { query, .. }) = Request::decode(&exchange.body)
            && let Moment::Height(snapshot) = query.as_of
            && query.scans[0].versions == Versions::All
            && query.scans[0].rows.is_some()
        {
            while height(&upstream)? < snapshot.0 + 16 {
                thread::sleep(Duration::from_millis(100));
            }
        }
        exchange.pass_to(&upstream)
    });

    site.mirror(5, &[slow]);
    let is_ready = || status(&site, 5)["ready"] == true;
    for snapshots in 1..=2 {
        let is_installed = || said(&site, 5).matches("installed the snapshot").count() >= snapshots;
        until("the mirror has a state, or has caught up", || is_installed() || is_ready());
    }
    assert!(is_ready(), "each snapshot is too old by the time that it is whole: {}", said(&site, 5));
}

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
