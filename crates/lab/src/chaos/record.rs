//! What a run leaves behind: one [`Event`] on each line, in JSON. Their order does not matter.

use super::ChaosError;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use std::{
    collections::HashSet,
    fs::File,
    io::{self, BufRead, BufReader, BufWriter, Write},
    path::Path,
    time::{Duration, Instant, SystemTime},
};
use troth_client::Warrant;
use troth_model::{Hash, PublicKey};

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Event {
    Network {
        id: Hash,
        committee: Vec<PublicKey>,
    },
    /// The first certificate that any client of this record accepted for a header.
    Certificate {
        header: Hash,
        #[serde(with = "hex")]
        bytes: Vec<u8>,
    },
    Read(Read),
    /// Written down before it is sent.
    Signed(Signed),
    /// One for each time that a transaction was submitted.
    Submitted(Submitted),
    /// What the network showed at the end of the run, when no block could include the transaction any more.
    Settled {
        id: Hash,
        receipt: Option<Receipt>,
    },
    /// A header in the chain that the network showed at the end of the run.
    Chained {
        height: u64,
        header: Hash,
    },
    /// Whoever harms a network on separate machines writes these lines.
    Fault(Fault),
    /// A server stopped by itself, or did not come back.
    Stuck(String),
}

/// In unix microseconds.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Span {
    pub from_us: u64,
    pub to_us: u64,
}

/// A header that a client accepted.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Seen {
    pub height: u64,
    pub header: Hash,
    pub signers: Vec<usize>,
    /// The server or mirror that sent it.
    pub sender: usize,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Read {
    /// All that share a home are one client.
    pub client: u64,
    pub span: Span,
    /// Without `FOR SYSTEM_TIME`.
    pub sql: String,
    /// The height that the query named, or that its transaction had read before.
    pub pinned: Option<u64>,
    /// Whether the client had to see every write that was confirmed before it asked.
    #[serde(default)]
    pub strict: bool,
    pub result: Result<Answer, String>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Answer {
    pub as_of: u64,
    /// The header of each page.
    pub pages: Vec<Seen>,
    pub rows: Rows,
    /// How many servers lied on the way, and were caught.
    pub lies: usize,
}

/// Enough to tell any two answers apart, and to give a person a hint.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rows {
    pub count: usize,
    pub digest: Hash,
    pub first: String,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Signed {
    pub id: Hash,
    /// The height of its reads, if it made any.
    pub read_height: Option<u64>,
    pub ranges: Vec<Range>,
    pub statements: Vec<String>,
}

/// The rows that a read depended on.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Range {
    pub table: String,
    pub condition: String,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Submitted {
    pub client: u64,
    pub span: Span,
    pub id: Hash,
    /// An error means that the outcome is unknown. No receipt means that it is proven to have expired.
    pub result: Result<(Seen, Option<Receipt>), String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Receipt {
    pub version: i64,
    pub ending: Ending,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Ending {
    Committed,
    Aborted,
    Rejected,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Fault {
    pub what: String,
    /// Until the harm was undone.
    pub span: Span,
    /// Whether it left all but f servers sound and in touch, so that requests must still finish.
    pub tolerable: bool,
}

impl Rows {
    pub fn new(rows: &[Vec<String>]) -> Self {
        let digest = blake3::hash(&serde_json::to_vec(rows).expect("text is JSON"));
        let first = rows.first().map(|row| row.join("|").chars().take(80).collect());
        Self { count: rows.len(), digest: Hash(digest.into()), first: first.unwrap_or_default() }
    }
}

pub fn read(path: &Path) -> Result<Vec<Event>, ChaosError> {
    let event = |(line, text): (usize, io::Result<String>)| {
        serde_json::from_str(&text?).map_err(|reason| ChaosError::Record { line, reason })
    };
    (1..).zip(BufReader::new(File::open(path)?).lines()).map(event).collect()
}

/// Writes a record, and keeps its clock, which never runs backwards.
pub struct Recorder {
    /// The first error stays, for [`Self::flush`] to report.
    file: Mutex<io::Result<BufWriter<File>>>,
    certified: Mutex<HashSet<Hash>>,
    began: (Duration, Instant),
}

impl Recorder {
    /// Refuses to overwrite a record.
    pub fn create(path: &Path) -> io::Result<Self> {
        let file = Mutex::new(Ok(BufWriter::new(File::create_new(path)?)));
        let began = (SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default(), Instant::now());
        Ok(Self { file, certified: Mutex::default(), began })
    }

    pub(super) fn now_us(&self) -> u64 {
        (self.began.0 + self.began.1.elapsed()).as_micros() as u64
    }

    pub(super) fn since(&self, from_us: u64) -> Span {
        Span { from_us, to_us: self.now_us() }
    }

    pub(super) fn note(&self, event: &Event) {
        let line = serde_json::to_string(event).expect("an event is JSON");
        let mut file = self.file.lock();
        if let Ok(Err(error)) = file.as_mut().map(|file| writeln!(file, "{line}")) {
            *file = Err(error);
        }
    }

    pub(super) fn see(&self, Warrant { header: certified, server, .. }: &Warrant) -> Seen {
        let header = certified.hash();
        if self.certified.lock().insert(header) {
            self.note(&Event::Certificate { header, bytes: certified.certificate().into() });
        }
        Seen { height: certified.header().height.0, header, signers: certified.signers().into(), sender: *server }
    }

    pub(super) fn flush(&self) -> io::Result<()> {
        self.file
            .lock()
            .as_mut()
            .map_err(|error| io::Error::other(format!("cannot write the record: {error}")))?
            .flush()
    }
}
