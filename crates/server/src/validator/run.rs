//! Chooses the role of a validator's folder, and runs it in that role. See [`roles`].

use std::{
    path::{Path, PathBuf},
    pin::Pin,
    time::Duration,
};
use tokio::time::Instant;
use troth_client::{Restore, Servers};
use troth_model::SecretKey;

use crate::{
    Error, api, folder,
    host::capacity,
    lifecycle::{
        platform::{Platform, Validator},
        roles::{self, Operator},
        supervisor::until_stopped,
    },
    membership::roster::{HEARING_TIME, Roster},
    mirror::Following,
    p2p::peers::{self, PeerList},
    recovery::old_logs,
    recovery::state_sync::{self, fast_catch_up, ownership},
    settings::Settings,
};
use troth_node::{Error as NodeError, Server, Service, settings::millis};

/// A restored server whose peers are sound votes again sooner than this.
const RESTORE_PATIENCE: Duration = Duration::from_secs(5);
/// The last resort is suggested only to a server that has seen no progress for so long.
const STUCK_AFTER: Duration = Duration::from_secs(20);
const LOOK_EVERY: Duration = Duration::from_secs(1);

/// A validator's folder, in whichever role it runs.
#[derive(Clone, Copy)]
pub struct Host<'a> {
    pub dir: &'a Path,
    pub settings: &'a Settings,
    pub roster: &'a Roster,
    pub platform: &'a dyn Platform,
}

/// Makes one attempt. `trouble` is what ended the last. It takes `key` away once the server has left and has deleted that.
pub fn run_role(
    host: Host,
    key: &mut Option<SecretKey>,
    attempts: &mut state_sync::Attempts,
    trouble: Option<&Error>,
    stop: Pin<&mut impl Future<Output = ()>>,
) -> Result<(), Error> {
    let ended = match key.as_ref() {
        Some(key) if host.roster.has_validator(key.public()) => serve(host, key, attempts, trouble, stop),
        key => follow(host, key, attempts, trouble, stop),
    };
    if let Err(Error::Node(NodeError::Retired(_))) = ended {
        *key = None;
        return Err(Error::NewRole);
    }
    ended
}

/// Runs the folder without a vote.
fn follow(
    Host { dir, settings, roster, platform }: Host,
    key: Option<&SecretKey>,
    attempts: &mut state_sync::Attempts,
    trouble: Option<&Error>,
    stop: Pin<&mut impl Future<Output = ()>>,
) -> Result<(), Error> {
    let port = platform.listen()?;
    let is_candidate = key.is_some_and(|key| roster.last_epoch_of(key.public()).is_none());
    let candidate = is_candidate.then(|| platform.vote_folder()).transpose()?;
    let preflight = platform.preflight().filter(|_| is_candidate);
    let operator = key.map(|key| Operator { key, preflight, candidate: candidate.as_ref() });
    let following = Following { dir, roster, follow: &[], operator, timing: settings.timing, limits: settings.limits };
    following.serve((port, attempts), platform.runtime(), trouble, stop)
}

/// The validators and mirrors of today, to which this server's calls prove who it is.
fn authorised_peers(roster: &Roster, key: &SecretKey) -> Result<Servers, Error> {
    let peers = roster.servers(&roster.network())?;
    let signer = api::Validators::new(&peers.signature_cache().trust(), key);
    Ok(peers.authorised(move |recipient| signer.credential(recipient)))
}

