//! A publisher's check of the committee, and how long its result holds.
//!
//! While the last check's lease runs, the committee is in office, and so what a quorum of it proves is true. Each check thus
//! rests on the one before, and a few dead servers cost nothing. Once that chain is broken, the committee may have retired, and
//! its keys may answer at a quorum of the addresses. Blocking the others would then deceive the publisher, and through it
//! clients that nobody has blocked. So it begins again only when *every* address has answered, or when its operator vouches.

use futures::{StreamExt, stream::FuturesUnordered};
use parking_lot::Mutex;
use std::{
    net::IpAddr,
    time::{Duration, Instant, UNIX_EPOCH},
};
use tokio::time::{sleep, timeout};
use troth_client::{Call, Delivery, Fault, LightClient, Limits, Servers, SetupError};
use troth_model::{Checked, EpochProof, Hash, Height, Network, Notice, Reply, ServerAddress, Timestamp, row};
use troth_verify::TrustAnchor;

use crate::{Error, updated_network};

/// A block may be dated ahead of honest clocks, and those differ from each other.
const CLOCK_MARGIN: Duration = Duration::from_secs(2);
const ANSWER_WAIT: Duration = Duration::from_secs(5);
/// A server whose gate is nearly shut opens its port for a moment in each period, and a steady beat could miss every one.
const RETRY_PAUSE_MAX: Duration = Duration::from_millis(50);
/// An operator's word is of the moment at which it is given. Whoever blocks the first check must not keep it alive.
const VOUCH_TIME: Duration = Duration::from_secs(60);

/// A time that ends when either of this machine's clocks says so, since the monotonic one stops during a suspension.
#[derive(Clone, Copy, Debug)]
pub struct Lease {
    began: Instant,
    began_by_wall: Timestamp,
    length: Duration,
}

pub struct Checker {
    /// The hashes of the committees that cannot have retired, for so long.
    in_office: Vec<(Hash, Lease)>,
    /// The connections of the last check, and the file that they were made for. A gate refuses only new ones.
    connections: Mutex<Option<(Network, Servers)>>,
}

impl Lease {
    fn beginning_now() -> Self {
        Self { began: Instant::now(), began_by_wall: wall_time(), length: Duration::ZERO }
    }

    pub fn left(&self) -> Duration {
        self.length.saturating_sub(self.began.elapsed().max(wall_time().since(self.began_by_wall)))
    }
}

impl Checker {
    /// It goes on from the check that dated `file`, if that still holds, or from its operator's word for the file's committee.
    pub fn resuming(file: &Network, is_vouched: bool) -> Result<Self, Error> {
        let committee = TrustAnchor::new(file).map_err(SetupError::from)?.committee().hash();
        let now = wall_time();
        // A clock that is behind the file's date is wrong, and cannot tell how much is left.
        let checked = file.checked.as_ref().filter(|checked| checked.at <= now.after(CLOCK_MARGIN));
        let length = checked.map(|checked| checked.until.since(now)).max(is_vouched.then_some(VOUCH_TIME));
        let lease = Lease { length: length.unwrap_or_default(), ..Lease::beginning_now() };
        Ok(Self { in_office: vec![(committee, lease)], connections: Mutex::default() })
    }

    /// Returns today's `network.json`. If the network gives notice, it also returns the epoch's start and the lease on that.
    pub async fn check(&mut self, file: &Network) -> Result<(Network, Option<(Hash, Lease)>), Error> {
        let network = Network { checked: None, ..updated_network(file, false, None).await? };
        let servers = Servers::new(&network)?;
        let trust = servers.signature_cache().trust();
        let start = Lease::beginning_now();
        let (notice, dated, now) = read_notice(&servers).await?;
        if servers.signature_cache().trust().epoch() != trust.epoch() {
            return Err(Error::Publisher("an epoch has ended during the check".into()));
        }
        // This comes second. If the committee is still in office now, it was when it proved the notice.
        let committee = trust.committee().hash();
        self.confirm(file, &network, &trust).await?;

        let lease_until = |end: Timestamp| Lease { length: end.since(now.after(CLOCK_MARGIN)), ..start };
        let seconds = |seconds: u16| Duration::from_secs(seconds.into());
        let due = notice.pending.map(|pending| (pending, Timestamp(pending.due_at as u64 * 1000)));
        let lease = lease_until(due.map_or(dated.after(seconds(notice.seconds)), |(_, due)| due));
        // If the change is given up, the old period holds for the next, after which the old keys could forge this one.
        let next = due.map(|(pending, due)| {
            (pending.next_committee, lease_until(due.after(seconds(pending.next_seconds.min(notice.seconds)))))
        });
        self.in_office = Vec::from_iter([(committee, lease)].into_iter().chain(next));
        // Readers compare the file's dates with a host's clock, of which the network's time may run far ahead.
        let at = now.min(wall_time());
        let checked = (!lease.length.is_zero()).then(|| Checked {
            at,
            until: at.after(lease.length),
            unresponsive: None,
            slow_ms: None,
            overload: Vec::new(),
        });
        Ok((Network { checked, ..network }, (notice.seconds > 0).then(|| (trust.epoch_start(), lease))))
    }

