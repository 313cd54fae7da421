//! `PROPOSE`, `APPROVE` and `ENACT`.
//!
//! An approval is stored with the key that gave it, and counts only while that key is a member's own. So replacing a stolen
//! key voids the thief's approvals, and dropping a member voids the member's.

use super::{Failure, Signer, jobs, keys, members, notices, servers, tables::Tables, votes};
use crate::{price::encoded_length, schema::GovernanceTables};
use std::sync::Arc;
use troth_model::{
    Approval, Catalogue, Cell, Change, ColumnId, Condition, Consent, Governance, Hash, Proposal, PublicKey, Reason,
    SignedTransaction, Value, Vote, row, supermajority,
    system::{approvals, proposals},
    wire,
};

/// A change of the schema copies, encodes and decodes the whole catalogue.
const CATALOGUE_BYTES_PER_WORK: usize = 4;
/// Each constraint of a new table is compared with the indexes of that table, or the constraints of its parent.
const WORK_PER_EDIT_BYTE: usize = 2;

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
            catalogue_after(tables, changes)?;
            changes.iter().filter_map(Change::epoch).try_for_each(|change| servers::propose(tables, change))?;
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

    let epoch_plan = notices::plan(tables, id, &proposal.changes, members::since(&row)?, &mut catalogue)?;

    // A member chooses its staff's keys, and so what it costs to remove them. That must not save it from being dropped.
    // The limits on keys and on changes bound the work.
    tables.work.lift_limit();
    proposal.changes.iter().try_for_each(|change| members::apply(tables, ids, id, change))?;
    if let Some((change, after)) = proposal.changes.iter().find_map(Change::schema).zip(catalogue.as_ref()) {
        jobs::follow(tables, change, after)?;
    }
    tables.remove(ids.proposals, &bytes)?;
    row[ColumnId::SINCE.index()] = Cell::Int(tables.version().0);
    row[proposals::ENACTED_AT.index()] = Cell::Int(tables.seconds());
    tables.add(ids.proposals, &row)?;
    // Nothing can reject the transaction from here on, so this needs no undoing.
    epoch_plan.carry_out(tables)?;
    if catalogue.is_some() {
        tables.next_catalogue = catalogue;
    }
    Ok(())
}

/// `None` if `changes` leave the schema as it is.
fn catalogue_after(tables: &mut Tables, changes: &[Change]) -> Result<Option<Catalogue>, Failure> {
    let Some(change) = changes.iter().find_map(Change::schema) else { return Ok(None) };
    let catalogue = tables.next_catalogue.as_ref().unwrap_or(&tables.schema().catalogue);
    let work = catalogue.bytes().len() / CATALOGUE_BYTES_PER_WORK + WORK_PER_EDIT_BYTE * encoded_length(change);
    tables.work.charge(work as u64)?;
    change.apply(catalogue).map(Some).map_err(Failure::Rejected)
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
    let encoded = row::cell(&row, proposals::ENCODED).bytes().unwrap_or_default();
    Ok((wire::decode(encoded, row::BYTES_MAX, "proposal")?, bytes.clone()))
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
