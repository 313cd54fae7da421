//! Signed transactions whose outcome nobody has been told yet: one file for each, named by its id.
//!
//! A transaction is on disk before it is first sent. So whenever the client dies, what it may have sent can be sent
//! again, and as the same bytes it applies at most once.

use std::{
    fs::{self, File},
    io::{self, Read, Write},
    path::{Path, PathBuf},
};
use troth_model::{Hash, History, SignedTransaction, TransactionId};

#[derive(Debug)]
pub(super) struct Outbox {
    dir: PathBuf,
    network: Hash,
}

impl Outbox {
    pub fn open(home: &Path, network: Hash) -> io::Result<Self> {
        let dir = home.join(format!("{network}.outbox"));
        if !dir.is_dir() {
            fs::create_dir_all(&dir)?;
            File::open(home)?.sync_all()?;
        }
        Ok(Self { dir, network })
    }

    pub fn keep(&self, transaction: &SignedTransaction) -> io::Result<()> {
        self.keep_as(transaction.id(), transaction.bytes())
    }

    pub fn keep_as(&self, id: TransactionId, bytes: &[u8]) -> io::Result<()> {
        // Never emptied first: it may be here already, and have been sent.
        let mut file = File::options().write(true).create(true).truncate(false).open(self.path(id))?;
        file.write_all(bytes)?;
        file.sync_all()?;
        File::open(&self.dir)?.sync_all()
    }

    /// `None` also if the file is torn or damaged, or was signed for another history. The id alone still settles it.
    pub fn get(&self, id: TransactionId, history: History) -> Option<SignedTransaction> {
        let (file, mut bytes) = (File::open(self.path(id)).ok()?, Vec::new());
        file.take(SignedTransaction::BYTES_MAX as u64).read_to_end(&mut bytes).ok()?;
        SignedTransaction::decode(history, &bytes).ok().filter(|kept| kept.id() == id && kept.is_signed())
    }

    /// In the order of their expiries.
    pub fn ids(&self) -> io::Result<Vec<TransactionId>> {
        let mut ids = Vec::<TransactionId>::new();
        for entry in fs::read_dir(&self.dir)? {
            ids.extend(entry?.file_name().to_str().and_then(|name| TransactionId::parse(self.network, name).ok()));
        }
        ids.sort();
        Ok(ids)
    }

    /// If this fails, the transaction is merely settled once more.
    pub fn forget(&self, id: TransactionId) {
        let _ = fs::remove_file(self.path(id));
    }

    fn path(&self, id: TransactionId) -> PathBuf {
        self.dir.join(id.to_string())
    }
}