    fn connections_to(&self, network: Network) -> Result<Servers, Error> {
        let mut kept = self.connections.lock();
        let servers = kept.take().filter(|(old, _)| *old == network).map(|(_, servers)| servers);
        let servers = servers.map_or_else(|| Servers::new(&network), Ok)?;
        Ok(kept.insert((network, servers)).1.clone())
    }

    /// Asks every address of the old file and the new for its last proof of an epoch, and fails unless enough of them have the
    /// same as `trust`. It would not do that they know of no later epoch, since a forged one may have the true one's number.
    async fn confirm(&self, old: &Network, new: &Network, trust: &TrustAnchor) -> Result<(), Error> {
        let mut addresses = new.servers.clone();
        addresses.extend(old.servers.iter().filter(|address| !new.servers.contains(address)).cloned());
        let servers = &self.connections_to(Network { servers: addresses.clone(), ..new.clone() })?;
        let agrees = async |server| {
            let call = Call::new(server, format!("/v1/epochs?after={}", trust.epoch().saturating_sub(1)), Vec::new());
            let call = send_until_admitted(servers, Call { bytes_max: Reply::EPOCHS_BYTES_MAX, ..call });
            let proofs = EpochProof::decode_all(&timeout(ANSWER_WAIT, call).await.ok()?.ok()?.body).ok()?;
            (proofs.last().map_or(trust.id(), |proof| proof.header.hash()) == trust.epoch_start()).then_some(server)
        };
        let committee = trust.committee();
        let is_in_office = |(hash, lease): &(Hash, Lease)| *hash == committee.hash() && !lease.left().is_zero();
        let mut answers = FuturesUnordered::from_iter((0..addresses.len()).map(agrees));
        let mut unheard = Vec::from_iter(0..addresses.len());
        let has_quorum = |unheard: &[usize]| {
            unheard.iter().filter(|&&server| server < committee.0.len()).count() <= committee.faults()
        };
        while let Some(answer) = answers.next().await {
            unheard.retain(|&server| Some(server) != answer);
            if has_quorum(&unheard) && self.in_office.iter().any(is_in_office) {
                return Ok(());
            }
        }
        let urls =
            |servers: &[usize]| Vec::from_iter(servers.iter().map(|&server| addresses[server].public_url())).join(", ");
        let forgeable = Vec::from_iter((0..addresses.len()).filter(|&server| !is_authentic(&addresses[server])));
        let vouching = "If you know that these validators have not been replaced, start this once with --vouch";
        Err(Error::Publisher(if !has_quorum(&unheard) {
            format!("no quorum has confirmed the validators: there was no such answer from {}", urls(&unheard))
        } else if !unheard.is_empty() {
            format!("no earlier check holds, so every address must answer, and {} did not. {vouching}", urls(&unheard))
        } else if !forgeable.is_empty() {
            format!("no earlier check holds, and without TLS anyone could answer for {}. {vouching}", urls(&forgeable))
        } else {
            return Ok(());
        }))
    }
}

/// An overloaded server turns most connections away, and the lease must not end just when visitors need it most.
async fn send_until_admitted(servers: &Servers, call: Call) -> Result<Delivery, Fault> {
    loop {
        match servers.send(call.clone()).await {
            Err(Fault::Dropped | Fault::NotConnected(_) | Fault::Silent | Fault::Refused { status: 429, .. }) => {
                sleep(RETRY_PAUSE_MAX.mul_f64(rand::random())).await;
            }
            result => return result,
        }
    }
}

/// Returns the notice, the date of the header that proves it, and the latest that the network's time can be.
async fn read_notice(servers: &Servers) -> Result<(Notice, Timestamp, Timestamp), Error> {
    let failed = |error: troth_client::Error| Error::Unanswered(error.to_string());
    let client =
        LightClient::new(servers, Limits { timeout: ANSWER_WAIT, learns_addresses: false, ..Limits::default() });
    // The caller makes a stricter cross-check than the client would.
    client.vouch_for_committee(Duration::MAX);
    let mut warrant = client.header(Height(0)).await.map_err(failed)?.warrant;
    let mut notice = Notice::default();
    if let Some((table, first)) = Notice::table_in(&client.catalogue()) {
        let answer = client.ask(&Notice::query(table)).await.map_err(failed)?;
        let piece = answer.value.pieces.first().filter(|piece| piece.end.is_none());
        let row = |values| Notice::from_row(&row::cells(values));
        let found = piece.and_then(|piece| piece.rows.first().map_or(Some(first), |values| row(values)));
        notice = found.ok_or_else(|| Error::Unanswered("a server did not send the network's notice".into()))?;
        warrant = answer.warrant;
    }
    // The state of an epoch's last header shows no change as pending, and a liar may have withheld the proof of that end.
    if warrant.header.ends_epoch() {
        return Err(Error::Publisher("an epoch has just ended".into()));
    }
    let dated = warrant.header.header().time;
    Ok((notice, dated, dated.after(warrant.age)))
}

