//! One write-ahead log with group commit, in place of the engine's many small files.
//!
//! On its own the engine makes a file for each round and syncs after each message, which is eight syncs in a row for a
//! round. Here those files are in memory, and a sync of one returns at once. Their changes reach the disk in the order in
//! which they were made, so a crash leaves all of them as they were at one moment, shortly before it.
//!
//! A server that goes back to such a moment has only missed some messages, unless it has acted on them for good. It can
//! do that in three ways, and each waits for the log: by sending a vote or a certificate, by granting a lease, and by removing
//! one of its files on the disk. Blocks are not kept here, and their syncs are real.

mod files;
pub mod fuzzing;
mod writer;

use commonware_runtime::Error as EngineError;
use parking_lot::Mutex;
use std::{collections::BTreeSet, future, sync::Arc, time::Duration};
use tokio::sync::Notify;

use super::{LogFailure, housekeeper::Housekeeper};
use crate::{Error, Runtime};
use files::{Change, Contents, Edit, Files};
use writer::Writer;

/// A change for which nobody waits is written after this long, unless the disk is slow.
const DELAY: Duration = Duration::from_millis(400);
const PATIENCE_MAX: Duration = Duration::from_secs(1);
const WRITES_TIMED: usize = 8;

#[derive(Clone)]
pub struct Wal(Arc<Shared>);

/// The names of the engine's sets of files.
pub struct Partitions {
    /// Of the log itself.
    pub own: String,
    pub votes: String,
    /// Those that the log holds beside the votes.
    pub others: Vec<String>,
    /// Those on the disk whose files the [`Housekeeper`] makes and removes.
    pub rotating: Vec<String>,
}

struct Shared {
    partitions: Partitions,
    housekeeper: Housekeeper,
    state: Mutex<State>,
    changed: Notify,
    wanted: Notify,
    /// A `watch` would wake its waiters in a random order, and a simulation could then not be replayed.
    written: Notify,
}

#[derive(Default)]
struct State {
    files: Files,
    unwritten: Vec<Change>,
    /// How many changes there have been since the start, how many somebody has waited for, and how many are durable.
    changes: u64,
    wanted: u64,
    durable: u64,
    vote: Vote,
    /// How long the last writes took, the newest first.
    write_times: [Duration; WRITES_TIMED],
    /// The partitions of which the disk is known to hold no files.
    adopted: BTreeSet<String>,
}

/// The engine signs a vote, journals it, syncs, and then sends it.
#[derive(Clone, Copy, Default, PartialEq)]
enum Vote {
    #[default]
    Sent,
    Signed,
    Synced,
}

pub struct File {
    wal: Wal,
    partition: String,
    name: Vec<u8>,
    contents: Contents,
}

impl Wal {
    /// The log is written by a task of `runtime`, which must not itself be behind a log.
    pub async fn open(runtime: impl Runtime, partitions: Partitions, failure: LogFailure) -> Result<Self, Error> {
        let opened = Writer::open(runtime.child("journal"), partitions.own.clone()).await;
        let (writer, files) = opened.map_err(|cause| Error::DamagedLog(unusable(cause)))?;
        let wal = Self(Arc::new(Shared {
            housekeeper: Housekeeper::new(partitions.rotating.clone()),
            partitions,
            state: State { files, ..State::default() }.into(),
            changed: Notify::new(),
            wanted: Notify::new(),
            written: Notify::new(),
        }));
        let own = wal.clone();
        runtime.spawn(async move |runtime| {
            failure.note_damage(tokio::select! {
                biased;
                damage = own.keep_writing(&runtime, writer) => unusable(damage),
                cause = own.housekeeper().run(&runtime, || own.flush()) => format!("a cache of blocks cannot be used: {cause}"),
            })
        });
        Ok(wal)
    }

    async fn keep_writing<R: Runtime>(&self, runtime: &R, mut writer: Writer<R>) -> writer::Damage {
        let Shared { state, changed, wanted, written, .. } = &*self.0;
        loop {
            while state.lock().unwritten.is_empty() {
                changed.notified().await;
            }
            let is_wanted = async {
                while !state.lock().is_write_wanted() {
                    wanted.notified().await;
                }
            };
            tokio::select! {
                biased;
                () = is_wanted => {}
                () = async { runtime.sleep(DELAY.max(self.patience())).await } => {}
            }
            let (batch, changes) = {
                let state = &mut *state.lock();
                let unwritten = std::mem::take(&mut state.unwritten);
                (if writer.wants_snapshot() { state.files.snapshot() } else { unwritten }, state.changes)
            };
            let began = runtime.current();
            writer = match writer.write(&batch).await {
                Ok(writer) => writer,
                Err(damage) => return damage,
            };
            state.lock().note_written(changes, runtime.current().duration_since(began).unwrap_or_default());
            written.notify_waiters();
        }
    }

    pub fn housekeeper(&self) -> &Housekeeper {
        &self.0.housekeeper
    }

    /// Returns once every change so far is durable. It never returns if the disk fails.
    pub async fn flush(&self) {
        self.flush_after(future::ready(())).await;
    }

    /// The same, but until `patience` ends it leaves the write to others, so that one sync may serve them all.
    pub async fn flush_after(&self, patience: impl Future<Output = ()>) {
        let Shared { state, wanted, .. } = &*self.0;
        let changes = self.changes();
        let insist = async {
            patience.await;
            {
                let state = &mut *state.lock();
                state.wanted = state.wanted.max(changes);
            }
            wanted.notify_one();
            future::pending().await
        };
        tokio::select! {
            biased;
            () = self.until_durable(changes) => {}
            () = insist => {}
        }
    }

