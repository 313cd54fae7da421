//! A *publisher* cross-checks once for all clients. It keeps a dated `network.json`, and signs [attestations](troth_model::Attestation) for servers.
//!
//! A [check] that succeeds gives it a lease: the time for which, by the network's notice, the committee cannot retire.
//! It signs only while that lasts. `docs/guarantees.md` says whom this stops, and `docs/deploying.md` how to run one.

mod check;
mod health;
mod hints;
mod overload;
mod port;

use parking_lot::Mutex;
use std::{
    convert::Infallible,
    fs,
    io::Write,
    net::{SocketAddr, UdpSocket},
    os::unix::fs::PermissionsExt,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};
use tokio::{
    sync::Notify,
    time::{Instant, sleep, sleep_until},
};
use troth_model::{Checked, Hash, Network, SecretKey, url};

use crate::{
    Error,
    folder::{bad_file, cannot, network_text, parse},
    transport::admission::listener::Listener,
};
use check::{Checker, Lease};
use health::Health;
use hints::Hints;

/// The pause between checks is a third of the lease, within these bounds.
const PAUSE_MIN: Duration = Duration::from_millis(250);
const PAUSE_MAX: Duration = Duration::from_secs(60);
const PAUSE_AFTER_FAILURE: Duration = Duration::from_secs(1);

pub struct Publisher {
    file: PathBuf,
    checker: Checker,
    signer: Arc<Signer>,
    hints: Arc<Hints>,
    sockets: Option<(Listener, UdpSocket)>,
}

#[derive(Default)]
struct Signer {
    key: Option<SecretKey>,
    /// The start of the epoch that it may attest, and for how long.
    lease: Mutex<Option<(Hash, Lease)>>,
}

impl Publisher {
    /// It will keep `file` up to date. With `signing`, it also attests by that key and gives hints at that address. If
    /// `is_vouched`, its operator knows that the committee in the file has not retired, so its first check needs only a quorum.
    pub fn open(file: &Path, signing: Option<(SecretKey, SocketAddr)>, is_vouched: bool) -> Result<Self, Error> {
        let network = read(file)?;
        // It would lose them when it first writes the file, and with them its way to those servers.
        if network.servers.iter().any(|server| url::credentials(&server.url).is_some()) {
            return Err(bad_file(file)("a publisher's file is made public, so its URLs must hold no credentials"));
        }
        let (key, address) = signing.unzip();
        if let Some(key) = key.as_ref().map(SecretKey::public)
            && network.publishers.iter().all(|publisher| publisher.key != key)
        {
            return Err(Error::Publisher(format!("{} names no publisher with the key {key}", file.display())));
        }
        let listen =
            |address| bind(address).map_err(|cause| Error::Publisher(format!("cannot listen on {address}: {cause}")));
        Ok(Self {
            file: file.into(),
            checker: Checker::resuming(&network, is_vouched)?,
            signer: Signer { key, ..Signer::default() }.into(),
            hints: Arc::default(),
            sockets: address.map(listen).transpose()?,
        })
    }

    /// Runs until it is dropped. `report` is given the result of each check, and each file that is written between checks.
    pub async fn run(mut self, report: impl FnMut(Result<&Network, Error>)) -> Result<Infallible, Error> {
        // In a task of their own, datagrams do not wait for a check, and a flood of them holds up none.
        let mut answering = tokio::task::JoinSet::new();
        let serve = |(listener, datagrams)| {
            let (hints, datagrams) = (self.hints.clone(), tokio::net::UdpSocket::from_std(datagrams)?);
            answering.spawn(async move { hints.answer(datagrams).await });
            port::serve(listener, self.file.clone(), self.signer.clone())
        };
        let serving: std::io::Result<_> = self.sockets.take().map(serve).transpose();
        let _serving = serving.map_err(|cause| Error::Publisher(format!("cannot listen: {cause}")))?;
        let (report, dated) = (Mutex::new(report), Notify::new());
        let check = async {
            loop {
                let published = publish(&self.file, &mut self.checker, &self.signer).await;
                let pause = published.as_ref().map_or(PAUSE_AFTER_FAILURE, |(_, pause)| *pause);
                match published {
                    Ok((network, _)) => {
                        report.lock()(Ok(&network));
                        dated.notify_one();
                    }
                    Err(error) => report.lock()(Err(error)),
                }
                sleep(pause).await;
            }
        };
        // A check takes seconds in an overload, which is when the hint matters most. So neither waits for the other.
        let hint = async {
            dated.notified().await;
            let mut health = None;
            loop {
                let next_at = Instant::now() + health::INTERVAL;
                // The check reports a file that cannot be read or written.
                if let Ok(Some(network)) = publish_hint(&self.file, &mut health, &self.hints).await {
                    report.lock()(Ok(&network));
                }
                sleep_until(next_at).await;
            }
        };
        tokio::select! {
            never = check => never,
            never = hint => never,
        }
    }

