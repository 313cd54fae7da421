//! Rebuilds a server's data from a backup that no server can start from, because its state and its log do not meet.
//!
//! The engine begins only at a block that it holds, with its finalization. So this finds the last such block that the backup's
//! state can reach: forwards by [replaying](Position::of_copy) the log, or else backwards, since a state holds every past
//! one. The result is what a state sync to that height would leave, with that one block in a new log.
//!
//! It keeps no certificate and no later block, since those may be of heights that a second history will fill anew. The
//! server counts as restored, until its operator says more.

use std::{fs, path::Path, sync::Arc};
use troth_database::{ProveError, State, StateBuilder, StoreError};
use troth_model::{
    Catalogue, Condition, Header, Height, Moment, Network, Order, PublicKey, Query, Reply, Request, Rows, Scan,
    TableId, Versions, row,
};
use troth_trie::DiskStore;
use troth_verify::{Piece, TrustAnchor};

use super::{exists, ownership, past_catalogue::PastCatalogue, remove, sync, volumes};
use crate::{
    Error, fit_to_memory,
    folder::{DATA, EXECUTED, LOG, REBUILDING, STATE, cannot},
    genesis::sync_tree,
    membership::roster::Roster,
    recovery::{block_log, position::Position},
    settings::Folder,
    vote_record::{self, Claim},
};
use troth_node::{
    Anchor, Epoch, Epochs, Error as NodeError, Limits, consensus::ConsensusContext, execution::Replica,
    restart_block::RestartBlock,
};

/// The server's place in an epoch.
type SeatIn<'a> = &'a dyn Fn(&Epoch) -> Result<ConsensusContext, NodeError>;

pub struct Rebuilt {
    /// Of the new state.
    pub header: Header,
    /// Of the backup's state, which may be higher or lower.
    pub backup_height: Height,
    /// Whether the founding or a certificate vouches for the rows. Otherwise only the backup does.
    pub is_proven: bool,
    /// Whether the log has later blocks, which the state cannot reach.
    pub has_unread_blocks: bool,
    /// The height of the last write that may be left out, because no intact block from there on has a finalization.
    pub omitted_write: Option<Height>,
}

/// Makes `data` for the stopped server in `dir`, which has no state and no log. `backup` is any server's `data`, and is left as
/// it is. Folders that exist are filled where they are, since they may be mount points.
///
/// With a folder for `signatures`, a state whose block is lost is not taken back, but gets a [`RestartBlock`].
pub fn rebuild_from_backup(dir: &Path, backup: &Path, signatures: Option<&Path>) -> Result<Rebuilt, Error> {
    make_data(dir, backup, |work, network, seat_in, limits| {
        let mut position = Position::of_copy(backup, work, &network.founding, limits)?;
        position.failure.take().map_or(Ok(()), Err)?;
        let is_proven = position.is_saved_state_proven(&network.founding)?;
        let roster = Roster::open(dir, network)?;
        roster.forget_restarts_from(position.epochs.newest_number());
        let known = roster.trust();
        if let Some(signatures) = signatures {
            check_epochs(&position.replica, position.replica.header().height, &known)?;
            add_bridge(&mut position, &Folder::read(dir)?, signatures)?;
        }
        rebuild((position, is_proven), work, network, &known, seat_in, limits)
    })
}

/// Adds this validator's vote to the folder `signatures`, and fails unless that then holds a quorum's.
fn add_bridge(position: &mut Position, Folder { key, network, .. }: &Folder, signatures: &Path) -> Result<(), Error> {
    let (epoch, header) = (position.epochs.newest(&network.founding), position.replica.header());
    let has_block = position.anchor.as_ref().is_some_and(|(anchor, _)| anchor.header == *header);
    if has_block || *header == epoch.base() || epoch.is_ended_by(header) {
        return Ok(());
    }
    let restart_block = RestartBlock::after(header, &epoch, key)?;
    let path = |key: &PublicKey| signatures.join(format!("{}-{key}", restart_block.block.head().hash()));
    fs::create_dir_all(signatures).map_err(cannot("create", signatures))?;
    let mut votes = Vec::from_iter(epoch.committee().0.iter().flat_map(|key| fs::read(path(key))));
    if !votes.contains(&restart_block.vote()) {
        fs::write(path(&key.public()), restart_block.vote()).map_err(cannot("write in", signatures))?;
        votes.push(restart_block.vote());
    }
    let needed = epoch.committee().quorum();
    let finalization = restart_block.finalization(votes).map_err(|found| Error::TooFewSignatures {
        path: signatures.into(),
        found,
        needed,
    })?;
    position.replica.execute(&restart_block.block)?;
    position.replica.finalize();
    position.anchor = Some((Anchor { header: position.replica.header().clone(), finalization }, restart_block.block));
    Ok(())
}

