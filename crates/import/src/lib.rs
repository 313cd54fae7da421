//! `troth import`, whose manual is docs/importing.md.
//!
//! It reads the whole file (`source`), compares it with the table (`reconcile`), asks what only the user can know
//! (`questions`), decides which lines go together and in what order (`plan`), and only then sends them (`sender`).
//! A `Record` in the client's home lets a later run go on where this one stopped.

mod account;
mod closings;
mod compare;
mod gather;
mod groups;
mod history;
mod keys;
mod ledger;
mod likeness;
mod migration;
mod opening;
mod overlap;
mod period;
mod plan;
mod preview;
mod progress;
mod proof;
mod questions;
pub mod reader;
mod recognise;
mod reconcile;
mod record;
mod repeats;
mod resume;
mod schedule;
mod scratch;
mod sender;
mod snapshot;
mod source;
mod window;
mod withdrawal;

use anyhow::{Context, Result, bail, ensure};
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use progress::{BadLine, Progress};
use reader::Mapping;
use recognise::Recognised;
use record::Record;
use sender::Sender;
use source::{Input, Source};
use std::{
    path::{Path, PathBuf},
    process::ExitCode,
};
use troth_client::{LightClient, Limits};
use troth_model::{Hash, History, SecretKey, Table, TableId};
use troth_terminal::{connect, files, show};
use window::Window;

const READ_DIFFERENTLY: &str = "an earlier run read this file differently; give the same options as then, such as \
    --unix-seconds, and put any lines that it skipped in a new file. If an earlier version made that run, a repeated \
    reference needs --repeats keep";

#[derive(clap::Args)]
#[command(
    after_help = "The whole file is checked first. If a line cannot be read, it is listed on stdout and nothing is sent.\n\
    A line that the servers reject, such as one with a key that is taken, is listed and passed over. Put the mended lines \
    in a new file, or mend the whole file if its ids are made. Any bad line makes the exit code 1.\n\
    Lines that a FOR EACH equation binds, such as the legs of a double entry, are stored together or not at all, \
    wherever they lie in the file.\nAfter an interruption, run the same command again: no row is lost or written twice.\n\
    A statement, whose ids are made from its values, is the authority for its account over its days. If it does more than \
    add later lines, the import shows what is kept, added and missing, and asks.\n\n\
    A mapping takes the options above as keys. With one, lines that the table already holds are passed over:\n  \
    dates = \"dmy\"\n  [columns]\n  id = { make-id = \"bank\" }\n  fund = { value = 7 }\n  at = \"Date\"\n  \
    amount = { from = \"Value\", multiply = 100 }\ndocs/importing.md has the rest."
)]
pub struct Args {
    /// The table to fill
    table: String,
    /// A CSV file or a workbook, or - for stdin. Its header names the columns. Those that it leaves out take their defaults
    file: PathBuf,
    /// A member's key, to sign with
    #[arg(long, env = "TROTH_KEY", value_name = "FILE", required_unless_present = "dry_run")]
    key: Option<PathBuf>,
    /// A TOML file that says how the file is written, and which of its columns fill the table's
    #[arg(long, value_name = "FILE")]
    mapping: Option<PathBuf>,
    /// Send nothing. Show the first rows as they would be stored, and the totals
    #[arg(long)]
    dry_run: bool,
    // With this, a few unreadable lines do not hold up a large file. It is off because such lines often mean that the
    // whole file is misread, and rows are permanent. Turn it on once a dry run has shown that the others are right.
    // See journal/2027-01-08-an-import-checks-and-gathers-first.md.
    /// Import the other lines even if some cannot be read, or all of the first are rejected
    #[arg(long)]
    skip_bad_lines: bool,
    #[command(flatten)]
    answers: questions::Answers,
    #[command(flatten)]
    connect: connect::Args,
    #[command(flatten)]
    options: reader::Options,
}

/// What every step works on.
struct Import<'a> {
    args: &'a Args,
    light_client: &'a LightClient,
    /// The name of the history whose schema it has read. All its reads and writes are held to that.
    history: Hash,
    id: TableId,
    table: &'a Table,
    home: &'a Path,
    bar: ProgressBar,
}

