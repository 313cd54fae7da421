//! `troth verify`: checks saved answers. It needs no server, except to tell the time for `--max-age`.
//!
//! The proofs show that the rows answer some query as of some height, but the file's author chose both. So every format
//! prints the query and the date of that height, and the reader can insist on a query and an age.

mod age;
mod file;
mod query;

pub use file::Archive;

use crate::{
    connect, files,
    show::{self, Format, Report, Saved, Sheet, Style},
};
use age::Clocks;
use anyhow::{Context, Result, bail, ensure};
use file::{Line, Lines, Parameter};
use query::{Origin, SavedQuery};
use std::{
    io::{BufRead, BufReader, Seek, SeekFrom},
    path::PathBuf,
    process::ExitCode,
    time::{Duration, SystemTime},
};
use troth_client::{Accepted, Limits, PagedQuery, SignatureCache, Warrant};
use troth_model::{Catalogue, Datum, EpochProof, Query, Reply, Timestamp};
use troth_sql::{Dialect, Splitter};
use troth_verify::{CertifiedHeader, Fork, ScanResults, Verified};

const MISREAD_VIEW: &str = "the release that saved it let a view see columns that were added later, so its proofs may answer \
                            another question; ask again, AS OF the same height";

/// The budgets of proof, in MiB, to try for a file that records none. The first two are the defaults.
const LIKELY_BUDGETS: [u64; 7] = [256, 8, 1024, 512, 128, 64, 32];

#[derive(clap::Args)]
#[command(after_help = "The exit code is 0 if all that the file claims is proven, and 5 if anything is refused.")]
pub struct Args {
    /// What `troth sql --save` wrote, or the .fork file in a client's home
    file: PathBuf,
    /// The network's network.json, from someone you trust
    #[arg(long, env = "TROTH_NETWORK", value_name = "FILE")]
    network: PathBuf,
    // This keeps a true answer to another question from passing. No figure was measured. It is off because only the
    // caller knows the question. Give it whenever a program accepts a stranger's file. See
    // journal/2027-01-05-evidence-names-its-query-and-date.md.
    /// Refuse the file unless it answers these queries, in this order, and no others
    #[arg(long, value_name = "SQL", allow_hyphen_values = true)]
    expect: Option<String>,
    /// The value of $1 in --expect, then of $2, and so on
    #[arg(long = "param", value_name = "VALUE", allow_hyphen_values = true, requires = "expect")]
    parameters: Vec<String>,
    // This keeps an old answer from passing for the present. No figure was measured. It is off because old evidence is
    // still true, and the check otherwise needs no server. Give it when the file must show the present. See
    // journal/2027-01-05-evidence-names-its-query-and-date.md.
    /// Refuse an answer that shows a state older than this. The servers are asked for the time
    #[arg(long, value_name = "SECONDS", value_parser = connect::seconds)]
    max_age: Option<Duration>,
    /// Allow an answer at most this many MiB of proof without a row, and twice as much memory
    #[arg(long, value_name = "MIB", default_value_t = 1024)]
    max_proof: u32,
    #[arg(long, value_enum, default_value_t)]
    format: Format,
}

pub fn run(args: Args) -> Result<ExitCode> {
    let network = files::network(&args.network)?;
    let trust = SignatureCache::new(&network)?;
    let mut lines = Lines { input: BufReader::new(files::open(&args.file)?), number: 0 };
    let clocks = args.max_age.map(|_| Clocks::read(&network)).transpose()?;
    let mut expected = Splitter::new();
    expected.push(args.expect.as_deref().unwrap_or_default());
    expected.finish();
    let mut next_expected = expected.next_statement();
    loop {
        let report =
            check(&mut lines, &trust, clocks.as_ref(), &args, next_expected.as_deref()).unwrap_or_else(|error| {
                Report::Refused { reason: format!("{}, line {}: {error:#}", args.file.display(), lines.number) }
            });
        let exit_code = report.exit_code();
        report.print(args.format, Style::default())?;
        next_expected = expected.next_statement();
        if exit_code != 0 || (lines.input.fill_buf()?.is_empty() && next_expected.is_none()) {
            return Ok(exit_code.into());
        }
    }
}

