//! A *survey* asks every known address how the epochs have ended, and compares the answers before it believes any.
//!
//! Retired keys can sign another end of their epoch, and may answer first. One honest answer shows that, but only if it is asked
//! from before that end and is awaited. So each address has its whole time, in which a failed call is repeated.

use futures::{FutureExt, StreamExt, stream::FuturesUnordered};
use std::{sync::atomic::Ordering, time::Duration};
use tokio::time::{Instant, sleep, sleep_until};
use troth_client::{Call, Servers};
use troth_model::{EpochProof, Reply};
use troth_verify::{Rejection, TrustAnchor};

use super::{Roster, continues, given_up::is_endorsed, shared_epochs};
use crate::Error;

/// How long an address has for each batch of proofs. These are the times of a client's cross-check: the second holds once an
/// address has proven a later epoch, since the caller is then known to be behind.
const WAIT: Duration = Duration::from_secs(2);
const WAIT_WHEN_BEHIND: Duration = Duration::from_secs(5);
const RETRY_PAUSE: Duration = Duration::from_millis(250);
/// The waits double whenever over f validators are too slow for them, since this server's own link is then the likely cause.
const DOUBLINGS_MAX: u32 = 3;

/// Whose answers a survey awaits.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Awaited {
    /// It then also follows no restart that is proven beside another end of its epoch. Retired keys could have signed that too.
    All,
    /// All, if any proves an epoch that the roster lacks. Otherwise it does without f, and without those that refuse.
    AllIfBehind,
    /// The first that proves a later epoch, or else all but the `spared` slowest. It is for a server that has been following the
    /// chain, and must not fall behind. Nothing that cannot be undone may rest on it.
    FirstProof { spared: usize },
}

/// What came of a survey.
#[derive(Default)]
pub(super) struct Round {
    /// How many validators have said that they know of no later epoch than the roster's.
    pub denials: usize,
    /// Whether a server has said that the chain holds a URL.
    pub tells_of_move: bool,
    /// Whether the next round will wait longer.
    pub was_too_short: bool,
    /// An epoch that the roster has seen end in another way than the addresses prove. Its own may have been given up, or forged.
    pub contradicted: Option<u64>,
}

impl Round {
    /// Fails if the roster's own proofs have a rival.
    pub fn uncontradicted(self) -> Result<Self, Error> {
        self.contradicted.map_or(Ok(self), |epoch| Err(Error::RivalEpochs(epoch)))
    }
}

/// The longest chain of proofs that has been shown.
struct Chain {
    trust: TrustAnchor,
    from: u64,
    is_disputed: bool,
}

impl Roster {
    /// Follows what the addresses prove after the epoch `from`. If they prove two ends of one epoch, and no restart explains
    /// that, it follows neither and fails.
    pub(super) async fn survey(&self, from: u64, awaited: Awaited) -> Result<Round, Error> {
        let (known, servers) = (self.trust(), self.everyone()?);
        let (addresses, validators, faults) =
            (servers.urls().len(), known.committee().0.len(), known.committee().faults());
        let mut chain = Chain { trust: known.as_of(from), from, is_disputed: false };
        let (mut round, mut answered) = (Round::default(), 0);
        // The addresses that have yet to send their last proof, and whether a call to each has failed.
        let mut open = vec![Some(false); addresses];
        let ask = |server, after, pause| ask(&servers, server, after, pause).boxed();
        let mut replies = FuturesUnordered::from_iter((0..addresses).map(|server| ask(server, from, Duration::ZERO)));
        let mut asked_at = Instant::now();
        loop {
            let is_behind = !continues(&known, &chain.trust);
            let has_heard_all_but = |spared| answered + spared >= addresses || !open.contains(&Some(false));
            let is_enough = match awaited {
                Awaited::FirstProof { spared } => is_behind || has_heard_all_but(spared),
                Awaited::AllIfBehind if !is_behind => has_heard_all_but(faults),
                Awaited::All | Awaited::AllIfBehind => replies.is_empty(),
            };
            if is_enough {
                break;
            }
            let deadline = asked_at + self.patience(if is_behind { WAIT_WHEN_BEHIND } else { WAIT });
            let (server, after, reply) = tokio::select! {
                biased;
                Some(reply) = replies.next() => reply,
                () = sleep_until(deadline) => {
                    let late = open.iter().take(validators).filter(|&&open| open == Some(false)).count();
                    round.was_too_short = late > faults && !is_behind && self.double_patience();
                    break;
                }
            };
            let Some((body, moved_at)) = reply else {
                open[server] = Some(true);
                replies.push(ask(server, after, RETRY_PAUSE));
                continue;
            };
            let proofs = EpochProof::decode_all(&body).unwrap_or_default();
            let reached = proofs.last().map_or(after, |last| last.header.epoch.saturating_add(1));
            let length = chain.trust.epoch();
            // Only a full batch can have left any out. The time begins again only for proofs that nobody has shown before.
            if chain.take(&proofs)? && reached > after && body.len() > Reply::EPOCHS_BYTES_MAX / 2 {
                asked_at = if chain.trust.epoch() > length { Instant::now() } else { asked_at };
                replies.push(ask(server, reached, Duration::ZERO));
                continue;
            }
            (open[server], answered) = (None, answered + 1);
            let ends_as_known = match proofs.last() {
                Some(last) => last.header.hash() == known.epoch_start(),
                None => body.is_empty(),
            };
            round.denials += usize::from(server < validators && ends_as_known);
            round.tells_of_move |= moved_at > 0;
        }
        let own = self.trust();
        let shared = shared_epochs(&own, &chain.trust);
        round.contradicted = (from..own.epoch().min(chain.trust.epoch())).contains(&shared).then_some(shared);
        // Gossip may have brought such a proof meanwhile.
        if round.contradicted >= Some(known.epoch()) {
            return Err(Error::RivalEpochs(shared));
        }
        if let Some(restart) = chain.trust.restart_since(from).filter(|_| chain.is_disputed && awaited == Awaited::All)
        {
            return Err(Error::Restarted(restart));
        }
        self.follow(chain.trust.proofs());
        Ok(round)
    }

