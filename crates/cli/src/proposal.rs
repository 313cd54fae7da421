//! `troth proposal`.

mod file;
pub mod fuzzing;
mod source;

use crate::{
    connect, files,
    show::{self, Format, Report, Sheet, Style},
};
use anyhow::{Context, Result, ensure};
use serde_json::json;
use std::{
    collections::BTreeMap,
    io::{self, Write},
    path::{Path, PathBuf},
    process::ExitCode,
};
use troth_describe::proposal::{Approved, Status, words};
use troth_model::{Approval, Catalogue, Datum, Hash};

/// The list has the oldest first. To bound its memory, a longer one is sorted only in parts of this length.
const SORTED_LINES_MAX: usize = 20_000;

#[derive(clap::Args)]
#[command(after_help = "Proposals are made, approved and enacted in SQL, with PROPOSE, APPROVE and ENACT.")]
pub struct Args {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// List the open proposals, with their approvals
    List {
        /// Also list those that were enacted, have expired or are outdated
        #[arg(long)]
        all: bool,
        #[command(flatten)]
        connect: connect::Args,
        #[arg(long, value_enum, default_value_t)]
        format: Format,
    },
    /// Say in plain words what a proposal changes, and who has approved it
    Show {
        #[arg(value_parser = proposal_id)]
        id: Hash,
        /// Also write the proposal to a new file, for signing on a machine that is offline
        #[arg(long, value_name = "FILE")]
        save: Option<PathBuf>,
        #[command(flatten)]
        connect: connect::Args,
        /// CSV holds only the approvals
        #[arg(long, value_enum, default_value_t)]
        format: Format,
    },
    /// Print an approval that any member can relay. REVOKE APPROVAL takes it back
    Sign {
        #[arg(value_parser = proposal_id)]
        id: Hash,
        /// The member's own key
        #[arg(long, value_name = "FILE")]
        key: PathBuf,
        /// Read the proposal from a file that `show --save` wrote, and ask no server
        #[arg(long, value_name = "FILE")]
        from: Option<PathBuf>,
        #[command(flatten)]
        connect: connect::Args,
    },
}

pub fn run(Args { action }: Args) -> Result<ExitCode> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let (result, format) = runtime.block_on(async {
        match action {
            Action::List { all, connect, format } => (list(&connect, all, format).await, format),
            Action::Show { id, save, connect, format } => (show(&connect, id, save.as_deref(), format).await, format),
            Action::Sign { id, key, from, connect } => (sign(&connect, id, &key, from.as_deref()).await, Format::Table),
        }
    });
    let Err(error) = result else { return Ok(ExitCode::SUCCESS) };
    let report = Report::from(error.downcast::<troth_client::Error>()?);
    let exit_code = report.exit_code();
    report.print(format, Style::default())?;
    Ok(exit_code.into())
}

async fn list(connect: &connect::Args, all: bool, format: Format) -> Result<()> {
    let mut reader = source::reader(connect).await?;
    let mut sheet = Sheet::new(format, ["id", "status", "approvals", "needed", "member", "expires_at", "title"]);
    let (needed, mut lines) = (reader.needed, BTreeMap::new());
    let mut flush = |lines: BTreeMap<_, [Datum; 7]>| lines.values().try_for_each(|line| sheet.push(line));
    reader
        .for_each(all, |entry| {
            let place = (entry.proposal.expires_at, entry.id);
            let line = [
                Datum::Text(entry.id.to_string()),
                Datum::Text(entry.status.name().into()),
                Datum::Integer(entry.counted_approvals().count() as i128),
                if entry.status == Status::Open { Datum::Integer(needed.into()) } else { Datum::Null },
                Datum::Integer(entry.proposal.member.into()),
                Datum::Time(entry.proposal.expires_at),
                Datum::Text(entry.proposal.title),
            ];
            lines.insert(place, line);
            if lines.len() == SORTED_LINES_MAX {
                flush(std::mem::take(&mut lines))?;
            }
            Ok(())
        })
        .await?;
    flush(lines)?;
    Ok(Report::Verified { sheet, warrant: reader.source.warrant().clone(), saved: None }
        .print(format, Style::default())?)
}

