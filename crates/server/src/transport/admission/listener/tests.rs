//! A connection attempt that the kernel drops is repeated only after a second, so one that takes half of that was dropped.

use super::{
    super::{policy::*, port::UNSENT_BYTES_MAX},
    *,
};
use socket2::{Domain, Socket, Type};
use std::{
    collections::VecDeque,
    io::{Read, Write},
    net::{IpAddr, Ipv6Addr, TcpStream},
};
use tokio::time::timeout;

const ENOUGH: usize = 4 * FLOODERS_MAX;

fn connect(from: IpAddr, listener: &Listener) -> Option<TcpStream> {
    let to = SocketAddr::new(if from.is_ipv4() { [127, 0, 0, 1].into() } else { from }, listener.address().port());
    let socket = Socket::new(Domain::for_address(to), Type::STREAM, None).unwrap();
    socket.bind(&SocketAddr::new(from, 0).into()).unwrap();
    socket.connect_timeout(&to.into(), Duration::from_millis(500)).ok().map(|()| socket.into())
}

fn has_room(listener: &mut Listener, pending_connections: &PendingConnections) -> bool {
    listener.regulate(pending_connections) > 0
}

/// Runs the listener until it has paused its port, and returns whom it accepted meanwhile.
async fn run_until_paused(
    listener: &mut Listener,
    pending_connections: &PendingConnections,
    is_saturated: bool,
) -> Vec<AddressPrefix> {
    let mut accepted = Vec::new();
    while !matches!(listener.phase, Phase::Paused { .. }) || listener.has_backlog() {
        accepted.extend(
            timeout(RECHECK, listener.accept(pending_connections, || is_saturated)).await.map(|(_, from)| from),
        );
    }
    accepted
}

async fn run_until_listening(listener: &mut Listener, pending_connections: &PendingConnections) {
    while listener.phase != Phase::Listening {
        assert!(timeout(2 * RECHECK, listener.accept(pending_connections, || false)).await.is_err());
    }
}

fn assert_refused_at_once(listener: &Listener) {
    assert_eq!(TcpStream::connect(listener.address()).unwrap_err().kind(), io::ErrorKind::ConnectionRefused);
}

fn local(last_byte: u8) -> IpAddr {
    [127, 0, 0, last_byte].into()
}

#[tokio::test]
async fn a_connection_inherits_its_options_from_the_listener() {
    let mut listener = Listener::bind((local(1), 0).into()).unwrap();
    let _client = connect(local(1), &listener);
    let stream = Socket::from(listener.accept(&PendingConnections::new(ENOUGH), || false).await.0.into_std().unwrap());
    assert_eq!((stream.tcp_nodelay().unwrap(), stream.tcp_user_timeout().unwrap()), (true, Some(STALL_TIME_MAX)));
    assert_eq!(stream.tcp_notsent_lowat().unwrap(), UNSENT_BYTES_MAX);
    assert!(!stream.tcp_quickack().unwrap());
}

/// The loopback device carries every connection in these tests, and so stands for this machine's own callers.
#[tokio::test]
async fn a_shut_gate_pauses_the_port_in_each_period_but_never_for_this_machines_own_callers() {
    let gate = Gate::new(|| Duration::from_secs(60));
    let mut listener = Listener::bind((local(1), 0).into()).unwrap().with_gate(gate);
    let pending_connections = PendingConnections::new(ENOUGH);
    (0..100_000).for_each(|_| listener.gate.note_connection(AddressPrefix::V4(1), None, Instant::now()));
    for _ in 0..5 {
        run_until_paused(&mut listener, &pending_connections, false).await;
        assert!(matches!(listener.phase, Phase::Paused { refused: Refused::OtherMachines, .. }));
        let _operator = connect(local(2), &listener).unwrap();
        assert_eq!(listener.accept(&pending_connections, || false).await.1, local(2).into());
        run_until_listening(&mut listener, &pending_connections).await;
    }
    let crowd = Vec::from_iter((0..ENOUGH as u32).map(|address| pending_connections.count(AddressPrefix::V4(address))));
    while !matches!(listener.phase, Phase::Paused { refused: Refused::Everyone, .. }) {
        _ = timeout(RECHECK, listener.accept(&pending_connections, || true)).await;
    }
    assert_refused_at_once(&listener);
    drop(crowd);
}