    pub(super) fn patience(&self, least: Duration) -> Duration {
        least * (1 << self.known.borrow().doublings)
    }

    /// Returns whether it could.
    fn double_patience(&self) -> bool {
        let mut has_doubled = false;
        self.known.send_if_modified(|known| {
            has_doubled = known.doublings < DOUBLINGS_MAX;
            known.doublings += u32::from(has_doubled);
            false
        });
        has_doubled
    }
}

/// Returns the `server` and the epoch `after` which it was asked, with its proofs and the height of the last move unless it failed.
async fn ask(servers: &Servers, server: usize, after: u64, pause: Duration) -> (usize, u64, Option<(Vec<u8>, u64)>) {
    if !pause.is_zero() {
        sleep(pause).await;
    }
    let call = Call::new(server, format!("/v1/epochs?after={after}"), Vec::new());
    let (moved_at, call) = (call.moved_at.clone(), Call { bytes_max: Reply::EPOCHS_BYTES_MAX, ..call });
    let reply = servers.send(call).await.ok();
    (server, after, reply.map(|reply| (reply.body.into(), moved_at.load(Ordering::Relaxed))))
}

impl Chain {
    /// Returns whether `proofs` are now part of it. It fails at a rival, and ignores what is not proven.
    fn take(&mut self, proofs: &[EpochProof]) -> Result<bool, Error> {
        if let Ok(Some(rival)) = self.trust.rival(proofs, self.from) {
            let epoch = rival.header().epoch;
            // No honest address sends proofs that do not hold.
            let Ok(theirs) = self.trust.as_of(epoch).follow(proofs) else { return Ok(false) };
            let is_theirs_later = match self.trust.check_history(proofs) {
                Err(Rejection::Restarted(_)) if has_restarted_from(&theirs, &self.trust, epoch) => true,
                Err(Rejection::Abandoned(_)) if has_restarted_from(&self.trust, &theirs, epoch) => false,
                _ => return Err(Error::RivalEpochs(epoch)),
            };
            if is_theirs_later {
                self.trust = theirs;
            }
            self.is_disputed = true;
            return Ok(is_theirs_later);
        }
        let Ok(longer) = self.trust.follow(proofs) else { return Ok(false) };
        // Retired keys could end epochs without end.
        let fits = longer.epoch() == self.trust.epoch()
            || EpochProof::encode_all(longer.proofs()).len() <= EpochProof::ALL_BYTES_MAX;
        if fits {
            self.trust = longer;
        }
        Ok(fits)
    }
}

/// Whether `later` has a restart since `epoch` that an honest one of the `earlier` chain's newest validators has signed. Retired
/// keys could have signed any other.
fn has_restarted_from(later: &TrustAnchor, earlier: &TrustAnchor, epoch: u64) -> bool {
    let restarts = later.proofs().iter().skip(epoch as usize).filter(|proof| proof.header.is_restart());
    let mut certified = restarts.filter_map(|proof| later.certify(proof.header.clone(), &proof.certificate).ok());
    certified.any(|restart| is_endorsed(&restart, later, earlier))
}

