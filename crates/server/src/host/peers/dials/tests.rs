//! What a pause does to the peer's calls, with the engine's own network in simulated time.
//!
//! That network cannot delay a handshake or call [`Dials`]. So a port where nobody listens stands for the pause, since a
//! dial to it also fails at once.

use commonware_cryptography::{ChaCha20Poly1305, Signer};
use commonware_p2p::{Address, AddressableManager, Receiver, Recipients, Sender, authenticated::lookup};
use commonware_runtime::{Clock, Quota, Runner, Supervisor, deterministic};
use commonware_stream::{cups, sake};
use commonware_utils::{NZU32, NZUsize, ordered::Map};
use futures::FutureExt;
use troth_model::SecretKey;

use super::*;
use crate::{consensus, host::peers::ANY_TIME, settings::millis};

const HOST: [u8; 4] = [127, 0, 0, 1];
/// As in [`crate::host::peers::connect`].
const DIAL_FREQUENCY: Duration = Duration::from_millis(50);
const COOLDOWN: Duration = Duration::from_millis(500);
const NEVER_AGAIN: Duration = Duration::from_secs(3600);

/// Whether server 1, all of whose dials fail at once, accepts the one call that server 0 makes `after` its start.
fn accepts_a_call(after: Duration, dial_frequency: Duration) -> bool {
    deterministic::Runner::seeded(28).start(async |runtime| {
        let signers = [1, 2].map(|seed| consensus::signer(&SecretKey::from_seed([seed; 32])));
        let keys = signers.each_ref().map(Signer::public_key);
        let start = |server: usize, port: u16, dial_frequency, peer_connection_cooldown| {
            let (signer, version) = (signers[server].clone(), sake::Version::V1);
            let handshake = sake::Sake { signer, synchrony_bound: ANY_TIME, max_handshake_age: ANY_TIME, version };
            let stream = cups::Cups::<_, ChaCha20Poly1305>::new(handshake, cups::Version::V1);
            let local = lookup::Config::local(stream, b"dials", (HOST, port).into(), NZUsize!(2), 1024, NZUsize!(64));
            let config = lookup::Config { dial_frequency, peer_connection_cooldown, ..local };
            let (mut network, mut oracle) =
                lookup::Network::new(runtime.child("network").with_attribute("server", server), config);
            let addresses = [7000, 7001].map(|port| Address::Symmetric((HOST, port).into()));
            oracle.track(0, Map::from_iter_dedup(keys.clone().into_iter().zip(addresses)));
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
fn calls_refused(dial_frequency: Duration) -> usize {
    (0..60).filter(|call| !accepts_a_call(millis(1000 + 430 * call), dial_frequency)).count()
}

#[test]
fn a_server_that_does_not_dial_accepts_every_call() {
    assert_eq!(calls_refused(NEVER_AGAIN), 0);
}

/// K28. Each dial that fails renews the engine's cooldown, in which it refuses the peer's call too.
#[test]
#[should_panic(expected = "calls were refused during the pause")]
fn a_server_that_gives_way_accepts_every_call() {
    let (dials, host, now) = (Dials::default(), IpAddr::from(HOST), Instant::now());
    dials.among(vec![7000, 7001], 1);
    dials.0.lock().paused_until.insert(0, now + PAUSE_MAX);
    let dial = dials.begin((host, 7000).into(), &[vec![host], vec![host]], now);
    assert!(dial.is_err(), "a pause no longer fails each dial, so this test must stand for it in another way");

    let refused = calls_refused(DIAL_FREQUENCY);
    assert!(refused == 0, "{refused} of 60 calls were refused during the pause");
}