/// The kernel takes a call to an address of this machine's link as having come by that link. An offline machine has none to try.
#[tokio::test]
async fn a_shut_gate_refuses_a_caller_from_the_link_and_admits_it_in_the_next_opening() {
    let routes = std::fs::read_to_string("/proc/net/fib_trie").unwrap();
    let local_routes = routes.lines().zip(routes.lines().skip(1)).filter(|(_, kind)| kind.ends_with("/32 host LOCAL"));
    let mut addresses = local_routes.filter_map(|(route, _)| route.rsplit(' ').next()?.parse::<IpAddr>().ok());
    let Some(own) = addresses.find(|address| !address.is_loopback()) else { return };
    let mut listener = Listener::bind((own, 0).into()).unwrap().with_gate(Gate::new(|| Duration::from_secs(60)));
    let pending_connections = PendingConnections::new(ENOUGH);
    (0..100_000).for_each(|_| listener.gate.note_connection(AddressPrefix::V4(1), None, Instant::now()));
    for _ in 0..3 {
        run_until_paused(&mut listener, &pending_connections, false).await;
        assert_refused_at_once(&listener);
        run_until_listening(&mut listener, &pending_connections).await;
        let _visitor = TcpStream::connect(listener.address()).unwrap();
        assert_eq!(listener.accept(&pending_connections, || false).await.1, own.into());
    }
}

/// The client hears no answer to its first packet until the port has paused, as if it were far away.
#[tokio::test]
async fn a_handshake_that_is_under_way_outlasts_a_pause() {
    let mut port = Port::bind((local(1), 0).into()).unwrap();
    let far = Socket::new(Domain::IPV4, Type::STREAM, None).unwrap();
    far.attach_filter(&[socket2::SockFilter::new(nix::libc::BPF_RET as u16, 0, 0, 0)]).unwrap();
    assert!(far.connect_timeout(&port.address().into(), Duration::from_millis(100)).is_err());
    port.pause(Refused::Everyone);
    assert_eq!(TcpStream::connect(port.address()).unwrap_err().kind(), io::ErrorKind::ConnectionRefused);
    far.detach_filter().unwrap();
    let accepting = async {
        while port.try_accept_paused().is_none() {
            sleep(RECHECK).await;
        }
    };
    timeout(STALL_TIME_MAX, accepting).await.expect("the pause has reset the handshake");
}

#[tokio::test]
async fn a_burst_waits_in_the_kernel_and_a_saturated_server_resets_it_and_no_attempt_is_dropped() {
    let mut listener = Listener::bind((local(1), 0).into()).unwrap();
    let pending_connections = PendingConnections::new(ENOUGH);
    let crowd = Vec::from_iter((0..ENOUGH as u32).map(|address| pending_connections.count(AddressPrefix::V4(address))));
    let burst = Vec::from_iter((1..=120).map(|from| connect(local(from), &listener).unwrap()));
    assert!(timeout(10 * RECHECK, listener.accept(&pending_connections, || false)).await.is_err());
    assert_eq!(pending_connections.refused.load(Relaxed), 0);

    assert_eq!(run_until_paused(&mut listener, &pending_connections, true).await, []);
    assert_refused_at_once(&listener);
    for mut client in burst {
        assert_eq!(client.read(&mut [0]).unwrap_err().kind(), io::ErrorKind::ConnectionReset);
    }

    drop(crowd);
    run_until_listening(&mut listener, &pending_connections).await;
    assert!(pending_connections.paused_us.load(Relaxed) >= PAUSE_MIN.as_micros() as u64);
    let _visitor = connect(local(200), &listener).unwrap();
    assert_eq!(listener.accept(&pending_connections, || true).await.1, local(200).into());
}