/// Whether nobody on the way can answer in the place of this address.
fn is_authentic(address: &ServerAddress) -> bool {
    let host = address.host_and_port().rsplit_once(':').map_or("", |(host, _)| host.trim_matches(['[', ']']));
    address.url.starts_with("https://") || host == "localhost" || host.parse().is_ok_and(|ip: IpAddr| ip.is_loopback())
}

pub(super) fn wall_time() -> Timestamp {
    Timestamp(0).after(UNIX_EPOCH.elapsed().unwrap_or_default())
}

#[cfg(test)]
mod tests {
    use super::*;
    use axum::{Router, body::Bytes, extract::RawQuery, routing::get};
    use troth_model::Request;
    use troth_testkit::TestChain;

    /// A chain whose first epoch has ended by replacing so many validators.
    fn replacing(count: u8) -> TestChain {
        let mut chain = TestChain::new("CREATE TABLE notes (id BIGINT PRIMARY KEY)");
        chain.end_epoch(count);
        chain
    }

    /// The `network.json` of `chain`, with an address for each of the `served` chains.
    async fn file_of(chain: &TestChain, served: &[&TestChain]) -> Network {
        let mut servers = Vec::new();
        for &chain in served {
            let (chain, copy) = (chain.clone(), chain.clone());
            let query =
                async move |body: Bytes| copy.serve(&Request::decode(&body).unwrap(), copy.header().time).unwrap();
            let epochs = async move |RawQuery(query)| chain.serve_epochs(&query.unwrap()["after=".len()..]);
            let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
            servers.push(ServerAddress { url: format!("http://{}", listener.local_addr().unwrap()) });
            tokio::spawn(
                axum::serve(listener, Router::new().route("/v1/epochs", get(epochs)).fallback(query)).into_future(),
            );
        }
        Network { servers, epochs: EpochProof::encode_all(chain.trust.proofs()), ..chain.network.clone() }
    }

    #[tokio::test]
    async fn one_honest_address_keeps_a_publisher_from_a_forged_epoch_with_the_true_ones_number() {
        let (honest, forged) = (replacing(12), replacing(1));
        for (last, is_confirmed) in [(&forged, true), (&honest, false)] {
            let file = file_of(&forged, &[vec![&forged; 11], vec![last]].concat()).await;
            let checker = Checker::resuming(&forged.network, false).unwrap();
            assert_eq!(checker.confirm(&file, &file, &forged.trust).await.is_ok(), is_confirmed);
        }
    }

    #[tokio::test]
    async fn an_address_that_turns_the_first_connections_away_still_confirms_the_committee() {
        let chain = replacing(0);
        let mut file = file_of(&chain, &[&chain; 12]).await;
        let crowded = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let behind = file.servers[0].host_and_port().to_owned();
        file.servers[0].url = format!("http://{}", crowded.local_addr().unwrap());
        tokio::spawn(async move {
            for _ in 0..3 {
                drop(crowded.accept().await);
            }
            let mut admitted = crowded.accept().await.unwrap().0;
            tokio::io::copy_bidirectional(&mut admitted, &mut tokio::net::TcpStream::connect(behind).await?).await
        });
        Checker::resuming(&file, false).unwrap().confirm(&file, &file, &chain.trust).await.unwrap();
    }

    #[tokio::test]
    async fn the_last_header_of_an_epoch_earns_no_lease_when_its_proof_is_withheld() {
        let mut going_on = TestChain::new("CREATE TABLE notes (id BIGINT PRIMARY KEY)");
        going_on.commit(&[]);
        let mut ended = replacing(0);
        ended.trust = going_on.trust.clone();
        for (chain, failure) in
            [(&going_on, None), (&ended, Some(Error::Publisher("an epoch has just ended".into()).to_string()))]
        {
            let servers = Servers::new(&file_of(chain, &[chain; 12]).await).unwrap();
            assert_eq!(read_notice(&servers).await.err().map(|error| error.to_string()), failure);
        }
    }

    #[tokio::test]
    async fn an_operators_word_holds_only_for_the_committee_in_the_file_and_not_for_long() {
        let (honest, forged) = (replacing(12), replacing(1));
        let file = file_of(&forged, &[vec![&forged; 9], vec![&honest; 3]].concat()).await;
        let for_the_founders = Checker::resuming(&forged.network, true).unwrap();
        assert!(for_the_founders.confirm(&file, &file, &forged.trust).await.is_err());

        let mut checker = Checker::resuming(&file, true).unwrap();
        assert!(checker.confirm(&file, &file, &forged.trust).await.is_ok());
        checker.in_office[0].1.began_by_wall.0 -= VOUCH_TIME.as_millis() as u64;
        assert!(checker.confirm(&file, &file, &forged.trust).await.is_err());
    }
}
