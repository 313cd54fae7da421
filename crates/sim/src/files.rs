//! The engine's files on one machine. Until it is synced, any byte of a write may be lost.
//!
//! The engine's own simulated disk is shared by all servers, syncs in no time, and tears writes only when the whole
//! simulation crashes.

use commonware_runtime::{
    Blob, Clock, Error, Handle, IoBufMut, IoBufs, IoBufsMut, ReadOptions, Spawner, Supervisor, WriteOptions,
    deterministic::Context,
};
use parking_lot::Mutex;
use std::{
    collections::BTreeMap,
    future,
    io::{self, ErrorKind},
    sync::Arc,
    time::Duration,
};

type Partition = BTreeMap<Vec<u8>, Arc<Mutex<File>>>;

#[derive(Default)]
pub struct Files {
    partitions: Mutex<BTreeMap<String, Partition>>,
    next_fault: NextFault,
}

/// What fails next, and a part of the name of the partition where it does.
type NextFault = Arc<Mutex<Option<(&'static str, LogFault)>>>;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LogFault {
    /// A write finds room for only half of its bytes.
    Full,
    /// As on Linux, the writes that were to be synced never will be, and the next sync succeeds.
    Sync,
    /// A sync never ends.
    Hang,
    /// No sync ends from now on, even of those that run in the background.
    HangAll,
    Read,
}

#[derive(Default)]
struct File {
    bytes: Vec<u8>,
    durable: Vec<u8>,
    unsynced: Vec<Change>,
}

enum Change {
    Write(usize, Vec<u8>),
    Resize(usize),
}

/// What a sync runs on. It ends with the server, so a crash can come between a sync's start and its end.
pub struct Drive {
    pub context: Context,
    pub sync_time: SyncTime,
}

/// It can be changed while the server runs.
pub type SyncTime = Arc<Mutex<Duration>>;

#[derive(Clone)]
pub struct OpenFile {
    partition: String,
    next_fault: NextFault,
    file: Arc<Mutex<File>>,
    drive: Arc<Drive>,
}

impl Files {
    /// What a crash at this moment would leave. `survives` is asked of each byte and each resize that is not synced.
    pub fn after_crash(&self, mut survives: impl FnMut() -> bool) -> Self {
        let mut partitions = self.partitions.lock().clone();
        for file in partitions.values_mut().flat_map(Partition::values_mut) {
            let bytes = file.lock().after_crash(&mut survives);
            *file = File::synced(bytes);
        }
        Self { partitions: partitions.into(), next_fault: NextFault::default() }
    }

    /// Each file's partition, name and bytes, as a process that exits leaves them.
    pub fn contents(&self) -> Vec<(String, Vec<u8>, Vec<u8>)> {
        let mut contents = Vec::new();
        for (partition, files) in self.partitions.lock().iter() {
            for (name, file) in files {
                contents.push((partition.clone(), name.clone(), file.lock().after_crash(&mut || true)));
            }
        }
        contents
    }

    /// Any fault stays.
    pub fn replace_contents(&self, contents: Vec<(String, Vec<u8>, Vec<u8>)>) {
        let mut partitions = self.partitions.lock();
        partitions.clear();
        for (partition, name, bytes) in contents {
            partitions.entry(partition).or_default().insert(name, File::synced(bytes));
        }
    }

    pub fn fail(&self, fault: Option<(&'static str, LogFault)>) {
        *self.next_fault.lock() = fault;
    }

    pub fn damage(&self, journal: &str) {
        let partitions = self.partitions.lock();
        for file in partitions.iter().filter(|(name, _)| name.contains(journal)).flat_map(|(_, files)| files.values()) {
            let File { bytes, durable, .. } = &mut *file.lock();
            bytes.iter_mut().step_by(50).chain(durable.iter_mut().step_by(50)).for_each(|byte| *byte ^= 1);
        }
    }

    pub fn damage_end(&self, journal: &str) {
        /// Each page ends with two lengths and two checksums.
        const TRAILER_BYTES: usize = 12;
        let partitions = self.partitions.lock();
        let (_, files) = partitions.iter().find(|(name, _)| name.contains(journal)).expect("there is such a journal");
        let File { bytes, durable, .. } = &mut *files.values().next_back().expect("it has a file").lock();
        let last = bytes[..bytes.len() - TRAILER_BYTES].iter().rposition(|&byte| byte != 0).expect("it has an entry");
        bytes[last] ^= 1;
        durable[last] ^= 1;
    }

    pub fn lengths(&self, journal: &str) -> Vec<usize> {
        let partitions = self.partitions.lock();
        let files = partitions.iter().filter(|(name, _)| name.contains(journal)).flat_map(|(_, files)| files.values());
        files.map(|file| file.lock().bytes.len()).collect()
    }

    /// Also returns the file's length.
    pub fn open(&self, partition: &str, name: &[u8], drive: Arc<Drive>) -> (OpenFile, u64) {
        let file = self.partitions.lock().entry(partition.into()).or_default().entry(name.into()).or_default().clone();
        let len = file.lock().bytes.len() as u64;
        (OpenFile { partition: partition.into(), next_fault: self.next_fault.clone(), file, drive }, len)
    }

    pub fn remove(&self, partition: &str, name: Option<&[u8]>) -> Result<(), Error> {
        let (mut partitions, missing) = (self.partitions.lock(), || Error::PartitionMissing(partition.into()));
        let Some(name) = name else { return partitions.remove(partition).map(drop).ok_or_else(missing) };
        let removed = partitions.get_mut(partition).ok_or_else(missing)?.remove(name);
        removed.map(drop).ok_or_else(|| Error::BlobMissing(partition.into(), format!("{name:?}")))
    }

    pub fn names(&self, partition: &str) -> Result<Vec<Vec<u8>>, Error> {
        let names = self.partitions.lock().get(partition).map(|files| files.keys().cloned().collect());
        names.ok_or_else(|| Error::PartitionMissing(partition.into()))
    }
}

impl File {
    fn synced(bytes: Vec<u8>) -> Arc<Mutex<Self>> {
        Arc::new(Mutex::new(Self { durable: bytes.clone(), bytes, unsynced: Vec::new() }))
    }

