//! Which replies are acceptable: those that are certified, proven, recent, no older than any accepted before, and in
//! the same history. Section 8 of `docs/protocol.md` has the rules, and `docs/consensus.md` says why they suffice.

use super::clock::TimeBound;
use crate::{Client, Fault, Now, Question};
use std::{sync::Arc, time::Duration};
use troth_model::{
    Catalogue, EpochProof, Freshness, Hash, Height, Moment, Reply, Request, Restart, Rules, TimeReading,
};
use troth_verify::{CertifiedHeader, Fork, Rejection, Verified};

pub(crate) const DETOUR: Duration = Duration::from_millis(100);
/// Longer than any age, but time can still be added to it.
const UNKNOWN_AGE: Duration = Duration::from_secs(u32::MAX as u64);

/// A reply's answer, the most that its age can be, and its catalogue.
pub(crate) type Judged<T> = (Verified<T>, Duration, Arc<Catalogue>);

/// What one call asked, which its reply is held to.
#[derive(Clone, Debug)]
pub(crate) struct Terms {
    pub sent: Now,
    pub freshness: Freshness,
    pub floor: Height,
    epoch: u64,
    /// The newest header when the request was made. The reply must show that it descends from it.
    left_at: Option<CertifiedHeader>,
    /// The hashes of headers that another reply has proven to be that one, or to descend from it. Their children need no lineage.
    pub(super) descendants: Vec<Hash>,
    /// The catalogue that the request named, which the reply need not carry. The client may have a newer one by then.
    catalogue: Arc<Catalogue>,
    wakings: u32,
    /// Whether other servers may be sending pages of the same answer meanwhile.
    pub may_overlap: bool,
    /// Whether the reply will do even if other servers are well ahead of it.
    pub may_lag: bool,
    /// Whether the header's age is not judged, because the caller has asked for the last known state.
    pub is_last_known: bool,
    /// The header that began the newest epoch, if the question looks up its height. The answer must be that very header.
    pub epoch_start: Option<CertifiedHeader>,
}

impl Terms {
    /// How much longer the call may take because its server must ask the others for the time.
    pub fn detour(&self) -> Duration {
        if self.freshness == Freshness::Known { Duration::ZERO } else { DETOUR }
    }

    /// A reply carries no catalogue if the client's own is the right one.
    pub(super) fn catalogue_of(&self, header: &CertifiedHeader, sent: &[u8]) -> Result<Arc<Catalogue>, Rejection> {
        Ok(if sent.is_empty() {
            self.catalogue.clone()
        } else {
            troth_verify::catalogue(header, sent)?.succeeding(&self.catalogue).into()
        })
    }
}

impl Client {
    pub(crate) fn is_strict_about(&self, question: &impl Question) -> bool {
        self.limits.strict && question.is_about_now()
    }

    /// Each call has a nonce of its own, since a reading is the looser the longer ago its nonce was drawn.
    ///
    /// A request that `may_overlap` follows an earlier page of its answer. If that page was strict, it has raised the floor
    /// past every write that the answer must show, so this one need not wait for another block. Nor need one that follows a
    /// reply which failed only as [`Fault::Unlinked`], if it is held to the height at which that was `unlinked`.
    pub(crate) fn request(
        &mut self,
        question: &impl Question,
        may_overlap: bool,
        needs_reading: bool,
        unlinked: Option<Height>,
        now: Now,
    ) -> (Request, Terms) {
        let held_for = self.clock.held_for(now);
        // Both of the phone's clocks may have stood still, and nothing on the phone would show it. Only a new nonce rules
        // out a replay of what was current then.
        let needs_reading = needs_reading || !may_overlap && question.may_go_stale(self.memory.floor());
        let freshness = match held_for {
            _ if self.is_strict_about(question) && !may_overlap && unlinked.is_none() => {
                Freshness::Strict(self.clock.draw())
            }
            _ if self.limits.undated => Freshness::Known,
            Some(_) if !needs_reading => Freshness::Known,
            _ => Freshness::Nonce(self.clock.draw()),
        };
        let (floor, left_at) = (self.memory.floor(), self.memory.newest.clone());
        let (catching_up, catalogue) = (left_at.is_some(), self.memory.catalogue.hash());
        let (epoch, query) = (self.signature_cache.trust().epoch(), question.query());
        let history = self.signature_cache.trust().history().later_name();
        let request = Request { epoch, floor, catching_up, freshness, catalogue, query, history, page_halvings: 0 };
        let floor = unlinked.map_or(floor, |height| height.max(floor));
        let wakings = self.clock.wakings;
        let catalogue = self.memory.catalogue.clone();
        (
            request,
            Terms {
                sent: now,
                freshness,
                floor,
                epoch,
                left_at,
                descendants: Vec::new(),
                catalogue,
                wakings,
                may_overlap,
                may_lag: true,
                is_last_known: false,
                epoch_start: None,
            },
        )
    }

