//! Reads and executes the final blocks of a log that no engine has open. Reading leaves the log as it is, damaged or not.
//!
//! A folder stands where its state and its whole log lead. The saved state is some blocks behind the log, and each epoch has a
//! log of its own. [`BlockLog::replay`] finds that [position](crate::recovery::position), and [`BlockLog::compare`] says whether another
//! state covers it.

use commonware_runtime::{Runner, tokio as engine};
use std::{
    collections::BTreeSet,
    fs,
    ops::RangeInclusive,
    path::{Path, PathBuf},
    sync::Arc,
};
use troth_model::{Genesis, Height};
use troth_node::{
    Boundary, Epochs, Error as NodeError, Limits,
    block::{Block, Chain},
    consensus::LogLayout,
    execution::Replica,
    history::FinalBlock,
    peer_keys,
};

use crate::{Error, folder::cannot, host::diagnosis};

pub type Archives = troth_node::consensus::Archives<engine::Context>;

/// A comparison reads each block, so a longer log is not compared. Far fewer are ever unsaved.
const COMPARED_BLOCKS_MAX: usize = 4096;

/// How a log stands to a history.
#[derive(PartialEq)]
pub enum Comparison {
    /// The history has each of the blocks that were compared, and the log's newest is at this height.
    Contained(Height),
    /// The history has another block in the place of this one.
    Forked(FinalBlock),
    /// The log cannot be read, is too long, or goes beyond the history.
    Unknown,
}

/// Its methods must not be called from an async task.
pub struct BlockLog<'a> {
    folder: PathBuf,
    /// Its server's number in epoch 0.
    server: u16,
    limits: &'a Limits,
    epochs: BTreeSet<u64>,
}

impl<'a> BlockLog<'a> {
    /// A `folder` that is missing holds no blocks.
    pub fn find(folder: &Path, limits: &'a Limits) -> Result<Self, Error> {
        let (mut epochs, mut server) = (BTreeSet::new(), 0);
        if folder.try_exists().map_err(cannot("look for", folder))? {
            for entry in fs::read_dir(folder).map_err(cannot("read", folder))? {
                let name = entry.map_err(cannot("read", folder))?.file_name();
                let name = name.to_string_lossy();
                if let Some((epoch, _)) = LogLayout::folder_for(server, &name) {
                    epochs.insert(epoch);
                    server = LogLayout::server_of(&name).unwrap_or(server);
                }
            }
        }
        Ok(Self { folder: folder.into(), server, limits, epochs })
    }

    /// The epochs of which it has files.
    pub fn epochs(&self) -> &BTreeSet<u64> {
        &self.epochs
    }

    /// Returns `None` if it has no files of that chain's epoch.
    pub fn read<T>(
        &self,
        chain: Chain,
        work: impl AsyncFnOnce(Archives) -> Result<Option<T>, Error>,
    ) -> Result<Option<T>, Error> {
        if !self.epochs.contains(&chain.epoch) {
            return Ok(None);
        }
        let layout = LogLayout::new(chain, self.server, self.limits);
        with_engine(&self.folder, async |runtime| work(Archives::open(&runtime, &layout).await?).await)
    }

    /// The highest block of that chain's epoch among `heights`.
    pub fn newest_block(&self, chain: Chain, heights: RangeInclusive<Height>) -> Result<Option<FinalBlock>, Error> {
        self.read(chain, async |log| {
            let Some(height) = log.heights().find(|height| heights.contains(height)) else { return Ok(None) };
            final_block(&log, height).await.map(Some)
        })
    }

    /// Compares its blocks above `floor` with the history that ends in `replica`, whose proofs `epochs` has.
    pub fn compare(&self, floor: Height, replica: &Replica, founding: &Genesis, epochs: &Epochs) -> Comparison {
        let (mut newest, mut is_unknown) = (Height(0), false);
        for &number in self.epochs.iter().rev() {
            let Some(epoch) = epochs.get(founding, number) else {
                is_unknown = true;
                continue;
            };
            let end = epochs.proof_ending(number).map_or(Height(u64::MAX), |proof| proof.header.height);
            let compare =
                async |log| compare_epoch(&log, floor, epoch.base().height.next()..=end, replica).await.map(Some);
            match epoch.chain().map_err(Error::from).and_then(|chain| self.read(chain, compare)) {
                Ok(Some(Comparison::Contained(height))) => newest = newest.max(height),
                Ok(Some(fork @ Comparison::Forked(_))) => return fork,
                _ => is_unknown = true,
            }
        }
        if is_unknown { Comparison::Unknown } else { Comparison::Contained(newest) }
    }