/// Checks the next answer as a client would have, except that it may be of any age unless `args` limits that.
fn check(
    lines: &mut Lines,
    trust: &SignatureCache,
    clocks: Option<&Clocks>,
    args: &Args,
    expected: Option<&str>,
) -> Result<Report> {
    clocks.iter().try_for_each(|clocks| clocks.share_epochs(trust))?;
    ensure!(expected.is_some() || args.expect.is_none(), "the file answers more queries than were expected");
    let (sql, parameters, pinned_at, dialect, budget) = match lines.next()? {
        Some(Line::Query { sql, parameters, pinned_at, planner, max_proof_bytes }) => {
            (sql, parameters, pinned_at, Dialect::of_planner(planner), max_proof_bytes)
        }
        Some(Line::Fork(evidence)) if expected.is_none() => {
            return Ok(Report::Fork(Fork::decode(&evidence, &trust.trust())?));
        }
        _ => bail!("a query should start here"),
    };
    let reply = lines.next_reply()?;
    // The first reply proves the catalogue that gives the SQL its meaning.
    let catalogue = catalogue(&Reply::decode_saved(&reply)?, trust)?;
    let parameters: Vec<_> =
        parameters.iter().map(Parameter::datum).collect::<Option<_>>().context("a parameter is not of its type")?;
    let sql = troth_sql::without_comments(&sql)?;
    let query = SavedQuery { dialect, sql: &sql, parameters: &parameters, catalogue: &catalogue };
    let values: Vec<_> = args.parameters.iter().cloned().map(Datum::Text).collect();
    let command = query.command(expected.map(|text| (text, &values[..])))?;
    let budget_max = u64::from(args.max_proof) << 20;
    let replay_under = |(bytes, origin): (u64, Origin), lines: &mut Lines| {
        let reading = origin.reading(&command, &catalogue)?;
        let mut reading = pinned_at.into_iter().fold(reading, PagedQuery::pinned_at);
        reading.limit_proof(bytes.min(budget_max));
        let answer = replay(reading, reply.clone(), lines, trust, args.format)?;
        // A greater budget than the true one can finish with the first of the replies.
        ensure!(budget.is_some() || !lines.is_at_reply()?, "the file has more replies than its query needs");
        Ok(answer)
    };
    let start = lines.input.stream_position().ok().map(|position| (position, lines.number));
    let budgets = budget.map_or(LIKELY_BUDGETS.map(|mib| mib << 20).into(), |bytes| vec![bytes]);
    let mut ways =
        Origin::likely(&command).iter().flat_map(|&origin| budgets.iter().map(move |&bytes| (bytes, origin)));
    let mut replayed = replay_under(ways.next().expect("there is a first"), lines);
    if let Some((position, number)) = start.filter(|_| replayed.is_err()) {
        let failed_at = lines.number;
        let found = ways.find_map(|way| {
            lines.input.seek(SeekFrom::Start(position)).ok()?;
            lines.number = number;
            replay_under(way, lines).ok()
        });
        match found {
            Some(answer) => replayed = Ok(answer),
            None => lines.number = failed_at,
        }
    }
    let (sheet, warrant) = match replayed {
        Err(error) if query.has_misread_view()? => return Err(error.context(MISREAD_VIEW)),
        Err(error) if budget > Some(budget_max) => {
            return Err(error.context("it was saved under a greater --max-proof"));
        }
        replayed => replayed?,
    };

    let as_of_time = date(&warrant, lines, trust)?;
    let now = Timestamp(0).after(SystemTime::UNIX_EPOCH.elapsed()?);
    let age = now.since(as_of_time);
    let age = match args.max_age.zip(clocks) {
        Some((most, clocks)) => {
            let age = age.max(clocks.age_of(as_of_time, most)?);
            ensure!(age <= most, "it shows the state of {} ago", show::duration(age));
            age
        }
        None if as_of_time.since(now) > Limits::default().max_age => {
            eprintln!("warning: the answer is dated ahead of this machine's clock, so only --max-age can tell its age");
            age
        }
        None => age,
    };
    let saved = Some(Box::new(Saved { sql, parameters, as_of_time }));
    Ok(Report::Verified { sheet, warrant: Warrant { age, age_proven: args.max_age.is_some(), ..warrant }, saved })
}

