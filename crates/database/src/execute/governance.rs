//! `PROPOSE`, `APPROVE` and `ENACT`.
//!
//! An approval is stored with the key that gave it, and counts only while that key is a member's own. So replacing a stolen
//! key voids the thief's approvals, and dropping a member voids the member's.

use super::{
    Failure, Signer, capacity, erase, jobs, keys, members, notices, rules, servers, sites, tables::Tables, votes,
    witnesses,
};
use crate::{State, price::encoded_length, schema::GovernanceTables};
use std::sync::Arc;
use troth_model::{
    Approval, Catalogue, Cell, Change, ColumnId, Condition, Consent, EpochConfig, Governance, Hash, Malformed,
    Proposal, PublicKey, Reason, Rules, SchemaChange, SignedTransaction, TableId, Value, Version, Vote, row,
    supermajority,
    system::{approvals, proposals},
    wire,
};
use troth_trie::StoreError;

/// Each stage of a change of the schema copies, encodes and decodes the whole catalogue.
const CATALOGUE_BYTES_PER_WORK: usize = 4;
/// Each constraint of a new table is compared with the indexes of that table, or the constraints of its parent.
const WORK_PER_EDIT_BYTE: usize = 2;

impl State {
    /// Returns every change that a proposal has made to the schema, in no particular order.
    pub(super) fn enacted_schema_changes(&self) -> Result<Vec<SchemaChange>, StoreError> {
        let Some(ids) = self.0.schema.governance else { return Ok(Vec::new()) };
        let mut tables = Tables::new(self);
        tables.begin(Version::default(), u64::MAX);
        let is_enacted = Condition::Not(Condition::IsNull(proposals::ENACTED_AT).into());
        // With no limit on work, only the store can fail.
        let rows = match tables.select(ids.proposals, &is_enacted, usize::MAX) {
            Err(Failure::Store(error)) => return Err(error),
            rows => rows.unwrap_or_default(),
        };
        let mut changes = Vec::new();
        for bytes in rows {
            let row = row::decode(&self.catalogue().tables()[usize::from(ids.proposals.0)], &bytes)?;
            changes.extend(proposal_of(&row)?.changes.iter().find_map(Change::schema).cloned());
        }
        Ok(changes)
    }
}

/// Returns the id of the proposal that the statement has made, if it has made one.
pub fn run(
    tables: &mut Tables,
    signer: Signer,
    transaction: &SignedTransaction,
    statement: &Governance,
) -> Result<Option<Hash>, Failure> {
    let ids = tables.schema().governance.ok_or(Failure::Rejected(Reason::NoGovernance));
    match statement {
        Governance::Announce { .. } if !signer.is_server() => Err(Failure::Rejected(Reason::NotServerKey)),
        Governance::Announce { announcement, .. } => {
            servers::announce(tables, transaction.signer(), announcement).map(|()| None)
        }
        Governance::Propose { title, changes } => {
            let ids = ids?;
            Proposal::check(title, changes).map_err(Failure::Rejected)?;
            members::check(tables, ids, changes, tables.version(), Some(signer.member))?;
            let catalogue = catalogue_after(tables, changes)?;
            capacity::check(tables, changes, tables.version(), catalogue.as_ref())?;
            for erasure in changes.iter().filter_map(Change::erasure) {
                erase::check_proposed(tables, erasure, catalogue.as_ref())?;
            }
            changes.iter().filter_map(Change::epoch).try_for_each(|change| servers::propose(tables, change))?;
            sites::check(tables, changes, tables.version())?;
            witnesses::check(tables, changes, tables.version())?;
            let proposal = Proposal {
                transaction: transaction.id().hash,
                member: signer.member,
                expires_at: tables.seconds() + Proposal::LIFE.as_secs() as i64,
                title: title.clone(),
                changes: changes.clone(),
            };
            store_proposal(tables, ids, &proposal).map(Some)
        }
        Governance::Approve { proposal, relayed } => {
            approve(tables, ids?, *proposal, transaction.signer(), relayed).map(|()| None)
        }
        Governance::Enact { proposal } => enact(tables, ids?, *proposal).map(|()| None),
        Governance::RevokeVote(vote) => revoke_vote(tables, ids?, *vote, transaction.signer()).map(|()| None),
        Governance::AdvanceJob => jobs::advance(tables).map(|()| None),
    }
}

