//! `troth verify`, and the files that `troth sql --save` writes for it.
//!
//! Such a file is lines of JSON: for each answer, its SQL and then every reply. It holds no rows. They are worked out
//! again from the proofs, so there is nothing in it to believe. A client that meets a fork leaves a file of one line,
//! which holds the evidence.

use crate::{
    files,
    show::{self, Format, Report, Sheet, Style},
};
use anyhow::{Context, Result, bail, ensure};
use serde::{Deserialize, Serialize};
use std::{
    fs::File,
    io::{self, BufRead, BufReader, Read, Seek, Write},
    path::PathBuf,
    process::ExitCode,
    time::SystemTime,
};
use tempfile::SpooledTempFile;
use troth_client::{Accepted, Action, Reading, Session, Warrant};
use troth_model::{Catalogue, Datum, Hash, Height, Network, Query, Reply, Timestamp, time};
use troth_verify::{Findings, Fork, Trust, Verified};

const LINE_BYTES_MAX: u64 = 3 * Reply::BYTES_MAX as u64;

#[derive(clap::Args)]
#[command(after_help = "The exit code is 0 if all that the file claims is proven, and 5 if anything is refused.")]
pub struct Args {
    /// What `troth sql --save` wrote, or the .fork file in a client's home
    file: PathBuf,
    /// The network's network.json, from someone you trust
    #[arg(long, env = "TROTH_NETWORK", value_name = "FILE")]
    network: PathBuf,
    #[arg(long, value_enum, default_value_t)]
    format: Format,
}

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
enum Line {
    Query {
        sql: String,
        parameters: Vec<Parameter>,
        /// The height that its transaction read.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pinned_at: Option<Height>,
    },
    Reply(#[serde(with = "hex")] Vec<u8>),
    Fork(#[serde(with = "hex")] Vec<u8>),
}

#[derive(Serialize, Deserialize)]
#[serde(untagged)]
enum Parameter {
    Null,
    Text(String),
    /// See [`Datum::spelt`].
    Typed(String, String),
}

impl Parameter {
    fn datum(&self) -> Option<Datum> {
        match self {
            Self::Null => Some(Datum::Null),
            Self::Text(text) => Some(Datum::Text(text.clone())),
            Self::Typed(kind, text) => Datum::spelt(kind, text),
        }
    }
}

pub fn run(args: Args) -> Result<ExitCode> {
    let trust = Trust::new(&files::network(&args.network)?)?;
    let mut lines = Lines { input: BufReader::new(files::open(&args.file)?), number: 0 };
    loop {
        let report = check(&mut lines, &trust, args.format).unwrap_or_else(|error| Report::Refused {
            reason: format!("{}, line {}: {error:#}", args.file.display(), lines.number),
        });
        let exit_code = report.exit_code();
        report.print(args.format, Style::default())?;
        if exit_code != 0 || lines.input.fill_buf()?.is_empty() {
            return Ok(exit_code.into());
        }
    }
}

/// Checks the next answer as a phone would have, except that it may be of any age.
fn check(lines: &mut Lines, trust: &Trust, format: Format) -> Result<Report> {
    let (sql, parameters, pinned_at) = match lines.next()? {
        Some(Line::Query { sql, parameters, pinned_at }) => (sql, parameters, pinned_at),
        Some(Line::Fork(evidence)) => return Ok(Report::Fork(Fork::decode(&evidence, trust)?)),
        _ => bail!("a query should start here"),
    };
    let mut reply = lines.next_reply()?;
    // The first reply proves the catalogue that gives the SQL its meaning.
    let catalogue = catalogue(&Reply::decode(&reply)?, trust)?;
    let values: Vec<_> =
        parameters.iter().map(Parameter::datum).collect::<Option<_>>().context("a parameter is not of its type")?;
    let Action::Read(reading) = Session::default().read(&sql, &values, &catalogue)? else {
        bail!("the query is not a SELECT")
    };
    let mut reading = pinned_at.into_iter().fold(*reading, Reading::pinned_at);

    let mut sheet = Sheet::new(format, reading.columns().iter().map(|column| &column.name));
    while let Some(query) = reading.next_query() {
        let page = page(query, reply, trust)?;
        reading.accept(page)?.iter().try_for_each(|row| sheet.push(row))?;
        reply = if reading.next_query().is_some() { lines.next_reply()? } else { Vec::new() };
    }
    let warrant = reading.finish();

    sql.lines().for_each(show::note);
    for (value, n) in values.iter().zip(1..) {
        show::note(&match value {
            Datum::Null => format!("${n} = NULL"),
            Datum::Text(text) => format!("${n} = {text:?}"),
            _ => format!("${n} = {value}"),
        });
    }
    show::note(&format!("Proven under a header of {}:", time::format(warrant.header.header().time.int() / 1000)));
    Ok(Report::Verified { sheet, warrant })
}

fn page(query: &Query, bytes: Vec<u8>, trust: &Trust) -> Result<Accepted<Verified<Findings>>> {
    let reply = Reply::decode(&bytes)?;
    let header = trust.certify(reply.header.clone(), reply.certificate)?;
    let value = troth_verify::verify(query, &header, &catalogue(&reply, trust)?, reply.proofs)?;
    let age = Timestamp(0).after(SystemTime::UNIX_EPOCH.elapsed()?).since(reply.header.time);
    let (as_of, wire_bytes) = (value.as_of, bytes.len() as u64);
    let warrant = Warrant {
        as_of,
        header,
        age,
        wire_bytes,
        replies: 1,
        with_reading: false,
        lineage_bytes: 0,
        server: 0,
        failures: Vec::new(),
    };
    Ok(Accepted { value, warrant, proofs: reply.proofs.to_vec().into() })
}

fn catalogue(reply: &Reply, trust: &Trust) -> Result<Catalogue> {
    Ok(if reply.catalogue.is_empty() {
        Catalogue::clone(trust.catalogue())
    } else {
        troth_verify::catalogue(&trust.certify(reply.header.clone(), reply.certificate)?, reply.catalogue)?
    })
}

struct Lines {
    input: BufReader<File>,
    number: u64,
}

impl Lines {
    fn next(&mut self) -> Result<Option<Line>> {
        let mut line = Vec::new();
        self.number += 1;
        self.input.by_ref().take(LINE_BYTES_MAX).read_until(b'\n', &mut line)?;
        ensure!((line.len() as u64) < LINE_BYTES_MAX, "the line is longer than any reply");
        let parse = || serde_json::from_slice(&line).ok().context("`troth sql --save` did not write this");
        (!line.is_empty()).then(parse).transpose()
    }

    fn next_reply(&mut self) -> Result<Vec<u8>> {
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
pub struct Draft {
    spool: SpooledTempFile,
    first_catalogue: Hash,
}

impl Archive {
    pub fn new(path: PathBuf, network: &Network) -> Self {
        Self { path, first_catalogue: network.founding.catalogue, file: None }
    }

    pub fn draft(&self, sql: &str, parameters: &[String], pinned_at: Option<Height>) -> Result<Draft> {
        let mut draft = Draft { spool: SpooledTempFile::new(1 << 20), first_catalogue: self.first_catalogue };
        let parameters = parameters.iter().cloned().map(Parameter::Text).collect();
        draft.write(&Line::Query { sql: sql.into(), parameters, pinned_at })?;
        Ok(draft)
    }

    pub fn keep(&mut self, mut draft: Draft) -> Result<()> {
        let mut keep = || {
            let file = match &mut self.file {
                Some(file) => file,
                none => none.insert(File::create(&self.path)?),
            };
            draft.spool.rewind()?;
            io::copy(&mut draft.spool, file)
        };
        keep().map(drop).with_context(|| format!("cannot save the answer in {}", self.path.display()))
    }
}

impl Draft {
    pub fn add(&mut self, page: &Accepted<Verified<Findings>>, catalogue: &Catalogue) -> Result<()> {
        self.write(&Line::Reply(page.to_reply(catalogue, self.first_catalogue)))
    }

    fn write(&mut self, line: &Line) -> Result<()> {
        let line = serde_json::to_string(line)? + "\n";
        self.spool.write_all(line.as_bytes()).context("cannot hold the proofs in a temporary file; set TMPDIR")
    }
}
