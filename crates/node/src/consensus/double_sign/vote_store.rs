//! The votes that a [`VoteTracker`] has seen, on disk, so that it can still testify after a restart of its own.
//!
//! The engine journals only its own votes and certificates. Any other vote matters only until its round is final, so a
//! healthy chain seldom causes a write here. No vote ever waits for one.

use commonware_codec::{Encode, RangeCfg};
use commonware_storage::metadata::{self, Metadata};
use commonware_utils::sequence::U64;
use std::time::Duration;

use super::vote_tracker::{Signed, Vote, VoteTracker};
use crate::{Error, LogFailure, Runtime};

/// A vote is saved, or its round is final, within twice this and a sync.
const LOOK_EVERY: Duration = Duration::from_millis(200);
const KEY: U64 = U64::new(0);

pub struct VoteStore<R: Runtime> {
    file: Metadata<R, U64, Vec<Vote>>,
    vote_tracker: VoteTracker,
}

impl<R: Runtime> VoteStore<R> {
    /// Reminds `witness` of what it had seen.
    pub async fn open(runtime: R, partition: String, vote_tracker: VoteTracker) -> Result<Self, Error> {
        let config = metadata::Config { partition, codec_config: (RangeCfg::from(..=usize::from(u16::MAX)), ()) };
        let file: Metadata<R, U64, Vec<Vote>> = Metadata::init(runtime, config)
            .await
            .map_err(|cause| Error::DamagedLog(format!("the peers' votes cannot be read: {cause}")))?;
        file.get(&KEY).into_iter().flatten().for_each(|vote| vote_tracker.saw_vote(vote.clone()));
        Ok(Self { file, vote_tracker })
    }

    pub async fn keep(self, runtime: R, log_failure: LogFailure) {
        let Self { mut file, vote_tracker } = self;
        let mut votes = vote_tracker.votes();
        loop {
            runtime.sleep(LOOK_EVERY).await;
            let is_lingering = votes.iter().any(|vote| vote.step().view > vote_tracker.final_view());
            votes = vote_tracker.votes();
            if is_lingering && file.get(&KEY).map(Encode::encode) != Some(votes.encode()) {
                file = match file.put_sync(KEY, votes.clone()).await {
                    Ok(file) => file,
                    Err(cause) => return log_failure.note_damage(format!("the peers' votes cannot be saved: {cause}")),
                };
            }
        }
    }
}
