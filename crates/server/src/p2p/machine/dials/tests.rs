//! What a pause does to the peer's calls, with the engine's own network in simulated time.
//!
//! That network cannot delay a handshake or call [`Dials`]. So it is given the [`peer_sets`] of a pause, and dials a port where
//! nobody listens.

use commonware_cryptography::{ChaCha20Poly1305, Signer};
use commonware_p2p::{Address, AddressableManager, Receiver, Recipients, Sender, authenticated::lookup};
use commonware_runtime::{Clock, Quota, Runner, Supervisor, deterministic};
use commonware_stream::{cups, sake};
use commonware_utils::{NZU32, NZUsize};
use futures::FutureExt;
use tokio::{net::TcpSocket, sync::mpsc};
use troth_model::SecretKey;

use super::*;
use crate::p2p::peers::ANY_TIME;
use troth_node::{consensus, settings::millis};

const HOST: [u8; 4] = [127, 0, 0, 1];
/// As in [`crate::p2p::peers::connect`].
const DIAL_FREQUENCY: Duration = Duration::from_millis(50);
const COOLDOWN: Duration = Duration::from_millis(500);
const NEVER_AGAIN: Duration = Duration::from_secs(3600);

/// Whether server 1, all of whose dials fail at once and which does not dial the `paused`, accepts the one call that
/// server 0 makes `after` its start.
fn accepts_a_call(after: Duration, dial_frequency: Duration, paused: &[usize]) -> bool {
    deterministic::Runner::seeded(28).start(async |runtime| {
        let signers = [1, 2].map(|seed| consensus::signer(&SecretKey::from_seed([seed; 32])));
        let keys = signers.each_ref().map(Signer::public_key);
        let start = |server: usize, port: u16, dial_frequency, peer_connection_cooldown| {
            let (signer, version) = (signers[server].clone(), sake::Version::V1);
            let handshake = sake::Sake { signer, synchrony_bound: ANY_TIME, max_handshake_age: ANY_TIME, version };
            let stream = cups::Cups::<_, ChaCha20Poly1305>::new(handshake, cups::Version::V1);
            let local = lookup::Config::local(stream, b"dials", (HOST, port).into(), NZUsize!(2), 1024, NZUsize!(64));
            let config =
                lookup::Config { dial_frequency, peer_connection_cooldown, tracked_peer_sets: NZUsize!(1), ..local };
            let (mut network, mut oracle) =
                lookup::Network::new(runtime.child("network").with_attribute("server", server), config);
            let addresses = [7000, 7001].map(|port| Address::Symmetric((HOST, port).into()));
            let servers = Vec::from_iter(keys.clone().into_iter().zip(addresses));
            oracle.track(0, peer_sets(&servers, &BTreeSet::new()));
            if server == 1 {
                oracle.track(1, peer_sets(&servers, &paused.iter().copied().collect()));
            }
            (network.register(0, Quota::per_second(NZU32!(10))), oracle, network.start())
        };
        let ((_, mut heard), _oracle, _task) = start(1, 7001, dial_frequency, COOLDOWN);
        runtime.sleep(after).await;
        let ((mut say, _), _oracle, _task) = start(0, 7999, DIAL_FREQUENCY, NEVER_AGAIN);
        runtime.sleep(2 * COOLDOWN).await;
        say.send(Recipients::All, vec![1], false);
        runtime.sleep(COOLDOWN).await;
        heard.recv().now_or_never().is_some_and(|message| message.is_ok())
    })
}

/// Of 60 calls, at moments that are spread over a pause.
fn calls_refused(dial_frequency: Duration, paused: &[usize]) -> usize {
    (0..60).filter(|call| !accepts_a_call(millis(1000 + 430 * call), dial_frequency, paused)).count()
}

#[test]
fn a_server_that_does_not_dial_accepts_every_call() {
    assert_eq!(calls_refused(NEVER_AGAIN, &[]), 0);
}

/// Each dial that fails renews the engine's cooldown, in which it refuses the peer's call too.
#[test]
fn a_server_that_gives_way_accepts_every_call() {
    assert!(calls_refused(DIAL_FREQUENCY, &[]) > 0, "dials that fail at once no longer keep calls out");
    let refused = calls_refused(DIAL_FREQUENCY, &[0]);
    assert!(refused == 0, "{refused} of 60 calls were refused during the pause");
}

/// Server 1 of two, its call to server 0 at `port`, and the pauses that it reports.
fn calling(port: u16) -> (Dials, Attempt, mpsc::UnboundedReceiver<Vec<usize>>) {
    let (dials, host, (report, reports)) = (Dials::default(), IpAddr::from(HOST), mpsc::unbounded_channel());
    dials.among(vec![port, 1], 1);
    tokio::spawn(dials.clone().watch(move |paused| drop(report.send(paused.iter().copied().collect()))));
    let attempt = dials.begin((host, port).into(), &[vec![host], vec![host]], Instant::now());
    (dials, attempt.unwrap().unwrap(), reports)
}

#[tokio::test]
async fn the_start_and_the_end_of_a_pause_are_reported() {
    let (dials, attempt, mut reports) = calling(7000);
    drop(attempt);
    tokio::task::yield_now().await;
    dials.pause(0, Instant::now() + NEVER_AGAIN);
    assert_eq!(timeout(PAUSE_MAX / 2, reports.recv()).await, Ok(Some(vec![0])));
    dials.pause(0, Instant::now() + COOLDOWN);
    assert_eq!(timeout(PAUSE_MAX / 2, reports.recv()).await, Ok(Some(vec![])));
}

/// Regression: a peer that cannot be called had its own calls refused for half of the time.
#[tokio::test]
async fn a_peer_that_gave_no_connection_is_not_dialled_until_its_port_answers() {
    let socket = TcpSocket::new_v4().unwrap();
    socket.bind((HOST, 0).into()).unwrap();
    let (_, attempt, mut reports) = calling(socket.local_addr().unwrap().port());
    attempt.wait_for_port(PeerAddresses(Arc::new(Mutex::new(vec![vec![HOST.into()]; 2]))));
    assert_eq!(reports.recv().await, Some(vec![0]));
    assert!(timeout(PAUSE_AFTER_SILENCE + COOLDOWN, reports.recv()).await.is_err(), "the pause has ended");
    let _listener = socket.listen(8).unwrap();
    assert_eq!(timeout(PAUSE_MAX / 2, reports.recv()).await, Ok(Some(vec![])));
}
