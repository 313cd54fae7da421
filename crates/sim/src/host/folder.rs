//! A machine's disk as a real folder, for as long as its process runs.
//!
//! A node votes from the simulated disk, where writes can tear and fail. So the state and the log are copied there while it does.

use commonware_runtime::{Blob, ReadOptions, Runner, Storage, WriteOptions, tokio as engine};
use std::{
    collections::BTreeMap,
    fs,
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};
use tempfile::TempDir;
use troth_server::platform::{Folder, KEY, LOG, NETWORK, RETIRED, SETTINGS, STATE};
use troth_trie::{DiskStore, MemoryStore, Store};

use crate::Disk;

const SOUND: &str = "the scratch folder can be used";

pub struct RealFolder {
    dir: TempDir,
    disk: Disk,
    /// Whether the disk has the newer state and log, and not the folder.
    is_voting: AtomicBool,
}

impl RealFolder {
    pub fn new(files: &Folder, disk: Disk) -> Self {
        // The engine syncs the whole file system whenever it opens a log, which costs nothing in memory.
        let dir = TempDir::with_prefix_in("simulated-server-", "/dev/shm").or_else(|_| TempDir::new()).expect(SOUND);
        files.write(dir.path()).expect(SOUND);
        fs::remove_dir(dir.path().join(LOG)).expect(SOUND);
        for (path, contents) in disk.other_files.lock().iter() {
            let path = dir.path().join(path);
            contents.as_ref().map_or_else(|| fs::create_dir_all(&path), |bytes| fs::write(&path, bytes)).expect(SOUND);
        }
        if dir.path().join(RETIRED).exists() {
            fs::remove_file(dir.path().join(KEY)).expect(SOUND);
        }
        let folder = Self { dir, disk, is_voting: false.into() };
        folder.end_voting();
        folder
    }

    pub fn path(&self) -> &Path {
        self.dir.path()
    }

    pub fn open_store(&self) -> Arc<MemoryStore> {
        let file = self.path().join(STATE).join(DiskStore::FILE_NAME);
        self.disk.state.replace_contents(&fs::read(file).unwrap_or_default());
        self.disk.state.clone()
    }

    /// Call it after [`Self::open_store`].
    pub fn begin_voting(&self) {
        self.read_log();
        self.is_voting.store(true, Relaxed);
    }

    pub fn end_voting(&self) {
        let (mut bytes, state) = (vec![0; self.disk.state.size_bytes() as usize], self.path().join(STATE));
        if !bytes.is_empty() {
            self.disk.state.read(0, &mut bytes).expect("that is its length");
            fs::create_dir_all(&state).and_then(|()| fs::write(state.join(DiskStore::FILE_NAME), bytes)).expect(SOUND);
        }
        self.write_log();
        self.is_voting.store(false, Relaxed);
    }

    pub fn update_disk(&self) {
        if !self.is_voting.load(Relaxed) {
            self.open_store();
            self.read_log();
        }
        let (mut files, mut unread) = (BTreeMap::new(), entries(self.path()));
        while let Some(path) = unread.pop() {
            let name = path.strip_prefix(self.path()).expect("it is in the folder");
            let is_partition = path.is_dir() && name.parent() == Some(Path::new(LOG));
            if !is_partition && ![STATE, SETTINGS, KEY, NETWORK].map(Path::new).contains(&name) {
                files.insert(name.into(), fs::read(&path).ok());
                unread.extend(entries(&path));
            }
        }
        *self.disk.other_files.lock() = files;
    }

    fn partitions(&self) -> Vec<PathBuf> {
        entries(&self.path().join(LOG)).into_iter().filter(|path| path.is_dir()).collect()
    }

    fn read_log(&self) {
        let (partitions, mut blobs) = (self.partitions(), Vec::new());
        if !partitions.is_empty() {
            self.engine().start(async |storage| {
                for partition in partitions.iter().filter_map(|path| path.file_name()?.to_str()) {
                    for name in storage.scan(partition).await.expect(SOUND) {
                        let (blob, length) = storage.open(partition, &name).await.expect(SOUND);
                        let bytes = blob.read_at(0, length as usize, ReadOptions::default()).await.expect(SOUND);
                        blobs.push((partition.into(), name, bytes.coalesce().as_ref().to_vec()));
                    }
                }
            });
        }
        self.disk.log.replace_contents(blobs);
    }

    fn write_log(&self) {
        self.partitions().iter().try_for_each(fs::remove_dir_all).expect(SOUND);
        let blobs = self.disk.log.contents();
        if !blobs.is_empty() {
            self.engine().start(async |storage| {
                for (partition, name, bytes) in blobs {
                    let (blob, _) = storage.open(&partition, &name).await.expect(SOUND);
                    blob.write_at(0, bytes, WriteOptions::SYNC).await.expect(SOUND);
                }
            });
        }
    }

    fn engine(&self) -> engine::Runner {
        engine::Runner::new(engine::Config::new().with_worker_threads(1).with_storage_directory(self.path().join(LOG)))
    }
}

/// A file has none, and neither has a folder that is missing.
fn entries(folder: &Path) -> Vec<PathBuf> {
    fs::read_dir(folder).into_iter().flatten().map(|entry| entry.expect(SOUND).path()).collect()
}