    fn change(&mut self, change: Change) {
        change.apply(&mut self.bytes);
        self.unsynced.push(change);
    }

    fn sync(&mut self) {
        self.unsynced.drain(..).for_each(|change| change.apply(&mut self.durable));
    }

    fn after_crash(&self, survives: &mut impl FnMut() -> bool) -> Vec<u8> {
        let mut left = self.durable.clone();
        for change in &self.unsynced {
            match change {
                Change::Write(offset, bytes) => (*offset..)
                    .zip(bytes)
                    .filter(|_| survives())
                    .for_each(|(offset, &byte)| write(&mut left, offset, &[byte])),
                Change::Resize(_) if survives() => change.apply(&mut left),
                Change::Resize(_) => {}
            }
        }
        left
    }
}

impl Change {
    fn apply(&self, file: &mut Vec<u8>) {
        match self {
            Self::Write(offset, bytes) => write(file, *offset, bytes),
            Self::Resize(len) => file.resize(*len, 0),
        }
    }
}

fn write(file: &mut Vec<u8>, offset: usize, bytes: &[u8]) {
    file.resize(file.len().max(offset + bytes.len()), 0);
    file[offset..][..bytes.len()].copy_from_slice(bytes);
}

impl OpenFile {
    fn strikes(&self, fault: LogFault) -> bool {
        self.next_fault.lock().take_if(|(journal, next)| *next == fault && self.partition.contains(*journal)).is_some()
    }

    fn hangs_always(&self) -> bool {
        matches!(*self.next_fault.lock(), Some((journal, LogFault::HangAll)) if self.partition.contains(journal))
    }

    fn finish_sync(&self) -> Result<(), Error> {
        let mut file = self.file.lock();
        if self.strikes(LogFault::Sync) {
            file.unsynced.clear();
            return Err(Error::BlobSyncFailed(self.partition.clone(), String::new(), io::Error::other("lost").into()));
        }
        file.sync();
        Ok(())
    }
}

impl Blob for OpenFile {
    async fn read_at(&self, offset: u64, len: usize, _: ReadOptions) -> Result<IoBufsMut, Error> {
        if self.strikes(LogFault::Read) {
            return Err(io::Error::other("unreadable").into());
        }
        let file = self.file.lock();
        let bytes = file.bytes.get(offset as usize..offset as usize + len).ok_or(Error::BlobInsufficientLength)?;
        Ok(IoBufMut::from(bytes).into())
    }

    /// Filling the caller's buffers would take unsafe code, and the engine reads only those that it gets back.
    async fn read_at_buf(
        &self,
        offset: u64,
        len: usize,
        _: impl Into<IoBufsMut> + Send,
        options: ReadOptions,
    ) -> Result<IoBufsMut, Error> {
        self.read_at(offset, len, options).await
    }

    async fn write_at(&self, offset: u64, bytes: impl Into<IoBufs> + Send, options: WriteOptions) -> Result<(), Error> {
        let bytes = bytes.into().coalesce().as_ref().to_vec();
        if self.strikes(LogFault::Full) {
            self.file.lock().change(Change::Write(offset as usize, bytes[..bytes.len() / 2].into()));
            return Err(io::Error::from(ErrorKind::StorageFull).into());
        }
        self.file.lock().change(Change::Write(offset as usize, bytes));
        if options.contains(WriteOptions::SYNC) { self.sync().await } else { Ok(()) }
    }

    async fn resize(&self, len: u64) -> Result<(), Error> {
        self.file.lock().change(Change::Resize(len as usize));
        Ok(())
    }

    async fn sync(&self) -> Result<(), Error> {
        if self.strikes(LogFault::Hang) || self.hangs_always() {
            return future::pending().await;
        }
        let time = *self.drive.sync_time.lock();
        self.drive.context.sleep(time).await;
        self.finish_sync()
    }

    async fn start_sync(&self) -> Handle<()> {
        if self.hangs_always() {
            return Handle::from_future(future::pending());
        }
        let (file, done) = (self.clone(), self.drive.context.sleep(*self.drive.sync_time.lock()));
        let sync = self.drive.context.child("sync").spawn(async move |_| {
            done.await;
            file.finish_sync()
        });
        Handle::from_future(async { sync.await? })
    }
}