    /// How many there have been since the start.
    pub fn changes(&self) -> u64 {
        self.0.state.lock().changes
    }

    /// Returns once so many are durable, without hastening that.
    pub async fn until_durable(&self, changes: u64) {
        loop {
            let written = self.0.written.notified();
            if self.0.state.lock().durable >= changes {
                return;
            }
            written.await;
        }
    }

    /// The second longest of the last few writes. So one hiccup or pause does not count, and an uneven disk counts as slow.
    pub fn sync_time(&self) -> Duration {
        let mut times = self.0.state.lock().write_times;
        times.sort_unstable();
        times[WRITES_TIMED - 2]
    }

    /// How long it pays to wait for a vote's write. On a slow disk, any other write would hold that vote up for a whole sync.
    pub fn patience(&self) -> Duration {
        self.sync_time().min(PATIENCE_MAX)
    }

    /// Call this before each vote is signed. Syncs of the votes are real from then until it has been sent.
    pub fn note_signing(&self) {
        self.0.state.lock().vote = Vote::Signed;
    }

    pub fn note_sending(&self) {
        let vote = &mut self.0.state.lock().vote;
        if *vote == Vote::Synced {
            *vote = Vote::Sent;
        }
    }

    pub(super) fn holds(&self, partition: &str) -> bool {
        let Partitions { votes, others, .. } = &self.0.partitions;
        votes == partition || others.iter().any(|other| other == partition)
    }

    /// Returns true the first time that it is asked of a partition.
    pub(super) fn begin_adoption(&self, partition: &str) -> bool {
        self.0.state.lock().adopted.insert(partition.into())
    }

    /// Takes over a partition's files, all at once. If it has that partition already, its own are the newer.
    pub(super) fn adopt(&self, partition: &str, files: Vec<(Vec<u8>, Vec<u8>)>) {
        let state = &mut *self.0.state.lock();
        if state.files.names(partition).is_none() {
            let writes = files.into_iter().map(|(name, bytes)| Edit::Write { name, offset: 0, bytes });
            [Edit::Clear].into_iter().chain(writes).for_each(|edit| self.change(state, partition, edit));
        }
    }

    /// Makes the file if there is none.
    pub(super) fn open_file(&self, partition: &str, name: &[u8]) -> File {
        let state = &mut *self.0.state.lock();
        if state.files.get(partition, name).is_none() {
            self.change(state, partition, Edit::Resize { name: name.into(), len: 0 });
        }
        let contents = state.files.get(partition, name).expect("it has just been made").clone();
        File { wal: self.clone(), partition: partition.into(), name: name.into(), contents }
    }

    pub(super) fn remove(&self, partition: &str, name: Option<&[u8]>) {
        let edit = name.map_or(Edit::Clear, |name| Edit::Remove { name: name.into() });
        self.change(&mut self.0.state.lock(), partition, edit);
    }

    pub(super) fn names(&self, partition: &str) -> Vec<Vec<u8>> {
        self.0.state.lock().files.names(partition).unwrap_or_default()
    }

    fn change(&self, state: &mut State, partition: &str, edit: Edit) {
        let change = Change { partition: partition.into(), edit };
        state.files.apply(&change);
        state.unwritten.push(change);
        state.changes += 1;
        self.0.changed.notify_one();
    }
}

impl State {
    fn note_written(&mut self, changes: u64, time: Duration) {
        self.durable = changes;
        self.write_times.rotate_right(1);
        self.write_times[0] = time;
    }

    fn is_write_wanted(&self) -> bool {
        self.wanted > self.durable
    }
}

impl File {
    pub fn len(&self) -> u64 {
        self.contents.lock().len() as u64
    }

    pub fn read(&self, offset: u64, len: usize) -> Result<Vec<u8>, EngineError> {
        let contents = self.contents.lock();
        let bytes = usize::try_from(offset).ok().and_then(|offset| contents.get(offset..)?.get(..len));
        bytes.map(Vec::from).ok_or(EngineError::BlobInsufficientLength)
    }

    pub fn write(&self, offset: u64, bytes: Vec<u8>) -> Result<(), EngineError> {
        let offset = offset.try_into().map_err(|_| EngineError::OffsetOverflow)?;
        self.edit(Edit::Write { name: self.name.clone(), offset, bytes });
        Ok(())
    }

    pub fn resize(&self, len: u64) -> Result<(), EngineError> {
        let len = len.try_into().map_err(|_| EngineError::OffsetOverflow)?;
        self.edit(Edit::Resize { name: self.name.clone(), len });
        Ok(())
    }

    /// It waits only for the sake of a vote.
    pub async fn sync(&self) {
        let Shared { partitions, state, .. } = &*self.wal.0;
        if self.partition == partitions.votes && state.lock().vote != Vote::Sent {
            state.lock().vote = Vote::Synced;
            self.wal.flush().await;
        }
    }

    /// A file that has been removed must not come back.
    fn edit(&self, edit: Edit) {
        let state = &mut *self.wal.0.state.lock();
        if state.files.get(&self.partition, &self.name).is_some_and(|contents| Arc::ptr_eq(contents, &self.contents)) {
            self.wal.change(state, &self.partition, edit);
        }
    }
}

fn unusable(cause: writer::Damage) -> String {
    format!("the write-ahead log of votes cannot be used: {cause}")
}

#[cfg(test)]
mod tests;
