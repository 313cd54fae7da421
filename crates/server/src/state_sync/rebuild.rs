//! Rebuilds a server's data from a backup that no server can start from, because its state and its log do not meet.
//!
//! The engine begins only at a block that it holds, with its finalization. So this finds the last such block that the backup's
//! state can reach: forwards by [replaying](BlockLog::replay) the log, or else backwards, since a state holds every past
//! one. The result is what a state sync to that height would leave, with that one block in a new log.
//!
//! It keeps no certificate and no later block, since those may be of heights that a second history will fill anew. The
//! server counts as restored, until its operator says more.

use std::{fs, path::Path, sync::Arc};
use troth_database::{Database, ProveError, StateBuilder, StoreError};
use troth_model::{
    Catalogue, Condition, Founding, Header, HeaderId, Height, Moment, Network, Order, Query, Reply, Request, Rows,
    Scan, TableId, Versions, row, wire::Reader,
};
use troth_trie::DiskStore;
use troth_verify::{Piece, TrustAnchor};

use super::{exists, past_catalogue::PastCatalogue, remove, sync, volumes};
use crate::{
    Error,
    block_log::{self, Archives, BlockLog},
    fit_to_memory,
    folder::{DATA, EXECUTED, LOG, REBUILDING, STATE, cannot},
    genesis::{copy_tree, sync_tree},
    roster::Roster,
    settings::Folder,
    state_sync::ownership,
    vote_record::{self, Claim},
};
use troth_node::{
    Anchor, Epoch, Epochs, Error as NodeError, Limits,
    block::Block,
    consensus::{ConsensusContext, LogLayout},
    execution::Replica,
    server::check_network,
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
}

/// Makes `data` for the stopped server in `dir`, which has no state and no log. `backup` is any server's `data`, and is left as
/// it is. Folders that exist are filled where they are, since they may be mount points.
pub fn rebuild_from_backup(dir: &Path, backup: &Path) -> Result<Rebuilt, Error> {
    make_data(dir, |work, network, seat_in, limits| {
        rebuild(backup, work, network, &Roster::open(dir, network)?.trust(), seat_in, limits)
    })
}

/// Has `make` fill the `data` of a scratch folder, and then gives that to the stopped server in `dir`, which must have none.
/// `make` also returns the header of the new state.
pub fn make_data<T>(
    dir: &Path,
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
    backup: &Path,
    work: &Path,
    Network { founding, catalogue: first_catalogue, .. }: &Network,
    known: &TrustAnchor,
    seat_in: SeatIn,
    limits: &Limits,
) -> Result<(Header, Rebuilt), Error> {
    // Opening a state or a log can change it, so both are copied.
    let (old_state, old_log) = (work.join("old-state"), work.join("old-log"));
    fs::create_dir_all(&old_state).map_err(cannot("create", &old_state))?;
    fs::copy(backup.join("state").join(DiskStore::FILE_NAME), old_state.join(DiskStore::FILE_NAME))
        .map_err(cannot("copy the state in", backup))?;
    let (database, state) = Database::open(Arc::new(DiskStore::open(&old_state)?), limits.memory_budget())?;
    check_network(founding, &database, &state)?;
    let (header, backup_height) = (database.header().unwrap_or_else(|| founding.header()), state.height());
    if header.state != state.root() || backup_height == Height(0) && header != founding.header() {
        return Err(Error::Foreign(backup_height));
    }
    let (epochs, mut has_earlier_log) = (Epochs::default(), false);
    epochs.recall(founding, &header, &state, database.certificate())?;
    for folder in fs::read_dir(backup.join("log")).map_err(cannot("read the log in", backup))? {
        let folder = folder.map_err(cannot("read the log in", backup))?;
        match LogLayout::folder_for(0, &folder.file_name().to_string_lossy()) {
            Some((epoch, name)) if epoch >= epochs.newest_number() => {
                copy_tree(&folder.path(), &old_log.join(name), true).map_err(cannot("copy", &folder.path()))?;
            }
            earlier => has_earlier_log |= earlier.is_some(),
        }
    }

    let (log, mut replica) =
        (BlockLog::find(&old_log, limits)?, Replica::new(founding, database.clone(), header, state)?);
    log.replay(&mut replica, founding, &epochs, |_| true)?;
    let epoch = epochs.newest(founding);
    let (seat, base) = (seat_in(&epoch)?, epoch.base());
    let mut has_unread_blocks = log.epochs().last() > Some(&epoch.number());
    let last = log.read(epoch.chain()?, async |log| {
        // The blocks after the last of an epoch are void.
        let reached = replica.header();
        has_unread_blocks |= !epoch.is_ended_by(reached) && log.heights().next() > Some(reached.height);
        last_anchor(&log, &replica, &epoch).await
    })?;
    // The backup's header has a root over all earlier ones, and a later header follows from it by execution.
    let certified = certified_height(&replica, backup_height, database.certificate(), &epochs, founding)?;
    let is_proven = certified.max(base.height) >= backup_height;
    // An epoch's engine needs no block to begin at its base. That is later than any block of a log that ends before the epoch.
    let (anchor, block) = match last {
        Some((anchor, block)) => (anchor, Some(block)),
        None if backup_height <= base.height || has_earlier_log => {
            (Anchor { header: base, finalization: Vec::new() }, None)
        }
        None => return Err(Error::NoBlockForState(backup_height)),
    };

    if let Some(end) = known.proofs().last().map(|proof| &proof.header)
        && (end.height > anchor.header.height || replica.header_at(end.height)?.as_ref() != Some(end))
    {
        return Err(Error::EpochOutOfReach { height: anchor.header.height, known: known.epoch() });
    }

    let (new_state, new_log) = (work.join(STATE), work.join(LOG));
    let height = anchor.header.height;
    let catalogue = catalogue_at(&replica, &epochs, first_catalogue, &anchor.header)?;
    let mut genesis = StateBuilder::new(Arc::new(DiskStore::open(&new_state)?), catalogue, work)?;
    genesis.limit_memory(limits.memory_bytes);
    for scan in whole_tables(genesis.catalogue()) {
        let table = scan.table;
        read_pages(&replica, height, scan, |page| restore(&mut genesis, table, page))?;
    }
    drop((replica, database));
    remove(&old_state)?;
    // Without the certificate of an epoch's last header, the server would not know that the next has begun.
    let certificate =
        epoch.proof().filter(|proof| proof.header == anchor.header).map_or(&[][..], |proof| &proof.certificate);
    genesis.finish_with_certificate(&anchor.header, &anchor.finalization, certificate)?;
    fs::create_dir_all(&new_log).map_err(cannot("create", &new_log))?;
    if let Some(block) = block {
        block_log::begin(&new_log, &seat.log_layout(), &block)?;
    }
    Ok((anchor.header.clone(), Rebuilt { header: anchor.header, backup_height, is_proven, has_unread_blocks }))
}

