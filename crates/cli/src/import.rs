//! `troth import`.
//!
//! It works in rounds: sign a number of batches, store them, send them side by side, and wait for every receipt. A run
//! that finds a stored round sends the very same transactions again, so each applies once and tells how it ended.
//! A [`Window`] keeps what is sent at once within what the link has shown that it can carry.

mod groups;
mod progress;
mod recheck;
mod record;
mod unchanged;
mod window;

use crate::{
    connect,
    csv::{self, Rows},
    files, show,
};
use anyhow::{Context, Result, bail, ensure};
use futures_util::future;
use groups::Groups;
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use progress::{BadLine, Batch, Fate, Progress};
use record::Record;
use std::{
    cell::Cell,
    io::{self, Read, Write},
    path::PathBuf,
    process::ExitCode,
    time::Instant,
};
use troth_client::{LightClient, Limits, Outcome};
use troth_model::{Ending, Hash, Height, Reason, SecretKey, SignedTransaction, Statement, TableId};
use unchanged::Unchanged;
use window::Window;

/// So many rounds in a row in which everything expired mean that the network is taking no writes.
const IDLE_ROUNDS_MAX: u32 = 3;

#[derive(clap::Args)]
#[command(
    after_help = "Bad lines are listed on stdout and passed over, and make the exit code 1. Put the mended lines in a \
    new file.\nIf stray quotes hide where a record ends, the import names its line and stops there. Put that line and \
    all later ones in the new file.\nAfter an interruption, run the same command again: no row is lost or written twice.\n\
    A finished import sends nothing when it is run again, and fails if its rows have since been deleted or changed.\n\
    Lines may commit out of order, but one is called bad only once all those before it have been settled. \
    They keep their order in a table with a FOR EACH rule. Lines that satisfy it only together must be adjacent."
)]
pub struct Args {
    table: String,
    /// Its first line names the columns. Those that it leaves out take their defaults
    file: PathBuf,
    /// A member's key, to sign with
    #[arg(long, env = "TROTH_KEY", value_name = "FILE")]
    key: PathBuf,
    #[command(flatten)]
    notation: csv::Notation,
    #[command(flatten)]
    connect: connect::Args,
}

struct Import {
    light_client: LightClient,
    network: Hash,
    key: SecretKey,
    table: TableId,
    record: Record,
    progress: Progress,
    bar: ProgressBar,
    window: Window,
}