    /// Judges a reply by what is known at this moment.
    pub(crate) fn accept<Q: Question>(
        &mut self,
        question: &Q,
        reply: Reply,
        terms: &Terms,
        now: Now,
    ) -> Result<Judged<Q::Answer>, Fault> {
        let (header, catalogue) = self.check_header(&reply, terms)?;
        let answer = question.check(&header, &catalogue, reply.proofs)?;
        // An answer of many pages shows the height of its first, so it may end after a newer header anyway. If its pages
        // could overtake each other, every second opinion might cost the leading attempt a round trip.
        let is_overtaken = header.header().height < self.memory.floor();
        if is_overtaken && question.is_about_now() && !Q::is_cut_short(&answer) {
            return Err(Fault::Overtaken);
        }
        let (fix, age) = if terms.is_last_known {
            self.check_named(&header, &catalogue, terms, reply.proofs)?;
            // No caller sees this age. With it, the header's own date decides whether the longer cross-check is due.
            (self.clock.fix, Duration::ZERO)
        } else if self.limits.undated && terms.freshness == Freshness::Known {
            (None, UNKNOWN_AGE)
        } else {
            let is_timeless = Q::is_timeless(&answer);
            let reading = reply.reading.as_ref().filter(|_| terms.freshness != Freshness::Known);
            let (fix, age) = self.check_age(&header, terms, reading, is_timeless, now)?;
            if question.is_about_now() {
                self.check_lag(header.header(), age, reading, terms.may_lag, now)?;
            }
            (Some(fix), age)
        };

        // The lineage leads to the header that was the newest when this request was made. If another has come since, the
        // two may be in different histories, and replacing that one would forget the only sign of it.
        let (height, seen) = (header.header().height, self.memory.floor());
        let linked_to = terms.left_at.as_ref().map_or(Height(0), |left_at| left_at.header().height);
        // An overtaken page is as unlinked, unless it names a height that is in both histories.
        let is_shared_past = || matches!(question.query().as_of, Moment::Height(as_of) if as_of <= linked_to);
        let is_far_below = seen.0.saturating_sub(height.0) > 1 && height > linked_to && !is_shared_past();
        if is_far_below || linked_to != seen && header.header().needs_lineage_to(seen) {
            // Other requests wait for one that is unlinked, so it must be one that a second call would end.
            question.settle(&answer)?;
            return Err(Fault::Unlinked(height));
        }

        // Only now, or a liar could hand out the newest header with a bad proof, and so shut out every honest
        // server that is one block behind.
        if !is_overtaken {
            self.first_seen.get_or_insert((header.history(), height));
            (self.memory.newest, self.memory.catalogue) = ((!self.limits.undated).then_some(header), catalogue.clone());
        }
        self.clock.fix = fix;
        Ok((answer, age, catalogue))
    }