fn store_proposal(tables: &mut Tables, ids: GovernanceTables, proposal: &Proposal) -> Result<Hash, Failure> {
    let id = proposal.id(tables.network);
    let encoded = wire::encode(proposal);
    let row = [
        Cell::Int(tables.version().0),
        Cell::Null,
        Cell::Bytes(&id.0),
        Cell::Bytes(proposal.title.as_bytes()),
        Cell::Int(proposal.member),
        Cell::Int(tables.seconds()),
        Cell::Int(proposal.expires_at),
        Cell::Null,
        Cell::Bytes(&encoded),
    ];
    tables.add(ids.proposals, &row).map(|()| id)
}

fn approve(
    tables: &mut Tables,
    ids: GovernanceTables,
    id: Hash,
    signer: PublicKey,
    relayed: &[Approval],
) -> Result<(), Failure> {
    find_open(tables, ids, id)?;
    if relayed.is_empty() {
        return votes::store(tables, ids, id, signer, None);
    }
    for approval in relayed {
        tables.work.charge(keys::SIGNATURE_WORK)?;
        if !approval.is_for(id) || votes::is_revoked(tables, id, approval.key)? {
            return Err(Failure::Rejected(Reason::InvalidApproval { key: approval.key }));
        }
        votes::store(tables, ids, id, approval.key, Some(&approval.signature))?;
    }
    Ok(())
}

/// It fails if the vote has been decided, so that the member learns that it was too late.
fn revoke_vote(tables: &mut Tables, ids: GovernanceTables, vote: Vote, signer: PublicKey) -> Result<(), Failure> {
    let id = match vote {
        Vote::Approval { proposal } => find_open(tables, ids, proposal).map(|_| proposal)?,
        Vote::Consent { old, new } => {
            keys::owner(tables, &old)?.ok_or(Failure::Rejected(Reason::NotOwnKey { key: old }))?;
            Consent::subject(tables.network, old, new)
        }
    };
    votes::revoke(tables, ids, id, signer)
}

fn enact(tables: &mut Tables, ids: GovernanceTables, id: Hash) -> Result<(), Failure> {
    let (proposal, bytes) = find_open(tables, ids, id)?;
    let mut row = row::decode(tables.table(ids.proposals)?, &bytes)?;
    members::check(tables, ids, &proposal.changes, members::since(&row)?, None)?;
    let mut catalogue = catalogue_after(tables, &proposal.changes)?;
    capacity::check(tables, &proposal.changes, members::since(&row)?, catalogue.as_ref())?;
    sites::check(tables, &proposal.changes, members::since(&row)?)?;
    witnesses::check(tables, &proposal.changes, members::since(&row)?)?;

    let mut found = 0;
    let of_proposal = Condition::equal(approvals::PROPOSAL, Value::Bytes(id.0.to_vec()));
    for approval in tables.select(ids.approvals, &of_proposal, usize::MAX)? {
        let key = votes::voter(tables, ids, &approval)?;
        match keys::owner(tables, &key)? {
            Some(_) => found += 1,
            // The live approvals of an enacted proposal are thus exactly those that counted.
            None => tables.remove(ids.approvals, &approval)?,
        }
    }
    let needed = supermajority(members::count(tables)?);
    if found < needed {
        return Err(Failure::Rejected(Reason::TooFewApprovals { found, needed }));
    }

    let erasures = proposal.changes.iter().filter_map(Change::erasure);
    let erasures =
        erasures.map(|it| erase::enact(tables, id, it, catalogue.as_ref())).collect::<Result<Vec<_>, _>>()?;

    let epoch_plan = notices::plan(tables, id, &proposal.changes, members::since(&row)?, &mut catalogue)?;
    if let Some(next) = epoch_plan.next_epoch().or(tables.next_epoch.as_ref()) {
        let newest = catalogue.as_ref().or(tables.next_catalogue.as_ref());
        check_room_for_rules(newest.unwrap_or(&tables.schema().catalogue), next)?;
    }

    // A member chooses its staff's keys, and so what it costs to remove them. That must not save it from being dropped.
    // The limits on keys and on changes bound the work.
    tables.work.lift_limit();
    proposal.changes.iter().try_for_each(|change| members::apply(tables, ids, id, change))?;
    capacity::apply(tables, &proposal.changes)?;
    sites::apply(tables, &proposal.changes)?;
    if !(epoch_plan.waits() && witnesses::await_notice(tables, &proposal.changes)) {
        witnesses::apply(tables, &proposal.changes)?;
    }
    if let Some((change, after)) = proposal.changes.iter().find_map(Change::schema).zip(catalogue.as_ref()) {
        change.stages().try_for_each(|stage| jobs::follow(tables, stage.edits, after))?;
    }
    tables.remove(ids.proposals, &bytes)?;
    row[ColumnId::SINCE.index()] = Cell::Int(tables.version().0);
    row[proposals::ENACTED_AT.index()] = Cell::Int(tables.seconds());
    tables.add(ids.proposals, &row)?;
    // Nothing can reject the transaction from here on, so this needs no undoing.
    epoch_plan.carry_out(tables)?;
    tables.enacted_erasures.extend(erasures);
    if catalogue.is_some() {
        tables.next_catalogue = catalogue;
    }
    Ok(())
}