#[tokio::test]
async fn pending_connections_that_wait_in_vain_leave_fewer_places_until_as_many_have_been_served() {
    let mut listener = Listener::bind((local(1), 0).into()).unwrap();
    let pending_connections = PendingConnections::new(ENOUGH);
    let crowd = |size: usize| Vec::from_iter((0..size as u32).map(|n| pending_connections.count(AddressPrefix::V4(n))));
    crowd(ENOUGH).into_iter().for_each(|pending_connection| pending_connection.end_wait(false, true));
    let _waiting = crowd(PENDING_CONNECTIONS_MIN);
    let _queued = connect(local(2), &listener).unwrap();
    let accepted = run_until_paused(&mut listener, &pending_connections, false).await;
    assert_eq!(accepted, [local(2).into()], "what the kernel has accepted already is not wasted");
    assert_refused_at_once(&listener);
    assert!(
        !has_room(&mut listener, &pending_connections) && listener.port.ignored().is_empty(),
        "a few visitors are no flooders"
    );

    crowd(ENOUGH).into_iter().for_each(|pending_connection| pending_connection.end_wait(true, false));
    assert!(has_room(&mut listener, &pending_connections) && !pending_connections.are_short_of_places());
}

#[tokio::test]
async fn a_paused_port_keeps_its_connections_and_its_options_and_nobody_else_can_take_it() {
    let address = Listener::bind((local(1), 0).into()).unwrap().address();
    let mut listener = Listener::bind(address).unwrap();
    let pending_connections = PendingConnections::new(ENOUGH);
    for _ in 0..3 {
        let mut client = connect(local(2), &listener).unwrap();
        let mut accepted = listener.accept(&pending_connections, || false).await.0.into_std().unwrap();
        assert!(accepted.nodelay().unwrap() && !SockRef::from(&accepted).tcp_quickack().unwrap());

        let crowd =
            Vec::from_iter((0..ENOUGH as u32).map(|address| pending_connections.count(AddressPrefix::V4(address))));
        run_until_paused(&mut listener, &pending_connections, true).await;
        assert_eq!(Listener::bind(address).err().unwrap().kind(), io::ErrorKind::AddrInUse);
        accepted.set_nonblocking(false).unwrap();
        client.write_all(b"still open").unwrap();
        accepted.read_exact(&mut [0; 10]).unwrap();
        drop(crowd);
        run_until_listening(&mut listener, &pending_connections).await;
    }
    drop(listener);
    Listener::bind(address).expect("a restart need not wait for the old connections");
}

#[tokio::test]
async fn a_flooder_cannot_keep_the_port_paused_for_a_visitor_that_it_has_yet_to_hear_of() {
    let mut listener = Listener::bind((local(1), 0).into()).unwrap();
    let pending_connections = PendingConnections::new(ENOUGH);
    let _flood = Vec::from_iter((0..ENOUGH).map(|_| pending_connections.count(local(1).into())));
    assert!(listener.listen(&pending_connections, true).await.is_none());
    // The search has begun, and lasts here however slow the machine is.
    listener.searched_at = listener.searched_at.map(|at| at + Duration::from_secs(3600));
    let _visitor = connect(local(2), &listener).unwrap();
    assert_eq!(listener.accept(&pending_connections, || true).await.1, local(2).into());
    assert_eq!((listener.phase, listener.port.ignored()), (Phase::Listening, &[local(1).into()][..]));
}

#[tokio::test]
async fn an_address_that_floods_the_queue_is_ignored_for_a_while_and_hundreds_of_others_are_not() {
    let mut listener = Listener::bind((local(1), 0).into()).unwrap();
    let pending_connections = PendingConnections::new(ENOUGH);
    let flooder = local(1);
    let mut earlier = connect(flooder, &listener).unwrap();
    let mut accepted = listener.accept(&pending_connections, || false).await.0.into_std().unwrap();
    let mut flood = Vec::from_iter((1..ENOUGH).map(|_| pending_connections.count(flooder.into())));
    assert!(has_room(&mut listener, &pending_connections) && listener.port.ignored().is_empty(), "there is still room");

    flood.push(pending_connections.count(flooder.into()));
    let _bystander = connect(local(2), &listener);
    listener.bystander_seen_at = Some(Instant::now());
    assert_eq!(listener.accept(&pending_connections, || false).await.1, local(2).into());
    assert!(connect(flooder, &listener).is_none());
    assert!((2..=250).all(|other| connect(local(other), &listener).is_some()));
    accepted.set_nonblocking(false).unwrap();
    earlier.write_all(b"its open connections still work").unwrap();
    accepted.read_exact(&mut [0; 31]).unwrap();

    flood.truncate(ENOUGH / 2);
    has_room(&mut listener, &pending_connections);
    assert!(connect(flooder, &listener).is_some());
}