    /// Refuses a last known state if only its age could show that its history was given up.
    fn check_named(
        &self,
        header: &CertifiedHeader,
        catalogue: &Catalogue,
        terms: &Terms,
        proofs: &[u8],
    ) -> Result<(), Fault> {
        // The chain can halt at the header that ends rules 3, whose catalogue still has those.
        let trust = self.signature_cache.trust();
        let rules = match trust.proofs().last().filter(|end| end.header == *header.header()) {
            Some(end) => Rules::of_version(end.next.rules).ok(),
            None => Some(catalogue.rules()),
        };
        let is_foreign = match &terms.epoch_start {
            Some(start) => Fork::by_lineage(start, header, catalogue, proofs)?.is_some(),
            None => false,
        };
        if is_foreign || !rules.is_some_and(|rules| rules.names_histories) { Err(Fault::Nameless) } else { Ok(()) }
    }

    /// Checks that the header of `reply` is certified, is of the newest epoch, and continues the history that the client knows.
    pub(super) fn check_header(
        &mut self,
        reply: &Reply,
        terms: &Terms,
    ) -> Result<(CertifiedHeader, Arc<Catalogue>), Fault> {
        self.follow(reply.epochs, terms.epoch)?;
        let header = self.certify_current(reply, terms)?;
        let catalogue = terms.catalogue_of(&header, reply.catalogue)?;
        self.check_history(&header, terms, &catalogue, reply.lineage)?;
        Ok((header, catalogue))
    }

    /// Checks that the reply in `body`, which was not accepted, would have settled `question`. The client learns nothing by it.
    pub(crate) fn check_outcome(&self, question: &impl Question, body: &[u8], terms: &Terms) -> Result<(), Fault> {
        let reply = Reply::decode(body).map_err(Rejection::from)?;
        let header = self.certify_current(&reply, terms)?;
        let catalogue = terms.catalogue_of(&header, reply.catalogue)?;
        question.settle(&question.check(&header, &catalogue, reply.proofs)?).map(drop)
    }

    /// Takes in proofs of epochs, which were asked for from `epoch` on. They count even if the rest of their reply does not.
    ///
    /// A rival to a proof that was known before is ignored, or retired keys could stop every client with a fork.
    pub(crate) fn follow(&mut self, epochs: &[u8], epoch: u64) -> Result<(), Fault> {
        let proofs = EpochProof::decode_all(epochs).map_err(Rejection::from)?;
        let (followed, trust) = (self.signature_cache.follow(&proofs), self.signature_cache.trust());
        self.memory.epoch = trust.epoch();
        let rival = trust.rival(&proofs, epoch)?;
        let mut believed = rival.iter().chain(&self.memory.newest);
        self.memory.fork = self.memory.fork.take().or_else(|| believed.find_map(|one| Fork::at_epoch_end(one, &trust)));
        // It has met two histories, and retired keys may have made up either. Holding a header of the other one stops it.
        if rival.as_ref().is_some_and(|rival| rival.history() != trust.history()) {
            self.memory.newest = rival;
        }
        if self.memory.fork.is_some() || self.restart().is_some() { Err(Fault::Forked) } else { Ok(followed?) }
    }

    /// The restart that stops this client, because it holds a header of another history than its proofs lead to.
    pub(crate) fn restart(&self) -> Option<Restart> {
        let seen = self.memory.newest.as_ref()?;
        let trust = self.signature_cache.trust();
        if seen.history() == trust.history() {
            return None;
        }
        trust.restart_since(seen.header().epoch).or_else(|| Restart::by(seen.header()))
    }

    /// Refuses a header of an epoch that has ended, since its keys may have leaked since.
    fn certify_current(&self, reply: &Reply, terms: &Terms) -> Result<CertifiedHeader, Fault> {
        let trust = self.signature_cache.trust();
        if reply.header.epoch > trust.epoch() && !reply.epochs.is_empty() && trust.epoch() > terms.epoch {
            return Err(Fault::ManyEpochs);
        }
        let header = self.signature_cache.certify(reply.header.clone(), reply.certificate)?;
        // A restart header counts only with its proof, and a request that was made in an earlier history must be made again.
        if header.history() != trust.history() && trust.is_current(&reply.header) {
            return Err(Fault::Forked);
        } else if terms.left_at.as_ref().is_some_and(|left_at| left_at.history() != trust.history()) {
            return Err(Fault::Overtaken);
        }
        match trust.proofs().last().filter(|_| !trust.is_current(&reply.header)) {
            None => Ok(header),
            Some(_) if reply.header.epoch >= terms.epoch && reply.header.height >= terms.floor => Err(Fault::Overtaken),
            Some(last) => Err(Fault::Stale { got: reply.header.height, seen: last.header.height.max(terms.floor) }),
        }
    }

