//! The wait between the `ENACT` of a change to the validators, the rules or the [`Notice`], and the change itself.
//!
//! A client may take a publisher's word for as long as the notice runs, so nothing can shorten it. A shorter period waits
//! like any other change. An emergency gets no exception either, since the network tolerates f bad validators meanwhile.
//!
//! A halt can lengthen it. Validators that were restored or vouched for enter a new committee in doubt, unless the chain holds
//! their incarnations. They can announce those only once it runs again, so its first blocks must not make the change.

use super::{
    Failure, epochs, governance,
    servers::{self, changes_committee},
    tables::Tables,
    witnesses,
};
use crate::schema::EpochTables;
use std::{sync::Arc, time::Duration};
use troth_model::{
    Catalogue, Cell, Change, EpochChange, EpochConfig, Hash, Header, Height, Malformed, Notice, PendingChange, Reason,
    TableId, Version, row,
};
use troth_trie::StoreError;

/// A gap of this length between two blocks' dates counts as a halt. No restart of a quorum is quicker.
const HALT_MIN: Duration = Duration::from_secs(3);
/// How long the chain runs after a halt before it changes its committee. A validator may announce itself every 10 s.
const RUN_AFTER_HALT: Duration = Duration::from_secs(20);
/// Faulty leaders can cause such gaps, and must not keep their seats by that.
const DEFERRED_BLOCKS_MAX: u64 = 120;

/// What an `ENACT` does about the validators, the rules and the notice, once it has passed every check.
pub(super) struct Plan<'a> {
    /// Set if the epoch ends at once.
    ending: Option<(&'a EpochChange, EpochTables, EpochConfig)>,
    row: Option<(Stored, Notice)>,
}

struct Stored {
    table: TableId,
    notice: Notice,
    bytes: Option<Arc<[u8]>>,
}

/// Checks these parts of the proposal `id`, which was `proposed` at that version. It changes no table. `catalogue` is the one
/// that the proposal leads to, if that is another, and gains the table if this sets the network's first period.
pub(super) fn plan<'a>(
    tables: &mut Tables,
    id: Hash,
    changes: &'a [Change],
    proposed: Version,
    catalogue: &mut Option<Catalogue>,
) -> Result<Plan<'a>, Failure> {
    let seconds = changes.iter().find_map(Change::notice);
    let ending = check_ending(tables, changes, proposed)?;
    if ending.is_none() && seconds.is_none() {
        return Ok(Plan { ending, row: None });
    }
    let outdated = Failure::Rejected(Reason::EpochHasEnded);
    let ids = tables.schema().epochs.ok_or(Failure::Rejected(Reason::NoGovernance))?;
    let Some(stored) = find(tables)? else {
        if let Some(seconds) = seconds {
            let before = catalogue.as_ref().or(tables.next_catalogue.as_ref()).unwrap_or(&tables.schema().catalogue);
            if Notice::table_in(before).is_some() {
                return Err(outdated);
            }
            *catalogue = Some(Notice::add_table(before, seconds).ok_or(Failure::Rejected(Reason::SchemaTooLarge))?);
        }
        return Ok(Plan { ending, row: None });
    };
    let (current, first_height) = epochs::current(tables, ids)?.ok_or(Failure::Rejected(Reason::NoGovernance))?;
    // Otherwise any member could undo a decision by enacting an older one that it had held back.
    let set_at = stored.bytes.as_deref().map(|bytes| since(tables, stored.table, bytes)).transpose()?;
    let is_superseded = seconds.is_some() && (proposed.height() < first_height || set_at > Some(proposed));
    if stored.notice.pending.is_some() || is_superseded {
        return Err(outdated);
    }
    let next_seconds = seconds.unwrap_or(stored.notice.seconds);
    if stored.notice.seconds == 0 {
        return Ok(Plan { ending, row: seconds.map(|seconds| (stored, Notice { seconds, pending: None })) });
    }
    let pending = PendingChange {
        proposal: id,
        // The block's time is rounded down to seconds.
        due_at: tables.seconds() + 1 + i64::from(stored.notice.seconds),
        next_committee: ending.map_or(current, |(_, _, next)| next).committee.hash(),
        next_seconds,
    };
    let notice = Notice { pending: Some(pending), ..stored.notice };
    Ok(Plan { ending: None, row: Some((stored, notice)) })
}