/// The highest block of `epoch` that is in the history of `replica`, and has a finalization.
async fn last_anchor(log: &Archives, replica: &Replica, epoch: &Epoch) -> Result<Option<(Anchor, Block)>, Error> {
    let saved = replica.database().anchor();
    for height in log.heights().filter(|&height| epoch.base().height < height && height <= replica.header().height) {
        let saved = saved.clone().filter(|(header, _)| header.height == height).map(|(_, finalization)| finalization);
        let (Some(header), Some(finalization), Some(block)) =
            (replica.header_at(height)?, log.finalization(height).await.or(saved), log.block(height).await)
        else {
            continue;
        };
        let anchor = Anchor { header, finalization };
        if block.head().hash() == anchor.header.block && anchor.is_final(epoch) {
            return Ok(Some((anchor, block)));
        }
    }
    Ok(None)
}

/// The height of the backup's `certificate`, if that has been reached, and otherwise 0. It fails if that is of another header,
/// unless it is plainly of another history.
fn certified_height(
    replica: &Replica,
    backup_height: Height,
    certificate: &[u8],
    epochs: &Epochs,
    founding: &Founding,
) -> Result<Height, Error> {
    let Ok(id) = Reader(certificate).get::<HeaderId>("certificate") else { return Ok(Height(0)) };
    let is_genuine = epochs
        .get(founding, id.epoch)
        .is_some_and(|epoch| epoch.validators().check_certificate(&id, certificate).is_ok());
    match replica.header_at(id.height)? {
        Some(own) if own.id() == id && is_genuine => Ok(id.height),
        // A server that replays saves its state with the newest certificate, which after a fork is of the other history.
        // A header takes its date from its block, so neither a wrong state nor a wrong execution can change that.
        Some(own) if is_genuine && id.height > backup_height && own.time != id.time => Ok(Height(0)),
        Some(_) => Err(Error::Foreign(id.height)),
        None => Ok(Height(0)),
    }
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
        read_pages(replica, header.height, scan, |page| {
            page.rows.iter().try_for_each(|values| past.add(table, &row::cells(values)))
        })?;
    }
    past.finish()
}

/// Reads the rows of `scan` as of `height`.
fn read_pages(
    replica: &Replica,
    height: Height,
    mut scan: Scan,
    mut take: impl FnMut(&Piece) -> Result<(), Error>,
) -> Result<(), Error> {
    let (header, state) = (replica.header(), replica.state());
    let (head, catalogue) = (Reply::head(header, &[]), state.catalogue());
    loop {
        let (query, mut reply) = (Query { as_of: Moment::Height(height), scans: vec![scan.clone()] }, Vec::new());
        state.prove(&Request::new(Height(0), catalogue.hash(), query), &head, &mut reply).map_err(|failure| {
            match failure {
                ProveError::Store(failure) => failure.into(),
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
fn whole_tables(catalogue: &Catalogue) -> Vec<Scan> {
    let whole = |(id, table)| {
        let rows = Some(Rows { order: Order::total([], table, Versions::All), limit: None });
        Scan { versions: Versions::All, rows, ..Scan::new(id, Condition::TRUE) }
    };
    (0..).map(TableId).zip(catalogue.tables()).map(whole).collect()
}

fn restore(genesis: &mut StateBuilder, table: TableId, page: &Piece) -> Result<(), Error> {
    Ok(page.rows.iter().try_for_each(|values| genesis.restore(table, &row::encode(&row::cells(values))))?)
}