    fn check_history(
        &mut self,
        header: &CertifiedHeader,
        terms: &Terms,
        catalogue: &Catalogue,
        lineage: &[u8],
    ) -> Result<(), Fault> {
        let (got, seen) = (header.header().height, self.memory.floor().max(terms.floor));
        if self.finds_fork(header) {
            return Err(Fault::Forked);
        }
        if got < terms.floor {
            return Err(Fault::Stale { got, seen });
        }
        if let Some(left_at) = terms.left_at.as_ref().filter(|_| !terms.descendants.contains(&header.header().parent)) {
            self.memory.fork = Fork::by_lineage(left_at, header, catalogue, lineage)?;
        }
        match self.memory.fork {
            Some(_) => Err(Fault::Forked),
            None if got < seen && !terms.may_overlap => Err(Fault::Overtaken),
            None => Ok(()),
        }
    }

    fn check_age(
        &mut self,
        header: &CertifiedHeader,
        terms: &Terms,
        reading: Option<&TimeReading>,
        is_timeless: bool,
        now: Now,
    ) -> Result<(TimeBound, Duration), Fault> {
        let (height, dated) = (header.header().height, header.header().time);
        let fix = match terms.freshness.nonce() {
            None => self.clock.fix,
            Some(nonce) => {
                let reading = reading.ok_or(Rejection::NoReading)?;
                let time = self.signature_cache.time(nonce, reading)?;
                let is_strict = self.signature_cache.trust().is_strict(reading) && dated > reading.strict_bound();
                if terms.freshness == Freshness::Strict(nonce) && !is_strict {
                    return Err(Rejection::NotStrict.into());
                }
                let fix = TimeBound::new(terms.sent, time, reading.coverage());
                (terms.wakings == self.clock.wakings).then_some(TimeBound { round_trip: now.since(terms.sent), ..fix })
            }
        };
        let (fix, time) = fix.and_then(|fix| Some((fix, fix.advanced(now)?.time))).ok_or(Fault::Lapsed)?;
        // Callers work out the network's time from the age of a timeless answer.
        let (age, max_age) = match is_timeless {
            true => (time.since(dated), Duration::MAX),
            false => (fix.coverage.age(dated, time).unwrap_or(UNKNOWN_AGE), self.limits.max_age),
        };
        let fault = match (age, dated.since(time)) {
            (age, _) if age > max_age => Fault::TooOld { height, age, max_age },
            // It would pass for fresh until that date came.
            (_, lead) if lead > TimeReading::LEAD_MAX => Fault::Postdated { height, lead },
            (age, _) => return Ok((fix, age)),
        };
        if terms.freshness != Freshness::Known {
            return Err(fault);
        }
        // The reading that is held may be at fault: a liar sat on its nonce, or both of the phone's clocks stood still.
        self.clock.fix = None;
        Err(Fault::Lapsed)
    }

    /// Whether this client must stop, because of `header` or from before.
    pub(crate) fn finds_fork(&mut self, header: &CertifiedHeader) -> bool {
        let mut seen =
            self.memory.newest.clone().into_iter().chain(self.signature_cache.known_at(header.header().height));
        let mut find = || {
            seen.find_map(|seen| Fork::between(&seen, header))
                .or_else(|| Fork::at_epoch_end(header, &self.signature_cache.trust()))
        };
        self.memory.fork = self.memory.fork.take().or_else(&mut find);
        self.memory.fork.is_some()
    }
}
