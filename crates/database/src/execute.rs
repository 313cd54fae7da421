//! Executing a block. Every server must reach the same state, so nothing here may depend on anything but its arguments.

mod admit;
mod ahead;
mod claims;
mod conflict;
mod effort;
mod epochs;
mod folded;
mod generate;
mod governance;
mod harmless;
mod jobs;
mod junk;
mod keys;
mod members;
pub(crate) mod partial_build;
pub(crate) mod quota;
mod rehearsal;
pub(crate) mod rules;
mod scope;
pub(crate) mod search;
mod servers;
mod statement;
pub(crate) mod tables;
pub mod work;

pub use admit::{Inadmissible, Signer, Standings};
pub use epochs::Transition;
pub use harmless::is_harmless;
pub use quota::GRACE_BLOCKS;
pub use rehearsal::Rehearsal;
pub use work::Allowance;

use crate::{State, loan::Meter};
use admit::CANDIDATES_PER_THREAD_MIN;
use claims::Balances;
use junk::InVain;
use quota::Ledger;
use rayon::prelude::*;
use std::collections::{BTreeMap, BTreeSet, HashSet};
use tables::Tables;
use troth_model::{
    Cell, Ending, EpochConfig, Header, Height, Malformed, PublicKey, Reason, Receipt, SignedTransaction, Timestamp,
    Transaction, Version,
    system::{headers, receipts},
    wire,
};
use troth_trie::StoreError;
use work::Spending;

/// A decoded transaction can be 72 times larger than its bytes. So only a block's first transactions are decoded and read
/// ahead together, and each of the others is decoded in its turn.
const DECODED_AHEAD_BYTES_MAX: usize = SignedTransaction::BYTES_MAX;

pub struct Executed {
    pub state: State,
    /// The candidates that the block may not include, by their place among the candidates.
    pub left_out: Vec<(usize, Inadmissible)>,
    /// What each member's transactions took.
    pub work: BTreeMap<i64, u64>,
    /// The part of that which was known before they ran: see [`work::least`].
    pub least_work: BTreeMap<i64, u64>,
    /// The bytes of each member's transactions that got a receipt.
    pub included_bytes: BTreeMap<i64, usize>,
    pub in_vain: InVain,
    /// The keys that the block has revoked.
    pub revoked: BTreeSet<PublicKey>,
    /// Set if the block is the last of its epoch.
    pub next_epoch: Option<EpochConfig>,
}

impl Executed {
    pub fn total_work(&self) -> u64 {
        self.work.values().sum()
    }
}

/// Why a transaction stopped. A reason goes into its receipt, so it must be the same on every server.
pub enum Failure {
    Aborted(Reason),
    Rejected(Reason),
    Store(StoreError),
}

pub fn block(
    parent: &State,
    parent_header: &Header,
    time: Timestamp,
    candidates: &[SignedTransaction],
    allowance: &Allowance,
    transition: Option<Transition>,
    meter: Meter,
) -> Result<Executed, StoreError> {
    let evolved = transition.map(|transition| transition.evolve(parent, parent_header)).transpose()?.flatten();
    let parent = evolved.as_ref().unwrap_or(parent);
    let height = parent.height().next();
    let mut bytes = 0;
    let fits = |candidate: &&SignedTransaction| {
        bytes += candidate.bytes().len();
        bytes <= DECODED_AHEAD_BYTES_MAX
    };
    let first = &candidates[..candidates.iter().take_while(fits).count()];
    let decoded = meter.decode_all(first.par_iter().with_min_len(CANDIDATES_PER_THREAD_MIN));
    let signers = parent.admits_each(candidates, time)?;
    let may_start = work::may_start(parent.rules(), allowance, candidates, &signers);
    // Reading ahead is not charged, so a leader must not get it for transactions that plainly will not run.
    let likely = (0..decoded.len()).filter(|&n| may_start[n]).map(|n| (&candidates[n], &decoded[n]));
    let likely = ahead::affordable(parent, likely);
    let cache_rows = || parent.cache_replaced_rows(&likely);
    let (cached, balances) = rayon::join(cache_rows, || Balances::foresee(parent, &likely));
    cached?;

    let mut tables = Tables::new(parent);
    let mut run = Run {
        spending: Spending::within(parent.rules(), allowance),
        ledger: Ledger::new(parent, time),
        included_bytes: BTreeMap::new(),
        revoked: BTreeSet::new(),
    };
    tables.network = parent_header.network;
    tables.time = time;
    tables.meter = meter;
    tables.epoch = parent_header.epoch + u64::from(matches!(transition, Some(Transition::Open(_))));
    tables.balances = balances;
    tables.build = parent.partial_build()?;
    tables.generators = generate::Generators::of_block(parent.catalogue(), parent_header);
    transition.into_iter().try_for_each(|transition| transition.apply(&mut tables, height, parent_header))?;
    let left_out = run_in_turn(&mut tables, &mut run, height, time, candidates, decoded, signers)?;
    let Run { spending, mut ledger, included_bytes, revoked } = run;
    let in_vain = junk::charge(parent, &mut ledger, time, candidates, &left_out, &may_start)?;
    ledger.record(&mut tables)?;

    // A header cannot be in the state that it commits to, so each block adds its parent's.
    let (since, bytes) = (Version::new(height, 0), wire::encode(parent_header));
    let (parent_height, parent_time) = (Cell::Int(parent_header.height.0 as i64), Cell::Int(parent_header.time.int()));
    tables
        .record(headers::TABLE, &[Cell::Int(since.0), Cell::Null, parent_height, parent_time, Cell::Bytes(&bytes)])?;
    let next_epoch = tables.next_epoch.take();
    let state = match tables.next_catalogue.take() {
        Some(catalogue) => tables.seal()?.with_catalogue(catalogue)?,
        None => tables.seal()?,
    };
    Ok(Executed {
        state,
        left_out,
        work: spending.by_member,
        least_work: spending.least_by_member,
        included_bytes,
        in_vain,
        revoked,
        next_epoch,
    })
}