/// Fails unless the history of `replica` has entered the newest `known` epoch by `height`.
fn check_epochs(replica: &Replica, height: Height, known: &TrustAnchor) -> Result<(), Error> {
    if let Some(end) = known.proofs().last().map(|proof| &proof.header)
        && (end.height > height || replica.header_at(end.height)?.as_ref() != Some(end))
    {
        return Err(Error::EpochOutOfReach { height, known: known.epoch() });
    }
    Ok(())
}

/// Has `make` fill the `data` of a scratch folder from `source`, and then gives that to the stopped server in `dir`, which must
/// have none. `make` also returns the header of the new state.
pub fn make_data<T>(
    dir: &Path,
    source: &Path,
    make: impl FnOnce(&Path, &Network, SeatIn, &Limits) -> Result<(Header, T), Error>,
) -> Result<T, Error> {
    let Folder { settings, key, network } = Folder::read(dir)?;
    let claim = Claim::take(dir)?;
    let (data, founding) = (dir.join(DATA), &network.founding);
    if let Some(in_the_way) = volumes::any_data(dir)? {
        return Err(Error::DataInTheWay(in_the_way));
    }
    let limits = fit_to_memory(settings.limits, 1, founding.committee.0.len())?;
    ownership::check(dir, founding, &limits, false)?;
    let has_folder = exists(&data)?;
    // Only the volume for the data may have the room.
    let work = if has_folder { &data } else { dir }.join(REBUILDING);
    let seat_in = |epoch: &Epoch| ConsensusContext::new(epoch, &key, settings.timing, limits);
    ownership::check_scratch(&work, Some(source))?;
    remove(&work)?;
    let made = make(&work, &network, &seat_in, &limits).and_then(|(header, made)| {
        sync_tree(&work.join(DATA)).map_err(cannot("sync", &work))?;
        // This comes first, so that no crash leaves old data that passes for the newest. The first state marks itself.
        if header.height > Height(0) {
            vote_record::note_restore(dir, &claim)?;
        }
        // The record is of the data that was moved away, and may name a block that the new data gives up.
        remove(&dir.join(EXECUTED))?;
        sync(dir)?;
        if has_folder {
            return volumes::fill(&work, dir).map(|()| made);
        }
        fs::rename(work.join(DATA), &data).map_err(cannot("create", &data))?;
        sync(dir).map(|()| made)
    });
    made.and_then(|made| remove(&work).map(|()| made)).inspect_err(|_| drop(remove(&work)))
}

