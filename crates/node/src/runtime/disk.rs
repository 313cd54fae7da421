//! The engine's files, on a disk that stops at its first failure.
//!
//! An operation that fails is noted as the [`LogFailure`], which stops the server, and never returns. No later operation
//! starts. So the engine can neither take a failed read for a torn write and cut the file short, nor repeat a failed sync,
//! which on Linux succeeds although the data is lost.

use commonware_runtime::{Blob, BlobVersion, Error, Handle, IoBufs, IoBufsMut, ReadOptions, Storage, WriteOptions};
use futures::future;
use std::{io::ErrorKind, ops::RangeInclusive};

use super::LogFailure;
use crate::metrics::{LOG_SYNC_SECONDS, timed};

pub struct File<B> {
    blob: B,
    failure: LogFailure,
}

pub struct Disk<'a, D> {
    pub storage: &'a D,
    pub failure: &'a LogFailure,
}

impl<D: Storage> Disk<'_, D> {
    pub async fn open(
        &self,
        partition: &str,
        name: &[u8],
        versions: RangeInclusive<BlobVersion>,
    ) -> Result<(File<D::Blob>, u64, BlobVersion), Error> {
        let failure = self.failure;
        let (blob, len, version) = guard(failure, || self.storage.open_versioned(partition, name, versions)).await?;
        Ok((File { blob, failure: failure.clone() }, len, version))
    }

    pub async fn remove(&self, partition: &str, name: Option<&[u8]>) -> Result<(), Error> {
        let remove = || async {
            let removed = self.storage.remove(partition, name).await;
            let (Err(Error::BlobMissing(..)), Some(name)) = (&removed, name) else { return removed };
            // The real runtime says "missing" of any file that it fails to remove. One that is really gone was not needed.
            let is_left = self.storage.scan(partition).await?.iter().any(|left| left == name);
            if is_left { Err(Error::WriteFailed) } else { Ok(()) }
        };
        guard(self.failure, remove).await
    }

    pub async fn scan(&self, partition: &str) -> Result<Vec<Vec<u8>>, Error> {
        guard(self.failure, || self.storage.scan(partition)).await
    }
}

impl<B: Blob> Blob for File<B> {
    async fn read_at_buf(
        &self,
        offset: u64,
        len: usize,
        buffers: impl Into<IoBufsMut> + Send,
        options: ReadOptions,
    ) -> Result<IoBufsMut, Error> {
        guard(&self.failure, || self.blob.read_at_buf(offset, len, buffers, options)).await
    }

    async fn read_at(&self, offset: u64, len: usize, options: ReadOptions) -> Result<IoBufsMut, Error> {
        guard(&self.failure, || self.blob.read_at(offset, len, options)).await
    }

    async fn write_at(&self, offset: u64, bytes: impl Into<IoBufs> + Send, options: WriteOptions) -> Result<(), Error> {
        let write = guard(&self.failure, || self.blob.write_at(offset, bytes, options));
        if options.contains(WriteOptions::SYNC) { timed(&LOG_SYNC_SECONDS, write).await } else { write.await }
    }

    async fn resize(&self, len: u64) -> Result<(), Error> {
        guard(&self.failure, || self.blob.resize(len)).await
    }

    async fn sync(&self) -> Result<(), Error> {
        timed(&LOG_SYNC_SECONDS, guard(&self.failure, || self.blob.sync())).await
    }

    /// If the engine drops the handle, a failure shows at the file's next sync, since the runtime remembers it.
    async fn start_sync(&self) -> Handle<()> {
        if self.failure.has_happened() {
            return future::pending().await;
        }
        let sync = self.blob.start_sync().await;
        let failure = self.failure.clone();
        Handle::from_future(async move { timed(&LOG_SYNC_SECONDS, guard(&failure, || sync)).await })
    }
}

/// The only errors that it returns say that something is not there, which the engine often expects.
async fn guard<T, F>(failure: &LogFailure, operation: impl FnOnce() -> F) -> Result<T, Error>
where
    F: Future<Output = Result<T, Error>>,
{
    if !failure.has_happened() {
        match operation().await {
            Err(error) if !is_absence(&error) => failure.note_error(error),
            result => return result,
        }
    }
    future::pending().await
}

fn is_absence(error: &Error) -> bool {
    match error {
        Error::PartitionMissing(_) | Error::BlobMissing(..) | Error::BlobInsufficientLength => true,
        Error::Io(cause) => cause.kind() == ErrorKind::UnexpectedEof,
        _ => false,
    }
}