/// `trouble` is what ended the last attempt.
fn serve(
    host @ Host { dir, settings, roster, platform }: Host,
    key: &SecretKey,
    attempts: &mut state_sync::Attempts,
    trouble: Option<&Error>,
    mut stop: Pin<&mut impl Future<Output = ()>>,
) -> Result<(), Error> {
    let (network, phones) = (&roster.network(), platform.runtime());
    let limits = crate::host::sockets::fit_log(settings.limits);
    let is_fetching = trouble.is_some() || state_sync::is_needed(dir)?;
    if trouble.is_none() {
        ownership::check(dir, &network.founding, &limits, is_fetching)?;
    }
    if is_fetching {
        if network.servers.len() < 2 {
            return Err(Error::NoPeers);
        }
        // A port that is taken is reported below, so that the state sync need not wait for it.
        let _gossip = platform.serve_gossip_alone(roster.clone());
        let has_state = !state_sync::lacks_state(dir)?;
        let refresh = async {
            if !has_state {
                return roster.refresh_after_loss().await;
            }
            roster.refresh_briefly().await;
            Ok(())
        };
        let Some(refreshed) = until_stopped(phones, refresh, &mut stop) else { return Ok(()) };
        refreshed?;
        if !roster.has_validator(key.public()) {
            return Err(Error::NewRole);
        }
        let peers = authorised_peers(roster, key)?;
        let new_roots = phones.spawn(roster.clone().keep_adding_roots(peers.clone()));
        let liars_max = platform.vote_folder()?.lock().false_offers_max();
        let fetch = async {
            match trouble {
                Some(Error::LongReplay(replay)) => fast_catch_up::take(dir, &peers, &limits, *replay, attempts).await,
                _ => {
                    state_sync::fetch(dir, &peers, Some(&network.founding), &limits, trouble, liars_max, attempts).await
                }
            }
        };
        let fetch = async {
            tokio::select! {
                biased;
                fetched = fetch => fetched,
                () = roster.supersedes(&peers) => Err(Error::NewRole),
                () = roster.finds_later_history(&peers) => Err(Error::NewRole),
            }
        };
        let version_reports = phones.spawn(peers::versions::report(peers.clone(), || true));
        let Some(fetched) = until_stopped(phones, fetch, &mut stop) else { return Ok(()) };
        version_reports.abort();
        new_roots.abort();
        fetched?;
        if std::mem::take(&mut attempts.has_joined_other_history) {
            let noted = platform.vote_folder()?.lock().note_other_history();
            noted.map_err(folder::cannot("write in", &dir.join(folder::VOTED)))?;
        }
        roster.follow(peers.signature_cache().trust().proofs());
        // Data may have come into reach meanwhile.
        ownership::check(dir, &network.founding, &limits, false)?;
    }

    platform.check_ports()?;
    phones.block_on(state_sync::wait_until_released(&dir.join(folder::STATE)));
    let store = platform.open_store()?;
    let mut server = match Server::open(&network.founding, key, store, settings.timing, limits) {
        Ok(server) if server.service().states.epochs.newest_number() >= roster.trust().epoch() => server,
        // Its state has not reached the newest epoch, or has reached one without it.
        opened @ (Ok(_) | Err(NodeError::Outsider(_))) => {
            drop(opened);
            // Without a folder for its log, it would fetch the whole state again once it has reached that epoch.
            if is_fetching {
                ownership::label(dir, &network.founding, &[folder::LOG])?;
            }
            return follow(host, Some(key), attempts, None, stop);
        }
        Err(failure) => return Err(failure.into()),
    };
    roles::check_history(dir, (roster, &attempts.record), &server, &limits, phones)?;
    server.advertise(roster.advertised());
    let service = server.service();
    roster.learn(&service.states.epochs, server.saved().1);
    let peers = authorised_peers(roster, key)?;
    attempts.executed = server.service().status.executed_blocks();
    let record = attempts.record.clone();
    attempts.executed.observe(move |header, replay_end| record.note(header, replay_end));
    phones.spawn(attempts.record.clone().sync_periodically());
    ownership::label(dir, &network.founding, &[folder::DATA, folder::LOG])?;
    let (database, saved) = server.saved();
    capacity::warn(dir, database, saved, &limits)?;
    phones.spawn(crate::host::low_disk::keep_room(dir.into(), server.service()));
    let voted = platform.vote_folder()?;
    // A newcomer's admission can come before it has seen its own announcement.
    voted.lock().clear_if_announced(key.public(), saved).map_err(folder::cannot("use", &dir.join(folder::VOTED)))?;
    voted.lock().note_start().map_err(folder::cannot("write in", &dir.join(folder::VOTED)))?;
    // Opening the vote record has ended the call if its word had lapsed.
    crate::vote_record::restart_call::pass_to(&mut server, dir, &settings.timing)?;
    phones.spawn(advise_while_restored(server.service(), dir.into()));
    let states = server.service().states;
    let is_stuck = move || !states.newest().is_ok_and(|newest| newest.published.elapsed() < peers::versions::PATIENCE);
    phones.spawn(peers::versions::report(peers.clone(), is_stuck));
    // Opening the store can take seconds. Until here a client is refused at once, and so does not wait for that.
    let port = platform.listen()?;
    let validators = api::Validators::new(&roster.trust(), key);
    let forwarder = api::Forwarder::new(&roster.servers(&roster.network())?);
    let (credentials, update_forwarder) = (validators.clone(), forwarder.updater());
    phones.spawn(roster.clone().on_change(move |roster| {
        credentials.follow(roster.trust().committee());
        roster.servers(&roster.network()).iter().for_each(&update_forwarder);
    }));
    phones.spawn(roster.clone().keep_up_with(server.service()));
    phones.spawn(roster.clone().keep_adding_roots(peers.clone()));
    let missed_boundary = phones.spawn(roles::missed_boundary(roster.clone(), server.service()));
    let moved_back = phones.spawn(roster.clone().has_moved_back());
    let other_history =
        phones.spawn(roles::enters_other_history(network.founding.clone(), server.service(), voted.clone()));
    let validator = Some((validators, forwarder));
    port(api::Endpoints {
        service: server.service(),
        roster: roster.clone(),
        validator,
        timing: settings.timing,
        limits,
    });

    phones.spawn(crate::recovery::header_fetch::keep_fetching(peers.clone(), service.proven_headers.clone()));
    let lookout = fast_catch_up::CatchUpMonitor {
        dir: dir.into(),
        peers,
        founding: network.founding.clone(),
        service: server.service(),
        gain: millis(settings.timing.shortcut_gain_ms),
    };
    let lookout = phones.spawn(lookout.watch(is_fetching));

    phones.spawn(old_logs::keep_deleting(dir.join(folder::LOG), service.states.epochs.clone()));
    phones.spawn(old_logs::keep_deleting_erased(dir.join(folder::LOG), service.clone(), limits.blocks_kept));
    // A newcomer that this folder has never heard of may hold newer data. It must be heard before a second history begins.
    let hearing_time = if voted.lock().allows_second_history() && !is_fetching { HEARING_TIME } else { Duration::ZERO };
    let interruption = async {
        tokio::select! {
            biased;
            () = stop.as_mut() => Ok(()),
            Ok(failure) = other_history => Err(failure),
            Ok(()) = missed_boundary => Err(Error::NewRole),
            Ok(()) = moved_back => Err(Error::NewRole),
            Ok(replay) = lookout => Err(Error::LongReplay(replay)),
        }
    };
    let validator = Validator {
        server,
        key,
        founding: &network.founding,
        peers: PeerList::new(roster, &settings.peers),
        delay: hearing_time,
    };
    let ended = platform.vote(validator, Box::pin(interruption));
    if let Err(Error::Node(NodeError::Retired(epoch))) = ended {
        // Clients and validators are still answered from this server's last state.
        tracing::info!("this server is no validator in epoch {epoch}, and serves until that has a certificate");
        roster.catch_up_with(&service.states.epochs);
        return until_stopped(phones, roles::has_begun(roster, epoch), stop).map_or(Ok(()), |()| Err(Error::NewRole));
    }
    ended
}

async fn advise_while_restored(service: Service, dir: PathBuf) {
    let progress = || (service.status.executed_view(), service.status.certified_time());
    let (mut seen, mut seen_at, mut advise_at) = (progress(), Instant::now(), Instant::now() + RESTORE_PATIENCE);
    loop {
        tokio::time::sleep(LOOK_EVERY).await;
        if progress() != seen {
            (seen, seen_at) = (progress(), Instant::now());
        }
        let (was_stuck, is_stuck) = (service.status.is_stuck(), seen_at.elapsed() > STUCK_AFTER);
        service.status.note_stuck(is_stuck);
        match service.status.restore() {
            None => advise_at = Instant::now() + RESTORE_PATIENCE,
            Some(restore) if Instant::now() >= advise_at || is_stuck && !was_stuck => {
                let advice = restore.advice(&dir.display().to_string(), is_stuck);
                tracing::warn!("{}", if service.status.is_replaced() { Restore::ADVICE_IF_REPLACED } else { &advice });
                advise_at = Instant::now() + 3 * RESTORE_PATIENCE;
            }
            Some(_) => {}
        }
    }
}
