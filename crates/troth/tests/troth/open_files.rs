//! A server or a mirror whose limit on open files is low.

use socket2::{Domain, Socket, Type};
use std::{
    fs,
    io::{self, ErrorKind, Read, Write},
    net::{Ipv4Addr, SocketAddr, TcpStream},
    process::Command,
    sync::mpsc,
    thread,
    time::{Duration, Instant},
};
use tokio::runtime::Runtime;
use troth_model::{PublicKey, SecretKey, SignedTransaction, Submission};

use crate::{
    harness::{Site, until},
    import_records::grant,
    mirrors::{status, url},
    overload::{sign, submission},
    relay::relay,
};

fn serve_with_files(site: &Site, files: u32) -> Command {
    with_files(site, files, "serve net/server-0")
}

fn with_files(site: &Site, files: u32, args: &str) -> Command {
    let mut serve = Command::new("sh");
    let script = format!("ulimit -n {files} && exec \"$0\" {args}");
    serve.args(["-c", &script, env!("CARGO_BIN_EXE_troth")]).current_dir(site.path("")).env_clear();
    serve.env("TROTH_MEMORY_DIR", site.memory());
    serve
}

#[test]
fn strangers_on_both_ports_leave_a_server_the_files_that_it_needs() {
    troth_server::make_room_for_sockets().unwrap();
    let mut site = Site::openhand(4);
    site.kill([0, 1]);
    let refused = serve_with_files(&site, 200).output().unwrap();
    assert!(String::from_utf8(refused.stderr).unwrap().contains("at least 256 open files"));
    site.spawn_aloud(0, serve_with_files(&site, 512));
    // The quorum needs server 0.
    site.sql("INSERT INTO funds (id, charity) VALUES (20, 1)").expect("committed");

    let settings = site.read("net/server-0/settings.toml");
    let address = |name| {
        let line = settings.lines().find(|line| line.starts_with(name)).unwrap();
        line.split('"').nth(1).unwrap().parse::<SocketAddr>().unwrap()
    };
    let mut held = Vec::new();
    for n in 0..600_u16 {
        for port in ["peer_listen", "http_listen"] {
            // Each comes from a subnet of its own, so no limit on their rate applies.
            let [high, low] = n.to_be_bytes();
            let stranger = Socket::new(Domain::IPV4, Type::STREAM, None).unwrap();
            stranger.bind(&SocketAddr::from((Ipv4Addr::new(127, 1 + high, low, 1), 0)).into()).unwrap();
            // A full server may have closed the connection before this returns.
            let _ = stranger.connect(&address(port).into());
            held.push(stranger);
        }
        let open = fs::read_dir(format!("/proc/{}/fd", site.pid(0))).unwrap().count();
        assert!(open < 500, "the server has {open} files open");
    }
    site.sql("INSERT INTO funds (id, charity) VALUES (21, 1)").expect("committed");
}

/// Each write that a mirror passes on takes a connection until its receipt comes, whether or not its client waits.
#[test]
fn one_members_writes_leave_a_mirror_its_files_and_room_for_other_members() {
    troth_server::make_room_for_sockets().unwrap();
    let mut site = Site::openhand(4);
    let (key, mirror) = (site.key(), url(&site, 4));
    let (flood, listen) = (writes_by(&site, &key, 600), mirror.trim_start_matches("http://"));
    let held = start_mirror_with_stuck_writes(&mut site, vec![key.public()]);
    let files = format!("/proc/{}/fd", site.read("net/mirror-4/pid").trim());

    for some in flood.chunks(20) {
        let pending = || status(&site, 4)["pending"].as_u64().unwrap_or(0);
        let (before, began) = (pending(), Instant::now());
        let sockets = Vec::from_iter(some.iter().map(|one| send(listen, one)));
        // Writes also leave, so this is only a pace.
        until("the mirror has taken them", || pending() >= before + 20 || began.elapsed().as_secs() >= 1);
        drop(sockets);
        let open = fs::read_dir(&files).unwrap().count();
        assert!(open < 450, "the mirror has {open} files open");
    }
    let options = ["--server", &mirror, "--key", "net/keys/charity-2.key"];
    site.sql_with(&options, "INSERT INTO funds (id, charity) VALUES (20, 2)").expect("committed");
    assert!(held.try_recv().is_ok(), "none of the flood was passed on");
}

