//! `troth import`, whose manual is docs/importing.md.
//!
//! It reads the whole file ([`source`]), gathers the lines that must share a transaction ([`gather`]), and only then
//! sends them ([`sender`]). A [`Record`] in the client's home lets a later run go on where this one stopped.

mod gather;
mod groups;
mod migration;
mod progress;
mod recheck;
mod record;
mod scratch;
mod sender;
mod source;
mod window;

use crate::{connect, csv, files, show};
use anyhow::{Context, Result, bail, ensure};
use gather::Binding;
use groups::Groups;
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use migration::BatchV1;
use progress::{BadLine, Progress};
use record::{Record, Stored};
use sender::Sender;
use source::Source;
use std::{
    path::{Path, PathBuf},
    process::ExitCode,
};
use troth_client::Limits;
use troth_database::Rehearsal;
use troth_model::{Height, Table};
use window::Window;

#[derive(clap::Args)]
#[command(
    after_help = "The whole file is checked first. If a line cannot be read, it is listed on stdout and nothing is sent.\n\
    A line that the servers reject, such as one with a key that is taken, is listed and passed over. Put the mended lines \
    in a new file. Any bad line makes the exit code 1.\n\
    Lines that a FOR EACH equation binds, such as the legs of a double entry, are stored together or not at all, \
    wherever they lie in the file.\nAfter an interruption, run the same command again: no row is lost or written twice.\n\
    A finished import sends nothing when it is run again, and fails if its rows have since been deleted or changed."
)]
pub struct Args {
    table: String,
    /// A CSV file, or - for stdin. Its first line names the columns. Those that it leaves out take their defaults
    file: PathBuf,
    /// A member's key, to sign with
    #[arg(long, env = "TROTH_KEY", value_name = "FILE")]
    key: PathBuf,
    /// Import the other lines even if some cannot be read
    #[arg(long)]
    skip_bad_lines: bool,
    #[command(flatten)]
    notation: csv::Notation,
    #[command(flatten)]
    connect: connect::Args,
}

struct Import<'a> {
    args: &'a Args,
    table: &'a Table,
    home: &'a Path,
    source: Source,
    record: Record,
    progress: Progress,
    /// What a record of version 1 left unsettled.
    old_batches: Vec<BatchV1>,
    sender: Sender,
}

pub fn run(args: Args) -> Result<ExitCode> {
    let network = args.connect.network()?.id;
    let key = files::key(&args.key)?;
    let home = args.connect.home()?;
    let light_client = args.connect.light_client(Limits { write_patience: Window::TIME, ..Limits::default() })?;
    let runtime = tokio::runtime::Runtime::new()?;
    runtime.block_on(light_client.refresh_catalogue());
    let catalogue = light_client.catalogue();
    let (id, table) = csv::table(&catalogue, &args.table)?;
    let name = || args.file.display().to_string();

    let style = ProgressStyle::with_template("{msg} {wide_bar} {percent}%, {eta} left").expect("the template is sound");
    let bar = ProgressBar::new(0).with_style(style).with_message("checking").with_finish(ProgressFinish::AndClear);
    let mut destination = blake3::Hasher::new();
    destination.update(&network.0).update(&key.public().0).update(&id.0.to_be_bytes());
    let file = Source::open(&args.file)?;
    let source = Source::read(file, table, args.notation, destination, &home, &bar).with_context(name)?;

    let (record, stored) = Record::open(&home, &source.identity.to_hex())?;
    let (mut progress, old_batches) = match stored {
        Stored::Nothing => Default::default(),
        Stored::V1(old) => old.upgrade(),
        Stored::V2(progress) => {
            ensure!(
                progress.unreadable_lines == source.unreadable_lines,
                "{}: an earlier run read this file differently; give the same options as then, such as --unix-seconds, \
                 and put any lines that it skipped in a new file",
                name()
            );
            (progress, Vec::new())
        }
    };
    progress.unreadable_lines = source.unreadable_lines;
    let sender = Sender { light_client, network, key, table: id, bar, window: Window::default() };
    let import = Import { args: &args, table, home: &home, source, record, progress, old_batches, sender };
    runtime.block_on(import.run()).with_context(name)
}