pub fn run(args: Args) -> Result<ExitCode> {
    let (network, key) = (args.connect.network()?, files::key(&args.key)?);
    let light_client = args.connect.light_client(Limits { write_patience: Window::TIME, ..Limits::default() })?;
    let (catalogue, name) = (light_client.catalogue(), args.file.display());
    let (id, table) = csv::table(&catalogue, &args.table)?;

    // An import goes by what the file holds, so that a moved file is resumed and a changed one is not.
    let (file, mut identity) = (files::open(&args.file)?, blake3::Hasher::new());
    identity.update(&network.id.0).update(&key.public().0).update(&id.0.to_be_bytes());
    let length = file.metadata()?.len();
    let file = Unchanged::new(file, &mut identity).map_err(|error| {
        let mend =
            if error.kind() == io::ErrorKind::NotSeekable { " a second time; give a file, not a pipe" } else { "" };
        anyhow::Error::new(error).context(format!("cannot read {name}{mend}"))
    })?;
    let (record, mut progress) = Record::open(&args.connect.home()?, &identity.finalize().to_hex())?;
    progress.groups = Groups::of(table);
    let runtime = tokio::runtime::Runtime::new()?;
    if progress.last_line > 0 {
        // The record counts rows of the history that this home has seen. Only a current header shows that it still stands.
        runtime.block_on(light_client.header(Height(0))).context("cannot confirm what an earlier run imported")?;
        let (rows, record) = (show::count(progress.imported, "row"), record.path().display());
        show::note(&format!("Resuming after {rows}. To import this file afresh, delete {record}"));
    }

    let style = ProgressStyle::with_template("{msg} {wide_bar} {percent}%, {eta} left").expect("the template is sound");
    let bar = ProgressBar::new(length).with_style(style).with_finish(ProgressFinish::AndClear);
    let mut rows = Rows::new(bar.wrap_read(file), table, args.notation);
    let (had_ended, last_line) = (progress.has_ended(), progress.last_line);
    // The record does not say which lines were bad. If any was, the exit code is 1 whatever the table holds.
    if had_ended && progress.bad == 0 {
        let missing = runtime.block_on(recheck::first_missing_line(&light_client, table, &mut rows, last_line));
        if let Some(line) = missing.with_context(|| name.to_string())? {
            bail!(
                "{name}: an earlier run imported this file, but the row of line {line} has since been deleted or changed. \
                 Nothing was imported now. To import the file afresh, delete {}",
                record.path().display()
            );
        }
    }
    let mut import =
        Import { light_client, network: network.id, key, table: id, record, progress, bar, window: Window::default() };
    let ended = runtime.block_on(import.all(&mut rows));
    import.bar.finish_and_clear();

    let Progress { imported, bad, .. } = import.progress;
    let is_repeat = had_ended && import.progress.last_line == last_line;
    let when = if is_repeat { " by an earlier run, and none by this one" } else { "" };
    show::note(&format!("{} imported{when}; {}", show::count(imported, "row"), show::count(bad, "bad line")));
    ended.with_context(|| name.to_string())?;
    Ok(if bad == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

impl Import {
    async fn all(&mut self, rows: &mut Rows<'_, impl Read>) -> Result<()> {
        let (mut has_more, mut idle_rounds) = (Ok(true), 0);
        loop {
            if matches!(has_more, Ok(true)) {
                has_more = self.read(rows)?;
            }
            let round = self.sign_round().await?;
            // Nothing is sent before this, and every bad line so far has been printed.
            self.record.store(&self.progress)?;
            if round.is_empty() {
                return has_more.map(drop);
            }
            let (fates, over_quota) = self.send(&round).await?;
            idle_rounds = if fates.iter().all(|fate| *fate == Fate::Expired) { idle_rounds + 1 } else { 0 };
            self.progress.settle(fates).into_iter().try_for_each(|line| self.print(line))?;
            self.bar.set_message(show::count(self.progress.imported, "row"));
            if let Some(reason) = over_quota {
                // Otherwise the next run would only learn of the same rejections.
                self.record.store(&self.progress)?;
                bail!("{reason}; run this again then to go on");
            }
            ensure!(idle_rounds < IDLE_ROUNDS_MAX, "the transactions keep expiring; run this again later to go on");
        }
    }

    /// Reads until there is enough for a round, and says whether the file has more, or why it cannot be read on.
    ///
    /// The outer error is a bad line that could not be printed. The progress must then not be stored, or no run would name it.
    fn read(&mut self, rows: &mut Rows<impl Read>) -> io::Result<Result<bool>> {
        while self.progress.wants_more() {
            let has_more =
                rows.advance().with_context(|| format!("line {}, and nothing after it was read", rows.line()));
            if !matches!(has_more, Ok(true)) {
                return Ok(has_more);
            }
            let line = rows.line();
            if line > self.progress.last_line {
                let row = rows.row().map(<[_]>::to_vec).map_err(|why| format!("{why:#}"));
                self.progress.take(line, row).into_iter().try_for_each(|line| self.print(line))?;
            }
        }
        Ok(Ok(true))
    }

    async fn sign_round(&mut self) -> Result<Vec<SignedTransaction>> {
        let mut round = Vec::new();
        for Batch { rows, signed, .. } in self.progress.round(self.window.bytes()) {
            let transaction = match signed {
                Some(bytes) => SignedTransaction::decode(self.network, bytes)?,
                None => {
                    self.light_client
                        .sign(&self.key, vec![Statement::Insert { table: self.table, rows: rows.clone() }])
                        .await?
                }
            };
            *signed = Some(transaction.bytes().to_vec());
            round.push(transaction);
        }
        Ok(round)
    }

    /// Also returns the last rejection for being over the quota, which is no fault of any line's.
    async fn send(&mut self, round: &[SignedTransaction]) -> Result<(Vec<Fate>, Option<Reason>)> {
        let over_quota = Cell::new(None);
        let fate = async |transaction| match self.light_client.submit(transaction).await {
            Outcome::Included { receipt, .. } => Ok(match receipt.ending {
                Ending::Committed => Fate::Committed(receipt.version),
                Ending::Rejected(reason @ Reason::OverQuota { .. }) => {
                    over_quota.set(Some(reason));
                    Fate::Expired
                }
                Ending::Aborted(why) | Ending::Rejected(why) => Fate::Rejected(receipt.version, why.to_string()),
            }),
            Outcome::Expired(_) => Ok(Fate::Expired),
            Outcome::Unknown(error) => bail!("{error}; run this again to go on"),
        };
        // A round that an earlier run stored may be larger than the window.
        let mut fates = Vec::new();
        while fates.len() < round.len() {
            let rest = &round[fates.len()..];
            let (count, bytes) = self.window.fit(rest.iter().map(|transaction| transaction.bytes().len()));
            let began = Instant::now();
            fates.extend(future::try_join_all(rest[..count].iter().map(fate)).await?);
            self.window.carried(bytes, began.elapsed());
        }
        Ok((fates, over_quota.take()))
    }

    fn print(&self, BadLine { line, why }: BadLine) -> io::Result<()> {
        self.bar.suspend(|| writeln!(io::stdout(), "line {line}: {}", show::inert(&why)))
    }
}
