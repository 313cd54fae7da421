//! The process of one validator's folder: what it reads at its start, and what it keeps from one role to the next.

use std::{
    cell::OnceCell,
    path::Path,
    pin::{Pin, pin},
    time::Duration,
};
use tokio::runtime::Runtime;
use troth_client::{Environment, Servers};
use troth_model::{Network, PublicKey, SecretKey};
use troth_node::Error as NodeError;

use super::{
    native::Native,
    run::{Host, run_role},
};
use crate::{
    Error,
    lifecycle::{
        platform::Platform,
        retired_key,
        supervisor::{keep_running, restart_as_needed},
    },
    membership::roster::Roster,
    memory,
    p2p::machine,
    settings::{Folder, Settings, address::servers_here},
    transport::tls,
};

struct Process<'a> {
    dir: &'a Path,
    settings: Settings,
    network: Network,
    roster: Roster,
    /// It has none once it has left the committee.
    key: Option<SecretKey>,
    /// Its key, if that is neither a validator's nor set up to become one.
    outsider: Option<PublicKey>,
}

/// Runs the server in `dir` until `stop` is ready, or until it fails. It must not be called from an async task.
///
/// A server whose state or log is missing or damaged, or that is too far behind, fetches a state from its peers and
/// carries on. One that cannot vote in the newest epoch follows the chain as a mirror does.
pub fn run(dir: &Path, stop: impl Future<Output = ()>) -> Result<(), Error> {
    run_until(dir, pin!(stop))
}

/// This is not generic, so that the consensus engine is compiled once, here, and not again in each crate that calls [`run`].
fn run_until(dir: &Path, stop: Pin<&mut dyn Future<Output = ()>>) -> Result<(), Error> {
    let mut stop = pin!(async {
        stop.await;
        tracing::info!("stopping");
    });
    let mut process = Process::open(dir, Environment::default())?;
    let (id, servers) = (process.network.id, servers_here(&process.settings.peers));
    process.settings.limits = memory::fit_folder(dir, process.settings.limits, servers, &process.roster)?;
    let _watchdog = memory::Watchdog::start(&process.roster)?;
    crate::settings::defaults::report_repeated(dir);
    let (voted, mut acceptor) = (&OnceCell::new(), None);
    let Settings { metrics_listen, timing, limits, .. } = process.settings;
    keep_running(dir, id, limits.memory_bytes, servers, metrics_listen, |phones, threads, trouble, attempts| {
        process.begin_attempt(phones, trouble)?;
        phones.spawn(machine::watch_clock(Duration::from_secs(timing.clock_ahead_s.into())));
        let Process { settings, network, roster, key, .. } = &mut process;
        let clients = (&*network, roster.own_url());
        let acceptor = tls::Acceptor::resume(&mut acceptor, dir, settings.tls.as_ref(), clients, phones.handle())?;
        let platform = &Native { dir, settings, phones, threads, acceptor, voted };
        run_role(Host { dir, settings, roster, platform }, key, attempts, trouble, stop.as_mut())
    })
}

/// Does for the simulator what [`run`] does. It calls `platform` at the start of each attempt, with what ended the last.
#[doc(hidden)]
pub fn run_simulated(
    dir: &Path,
    environment: Environment,
    platform: &dyn Fn(Option<&Error>) -> Box<dyn Platform>,
    stop: Pin<&mut dyn Future<Output = ()>>,
) -> Result<(), Error> {
    let (mut process, mut stop) = (Process::open(dir, environment)?, pin!(stop));
    restart_as_needed(dir, process.network.id, |trouble, attempts| {
        let platform = &*platform(trouble);
        let _clock = platform.runtime().enter();
        process.begin_attempt(platform.runtime(), trouble)?;
        let Process { settings, roster, key, .. } = &mut process;
        run_role(Host { dir, settings, roster, platform }, key, attempts, trouble, stop.as_mut())
    })
}

impl<'a> Process<'a> {
    fn open(dir: &'a Path, environment: Environment) -> Result<Self, Error> {
        let (settings, network) = Folder::read_without_key(dir)?;
        let key = if retired_key::is_deleted(dir)? { None } else { Some(Folder::read(dir)?.key) };
        let roster = Roster::open(dir, &network)?.within(environment).direct();
        let is_outsider = |key: &_| roster.last_epoch_of(*key).is_none() && settings.advertise.is_none();
        let outsider = key.as_ref().map(SecretKey::public).filter(is_outsider);
        Ok(Self { dir, settings, network, roster, key, outsider })
    }

    /// `trouble` is what ended the last attempt.
    fn begin_attempt(&self, phones: &Runtime, trouble: Option<&Error>) -> Result<(), Error> {
        let Self { dir, settings, network, roster, key, outsider } = self;
        outsider.map_or(Ok(()), |key| Err(NodeError::Outsider(key)))?;
        // Peers' URLs and roots may have changed since the start, and repairing needs them.
        let is_usable = |now: &Network| now.id == network.id && Servers::new(now).is_ok();
        if let Some(now) = trouble.and_then(|_| Some(Folder::read_without_key(dir).ok()?.1)).filter(is_usable) {
            roster.replace_file(&now);
        }
        if key.is_some() {
            retired_key::remove_marker(dir)?;
        }
        roster.speak_for(key.as_ref(), settings);
        phones.spawn(roster.clone().keep_in_touch());
        Ok(())
    }
}