#[cfg(test)]
mod tests {
    use super::{super::tests::serve_after_dropping, *};
    use troth_model::{Network, ServerAddress};
    use troth_testkit::TestChain;

    /// The founders' file, and the proof of an epoch's end at which so many of them are replaced.
    fn ended(replaced: u8) -> (Network, Vec<u8>) {
        let mut chain = TestChain::new("CREATE TABLE notes (id BIGINT PRIMARY KEY)");
        let file = chain.network.clone();
        chain.end_epoch(replaced);
        (file, EpochProof::encode_all(chain.trust.proofs()))
    }

    /// Eleven addresses show `theirs` at once. The honest one closes two connections, and is then slow.
    async fn file_beside(theirs: Vec<u8>) -> Network {
        let (file, truth) = ended(1);
        let quick = serve_after_dropping(0, theirs, Duration::ZERO).await;
        let honest = serve_after_dropping(2, truth, Duration::from_millis(100)).await;
        let servers = [quick; 11].into_iter().chain([honest]).map(|at| ServerAddress { url: format!("http://{at}") });
        Network { servers: servers.collect(), ..file }
    }

    #[tokio::test]
    async fn no_program_without_a_state_follows_a_change_that_one_slow_address_disputes() {
        let is_rival = |failure: Option<Error>| matches!(failure, Some(Error::RivalEpochs(0)));
        let file = async || file_beside(ended(2).1).await;
        assert!(is_rival(crate::updated_network(&file().await, true, None).await.err()));
        assert!(is_rival(crate::surveyed_network(&file().await).await.err()));
        let roster = Roster::in_memory(&file().await).unwrap();
        assert!(is_rival(roster.refresh_after_loss().await.err()));
        assert_eq!(roster.trust().epoch(), 0);
    }

    #[tokio::test]
    async fn a_forged_change_that_a_server_has_followed_is_not_confirmed() {
        let roster = Roster::in_memory(&file_beside(Vec::new()).await).unwrap();
        roster.follow(&EpochProof::decode_all(&ended(2).1).unwrap());
        assert!(matches!(roster.confirm().await, Err(Error::RivalEpochs(0))));
    }

    /// A restart of the first epoch, which its validators have signed.
    fn restart() -> Vec<u8> {
        let chain = TestChain::new("CREATE TABLE notes (id BIGINT PRIMARY KEY)");
        let mut proof = EpochProof::decode_all(&ended(1).1).unwrap().remove(0);
        proof.next.committee = chain.network.founding.committee.clone();
        proof.header.next_committee = troth_model::History::name_from(proof.header.block, &proof.next);
        let (id, domain) = (proof.header.id(), troth_model::HeaderDomain::new(&chain.network.founding));
        let signatures = chain.server_keys().iter().map(|key| key.sign(&domain.message(&id))).enumerate().collect();
        EpochProof::encode_all(&[EpochProof { certificate: id.certificate(12, &signatures), ..proof }])
    }

    #[test]
    fn a_restart_displaces_another_end_only_if_over_f_of_that_chains_validators_have_signed_it() {
        for (replaced, is_believed) in [(1, true), (9, false)] {
            let (file, ordinary) = ended(replaced);
            for answers in [[restart(), ordinary.clone()], [ordinary, restart()]] {
                let mut chain = Chain { trust: TrustAnchor::new(&file).unwrap(), from: 0, is_disputed: false };
                let [first, second] = answers.map(|proofs| chain.take(&EpochProof::decode_all(&proofs).unwrap()));
                assert!(first.unwrap());
                assert_eq!(second.is_ok() && chain.trust.restart_since(0).is_some(), is_believed);
                assert_eq!(matches!(second, Err(Error::RivalEpochs(0))), !is_believed);
            }
        }
    }

    #[tokio::test]
    async fn keys_that_a_server_knows_to_be_retired_cannot_stop_it() {
        let roster = Roster::in_memory(&file_beside(ended(2).1).await).unwrap();
        roster.follow(&EpochProof::decode_all(&ended(1).1).unwrap());
        roster.refresh_after_loss().await.unwrap();
    }

    #[tokio::test]
    async fn one_slow_address_proves_a_change_that_all_others_hide() {
        let roster = Roster::in_memory(&file_beside(Vec::new()).await).unwrap();
        roster.confirm().await.unwrap();
        assert_eq!(roster.trust().epoch(), 1);
    }
}