pub fn run(args: Args) -> Result<ExitCode> {
    let key = args.key.as_deref().filter(|_| !args.dry_run).map(files::key).transpose()?;
    let home = args.connect.home()?;
    let light_client = args.connect.light_client(Limits {
        write_patience: Window::TIME,
        cache_use: troth_client::CacheUse::Never,
        ..Limits::default()
    })?;
    let runtime = tokio::runtime::Runtime::new()?;
    runtime.block_on(snapshot::present_height(&light_client)).context("cannot look up the present schema")?;
    let (catalogue, history) = (light_client.catalogue(), light_client.history().name);
    let (id, table) = reader::table(&catalogue, &args.table)?;
    let mapping = Mapping::read(args.mapping.as_deref(), &args.options, table)?;

    let input = Input::open(&args.file, &home)?;

    let style = ProgressStyle::with_template("{msg} {wide_bar} {percent}%, {eta} left").expect("the template is sound");
    let bar = ProgressBar::new(0).with_style(style).with_message("checking").with_finish(ProgressFinish::AndClear);
    let import = Import { args: &args, light_client: &light_client, history, id, table, home: &home, bar };
    let ended = match key {
        Some(key) => runtime.block_on(import.run(&input, mapping, key)),
        None => runtime.block_on(import.dry_run(&input, &mapping)),
    };
    ended.with_context(|| args.file.display().to_string())
}

