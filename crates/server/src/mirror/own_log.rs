//! What a validator's folder does with its own log before it follows the chain.
//!
//! The blocks after its saved state may be the only copy that the next epoch can get. After a second history has begun, they may be
//! the last copy of confirmed writes, and the log is deleted two epochs later. So each block is executed, or is compared with the
//! history that the server follows, or is kept.

use std::path::Path;
use troth_model::Height;
use troth_node::{Epoch, Error as NodeError, Limits, Service, execution::Replica, history::FinalBlock};
use troth_verify::TrustAnchor;

use crate::{
    Error,
    folder::LOG,
    recovery::{
        block_log::{Archives, BlockLog},
        state_sync::KeptData,
    },
};

/// How many of its last blocks a validator that has left offers after a restart, which are those of about an hour.
const OFFERED_BLOCKS_MAX: u64 = 1 << 14;

pub struct OwnLog<'a> {
    dir: &'a Path,
    log: BlockLog<'a>,
    trust: &'a TrustAnchor,
}

impl<'a> OwnLog<'a> {
    pub fn find(dir: &'a Path, trust: &'a TrustAnchor, limits: &'a Limits) -> Result<Self, Error> {
        Ok(Self { dir, log: BlockLog::find(&dir.join(LOG), limits)?, trust })
    }

    /// Executes its blocks of the epochs that have ended, unless `is_stopping`. Returns the newest block that it could not reach of
    /// each, which the history that the server follows must contain. `recorded` is the newest block that the folder has executed.
    pub fn replay(
        &self,
        replica: &mut Replica,
        service: &Service,
        recorded: Option<FinalBlock>,
        mut is_stopping: impl FnMut() -> bool,
    ) -> Result<Vec<FinalBlock>, Error> {
        let (founding, epochs) = (self.trust.founding(), &service.states.epochs);
        let replayed = self
            .log
            .replay(replica, founding, epochs, |block| block.head().epoch < self.trust.epoch() && !is_stopping());
        self.compare_with_proofs(replica)?;
        match replayed.and_then(|()| self.unreached_blocks(replica)) {
            // The engine reports most damage by a panic.
            Err(damage @ (Error::Node(NodeError::DamagedLog(_)) | Error::Failed(_))) => {
                let mut ends = self.trust.proofs().iter().map(|proof| &proof.header);
                if let Some(own) = recorded
                    && let Some(end) = ends.find(|end| own.conflicts_with(end))
                {
                    return Err(NodeError::Fork { height: own.height, own: own.hash, certified: end.block }.into());
                }
                tracing::warn!("this server goes on without the rest of its own log: {damage}");
                let kept = KeptData::begin(self.dir)?;
                kept.keep_log()?;
                kept.finish().map(|()| Vec::new())
            }
            other => other,
        }
    }

    /// If `replica` is at the end of the last epoch, lets the next one's validators pull its last blocks. Perhaps none has them.
    pub fn offer_last_blocks(&self, replica: &Replica, service: &Service) -> Result<(), Error> {
        let Some(proof) = self.trust.proofs().last().filter(|proof| proof.header == *replica.header()) else {
            return Ok(());
        };
        let (chain, last) = (Epoch::of(self.trust, proof.header.epoch).chain()?, proof.header.height);
        let first = chain.base.0.max(last.0.saturating_sub(OFFERED_BLOCKS_MAX)) + 1;
        let offer = async |log: Archives| {
            for height in (first..=last.0).map(Height) {
                log.block(height).await.inspect(|block| service.feed.push(block));
            }
            service.states.publish_to_validators(proof.header.clone(), &proof.certificate, replica.state().clone());
            Ok(Some(()))
        };
        self.log.read(chain, offer).map(drop)
    }

    /// Each header names the one before, so comparing the last end of an epoch that `replica` has reached compares them all.
    fn compare_with_proofs(&self, replica: &Replica) -> Result<(), NodeError> {
        let mut ends = self.trust.proofs().iter().map(|proof| &proof.header);
        let Some(end) = ends.rfind(|end| end.height <= replica.header().height) else { return Ok(()) };
        let Some(own) = replica.header_at(end.height)?.filter(|own| own != end) else { return Ok(()) };
        NodeError::unless_same_block(&own, end.block)?;
        Err(NodeError::Diverged { height: own.height, own: own.hash(), certified: end.hash() })
    }

    fn unreached_blocks(&self, replica: &Replica) -> Result<Vec<FinalBlock>, Error> {
        let mut unreached = Vec::new();
        let ends = self.trust.proofs().iter().map(|proof| &proof.header);
        for end in ends.filter(|end| end.height > replica.header().height && self.log.epochs().contains(&end.epoch)) {
            let chain = Epoch::of(self.trust, end.epoch).chain()?;
            let heights = chain.base.max(replica.header().height).next()..=end.height;
            unreached.extend(self.log.newest_block(chain, heights)?);
        }
        Ok(unreached)
    }
}
