//! A client's [`TrustedState`] and its [`Outbox`], kept in a folder that several processes may share.

use super::outbox::Outbox;
use crate::{Client, Error, SharedClient, SignatureCache, StateError, TrustedState};
use std::{
    fs::{self, File, TryLockError},
    io::{self, Read, Write},
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

/// How often to try for a lock that another process holds.
const LOCK_POLL: Duration = Duration::from_millis(1);

#[derive(Debug)]
pub(super) struct Home {
    dir: PathBuf,
    /// Named after the network, so that one home serves many.
    file: PathBuf,
    signature_cache: Arc<SignatureCache>,
    pub outbox: Outbox,
}

impl Home {
    pub fn open(dir: &Path, signature_cache: Arc<SignatureCache>) -> Result<Self, Error> {
        let network = signature_cache.trust().id();
        let outbox = Outbox::open(dir, network).map_err(|error| unusable(dir, error))?;
        Ok(Self { dir: dir.into(), file: dir.join(format!("{network}.seen")), signature_cache, outbox })
    }

    /// Runs `act` on a client that knows all that the home does, and stores what it learnt before returning.
    /// The lock spans both, so processes that share a home accept replies in one order, as if they were one client.
    ///
    /// Its holder may have been stopped. So waiting for it blocks neither the thread nor the client, and can be cancelled.
    pub async fn with<T>(&self, client: &SharedClient, act: impl FnOnce(&mut Client) -> T) -> Result<T, Error> {
        loop {
            {
                let mut client = client.lock();
                if let Some(_lock) = self.try_lock().map_err(|error| self.unusable(error))? {
                    let stored = self.load()?;
                    client.recall(stored.clone());
                    let result = act(&mut client);
                    if *client.memory() != stored {
                        self.store(client.memory()).map_err(|error| self.unusable(error))?;
                    }
                    return Ok(result);
                }
            }
            tokio::time::sleep(LOCK_POLL).await;
        }
    }

    /// Tells `client` what the home holds. The file is always whole, so this need not wait for the lock.
    pub fn recall(&self, client: &mut Client) -> Result<(), Error> {
        let _lock = self.try_lock().map_err(|error| self.unusable(error))?;
        client.recall(self.load()?);
        Ok(())
    }

    /// The folder of the [`super::BatchRecord`]s.
    pub fn batches_dir(&self) -> PathBuf {
        self.file.with_extension("batches")
    }

    fn try_lock(&self) -> io::Result<Option<Lock>> {
        let file = File::options().create(true).append(true).open(self.file.with_extension("lock"))?;
        match file.try_lock() {
            Ok(()) => Ok(Some(Lock(file))),
            Err(TryLockError::WouldBlock) => Ok(None),
            Err(TryLockError::Error(error)) => Err(error),
        }
    }

    fn load(&self) -> Result<TrustedState, Error> {
        let mut bytes = Vec::new();
        match File::open(&self.file)
            .and_then(|file| file.take(TrustedState::BYTES_MAX as u64 + 1).read_to_end(&mut bytes))
        {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(TrustedState::blank(&self.signature_cache)),
            Err(error) => Err(self.unusable(error)),
            // Starting afresh without a word would lower the floor.
            Ok(_) => TrustedState::decode(&bytes, &self.signature_cache).map_err(|error| {
                let file = self.file.display();
                Error::Home(match error {
                    StateError::Newer(version) => format!(
                        "{file} was written by a newer version of Troth (home format {version}), and has been left as it \
                         is; update this program, or use another home"
                    ),
                    StateError::Restarted(restart) => return Error::Restarted(restart),
                    StateError::Damaged(troth_verify::Rejection::UnknownRules(rules)) => rules.to_string(),
                    StateError::Damaged(rejection) => format!("{file} is damaged ({rejection}); delete it to forget what this client has seen"),
                })
            }),
        }
    }

    /// A fork also gets a file of its own, which `troth verify` reads.
    fn store(&self, memory: &TrustedState) -> io::Result<()> {
        if let Some(fork) = memory.fork() {
            let line = serde_json::json!({ "fork": hex::encode(fork.encode()) });
            self.replace(&self.file.with_extension("fork"), format!("{line}\n").as_bytes())?;
        }
        self.replace(&self.file, &memory.encode(&self.signature_cache))
    }

    /// A crash at any point leaves the old file or the new one, whole.
    fn replace(&self, path: &Path, bytes: &[u8]) -> io::Result<()> {
        let draft = self.file.with_extension("draft");
        let mut file = File::create(&draft)?;
        file.write_all(bytes)?;
        file.sync_all()?;
        fs::rename(draft, path)?;
        File::open(&self.dir)?.sync_all()
    }

    pub fn unusable(&self, error: io::Error) -> Error {
        unusable(&self.dir, error)
    }
}

/// Closing the file is not enough: a process that was forked meanwhile has it open too, and would keep the lock.
struct Lock(File);

impl Drop for Lock {
    fn drop(&mut self) {
        let _ = self.0.unlock();
    }
}

fn unusable(dir: &Path, error: io::Error) -> Error {
    let dir = dir.display();
    Error::Home(format!("cannot keep what this client has seen in {dir}: {error}; mend that, or use another home"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn no_other_process_can_take_the_lock_while_a_reply_is_judged() {
        let (stage, dir) = (crate::tests::stage::Stage::new(), tempfile::tempdir().unwrap());
        let [home, other] = [(); 2].map(|()| Home::open(dir.path(), stage.signature_cache().into()).unwrap());
        let is_locked = || other.try_lock().unwrap().is_none();
        assert!(home.with(&SharedClient(stage.client(1, 0).into()), |_| is_locked()).await.unwrap());
        assert!(!is_locked());
    }

    #[test]
    fn a_forked_child_does_not_keep_the_lock() {
        let dir = tempfile::tempdir().unwrap();
        let open = || File::create(dir.path().join("lock")).unwrap();
        let lock = Lock(open());
        lock.0.lock().unwrap();
        let _inherited = lock.0.try_clone().unwrap();
        drop(lock);
        open().try_lock().unwrap();
    }
}