async fn show(connect: &connect::Args, id: Hash, save: Option<&Path>, format: Format) -> Result<()> {
    let mut reader = source::reader(connect).await?;
    let entry = reader.one(id).await?;
    if let Some(path) = save {
        file::save(path, &entry.proposal, &reader.catalogue)?;
    }
    let (is_open, later) = (entry.status == Status::Open, reader.later_edits(&entry).await?);
    let warnings = reader.warnings(&entry).await?;
    if format == Format::Json {
        let approval =
            |one: &Approved| json!({"member": one.member, "key": one.key, "at": one.at, "counts": one.counts});
        let line = json!({
            "status": "verified",
            "as_of": reader.source.warrant().as_of,
            "height": reader.source.warrant().header.header().height,
            "header": reader.source.warrant().header.hash(),
            "proposal": id,
            "state": entry.status.name(),
            "title": entry.proposal.title,
            "member": entry.proposal.member,
            "expires_at": entry.proposal.expires_at,
            "changes": words::changes(&entry.proposal.changes, &reader.catalogue, &later),
            "warnings": warnings,
            "needed": is_open.then_some(reader.needed),
            "approvals": Vec::from_iter(entry.approvals.iter().map(approval)),
        });
        return Ok(writeln!(io::stdout(), "{line}")?);
    }
    let text = format!(
        "{}\n{}{}",
        words::proposal(id, &entry.proposal, &reader.catalogue, &later),
        String::from_iter(warnings.iter().map(|one| words::warning(one))),
        words::status(&entry, reader.needed)
    );
    if format == Format::Csv { writeln!(io::stderr(), "{text}") } else { writeln!(io::stdout(), "{text}") }?;
    let mut sheet = Sheet::new(format, ["member", "key", "at", "counts"]);
    for one in &entry.approvals {
        let key = Datum::Text(one.key.to_string());
        sheet.push(&[Datum::Integer(one.member.into()), key, Datum::Time(one.at), Datum::Boolean(one.counts)])?;
    }
    Ok(Report::Verified { sheet, warrant: reader.source.warrant().clone(), saved: None }
        .print(format, Style::default())?)
}

async fn sign(connect: &connect::Args, id: Hash, key: &Path, from: Option<&Path>) -> Result<()> {
    let key = files::key(key)?;
    let ((proposal, catalogue), warnings) = match from {
        Some(path) => {
            let (proposal, catalogue) = file::load(path, connect.network()?.id, id)?;
            let warnings = Vec::from_iter(file::warning(&proposal));
            ((proposal, catalogue), warnings)
        }
        None => {
            let mut reader = source::reader(connect).await?;
            let entry = reader.one(id).await?;
            ensure!(entry.status == Status::Open, "proposal {id} is {}, so it cannot be approved", entry.status.name());
            ensure!(reader.is_own_key(key.public()).await?, "only a member's own key can approve, and this is not one");
            let warnings = reader.warnings(&entry).await?;
            ((entry.proposal, Catalogue::clone(&reader.catalogue)), warnings)
        }
    };
    let approval = Approval::new(&key, id);
    writeln!(io::stderr(), "{}", words::proposal(id, &proposal, &catalogue, &[]))?;
    write!(io::stderr(), "{}", String::from_iter(warnings.iter().map(|one| words::warning(one))))?;
    show::note(&format!(
        "Nothing has been sent. Pass the approval on only if you agree. Any member can then run: APPROVE '{id}' SIGNED BY '{approval}';"
    ));
    Ok(writeln!(io::stdout(), "{approval}")?)
}

fn proposal_id(text: &str) -> Result<Hash> {
    troth_sql::hex_bytes(text).map(Hash).context("a proposal's id has 64 hex digits")
}