/// The mirror gives a write up after 10 s, so the revocation must commit before that has made room.
#[test]
fn a_staff_keys_writes_do_not_hold_up_its_revocation_at_a_mirror() {
    let mut site = Site::openhand(4);
    let (staff, mirror) = (grant(&site, "ana.key"), url(&site, 4));
    let key = SecretKey::from_hex(&site.read("ana.key")).unwrap();
    // With its limit on files, the mirror passes on 53 writes of a member at once.
    let flood = writes_by(&site, &key, 60);
    let held = start_mirror_with_stuck_writes(&mut site, vec![key.public()]);
    leave_pending(&site, &flood);
    site.sql_with(&["--server", &mirror, "--timeout", "8"], &format!("REVOKE KEY '{staff}'")).expect("committed");
    assert!(held.try_recv().is_ok(), "none of the flood was passed on");
}

#[test]
fn nor_do_the_writes_of_two_members_hold_up_a_thirds() {
    let mut site = Site::openhand(4);
    let (keys, mirror) =
        ([site.key(), SecretKey::from_hex(&site.read("net/keys/charity-3.key")).unwrap()], url(&site, 4));
    let flood = keys.each_ref().map(|key| writes_by(&site, key, 55)).concat();
    let _held = start_mirror_with_stuck_writes(&mut site, keys.iter().map(SecretKey::public).collect());
    leave_pending(&site, &flood);
    let options = ["--server", &mirror, "--key", "net/keys/charity-2.key", "--timeout", "8"];
    site.sql_with(&options, "INSERT INTO funds (id, charity) VALUES (20, 2)").expect("committed");
}

/// Sends them one by one, since mirror 4 has so few files that it may close some of a burst of connections unread.
fn leave_pending(site: &Site, writes: &[Submission]) {
    for (count, write) in (1..).zip(writes) {
        let (_socket, began) = (send(url(site, 4).trim_start_matches("http://"), write), Instant::now());
        while status(site, 4)["pending"].as_u64() < Some(count) {
            assert!(began.elapsed().as_secs() < 10, "write {count} is not pending: {}", status(site, 4));
        }
    }
}

fn writes_by(site: &Site, key: &SecretKey, count: u128) -> Vec<Submission> {
    let (network, mut write) = (site.network(), sign(site, &Runtime::new().unwrap(), 1)[0].transaction());
    Vec::from_iter((0..count).map(|n| {
        (write.signer, write.salt) = (key.public(), n.to_le_bytes());
        submission(&network, &write.clone().sign(network.id, key))
    }))
}

/// Starts mirror 4. Its upstream answers no write of the `stuck` keys, as if those stood in a long queue, and the result hears of each.
fn start_mirror_with_stuck_writes(site: &mut Site, stuck: Vec<PublicKey>) -> mpsc::Receiver<mpsc::Sender<()>> {
    let (voter, mirror, (holds, held)) = (url(site, 0), url(site, 4), mpsc::channel());
    let network = site.network().id;
    let signer_of = move |body: &[u8]| {
        SignedTransaction::decode(network, &Submission::decode(body).unwrap().transaction).unwrap().signer()
    };
    let upstream = relay(move |request| {
        if request.target.starts_with("/v1/submit") && stuck.contains(&signer_of(&request.body)) {
            let (hold, released) = mpsc::channel::<()>();
            holds.send(hold).ok()?;
            released.recv().ok()?;
        }
        request.pass_to(&voter)
    });
    let listen = mirror.trim_start_matches("http://");
    let args = format!("mirror net/mirror-4 --network net/network.json --listen {listen} --follow {upstream}");
    site.spawn_aloud(4, with_files(site, 512, &args));
    until("the mirror has caught up", || status(site, 4)["ready"] == true);
    held
}

fn send(address: &str, submission: &Submission) -> TcpStream {
    let (mut socket, body) = (TcpStream::connect(address).unwrap(), submission.encode());
    let head = format!("POST /v1/submit HTTP/1.1\r\nhost: troth\r\ncontent-length: {}\r\n\r\n", body.len());
    socket.write_all(&[head.as_bytes(), &body].concat()).unwrap();
    socket
}

/// A peer that restarts must get to its handshake. The low limit on files leaves 21 places for those, and not 1,024.
/// A handshake that stays silent runs out of time after 5 s, so one that ends sooner was refused.
#[test]
fn strangers_cannot_take_every_place_on_the_port_for_peers() {
    let mut site = Site::openhand(4);
    site.kill(0..4);
    site.spawn_aloud(0, serve_with_files(&site, 256));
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
        let (began, validator) = (Instant::now(), connect(Ipv4Addr::LOCALHOST));
        until("the validator's connection has ended", || !validator.as_ref().is_ok_and(is_open));
        assert!(began.elapsed() >= Duration::from_secs(5), "a validator's connection was refused");
        drop(strangers);
    }
}