    /// Gives the date of `published` to another `network.json`, if that has the same epochs. It changes nothing else there.
    pub fn copy_date(published: &Network, to: &Path) -> Result<(), Error> {
        let network = read(to)?;
        let is_same = (network.id, &network.epochs) == (published.id, &published.epochs);
        let checked = published.checked.clone().filter(|_| is_same);
        if checked == network.checked { Ok(()) } else { replace(to, &Network { checked, ..network }) }
    }
}

/// Checks the committee, and dates the file. It is read each time, since its operator may have added a mirror or a publisher.
async fn publish(file: &Path, checker: &mut Checker, signer: &Signer) -> Result<(Network, Duration), Error> {
    let before = read(file)?;
    let (mut network, lease) = checker.check(&before).await?;
    *signer.lease.lock() = lease;
    let latest = read(file)?;
    if let Some((new, old)) = network.checked.as_mut().zip(latest.checked.as_ref())
        && network.servers == latest.servers
    {
        new.unresponsive.clone_from(&old.unresponsive);
        new.slow_ms = old.slow_ms;
        new.overload.clone_from(&old.overload);
    }
    if undated(&latest) == undated(&before) {
        replace(file, &network)?;
    }
    Ok((network, lease.map_or(PAUSE_MAX, |(_, lease)| (lease.left() / 3).clamp(PAUSE_MIN, PAUSE_MAX))))
}

/// Brings the file's hint up to date. Returns the file if that has changed it.
async fn publish_hint(file: &Path, health: &mut Option<Health>, hints: &Hints) -> Result<Option<Network>, Error> {
    let before = read(file)?;
    if before.checked.is_none() {
        return Ok(None);
    }
    let kept = health.take().filter(|health| health.is_of(&before));
    let (unresponsive, slow_ms, overload) = health.insert(kept.map_or_else(|| Health::new(&before), Ok)?).hint().await;
    // A check may have given the file a new date meanwhile.
    let latest = read(file)?;
    let Some(checked) = latest.checked.as_ref().filter(|_| undated(&latest) == undated(&before)) else {
        return Ok(None);
    };
    let hinted = Checked { unresponsive, slow_ms, overload, ..*checked };
    hints.set(&latest, &hinted);
    if hinted == *checked {
        return Ok(None);
    }
    let network = Network { checked: Some(hinted), ..latest };
    replace(file, &network).map(|()| Some(network))
}

fn undated(network: &Network) -> Network {
    Network { checked: None, ..network.clone() }
}

fn bind(address: SocketAddr) -> std::io::Result<(Listener, UdpSocket)> {
    let (tcp, udp) = (Listener::bind(address)?, UdpSocket::bind(address)?);
    udp.set_nonblocking(true)?;
    Ok((tcp, udp))
}

fn read(file: &Path) -> Result<Network, Error> {
    parse(file, |text| serde_json::from_str(text))
}

/// A web server may be reading the file, so it is replaced whole.
fn replace(file: &Path, network: &Network) -> Result<(), Error> {
    let write = || {
        let file = file.canonicalize()?;
        let mut draft = tempfile::NamedTempFile::new_in(file.parent().unwrap_or(&file))?;
        draft.write_all(network_text(network).as_bytes())?;
        draft.as_file().set_permissions(fs::Permissions::from_mode(0o644))?;
        draft.as_file().sync_all()?;
        draft.persist(&file).map(drop).map_err(|failure| failure.error)
    };
    write().map_err(cannot("replace", file))
}

#[tokio::test]
async fn a_password_in_the_file_is_neither_served_nor_silently_dropped() {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    let (dir, key) = (tempfile::tempdir().unwrap(), || SecretKey::from_seed([9; 32]));
    let (file, silent) = (dir.path().join("network.json"), std::net::TcpListener::bind("127.0.0.1:0").unwrap());
    let url = format!("http://{}", silent.local_addr().unwrap());
    let public = network_text(&Network {
        servers: vec![troth_model::ServerAddress { url: url.clone() }],
        publishers: vec![troth_model::Publisher { key: key().public(), url, file_url: None }],
        ..troth_testkit::TestChain::new("CREATE TABLE notes (id BIGINT PRIMARY KEY)").network
    });
    let open = || Publisher::open(&file, Some((key(), ([127, 0, 0, 1], 0).into())), false);
    fs::write(&file, &public).unwrap();
    let publisher = open().unwrap();
    fs::write(&file, public.replacen("http://", "http://ann:secret@", 1)).unwrap();
    let refusal = open().err().map(|error| error.to_string()).unwrap_or_default();

    let address = publisher.sockets.as_ref().unwrap().0.address();
    let fetch = async {
        let (mut socket, mut reply) = (tokio::net::TcpStream::connect(address).await.unwrap(), String::new());
        socket.write_all(b"GET /network.json HTTP/1.0\r\n\r\n").await.unwrap();
        socket.read_to_string(&mut reply).await.map(|_| reply).unwrap()
    };
    tokio::select! {
        Err(error) = publisher.run(|_| ()) => panic!("{error}"),
        reply = fetch => assert!(reply.ends_with(&public) && reply.contains("cache-control: no-cache"), "{reply:.400}"),
    }
    assert!(refusal.contains("no credentials") && !refusal.contains("secret"), "{refusal}");
}