impl Import<'_> {
    async fn run(&self, input: &Input, mut mapping: Mapping, key: SecretKey) -> Result<ExitCode> {
        let Recognised { mut source, record, mut progress, old_batches, mut subject, is_recognised, _lock } =
            self.recognise(input, &mut mapping, key.public()).await?;
        if progress.last_group > 0 && progress.unreadable_lines != source.unreadable_lines {
            // A line that an earlier version read may now need an option, which its message names.
            self.list_unreadable_lines(&source)?;
            bail!(READ_DIFFERENTLY);
        }
        progress.unreadable_lines = source.unreadable_lines;
        self.confirm_earlier_runs(&source, &progress, &record).await?;
        let had_ended = progress.ended_at().is_some();
        let (had_imported, imported_before) = (progress.has_begun(), progress.imported);
        let last_group = progress.last_group;

        progress.settled_by_v1.remove_from(&mut source.lines, self.home)?;
        self.check_lines(&source, &progress)?;
        self.args.answers.check_file(&source).context("nothing was imported")?;
        input.ensure_unchanged()?;
        let Self { light_client, bar, .. } = self;
        let network = light_client.network();
        let sender = Sender {
            light_client,
            history: History { network, name: self.history },
            key,
            table: self.id,
            altered_at: self.table.altered_at(),
            bar,
            window: Window::default(),
            guard: None.into(),
            is_overtaken: false.into(),
            has_met_work_limit: false.into(),
            persists: self.args.skip_bad_lines,
        };
        if !old_batches.is_empty() {
            migration::settle(&old_batches, &mut progress, &sender).await?;
            progress.settled_by_v1.remove_from(&mut source.lines, self.home)?;
        }
        // A finished import needs no plan, and the table's rules may have changed since it made one.
        let mut sent = Ok(());
        let starts_over = self.starts_over(&source, &progress).await?;
        if !had_ended || last_group == 0 || starts_over {
            ensure!(!starts_over || is_recognised || self.is_planned(&source, &progress).await?, other_plan(&record));
            let store_subject = || subject.take().map_or(Ok(()), |subject| subject.store(&record));
            sent = self.send(&source, &sender, (&record, &mut progress), starts_over, store_subject).await?;
        }
        subject.map(|subject| subject.store(&record)).transpose()?;
        bar.finish_and_clear();

        let Progress { imported, bad, .. } = progress;
        let is_repeat = match source.is_statement() {
            true => had_ended && imported == imported_before && progress.rejected() == 0,
            false => had_ended && !starts_over && progress.last_group == last_group,
        };
        let when = if is_repeat { " by an earlier run, and none by this one" } else { "" };
        show::note(&format!("{} imported{when}; {}", show::count(imported, "row"), show::count(bad, "bad line")));
        if is_repeat && progress.rejected() > 0 {
            // With made ids, a line by itself could be taken for an equal one that is stored.
            let advice = match source.formula {
                Some(_) => {
                    format!("If they have not, delete {} and import the whole file again", record.path().display())
                }
                None => "Import them from a new file".into(),
            };
            show::note(&format!(
                "The rejected lines may have been stored since, so they are not tried again. {advice}."
            ));
        }
        sent?;
        if had_imported
            && !had_ended
            && let Some(line) = self.first_missing_line(&source, &progress).await?
        {
            bail!(
                "an earlier run imported line {line}, but its row has since been deleted or changed. To import the file \
                 afresh, delete {}",
                record.path().display()
            );
        }
        source.unreadable_rest.map_or(Ok(ExitCode::from(u8::from(bad > 0))), Err)
    }

    async fn dry_run(&self, input: &Input, mapping: &Mapping) -> Result<ExitCode> {
        let source = self.read(input, mapping)?;
        let mut progress = Progress::default();
        self.check_lines(&source, &progress)?;
        self.args.answers.check_file(&source)?;
        let snapshot = self.newest_snapshot().await?;
        let compared = match self.is_compared(&source, &progress)? {
            true => Some(self.compare(&source, snapshot, None, false).await?),
            false => None,
        };
        let lines = compared.as_ref().map_or(&source.lines, |compared| &compared.lines);
        let plan = self.plan(&source, lines, snapshot, &mut progress).await?.expect("there is no earlier plan");
        self.tell_held(
            &source,
            plan.stored_lines + compared.as_ref().map_or(0, |it| it.findings.kept),
            compared.as_ref(),
        );
        if let Some(Err(doubt)) = source.is_statement().then(|| self.args.answers.check_control(&source)) {
            self.note(&format!("The import itself will stop: {doubt}."));
        }
        self.bar.finish_and_clear();
        let rows = preview::print(self.table, &source.filled_places, plan.groups()?)?;
        show::note(&format!("{} would be sent. This was a dry run, so nothing was.", show::count(rows, "row")));
        if let Some((count, first)) = plan.doomed {
            bail!(
                "the servers would reject {}, starting with line {first}, for a FOR EACH rule or a missing parent",
                show::count(count, "line")
            );
        }
        source.unreadable_rest.map_or(Ok(ExitCode::from(u8::from(source.unreadable_lines > 0))), Err)
    }

    fn read(&self, input: &Input, mapping: &Mapping) -> Result<Source> {
        let source = Source::read(input, self.table, mapping, self.home, &self.bar)?;
        source.notes.iter().for_each(|note| self.note(note));
        Ok(source)
    }

    fn note(&self, text: &str) {
        self.bar.suspend(|| show::note(text));
    }

    async fn confirm_earlier_runs(&self, source: &Source, progress: &Progress, record: &Record) -> Result<()> {
        if !progress.has_begun() {
            return Ok(());
        }
        let record = record.path().display();
        let rows = show::count(progress.imported, "row");
        self.note(&format!("Resuming after {rows}. To import this file afresh, delete {record}"));
        if let Some(line) = self.first_missing_line(source, progress).await? {
            bail!(
                "an earlier run imported this file, but the row of line {line} has since been deleted or changed. \
                 Nothing was imported now. To import the file afresh, delete {record}"
            );
        }
        Ok(())
    }

    /// Returns how many there are, and the first.
    fn list_unreadable_lines(&self, source: &Source) -> Result<Option<(u64, String)>> {
        let mut found = None;
        let mut lines = source.lines.items();
        while source.unreadable_lines > 0
            && let Some(line) = lines.read()?
        {
            if let Err(unreadable) = line.row {
                found.get_or_insert_with(|| (0, format!("line {}: {}", line.number, unreadable.why))).0 += 1;
                sender::print(&self.bar, BadLine { line: line.number, why: unreadable.why })?;
            }
        }
        Ok(found)
    }

    /// Lists the lines that cannot be read, and fails unless they may be skipped.
    fn check_lines(&self, source: &Source, progress: &Progress) -> Result<()> {
        // The run that took the first group had listed them all.
        if self.args.skip_bad_lines && progress.last_group > 0 {
            return Ok(());
        }
        let unreadable = self.list_unreadable_lines(source)?;
        let problem = match &source.unreadable_rest {
            _ if self.args.skip_bad_lines => return Ok(()),
            Some(error) => format!("{error:#}"),
            None if let Some((count, first)) = unreadable => {
                format!("{first}.\n{} cannot be read", show::count(count, "line"))
            }
            None => return Ok(()),
        };
        if progress.has_begun() {
            bail!(
                "{problem}. Nothing more was imported. An earlier run has sent part of this file, so finish it with \
                 --skip-bad-lines, and put the mended lines in a new file. If its ids are made, mend and import the \
                 whole file instead"
            );
        }
        bail!("{problem}. Nothing was imported. To import the other lines all the same, give --skip-bad-lines")
    }
}

fn other_plan(record: &Record) -> String {
    let record = record.path().display();
    format!(
        "{READ_DIFFERENTLY}. If the table's rules have changed since then, import the file afresh by deleting {record}"
    )
}