impl Import<'_> {
    async fn run(mut self) -> Result<ExitCode> {
        self.confirm_earlier_runs().await?;
        let had_ended = self.progress.ended_at().is_some();
        let last_group = self.progress.last_group;
        let groups = self.prepare().await?;

        self.sender.bar.reset();
        self.sender.bar.set_length(self.source.last_line);
        self.sender.bar.set_message("sending");
        let sent = self.sender.send_all(groups, &mut self.progress, &self.record).await;
        self.sender.bar.finish_and_clear();

        let Progress { imported, bad, .. } = self.progress;
        let is_repeat = had_ended && self.progress.last_group == last_group;
        let when = if is_repeat { " by an earlier run, and none by this one" } else { "" };
        show::note(&format!("{} imported{when}; {}", show::count(imported, "row"), show::count(bad, "bad line")));
        sent?;
        self.source.unreadable_rest.map_or(Ok(if bad == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE }), Err)
    }

    async fn confirm_earlier_runs(&self) -> Result<()> {
        if !self.progress.has_begun() {
            return Ok(());
        }
        let light_client = &self.sender.light_client;
        let record = self.record.path().display();
        // The record counts rows of the history that this home has seen. Only a current header shows that it still stands.
        light_client.header(Height(0)).await.context("cannot confirm what an earlier run imported")?;
        let rows = show::count(self.progress.imported, "row");
        let note = format!("Resuming after {rows}. To import this file afresh, delete {record}");
        self.sender.bar.suspend(|| show::note(&note));

        // The record does not say which lines were bad. If any was, the exit code is 1 whatever the table holds.
        if let Some(last_line) = self.progress.ended_at().filter(|_| self.progress.bad == 0) {
            let lines = self.source.lines.items();
            if let Some(line) = recheck::first_missing_line(light_client, self.table, lines, last_line).await? {
                bail!(
                    "an earlier run imported this file, but the row of line {line} has since been deleted or changed. \
                     Nothing was imported now. To import the file afresh, delete {record}"
                );
            }
        }
        Ok(())
    }

    /// Makes every check that can refuse the file, and returns its groups.
    async fn prepare(&mut self) -> Result<Groups> {
        self.progress.settled_by_v1.remove_from(&mut self.source.lines, self.home)?;
        self.check_lines()?;
        self.source.ensure_unchanged()?;
        if !self.old_batches.is_empty() {
            migration::settle(&self.old_batches, &mut self.progress, &mut self.sender).await?;
            self.progress.settled_by_v1.remove_from(&mut self.source.lines, self.home)?;
        }
        let binding = Binding::of(self.table);
        self.progress.keeps_order = !matches!(binding, Binding::None);
        self.progress.keeps_groups_whole = matches!(binding, Binding::Equations(_));
        let refusal = if self.progress.has_begun() { "nothing more was imported" } else { "nothing was imported" };
        let gathered = binding.gather(&self.source, self.home).context(refusal)?;
        if self.progress.keeps_groups_whole {
            let rehearsal = Rehearsal::new((*self.sender.light_client.catalogue()).clone(), self.sender.table)?;
            gather::limit_work(Groups::new(gathered.items())?, &rehearsal).context(refusal)?;
        }
        Ok(Groups::new(gathered.items())?)
    }

    /// Lists the lines that cannot be read, and fails unless they may be skipped.
    fn check_lines(&self) -> Result<()> {
        // The run that took the first group had listed them all.
        if self.args.skip_bad_lines && self.progress.last_group > 0 {
            return Ok(());
        }
        let mut count = 0;
        let mut lines = self.source.lines.items();
        while self.source.unreadable_lines > 0
            && let Some(line) = lines.read()?
        {
            if let Err(unreadable) = line.row {
                self.sender.print(BadLine { line: line.number, why: unreadable.why })?;
                count += 1;
            }
        }
        let problem = match &self.source.unreadable_rest {
            _ if self.args.skip_bad_lines => return Ok(()),
            Some(error) => format!("{error:#}"),
            None if count > 0 => format!("{} cannot be read", show::count(count, "line")),
            None => return Ok(()),
        };
        if self.progress.has_begun() {
            bail!(
                "{problem}. Nothing more was imported. An earlier run has sent part of this file, so finish it with \
                 --skip-bad-lines, and put the mended lines in a new file"
            );
        }
        bail!("{problem}. Nothing was imported. Mend the file, or give --skip-bad-lines if the other lines are right")
    }
}