impl Plan<'_> {
    /// The epoch that follows, if this one ends at once.
    pub(super) fn next_epoch(&self) -> Option<&EpochConfig> {
        self.ending.as_ref().map(|(_, _, next)| next)
    }

    /// Whether it leaves a change pending.
    pub(super) fn waits(&self) -> bool {
        self.row.as_ref().is_some_and(|(_, notice)| notice.pending.is_some())
    }

    /// Nothing may reject the transaction afterwards.
    pub(super) fn carry_out(self, tables: &mut Tables) -> Result<(), Failure> {
        if let Some((stored, notice)) = self.row {
            store(tables, stored, &notice, None)?;
        }
        let Some((change, ids, next)) = self.ending else { return Ok(()) };
        servers::apply(tables, ids, change)?;
        epochs::end(tables, ids, next)
    }
}

/// Makes the pending change if its notice has run out. A block does this after its last transaction.
pub(super) fn make_due_change(tables: &mut Tables, parent: &Header) -> Result<(), StoreError> {
    tables.begin(Version::new(tables.parent.height().next(), u16::MAX), u64::MAX);
    match try_due_change(tables, parent) {
        Ok(()) => Ok(()),
        Err(Failure::Store(error)) => Err(error),
        Err(Failure::Aborted(_) | Failure::Rejected(_)) => Err(Malformed("change whose notice has run out").into()),
    }
}

fn try_due_change(tables: &mut Tables, parent: &Header) -> Result<(), Failure> {
    let Some(stored) = find(tables)? else { return Ok(()) };
    let Some(pending) = stored.notice.pending.filter(|pending| tables.seconds() >= pending.due_at) else {
        return Ok(());
    };
    let changes = governance::changes_of(tables, pending.proposal)?;
    if tables.parent.rules().defers_changes_after_halts
        && changes_committee(&changes)
        && is_deferred(tables, parent, pending)?
    {
        return Ok(());
    }
    let now = tables.version();
    match check_ending(tables, &changes, now) {
        Ok(ending) => {
            if let Some(bytes) = stored.bytes.as_deref().filter(|_| witnesses::await_notice(tables, &changes)) {
                let enacted = since(tables, stored.table, bytes)?;
                witnesses::apply_unless_replaced(tables, &changes, enacted)?;
            }
            let notice = Notice { seconds: pending.next_seconds, pending: None };
            Plan { ending, row: Some((stored, notice)) }.carry_out(tables)
        }
        // A newcomer may have fallen silent during the notice, or its key may have been given another role.
        Err(Failure::Rejected(reason)) => {
            let notice = Notice { pending: None, ..stored.notice };
            store(tables, stored, &notice, Some(reason.code()))
        }
        Err(failure) => Err(failure),
    }
}

/// Whether a halt has ended so lately that the `pending` change, which is due, must still wait.
fn is_deferred(tables: &Tables, parent: &Header, pending: PendingChange) -> Result<bool, StoreError> {
    let date_at = |height: u64| match height == parent.height.0 {
        true => Ok(Some(parent.time)),
        false => tables.parent.date_at(Height(height)),
    };
    let oldest = parent.height.0.saturating_sub(DEFERRED_BLOCKS_MAX - 1);
    if date_at(oldest)?.is_some_and(|date| date.int() / 1000 >= pending.due_at) {
        return Ok(false);
    }
    let mut later = tables.time;
    for height in (oldest..=parent.height.0).rev() {
        let Some(date) = date_at(height)?.filter(|_| tables.time.since(later) < RUN_AFTER_HALT) else { break };
        if later.since(date) >= HALT_MIN {
            return Ok(true);
        }
        later = date;
    }
    Ok(false)
}

fn check_ending<'a>(
    tables: &mut Tables,
    changes: &'a [Change],
    proposed: Version,
) -> Result<Option<(&'a EpochChange, EpochTables, EpochConfig)>, Failure> {
    let Some(change) = changes.iter().find_map(Change::epoch) else { return Ok(None) };
    servers::check_ready(tables, change, proposed).map(|(ids, next)| Some((change, ids, next)))
}

fn find(tables: &mut Tables) -> Result<Option<Stored>, Failure> {
    let Some((table, first)) = Notice::table_in(&tables.schema().catalogue) else { return Ok(None) };
    let bytes = tables.get(table, &Notice::KEY)?;
    let notice = match &bytes {
        Some(bytes) => Notice::from_row(&row::decode(tables.table(table)?, bytes)?).ok_or(Malformed("notice"))?,
        None => first,
    };
    Ok(Some(Stored { table, notice, bytes }))
}

fn since(tables: &Tables, table: TableId, bytes: &[u8]) -> Result<Version, Failure> {
    Ok(super::members::since(&row::decode(tables.table(table)?, bytes)?)?)
}

fn store(tables: &mut Tables, old: Stored, notice: &Notice, failure: Option<&str>) -> Result<(), Failure> {
    old.bytes.iter().try_for_each(|bytes| tables.remove(old.table, bytes))?;
    tables.add(old.table, &notice.to_row(Cell::Int(tables.version().0), failure))
}