#[tokio::test]
async fn a_flooder_is_held_back_as_a_crowd_is_until_somebody_else_connects() {
    let mut listener = Listener::bind((local(1), 0).into()).unwrap();
    let pending_connections = PendingConnections::new(ENOUGH);
    let fill = || Vec::from_iter((0..ENOUGH).map(|_| pending_connections.count(local(1).into())));
    for (from, is_ignored) in [(1, false), (2, true)] {
        let flood = fill();
        assert!(!has_room(&mut listener, &pending_connections));
        drop(flood);
        let _client = connect(local(from), &listener);
        listener.accept(&pending_connections, || false).await;
        let _flood = fill();
        assert_eq!(
            (has_room(&mut listener, &pending_connections), !listener.port.ignored().is_empty()),
            (is_ignored, is_ignored)
        );
    }
}

#[tokio::test]
async fn the_filter_tells_both_kinds_of_address_apart_on_one_socket() {
    let v6 = IpAddr::from(Ipv6Addr::LOCALHOST);
    if std::net::TcpListener::bind((v6, 0)).is_err() {
        return eprintln!("this machine has no IPv6");
    }
    let mut listener = Listener::bind((Ipv6Addr::UNSPECIFIED, 0).into()).unwrap();
    let mut can_connect = |ignored: &[AddressPrefix]| {
        listener.port.ignore(ignored.into()).unwrap();
        [local(2), v6].map(|from| connect(from, &listener).is_some())
    };
    let others = [AddressPrefix::V4(0), AddressPrefix::V6(1), AddressPrefix::V6(1 << 32)];
    assert_eq!(can_connect(&others), [true, true]);
    assert_eq!(can_connect(&[&others[..], &[local(2).into()]].concat()), [false, true]);
    assert_eq!(can_connect(&[&others[..], &[v6.into()]].concat()), [true, false]);
}

/// `docs/overload.md` allows this only to a flood from over a thousand addresses. Each of these is in a
/// subnet of its own, and has had the time to show that it is no visitor.
#[tokio::test]
async fn a_flood_from_a_hundred_addresses_leaves_room_for_new_clients() {
    let mut listener = Listener::bind((local(1), 0).into()).unwrap();
    let pending_connections = PendingConnections::new(PENDING_CONNECTIONS_PER_THREAD);
    let mut flood = (1..=100).cycle().map(|subnet| pending_connections.count(IpAddr::from([10, subnet, 0, 1]).into()));
    let mut waiting = VecDeque::from_iter(flood.by_ref().take(PENDING_CONNECTIONS_PER_THREAD));
    let mut is_accepting = false;
    for next in flood.take(10_000) {
        waiting.pop_front();
        waiting.push_back(next);
        listener.bystander_seen_at = Some(Instant::now());
        is_accepting = has_room(&mut listener, &pending_connections);
    }
    assert!(
        is_accepting,
        "the flood keeps new clients out, and {} addresses are ignored",
        listener.port.ignored().len()
    );
}

/// One IPv6 /48 has so many prefixes.
#[tokio::test]
#[should_panic(expected = "G23:")]
async fn a_flood_from_65536_addresses_leaves_room_for_new_clients() {
    let mut listener = Listener::bind((local(1), 0).into()).unwrap();
    let pending_connections = PendingConnections::new(PENDING_CONNECTIONS_PER_THREAD);
    let mut flood =
        (0..1 << 16).cycle().map(|subnet| pending_connections.count(AddressPrefix::V6(0x2001_0db8 << 32 | subnet)));
    let mut waiting = VecDeque::from_iter(flood.by_ref().take(PENDING_CONNECTIONS_PER_THREAD));
    for next in flood.take(6 << 16) {
        waiting.pop_front();
        waiting.push_back(next);
    }
    listener.bystander_seen_at = Some(Instant::now() + Duration::from_secs(3600));
    assert!(has_room(&mut listener, &pending_connections), "G23: the flood keeps new clients out");
}