/// What a block's transactions have done so far, apart from changing tables.
struct Run<'a> {
    spending: Spending<'a>,
    ledger: Ledger<'a>,
    included_bytes: BTreeMap<i64, usize>,
    revoked: BTreeSet<PublicKey>,
}

/// Runs each candidate that may be included, and records its receipt. Returns the others.
fn run_in_turn(
    tables: &mut Tables,
    Run { spending, ledger, included_bytes, revoked }: &mut Run,
    height: Height,
    time: Timestamp,
    candidates: &[SignedTransaction],
    decoded: Vec<Transaction>,
    signers: Vec<Result<Signer, Inadmissible>>,
) -> Result<Vec<(usize, Inadmissible)>, StoreError> {
    let (mut included, mut left_out) = (HashSet::with_capacity(candidates.len()), Vec::new());
    let (mut decoded, mut announced) = (decoded.into_iter(), BTreeSet::new());
    let rules = tables.schema().catalogue.rules();
    for (n, (candidate, signer)) in candidates.iter().zip(signers).enumerate() {
        let decoded = decoded.next();
        let is_announcement = rules.has_governance && signer.is_ok_and(Signer::is_server);
        let admitted = match (signer, u16::try_from(included.len())) {
            (Err(why), _) => Err(why),
            _ if revoked.contains(&candidate.signer()) => Err(Inadmissible::UnknownKey),
            _ if included.contains(&candidate.id()) => Err(Inadmissible::AlreadyIncluded),
            _ if is_announcement && !announced.insert(candidate.signer()) => Err(Inadmissible::AnnouncedTooOften),
            (Ok(signer), Ok(position)) if spending.has_room_for(signer.member) => {
                ledger.admit(signer, candidate)?.map(|terms| (signer, Version::new(height, position), terms))
            }
            _ => Err(Inadmissible::BlockFull),
        };
        let Ok((signer, version, (account, refusal))) = admitted.map_err(|why| left_out.push((n, why))) else {
            continue;
        };

        let transaction = &decoded.unwrap_or_else(|| tables.meter.decode(candidate));
        tables.apply_if_much_waits()?;
        tables.begin(version, rules.transaction_work_max);
        let ran = match refusal.or_else(|| ledger.beyond_scope(transaction)) {
            Some(reason) => Err(Failure::Rejected(reason)),
            None => statement::run(tables, signer, candidate, transaction),
        };
        let proposal = *ran.as_ref().unwrap_or(&None);
        let ending = match ran {
            Ok(_) => Ending::Committed,
            Err(Failure::Aborted(reason)) => Ending::Aborted(reason),
            Err(Failure::Rejected(reason)) => Ending::Rejected(reason),
            Err(Failure::Store(error)) => return Err(error),
        };
        match ending {
            Ending::Committed => {
                revoked.extend(tables.revoked.drain(..));
                ledger.new_quotas.extend(tables.new_quotas.drain(..));
            }
            _ => tables.roll_back()?,
        }
        included.insert(candidate.id());
        let receipt =
            Receipt { id: candidate.id(), version, member: signer.member, key: transaction.signer, ending, proposal };
        // Receipts are of the members' transactions alone.
        let receipt_work =
            if is_announcement { 0 } else { tables.record(receipts::TABLE, &receipt.to_row(time, &mut Vec::new()))? };
        spending.add(signer.member, work::least(rules, candidate), tables.work.done() + receipt_work);
        ledger.pay(signer, candidate.signer(), account, candidate.bytes().len() as u64 + tables.stored_bytes)?;
        *included_bytes.entry(signer.member).or_default() += candidate.bytes().len();
    }
    Ok(left_out)
}

impl From<StoreError> for Failure {
    fn from(error: StoreError) -> Self {
        Self::Store(error)
    }
}

impl From<Malformed> for Failure {
    fn from(error: Malformed) -> Self {
        Self::Store(error.into())
    }
}
