//! Which replies are acceptable: those that are certified, proven, recent, and no older than any accepted before.

use crate::{Certifier, Error, Fault, Fork, Intent, Memory, Question, Reading, TooLarge, choice::Choice};
use std::{sync::Arc, time::Duration};
use troth_model::{Catalogue, Height, Query, Reply, SecretKey, SignedTransaction, Timestamp, Transaction};
use troth_verify::{Certified, Rejection, Verified};

/// The usual life of a transaction ends this long before the timeout, which leaves time to prove that it expired.
const TIME_TO_PROVE_EXPIRY: Duration = Duration::from_secs(5);
/// But it is long enough to outlast a few faulty leaders.
const USUAL_LIFE_MIN: Duration = Duration::from_secs(10);

/// The state of one phone. Any number of [`crate::Errand`]s may be under way on it.
#[derive(Debug)]
pub struct Client {
    certifier: Arc<Certifier>,
    memory: Memory,
    pub(crate) limits: Limits,
    pub(crate) choice: Choice,
}

#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// How long an errand may take. An answer in many pages has this long for each.
    pub timeout: Duration,
    /// A header dated longer ago than this is refused.
    pub max_age: Duration,
    /// The least time to wait for a server's answer before asking another as well. A slow link adds to it.
    pub patience: Duration,
    /// How long to wait for a receipt, which has to wait for a block.
    pub write_patience: Duration,
    /// How long after its signing a block may include a transaction. `None` fits that to the timeout.
    pub life: Option<Duration>,
}

/// A reading of the phone's clocks.
#[derive(Clone, Copy, Debug)]
pub struct Now {
    /// Dates headers and expiries.
    pub wall: Timestamp,
    /// Counts from any moment, and never runs backwards. It times every wait.
    pub steady: Duration,
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            timeout: Duration::from_secs(20),
            max_age: Duration::from_secs(10),
            patience: Duration::from_millis(100),
            write_patience: Duration::from_secs(2),
            life: None,
        }
    }
}

impl Limits {
    /// Short of what servers allow, since their newest block is dated a little before now.
    pub const LIFE_MAX: Duration = Transaction::LIFE_MAX.saturating_sub(Duration::from_secs(600));

    pub fn life(&self) -> Duration {
        let usual = self.timeout.saturating_sub(TIME_TO_PROVE_EXPIRY).max(USUAL_LIFE_MIN);
        self.life.unwrap_or(usual).min(Self::LIFE_MAX)
    }
}

impl Client {
    /// A client that has seen nothing, and can ask `servers` servers. `seed` decides which it asks first.
    pub fn new(certifier: Arc<Certifier>, servers: usize, limits: Limits, seed: u64) -> Self {
        Self { memory: Memory::blank(&certifier), certifier, limits, choice: Choice::new(servers, seed) }
    }

    pub fn memory(&self) -> &Memory {
        &self.memory
    }

    /// Takes in what an earlier run stored, or another process with the same home. Nothing is forgotten by this.
    pub fn recall(&mut self, stored: Memory) {
        self.memory.fork = self.memory.fork.take().or(stored.fork);
        let Some(newest) = stored.newest else { return };
        if !self.finds_fork(&newest) && newest.header().height >= self.memory.floor() {
            (self.memory.newest, self.memory.catalogue) = (Some(newest), stored.catalogue);
        }
    }

    /// Asks this server first, for as long as it serves well.
    pub fn prefer(&mut self, server: usize) {
        self.choice.prefer(server);
    }

    /// The query for the next page of `reading`, which should be asked at once. `None` if it is complete.
    pub fn next_page(&mut self, reading: &Reading, now: Now) -> Option<Query> {
        reading.sole_server().into_iter().for_each(|server| self.choice.stay_with(server, now.steady));
        reading.next_query().cloned()
    }

    /// Whether `reading` has gone back to its beginning after `error`. If so, drop the rows that it had yielded.
    pub fn start_over(&mut self, reading: &mut Reading, error: &Error, now: Now) -> bool {
        let suspect = reading.start_over(error, self.certifier.trust().committee().faults());
        suspect.inspect(|&server| self.choice.suspect(server, now.steady)).is_some()
    }

    /// What this client has learnt of the servers. Unlike its [`Memory`], losing it costs only time.
    pub fn experience(&self, now: Now) -> Vec<u8> {
        self.choice.encode(now)
    }

    /// Takes in an earlier run's [`Self::experience`] of the same servers, unless it is damaged.
    pub fn recall_experience(&mut self, stored: &[u8], now: Now) {
        self.choice.restore(stored, now);
    }

    /// Sign once, and send the result as often as it takes. `salt` must be random.
    pub fn sign(
        &self,
        key: &SecretKey,
        intent: impl Into<Intent>,
        now: Now,
        salt: [u8; 16],
    ) -> Result<SignedTransaction, TooLarge> {
        let Intent { reads, statements } = intent.into();
        // A phone whose clock is slow would otherwise sign what has already expired.
        let latest = self.memory.newest.as_ref().map_or(now.wall, |newest| newest.header().time.max(now.wall));
        let transaction =
            Transaction { signer: key.public(), salt, expiry: latest.after(self.limits.life()), reads, statements };
        let signed = transaction.sign(self.certifier.trust().id(), key);
        match signed.bytes().len() {
            bytes if bytes > SignedTransaction::BYTES_MAX => Err(TooLarge { bytes }),
            _ => Ok(signed),
        }
    }

    /// Judges a reply by what is known at this moment. `floor_asked` is the floor that its request named.
    pub(crate) fn accept<Q: Question>(
        &mut self,
        question: &Q,
        reply: Reply,
        floor_asked: Height,
        now: Now,
    ) -> Result<Verified<Q::Answer>, Fault> {
        let header = self.certifier.certify(reply.header, reply.certificate)?;
        if self.finds_fork(&header) {
            return Err(Fault::Forked);
        }
        self.check_current(&header, floor_asked, now)?;
        let catalogue = match reply.catalogue {
            [] => self.memory.catalogue.clone(),
            bytes => Catalogue::decode(bytes).map_err(Rejection::from)?.into(),
        };
        let answer = question.check(&header, &catalogue, reply.proofs)?;

        // Only now, or a liar could hand out the newest header with a bad proof, and so shut out every honest
        // server that is one block behind.
        (self.memory.newest, self.memory.catalogue) = (Some(header), catalogue);
        Ok(answer)
    }

    fn check_current(&self, header: &Certified, floor_asked: Height, now: Now) -> Result<(), Fault> {
        let (got, seen) = (header.header().height, self.memory.floor());
        let age = now.wall.since(header.header().time);
        if got < floor_asked {
            Err(Fault::Stale { got, seen })
        } else if got < seen {
            Err(Fault::Overtaken)
        } else if age > self.limits.max_age {
            Err(Fault::TooOld { height: got, age, max_age: self.limits.max_age })
        } else {
            Ok(())
        }
    }

    /// Whether this client must stop, because of `header` or from before.
    fn finds_fork(&mut self, header: &Certified) -> bool {
        let height = header.header().height;
        let mut seen = self.memory.newest.clone().into_iter().chain(self.certifier.known_at(height));
        if let Some(first) = seen.find(|seen| seen.header().height == height && seen.hash() != header.hash()) {
            self.memory.fork.get_or_insert(Fork { first, second: header.clone() });
        }
        self.memory.fork.is_some()
    }
}