#[tokio::test]
async fn a_thousand_frequent_addresses_are_turned_away_from_a_full_queue_and_a_visitor_is_not() {
    let mut listener = Listener::bind((local(1), 0).into()).unwrap();
    let pending_connections = PendingConnections::new(PENDING_CONNECTIONS_PER_THREAD);
    let address = |n: u32| IpAddr::from([127, 1 + (n / 250) as u8, (n % 250) as u8, 1]);
    let mut flood = (0..ADDRESSES).cycle().map(|n| pending_connections.count(address(n).into()));
    let mut waiting = VecDeque::from_iter(flood.by_ref().take(PENDING_CONNECTIONS_PER_THREAD));
    for next in flood.take(6 * ADDRESSES as usize) {
        waiting.pop_front();
        waiting.push_back(next);
    }
    assert!(
        !has_room(&mut listener, &pending_connections),
        "while nobody else connects, they are held back as a crowd is"
    );

    let [mut flooder, _visitor] = [address(7), local(2)].map(|from| connect(from, &listener).unwrap());
    listener.bystander_seen_at = Some(Instant::now() + Duration::from_secs(3600));
    assert_eq!(listener.accept(&pending_connections, || false).await.1, local(2).into());
    assert_eq!(flooder.read(&mut [0]).unwrap_err().kind(), io::ErrorKind::ConnectionReset);

    waiting.pop_front();
    let _flooder = connect(address(7), &listener);
    assert_eq!(
        listener.accept(&pending_connections, || false).await.1,
        address(7).into(),
        "it gets what the others leave"
    );
}

/// Such as a mirror's, or that of many clients, when another server has just died.
#[tokio::test]
async fn a_burst_from_the_only_address_that_connects_is_not_reset() {
    let mut listener = Listener::bind((local(1), 0).into()).unwrap();
    let pending_connections = PendingConnections::new(ENOUGH);
    let _burst = [(); 2].map(|()| connect(local(1), &listener).unwrap());
    let (_, only) = listener.accept(&pending_connections, || false).await;
    // Its first connection made it a bystander. That lasts here however slow the machine is.
    listener.bystander_seen_at = listener.bystander_seen_at.map(|at| at + Duration::from_secs(3600));
    let _waiting = Vec::from_iter((0..ENOUGH).map(|_| pending_connections.count(only)));
    let _visitor = connect(local(2), &listener);
    assert_eq!(listener.accept(&pending_connections, || false).await.1, only);
}

/// Each counts as somebody else to the other, but only while it is not frequent itself. So neither can prolong the resets.
#[tokio::test]
async fn two_bursts_do_not_keep_each_other_out() {
    let mut listener = Listener::bind((local(1), 0).into()).unwrap();
    let pending_connections = PendingConnections::new(ENOUGH);
    let bursts = [1, 2].map(local);
    for from in bursts {
        let _first = connect(from, &listener).unwrap();
        listener.accept(&pending_connections, || false).await;
    }
    let seen_at = listener.bystander_seen_at;
    let mut waiting =
        Vec::from_iter(bursts.iter().cycle().take(ENOUGH).map(|&from| pending_connections.count(from.into())));
    for from in bursts {
        assert!(pending_connections.turns_away(from.into()));
        waiting.pop();
        let _next = connect(from, &listener).unwrap();
        assert_eq!(
            listener.accept(&pending_connections, || false).await.1,
            from.into(),
            "each gets any place that is free"
        );
        waiting.push(pending_connections.count(from.into()));
    }
    assert_eq!(listener.bystander_seen_at, seen_at);
    sleep(BYSTANDER_MEMORY).await;
    assert!(
        !listener.has_bystanders() && !has_room(&mut listener, &pending_connections),
        "they are held back as a crowd is"
    );
}