/// `None` if `changes` leave the schema as it is.
fn catalogue_after(tables: &mut Tables, changes: &[Change]) -> Result<Option<Catalogue>, Failure> {
    let Some(change) = changes.iter().find_map(Change::schema) else { return Ok(None) };
    let catalogue = tables.next_catalogue.as_ref().unwrap_or(&tables.schema().catalogue);
    let (stages, edit_bytes) = (change.stages().count().max(1), encoded_length(change));
    // A later stage works on a catalogue that the earlier ones have lengthened.
    let bytes = stages * catalogue.bytes().len() + (stages - 1) * edit_bytes;
    let height = tables.version().height();
    tables.work.charge((bytes / CATALOGUE_BYTES_PER_WORK + WORK_PER_EDIT_BYTE * edit_bytes) as u64)?;
    let after = change.apply_at(catalogue, height).map_err(Failure::Rejected)?;
    // A table that this block has created has no rows yet.
    let old_tables = catalogue.tables().iter().take(tables.schema().catalogue.tables().len());
    let needing_no_rows = (0..).map(TableId).zip(old_tables).filter_map(|(id, old)| {
        rules::fills_required_columns(tables.parent.rules(), id, old, &after).err().map(|reason| (id, reason))
    });
    for (id, reason) in Vec::from_iter(needing_no_rows) {
        if !tables.select(id, &Condition::TRUE, 1)?.is_empty() {
            return Err(Failure::Rejected(reason));
        }
    }
    Ok(Some(after))
}

/// Rejects an `ENACT` after which the `next` epoch could not begin, because its rules would make the catalogue too large.
fn check_room_for_rules(catalogue: &Catalogue, next: &EpochConfig) -> Result<(), Failure> {
    match Rules::of_version(next.rules) {
        // Without the enacted changes, views are bound to more tables if anything, so the result is never too small.
        Ok(rules) if rules != catalogue.rules() && rules.has_permanent_ids => {
            catalogue.under_rules(rules, &[]).map(drop).map_err(|_| Failure::Rejected(Reason::SchemaTooLarge))
        }
        _ => Ok(()),
    }
}

pub(super) fn proposal_of(row: &[Cell]) -> Result<Proposal, Malformed> {
    wire::decode(row::cell(row, proposals::ENCODED).bytes().unwrap_or_default(), row::BYTES_MAX, "proposal")
}

/// The changes of a proposal that has been enacted.
pub(super) fn changes_of(tables: &mut Tables, id: Hash) -> Result<Vec<Change>, Failure> {
    let ids = tables.schema().governance.ok_or(Failure::Rejected(Reason::NoGovernance))?;
    Ok(find(tables, ids, id)?.0.changes)
}

fn find(tables: &mut Tables, ids: GovernanceTables, id: Hash) -> Result<(Proposal, Arc<[u8]>), Failure> {
    let found = tables.get(ids.proposals, &[Cell::Null, Cell::Null, Cell::Bytes(&id.0)])?;
    let bytes = found.ok_or(Failure::Rejected(Reason::UnknownProposal { id }))?;
    let row = row::decode(tables.table(ids.proposals)?, &bytes)?;
    Ok((proposal_of(&row)?, bytes.clone()))
}

/// The proposal and its row, unless it has been enacted or has expired.
fn find_open(tables: &mut Tables, ids: GovernanceTables, id: Hash) -> Result<(Proposal, Arc<[u8]>), Failure> {
    let (proposal, bytes) = find(tables, ids, id)?;
    let row = row::decode(tables.table(ids.proposals)?, &bytes)?;
    if row::cell(&row, proposals::ENACTED_AT) != Cell::Null {
        Err(Failure::Rejected(Reason::AlreadyEnacted { id }))
    } else if tables.seconds() >= proposal.expires_at {
        Err(Failure::Rejected(Reason::ProposalExpired { id }))
    } else {
        Ok((proposal, bytes.clone()))
    }
}