    /// Executes the blocks that follow `replica`, through the ends of epochs, up to the first gap or until `goes_on` refuses one.
    /// `epochs` has the proofs of the epochs that `replica` has reached, and gets those of the others that it enters.
    pub fn replay(
        &self,
        replica: &mut Replica,
        founding: &Genesis,
        epochs: &Epochs,
        mut goes_on: impl FnMut(&Block) -> bool,
    ) -> Result<(), Error> {
        loop {
            let from = replica.header().height;
            self.read(next_chain(replica, founding, epochs)?, async |log| {
                while let Some(block) = log.block(replica.header().height.next()).await
                    && goes_on(&block)
                    && execute_if_next(replica, &block, founding, epochs)?
                {
                    if replica.database().unsaved_bytes() >= self.limits.unsaved_bytes {
                        replica.database().save()?;
                    }
                }
                Ok(Some(()))
            })?;
            if replica.header().height == from || replica.next_epoch().is_none() {
                return Ok(());
            }
        }
    }
}

/// Makes a log in `folder` that holds only `block`.
pub fn begin(folder: &Path, layout: &LogLayout, block: &Block) -> Result<(), Error> {
    with_engine(folder, async |runtime| Ok(Archives::create(runtime, layout, block).await?))
}

async fn final_block(log: &Archives, height: Height) -> Result<FinalBlock, Error> {
    let block =
        log.block(height).await.ok_or_else(|| NodeError::DamagedLog(format!("block {height} cannot be read")))?;
    Ok(FinalBlock { height, hash: block.head().hash(), time: block.head().time })
}

/// `epoch` has the heights of the log's epoch in that history. Its newest block is compared even if that is not above `floor`.
///
/// The newest alone would not do, since a server that stopped at a fork may first have stored blocks of the other history.
async fn compare_epoch(
    log: &Archives,
    floor: Height,
    epoch: RangeInclusive<Height>,
    replica: &Replica,
) -> Result<Comparison, Error> {
    let mut heights = log.heights().filter(|height| epoch.contains(height)).peekable();
    let (newest, reached) = (heights.peek().copied().unwrap_or_default(), replica.header().height);
    let mut has_damaged_block = log.end().min(*epoch.end()) > newest.max(floor).max(Height(epoch.start().0 - 1));
    for (count, height) in heights.take_while(|&height| height > floor || height == newest).enumerate() {
        let Ok(own) = final_block(log, height).await else {
            has_damaged_block = true;
            continue;
        };
        let Some(nearest) = replica.header_at(height.min(reached))? else { return Ok(Comparison::Unknown) };
        if own.conflicts_with(&nearest) {
            return Ok(Comparison::Forked(own));
        } else if height > reached || count >= COMPARED_BLOCKS_MAX {
            return Ok(Comparison::Unknown);
        }
    }
    // The blocks after the last of an epoch are void. But without that block, they may be of a history whose epoch was longer.
    let has_stray_blocks = log.heights().next() > Some(*epoch.end()) && newest.max(floor) < *epoch.end();
    Ok(if has_stray_blocks || has_damaged_block { Comparison::Unknown } else { Comparison::Contained(newest) })
}

/// The chain of the block that `replica` is to execute next.
fn next_chain(replica: &Replica, founding: &Genesis, epochs: &Epochs) -> Result<Chain, NodeError> {
    let header = replica.header();
    let Some(next) = replica.next_epoch() else {
        return epochs.get(founding, header.epoch).expect("the replica has reached it").chain();
    };
    let servers = Arc::new(peer_keys(&next.committee)?);
    let history = epochs.get(founding, header.epoch).expect("the replica has reached it").history().past(header);
    Ok(Chain { history, servers, epoch: next.number, base: header.height })
}

/// Returns whether `block` continues the history of `replica`. A server that stopped at a fork may first have stored blocks of
/// the other history after its own, and a log has void blocks after the last of its epoch.
fn execute_if_next(replica: &mut Replica, block: &Block, founding: &Genesis, epochs: &Epochs) -> Result<bool, Error> {
    if let Some(Boundary::Opening(certificate)) = &block.head().boundary {
        let last = replica.header();
        epochs.recall(founding, last, replica.state(), certificate)?;
        if epochs.proof_ending(last.epoch).is_none_or(|proof| proof.header != *last) {
            return Ok(false);
        }
    }
    match replica.execute(block) {
        Err(NodeError::Mismatched(_)) => return Ok(false),
        executed => drop(executed?),
    }
    replica.finalize();
    Ok(true)
}

fn with_engine<T>(folder: &Path, work: impl AsyncFnOnce(engine::Context) -> Result<T, Error>) -> Result<T, Error> {
    let (config, mut ended) = (engine::Config::new().with_storage_directory(folder), None);
    diagnosis::catch(|| ended = Some(engine::Runner::new(config).start(async |runtime| work(runtime).await)))?;
    ended.expect("the engine has returned")
}