/// Gives `reading` its first `reply`, and then as many of the file's as it asks for.
fn replay(
    mut reading: PagedQuery,
    mut reply: Vec<u8>,
    lines: &mut Lines,
    trust: &SignatureCache,
    format: Format,
) -> Result<(Sheet, Warrant)> {
    let mut sheet = Sheet::new(format, reading.columns().iter().map(|column| &column.name));
    while !reading.is_complete() {
        let page = page(reading.next_query(0)?, reply, trust)?;
        reading.accept(page)?.rows.iter().try_for_each(|row| sheet.push(row))?;
        reply = if reading.is_complete() { Vec::new() } else { lines.next_reply()? };
    }
    Ok((sheet, reading.finish()))
}

/// When the answer's state was the present. Today's header proves any past state, so its own date says nothing of that.
fn date(answer: &Warrant, lines: &mut Lines, trust: &SignatureCache) -> Result<Timestamp> {
    if answer.as_of == answer.header.header().height {
        return Ok(answer.header.header().time);
    }
    let Some(Line::Date(bytes)) = lines.next()? else {
        bail!("the rows are as of the earlier height {}, and the proof of its date is missing", answer.as_of)
    };
    let reply = Reply::decode_saved(&bytes)?;
    let header = certify(&reply, trust)?;
    ensure!(header.history() == answer.header.history(), "the proof of its date is of another history");
    let past = troth_verify::past_header(answer.as_of, &header, &catalogue(&reply, trust)?, reply.proofs)?;
    Ok(past.into_inner().context("the proof of its date is of an earlier height")?.time)
}

fn page(query: &Query, bytes: Vec<u8>, trust: &SignatureCache) -> Result<Accepted<Verified<ScanResults>>> {
    let reply = Reply::decode_saved(&bytes)?;
    let header = certify(&reply, trust)?;
    let catalogue = catalogue(&reply, trust)?;
    let value = troth_verify::verify(query, &header, &catalogue, reply.proofs)?;
    let (as_of, wire_bytes) = (value.as_of, bytes.len() as u64);
    let warrant = Warrant {
        as_of,
        header,
        age: Duration::ZERO,
        age_proven: false,
        wire_bytes,
        replies: 1,
        with_reading: false,
        lineage_bytes: 0,
        erasures: 0,
        server: 0,
        failures: Vec::new(),
    };
    Ok(Accepted {
        value,
        warrant,
        catalogue: catalogue.into(),
        proofs: reply.proofs.to_vec().into(),
        wasted_bytes: 0,
        call: Default::default(),
    })
}

/// Each reply carries the proofs of epochs from the founding on. They must agree with those of `network.json` and of the
/// file's other replies, and the certificate is checked even if its header is known.
fn certify(reply: &Reply, signature_cache: &SignatureCache) -> Result<CertifiedHeader> {
    follow(&EpochProof::decode_all(reply.epochs)?, signature_cache)?;
    Ok(signature_cache.trust().certify(reply.header.clone(), reply.certificate)?)
}

fn follow(proofs: &[EpochProof], signature_cache: &SignatureCache) -> Result<()> {
    if let Some(rival) = signature_cache.trust().rival(proofs, 0)? {
        bail!("it rests on another end of epoch {} than the one that is known", rival.header().epoch);
    }
    Ok(signature_cache.follow(proofs)?)
}

fn catalogue(reply: &Reply, trust: &SignatureCache) -> Result<Catalogue> {
    Ok(if reply.catalogue.is_empty() {
        Catalogue::clone(trust.catalogue())
    } else {
        troth_verify::catalogue(&certify(reply, trust)?, reply.catalogue)?.succeeding(trust.catalogue())
    })
}