fn rebuild(
    (position, is_proven): (Position, bool),
    work: &Path,
    Network { founding, catalogue: first_catalogue, .. }: &Network,
    known: &TrustAnchor,
    seat_in: SeatIn,
    limits: &Limits,
) -> Result<(Header, Rebuilt), Error> {
    let Position {
        replica,
        epochs,
        saved_height: backup_height,
        anchor: last,
        has_unread_blocks,
        last_write,
        has_earlier_log,
        state_copy,
        ..
    } = position;
    let epoch = epochs.newest(founding);
    let (seat, base) = (seat_in(&epoch)?, epoch.base());
    // An epoch's engine needs no block to begin at its base. That is later than any block of a log that ends before the epoch.
    let (anchor, block) = match last {
        Some((anchor, block)) => (anchor, Some(block)),
        None if backup_height <= base.height || has_earlier_log => {
            (Anchor { header: base, finalization: Vec::new() }, None)
        }
        None => return Err(Error::NoBlockForState(backup_height)),
    };

    check_epochs(&replica, anchor.header.height, known)?;

    let (new_state, new_log) = (work.join(STATE), work.join(LOG));
    let height = anchor.header.height;
    let catalogue = catalogue_at(&replica, &epochs, first_catalogue, &anchor.header)?;
    let mut genesis = StateBuilder::new(Arc::new(DiskStore::open(&new_state)?), catalogue, work)?;
    genesis.limit_memory(limits.memory_bytes);
    for scan in whole_tables(genesis.catalogue()) {
        let table = scan.table;
        read_pages((replica.header(), replica.state()), height, scan, |page| restore(&mut genesis, table, page))?;
    }
    drop(replica);
    remove(&state_copy)?;
    // Without the certificate of an epoch's last header, the server would not know that the next has begun.
    let certificate =
        epoch.proof().filter(|proof| proof.header == anchor.header).map_or(&[][..], |proof| &proof.certificate);
    genesis.finish_with_certificate(&anchor.header, &anchor.finalization, certificate)?;
    fs::create_dir_all(&new_log).map_err(cannot("create", &new_log))?;
    if let Some(block) = block {
        block_log::begin(&new_log, &seat.log_layout(), &block)?;
    }
    let omitted_write = Some(last_write).filter(|&last| last > height);
    Ok((
        anchor.header.clone(),
        Rebuilt { header: anchor.header, backup_height, is_proven, has_unread_blocks, omitted_write },
    ))
}

fn catalogue_at(
    replica: &Replica,
    epochs: &Epochs,
    first_catalogue: &[u8],
    header: &Header,
) -> Result<Catalogue, Error> {
    let proofs = Vec::from_iter(epochs.proofs_after(0).into_iter().map(Arc::unwrap_or_clone));
    let first = Catalogue::decode(first_catalogue).map_err(StoreError::from)?;
    let mut past = PastCatalogue::after(&first, &proofs, header.height);
    for scan in past.scans() {
        let table = scan.table;
        read_pages((replica.header(), replica.state()), header.height, scan, |page| {
            page.rows.iter().try_for_each(|values| past.add(table, &row::cells(values)))
        })?;
    }
    past.finish()
}

/// Reads the rows of `scan` as of `height`, and checks each page against the root in `header`.
pub fn read_pages<E: From<Error>>(
    (header, state): (&Header, &State),
    height: Height,
    mut scan: Scan,
    mut take: impl FnMut(&Piece) -> Result<(), E>,
) -> Result<(), E> {
    let (head, catalogue) = (Reply::head(header, &[]), state.catalogue());
    loop {
        let (query, mut reply) = (Query { as_of: Moment::Height(height), scans: vec![scan.clone()] }, Vec::new());
        state.prove(&Request::new(Height(0), catalogue.hash(), query), &head, &mut reply).map_err(|failure| {
            match failure {
                ProveError::Store(failure) => Error::from(failure),
                other => Error::Failed(other.to_string()),
            }
        })?;
        let proofs = Reply::decode(&reply).map_err(|error| Error::Failed(error.to_string()))?.proofs;
        let page = troth_verify::unproven_piece(&scan, height, header, catalogue, proofs)
            .map_err(|_| Error::Foreign(header.height))?;
        take(&page)?;
        match page.end {
            Some(end) => scan.resume(end),
            None => return Ok(()),
        }
    }
}

/// For each table, the scan of every version of every row.
pub fn whole_tables(catalogue: &Catalogue) -> Vec<Scan> {
    let whole = |(id, table)| {
        let rows = Some(Rows { order: Order::total([], table, Versions::All), limit: None });
        Scan { versions: Versions::All, rows, ..Scan::new(id, Condition::TRUE) }
    };
    (0..).map(TableId).zip(catalogue.tables()).map(whole).collect()
}

fn restore(genesis: &mut StateBuilder, table: TableId, page: &Piece) -> Result<(), Error> {
    Ok(page.rows.iter().try_for_each(|values| genesis.restore_cells(table, &row::cells(values)))?)
}
