//! The engine's view of its files, of which the small ones are in the [write-ahead log](super::wal) and the rest on the disk.

use commonware_runtime::{
    Blob, BlobVersion, DEFAULT_BLOB_VERSION, Error, Handle, IoBufMut, IoBufs, IoBufsMut, ReadOptions, Storage,
    WriteOptions,
};
use std::ops::RangeInclusive;

use super::{
    Context, Engine, Machine, Wal,
    disk::{self, Disk},
    wal,
};

pub enum File<B> {
    OnDisk(disk::File<B>),
    Logged(wal::File),
}

impl<E: Engine, M: Machine> Context<E, M> {
    fn guarded_disk(&self) -> Disk<'_, M::Disk> {
        Disk { storage: self.disk(), failure: self.log_failure() }
    }

    /// The log, if it holds this partition. Release 0.1.0 kept every partition on the disk, from where this moves it.
    async fn wal_of(&self, partition: &str) -> Result<Option<&Wal>, Error> {
        let Some(wal) = self.wal().filter(|wal| wal.holds(partition)) else { return Ok(None) };
        let disk = self.guarded_disk();
        if wal.begin_adoption(partition)
            && let Ok(names) = disk.scan(partition).await
        {
            let mut files = Vec::new();
            for name in names {
                let (file, len, _) = disk.open(partition, &name, DEFAULT_BLOB_VERSION..=DEFAULT_BLOB_VERSION).await?;
                let contents = file.read_at(0, len as usize, ReadOptions::default()).await?;
                files.push((name, contents.coalesce().as_ref().to_vec()));
            }
            wal.adopt(partition, files);
            wal.flush().await;
            disk.remove(partition, None).await?;
        }
        Ok(Some(wal))
    }
}

impl<E: Engine, M: Machine> Storage for Context<E, M> {
    type Blob = File<<M::Disk as Storage>::Blob>;

    async fn open_versioned(
        &self,
        partition: &str,
        name: &[u8],
        versions: RangeInclusive<BlobVersion>,
    ) -> Result<(Self::Blob, u64, BlobVersion), Error> {
        let Some(wal) = self.wal_of(partition).await? else {
            if let Some(wal) = self.wal() {
                wal.housekeeper().hand_over(partition, name).await;
            }
            let (file, len, version) = self.guarded_disk().open(partition, name, versions).await?;
            return Ok((File::OnDisk(file), len, version));
        };
        assert!(versions.contains(&DEFAULT_BLOB_VERSION), "the write-ahead log keeps no versions");
        let file = wal.open_file(partition, name);
        let len = file.len();
        Ok((File::Logged(file), len, DEFAULT_BLOB_VERSION))
    }

    async fn remove(&self, partition: &str, name: Option<&[u8]>) -> Result<(), Error> {
        if let Some(wal) = self.wal_of(partition).await? {
            wal.remove(partition, name);
            return Ok(());
        }
        if let Some(wal) = self.wal() {
            if name.is_some_and(|name| wal.housekeeper().remove_later(partition, name)) {
                return Ok(());
            }
            wal.housekeeper().finish(partition).await;
            // Only what the log holds may show that this file is no longer needed.
            wal.flush().await;
        }
        self.guarded_disk().remove(partition, name).await
    }

    async fn scan(&self, partition: &str) -> Result<Vec<Vec<u8>>, Error> {
        if let Some(wal) = self.wal() {
            wal.housekeeper().finish(partition).await;
        }
        match self.wal_of(partition).await? {
            Some(wal) => Ok(wal.names(partition)),
            None => self.guarded_disk().scan(partition).await,
        }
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
        match self {
            Self::OnDisk(file) => file.read_at_buf(offset, len, buffers, options).await,
            // Filling the caller's buffers would take unsafe code, and the engine reads only those that it gets back.
            Self::Logged(_) => self.read_at(offset, len, options).await,
        }
    }

    async fn read_at(&self, offset: u64, len: usize, options: ReadOptions) -> Result<IoBufsMut, Error> {
        match self {
            Self::OnDisk(file) => file.read_at(offset, len, options).await,
            Self::Logged(file) => Ok(IoBufMut::from(&file.read(offset, len)?[..]).into()),
        }
    }

    async fn write_at(&self, offset: u64, bytes: impl Into<IoBufs> + Send, options: WriteOptions) -> Result<(), Error> {
        match self {
            Self::OnDisk(file) => file.write_at(offset, bytes, options).await,
            Self::Logged(file) => {
                file.write(offset, bytes.into().coalesce().as_ref().to_vec())?;
                if options.contains(WriteOptions::SYNC) { self.sync().await } else { Ok(()) }
            }
        }
    }

    async fn resize(&self, len: u64) -> Result<(), Error> {
        match self {
            Self::OnDisk(file) => file.resize(len).await,
            Self::Logged(file) => file.resize(len),
        }
    }

    async fn sync(&self) -> Result<(), Error> {
        match self {
            Self::OnDisk(file) => return file.sync().await,
            Self::Logged(file) => file.sync().await,
        }
        Ok(())
    }

    async fn start_sync(&self) -> Handle<()> {
        match self {
            Self::OnDisk(file) => file.start_sync().await,
            Self::Logged(_) => Handle::ready(self.sync().await),
        }
    }
}
