//! The files that `troth sql --save` writes, and `troth verify` reads.
//!
//! Such a file is lines of JSON: for each answer, its SQL and then every reply. It holds no rows. They are worked out
//! again from the proofs, so there is nothing in it to believe. A client that meets a fork leaves a file of one line,
//! which holds the evidence.

use anyhow::{Context, Result, bail, ensure};
use borsh::BorshDeserialize;
use serde::{Deserialize, Serialize};
use std::{
    fs::File,
    io::{self, BufRead, BufReader, Read, Seek, SeekFrom, Write},
    path::PathBuf,
    sync::{Arc, Mutex},
};
use tempfile::SpooledTempFile;
use troth_client::PagedQuery;
use troth_model::{Datum, Hash, Height, MessageError, Network, OtherVersion, Reply};
use troth_sql::PLANNER_VERSION;

/// The version of a line, including the bytes of fork evidence. A line of any later version has it in the field `version`.
const FILE_VERSION: u32 = 1;
const LINE_BYTES_MAX: u64 = 3 * Reply::BYTES_MAX as u64;
const REPLY_START: &[u8] = br#"{"reply""#;
const NO_ROOM: &str = "cannot hold the proofs in a temporary file; set TMPDIR";

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub enum Line {
    Query {
        sql: String,
        parameters: Vec<Parameter>,
        /// The height that its transaction read.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pinned_at: Option<Height>,
        /// The [`PLANNER_VERSION`] that made the scans which the replies answer.
        #[serde(default = "first_version")]
        planner: u32,
        /// The budget of the client that saved it. Files from before planner 4 lack it.
        #[serde(default)]
        max_proof_bytes: Option<u64>,
    },
    Reply(#[serde(with = "hex")] Vec<u8>),
    /// A reply to the look-up of the header at the answer's height. It follows an answer whose own header is later.
    Date(#[serde(with = "hex")] Vec<u8>),
    Fork(#[serde(with = "hex")] Vec<u8>),
}

/// The version numbers of a line, which can be read whatever else a later release has changed in it.
#[derive(Deserialize)]
struct LineVersions {
    #[serde(default = "first_version")]
    version: u32,
    query: Option<QueryVersion>,
}

#[derive(Deserialize)]
struct QueryVersion {
    #[serde(default = "first_version")]
    planner: u32,
}

/// The first release wrote no version numbers.
fn first_version() -> u32 {
    1
}

impl Line {
    fn parse(line: &[u8]) -> Result<Self> {
        let newer =
            |what| format!("it was written by a newer version of Troth ({what}); update this program to check it");
        if let Ok(LineVersions { version, query }) = serde_json::from_slice(line) {
            ensure!(version <= FILE_VERSION, newer(format!("file format {version}")));
            if let Some(QueryVersion { planner }) = query {
                ensure!(planner <= PLANNER_VERSION, newer(format!("planner {planner}")));
            }
        }
        let line = serde_json::from_slice(line).ok().filter(|line| !matches!(line, Self::Query { planner: 0, .. }));
        let line = line.context("`troth sql --save` did not write this")?;
        if let Self::Reply(bytes) | Self::Date(bytes) = &line
            && let Err(MessageError::OtherVersion(OtherVersion(version))) = Reply::decode_saved(bytes)
        {
            bail!(newer(format!("protocol {version}")));
        }
        Ok(line)
    }
}

#[derive(Serialize, Deserialize)]
#[serde(untagged)]
pub enum Parameter {
    Null,
    Text(String),
    /// See [`Datum::spelt`].
    Typed(String, String),
}

impl Parameter {
    pub fn datum(&self) -> Option<Datum> {
        match self {
            Self::Null => Some(Datum::Null),
            Self::Text(text) => Some(Datum::Text(text.clone())),
            Self::Typed(kind, text) => Datum::spelt(kind, text),
        }
    }
}

pub struct Lines {
    pub input: BufReader<File>,
    pub number: u64,
}

impl Lines {
    pub fn is_at_reply(&mut self) -> io::Result<bool> {
        // The buffer may end within the start of the line.
        let position = self.input.stream_position();
        if let (true, Ok(position)) = (self.input.buffer().len() < REPLY_START.len(), position) {
            self.input.seek(SeekFrom::Start(position))?;
        }
        Ok(self.input.fill_buf()?.starts_with(REPLY_START))
    }

    pub fn next(&mut self) -> Result<Option<Line>> {
        let mut line = Vec::new();
        self.number += 1;
        self.input.by_ref().take(LINE_BYTES_MAX).read_until(b'\n', &mut line)?;
        ensure!((line.len() as u64) < LINE_BYTES_MAX, "the line is longer than any reply");
        (!line.is_empty()).then(|| Line::parse(&line)).transpose()
    }

    pub fn next_reply(&mut self) -> Result<Vec<u8>> {
        let Some(Line::Reply(bytes)) = self.next()? else { bail!("the answer is not complete: a reply is missing") };
        Ok(bytes)
    }
}

/// The file of `--save`. It is not touched until an answer is whole.
pub struct Archive {
    path: PathBuf,
    first_catalogue: Hash,
    file: Option<File>,
}

/// An answer that is not whole yet.
pub struct TransactionBuilder {
    spool: SpooledTempFile,
    /// Every reply so far, also those that will not become part of the answer; or why one could not be written.
    received: Arc<Mutex<io::Result<SpooledTempFile>>>,
    first_catalogue: Hash,
}

impl Archive {
    pub fn new(path: PathBuf, network: &Network) -> Self {
        Self { path, first_catalogue: network.founding.catalogue, file: None }
    }

    pub fn draft(
        &self,
        sql: &str,
        parameters: &[String],
        pinned_at: Option<Height>,
        max_proof_bytes: u64,
    ) -> Result<TransactionBuilder> {
        let received = Arc::new(Mutex::new(Ok(SpooledTempFile::new(1 << 20))));
        let mut draft = TransactionBuilder {
            spool: SpooledTempFile::new(1 << 20),
            received,
            first_catalogue: self.first_catalogue,
        };
        let parameters = parameters.iter().cloned().map(Parameter::Text).collect();
        draft.write(&Line::Query {
            sql: sql.into(),
            parameters,
            pinned_at,
            planner: PLANNER_VERSION,
            max_proof_bytes: Some(max_proof_bytes),
        })?;
        Ok(draft)
    }

    pub fn keep(&mut self, mut draft: TransactionBuilder) -> Result<()> {
        let mut keep = || {
            draft.spool.rewind()?;
            match &mut self.file {
                Some(file) => io::copy(&mut draft.spool, file).map(drop),
                None if holds_other_data(&self.path)? => {
                    Err(io::Error::other("it holds something else; name a new file"))
                }
                none => crate::files::replace(&self.path, &mut draft.spool).map(|file| *none = Some(file)),
            }
        };
        keep().with_context(|| format!("cannot save the answer in {}", self.path.display()))
    }
}

/// A slip of the hand must not cost a key or a `network.json`. Only an earlier saved answer may be replaced.
fn holds_other_data(path: &std::path::Path) -> io::Result<bool> {
    const START: &[u8] = br#"{"query":"#;
    let mut start = Vec::new();
    if path.is_file() {
        io::copy(&mut io::Read::take(File::open(path)?, START.len() as u64), &mut start)?;
    }
    Ok(!START.starts_with(&start))
}

impl TransactionBuilder {
    /// Has `reading` keep its replies in a temporary file, since those of a total may be far more than a phone's memory.
    pub fn keep_replies_of(&self, reading: &mut PagedQuery) {
        let received = self.received.clone();
        reading.keep_replies(self.first_catalogue);
        reading.spool_replies(move |reply| {
            let mut received = received.lock().expect("the client panicked");
            let Ok(file) = &mut *received else { return Vec::new() };
            let start = file.seek(SeekFrom::End(0));
            start.and_then(|start| borsh::to_writer(file, &reply).and(borsh::to_vec(&start))).unwrap_or_else(|error| {
                *received = Err(error);
                Vec::new()
            })
        });
    }

    /// Adds the reply that [`Self::keep_replies_of`] put at `place`.
    pub fn add(&mut self, place: &[u8]) -> Result<()> {
        let reply = match &mut *self.received.lock().expect("the client panicked") {
            Ok(file) => {
                file.seek(SeekFrom::Start(borsh::from_slice(place)?)).context(NO_ROOM)?;
                Vec::deserialize_reader(file).context(NO_ROOM)?
            }
            Err(error) => bail!("{NO_ROOM}: {error}"),
        };
        self.write(&Line::Reply(reply))
    }

    pub fn date(&mut self, reply: Vec<u8>) -> Result<()> {
        self.write(&Line::Date(reply))
    }

    fn write(&mut self, line: &Line) -> Result<()> {
        let line = serde_json::to_string(line)? + "\n";
        self.spool.write_all(line.as_bytes()).context(NO_ROOM)
    }
}
