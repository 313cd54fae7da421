//! Makes and removes the files of the block log's caches in the background.
//!
//! The caches begin new files every few views. Making those and removing the old ones takes some twenty syncs, during which
//! the block log's one task would let no vote to finalize leave, and deliver no block.
//!
//! A crash can now leave empty files that are early, and old ones that are late. The library must bear both anyway, since it
//! can crash just after making a file or just before removing one, and its removals keep their order.

use commonware_runtime::{Error, Storage};
use parking_lot::Mutex;
use std::collections::{BTreeMap, VecDeque};
use tokio::sync::Notify;

pub struct Housekeeper {
    /// In the order in which the library makes their files.
    partitions: Vec<String>,
    state: Mutex<State>,
    changed: Notify,
}

/// The place of a partition among those, and a name.
type FileId = (usize, Vec<u8>);

#[derive(Default)]
struct State {
    /// A job stays here until it is done.
    jobs: VecDeque<(FileId, Job)>,
    /// Whether the library has opened each file. It removes no other.
    is_used: BTreeMap<FileId, bool>,
}

#[derive(Clone, Copy)]
enum Job {
    Make,
    Remove,
}

impl Housekeeper {
    pub fn new(partitions: Vec<String>) -> Self {
        Self { partitions, state: Mutex::default(), changed: Notify::new() }
    }

    /// Makes the files of section `next`, and removes those before section `oldest` that were made in vain.
    pub fn prepare(&self, next: u64, oldest: u64) {
        let State { jobs, is_used } = &mut *self.state.lock();
        for file in (0..self.partitions.len()).map(|place| (place, next.to_be_bytes().to_vec())) {
            is_used.entry(file).or_insert_with_key(|file| {
                jobs.push_back((file.clone(), Job::Make));
                false
            });
        }
        let unused = is_used.extract_if(.., |(_, name), is_used| !*is_used && name[..] < oldest.to_be_bytes()[..]);
        // The library removes a section's keys before its values.
        jobs.extend(Vec::from_iter(unused).into_iter().rev().map(|(file, _)| (file, Job::Remove)));
        self.changed.notify_waiters();
    }

    /// Call this before a file is opened. It returns once no job will touch that file.
    pub(super) async fn hand_over(&self, partition: &str, name: &[u8]) {
        let Some(file) = self.file(partition, name) else { return };
        self.until(|state| {
            let is_free = state.jobs.iter().all(|(other, _)| *other != file);
            is_free.then(|| state.is_used.insert(file.clone(), true))
        })
        .await;
    }

    /// Returns false if the file is not one of its own.
    pub(super) fn remove_later(&self, partition: &str, name: &[u8]) -> bool {
        let Some(file) = self.file(partition, name) else { return false };
        let state = &mut *self.state.lock();
        state.is_used.remove(&file);
        state.jobs.push_back((file, Job::Remove));
        self.changed.notify_waiters();
        true
    }

    /// Call this before a whole partition is listed or removed.
    pub(super) async fn finish(&self, partition: &str) {
        let is_done = |state: &State| state.jobs.iter().all(|((place, _), _)| self.partitions[*place] != partition);
        self.until(|state| is_done(state).then_some(())).await
    }

    /// Does the jobs until one fails. `flush` makes durable whatever shows that a file is no longer needed.
    pub(super) async fn run<F: Future>(&self, disk: &impl Storage, flush: impl Fn() -> F) -> Error {
        loop {
            let ((place, name), job) = self.until(|state| state.jobs.front().cloned()).await;
            let done = match job {
                Job::Make => disk.open(&self.partitions[place], &name).await.map(drop),
                Job::Remove => {
                    flush().await;
                    disk.remove(&self.partitions[place], Some(&name)).await
                }
            };
            if let Err(cause) = done {
                return cause;
            }
            self.state.lock().jobs.pop_front();
            self.changed.notify_waiters();
        }
    }

    fn file(&self, partition: &str, name: &[u8]) -> Option<FileId> {
        Some((self.partitions.iter().position(|own| own == partition)?, name.into()))
    }

    async fn until<T>(&self, mut check: impl FnMut(&mut State) -> Option<T>) -> T {
        loop {
            let changed = self.changed.notified();
            if let Some(found) = check(&mut self.state.lock()) {
                return found;
            }
            changed.await;
        }
    }
}

#[test]
fn files_are_made_early_and_only_unused_or_removed_ones_go() {
    use commonware_runtime::{Blob, Runner, WriteOptions, deterministic};

    deterministic::Runner::default().start(async |disk| {
        let housekeeper = Housekeeper::new(vec!["cache".into()]);
        let sections = async || {
            housekeeper.finish("cache").await;
            let names = disk.scan("cache").await.unwrap();
            std::collections::BTreeSet::from_iter(names.iter().map(|name| name[7]))
        };
        let open = async |section: u64| {
            housekeeper.hand_over("cache", &section.to_be_bytes()).await;
            disk.open("cache", &section.to_be_bytes()).await.unwrap()
        };
        let story = async {
            (1..=2).for_each(|section| housekeeper.prepare(section, 0));
            assert_eq!(sections().await, [1, 2].into());
            open(1).await.0.write_at(0, vec![7], WriteOptions::SYNC).await.unwrap();
            housekeeper.prepare(4, 3);
            assert_eq!(sections().await, [1, 4].into());

            assert!(!housekeeper.remove_later("blocks", &1u64.to_be_bytes()));
            assert!(housekeeper.remove_later("cache", &1u64.to_be_bytes()));
            assert_eq!(open(1).await.1, 0, "a name that is used again must be a new file");
            assert_eq!(sections().await, [1, 4].into());
        };
        tokio::select! {
            biased;
            () = story => {}
            cause = housekeeper.run(&disk, async || ()) => panic!("{cause}"),
        }
    });
}
