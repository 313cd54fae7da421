//! `troth watch`.

mod cursor;

use crate::{
    connect,
    show::{self, Format, Report, Sheet, Style},
};
use anyhow::{Result, ensure};
use cursor::Cursor;
use std::{
    io,
    path::PathBuf,
    process::ExitCode,
    time::{Duration, Instant},
};
use troth_client::{Change, Error, LightClient, Limits, Subscription, Unsent};
use troth_model::{Datum, Hash, Height};

const RETRY_INTERVAL: Duration = Duration::from_secs(1);
/// The cursor moves on this often without a change too, so that a restart need not read all the rows of a quiet spell.
const CURSOR_INTERVAL: Duration = Duration::from_secs(10);

#[derive(clap::Args)]
#[command(
    after_help = "It runs until it is interrupted. While no server proves that there is no news, it says so on stderr."
)]
pub struct Args {
    /// A SELECT of one table's rows, without totals or a LIMIT
    #[arg(short = 'c', long = "command", value_name = "SQL")]
    sql: String,
    /// Begin with the changes above this height, and not with those from now on
    #[arg(long, value_name = "HEIGHT")]
    after: Option<u64>,
    /// The history that this height is of, as `troth status` names it. It is needed once the network has restarted
    #[arg(long, value_name = "NAME", requires = "after")]
    history: Option<Hash>,
    /// Keep the last height that was printed in this file. If the file exists, resume after its height. FILE.header records whose height it is
    #[arg(long, value_name = "FILE")]
    cursor: Option<PathBuf>,
    #[command(flatten)]
    connect: connect::Args,
    /// `table`, or `json` for one line for each block that changed the rows
    #[arg(long, value_enum, default_value_t, hide_possible_values = true)]
    format: Format,
}

pub fn run(args: Args) -> Result<ExitCode> {
    ensure!(args.format != Format::Csv, "changes cannot be printed as CSV; use --format json or table");
    let light_client = args.connect.light_client(Limits::default())?;
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let report = runtime.block_on(watch(&args, &light_client))?;
    let exit_code = report.exit_code();
    report.print(args.format, Style::default())?;
    Ok(exit_code.into())
}

/// Returns why it cannot go on.
async fn watch(args: &Args, light_client: &LightClient) -> Result<Report> {
    let cursor = args.cursor.as_deref().map(Cursor);
    let cursor = cursor.as_ref();
    let known = cursor.map(Cursor::header).transpose()?.flatten();
    let after = cursor.map(Cursor::height).transpose()?.flatten().or(args.after).map(Height);
    let history = known.as_ref().map_or(args.history, |(_, _, history)| *history);
    let mut has_waited = false;
    let mut subscription = loop {
        let resumed = async {
            let subscription = light_client.watch_in(history, &args.sql, &[], after).await?;
            let Some((height, hash, _)) = known.clone() else { return Ok((subscription, true)) };
            let found = light_client.reached_header(height).await?;
            Ok((subscription, found.value.as_ref().is_some_and(|header| header.hash().to_string() == hash)))
        };
        match resumed.await {
            Ok((subscription, is_same_history)) => {
                ensure!(
                    is_same_history,
                    "the cursor is of another network, or of blocks that this one has given up; read the rows anew, \
                     delete the cursor, and watch after the height of that answer"
                );
                break subscription;
            }
            Err(Unsent::Unanswered(error)) if is_outage(&error) => {
                // A height that the chain has not reached, such as another network's, is no outage.
                if after.is_some() && light_client.refresh_catalogue().await.is_ok_and(|present| Some(present) < after)
                {
                    return Ok(error.into());
                }
                if !std::mem::replace(&mut has_waited, true) {
                    show::note(&format!("Waiting for a server: {error}"));
                }
                tokio::time::sleep(RETRY_INTERVAL).await;
            }
            Err(Unsent::Unanswered(error)) => return Ok(error.into()),
            Err(invalid) => return Ok(Report::invalid(invalid.to_string())),
        }
    };
    let history = light_client.history();
    let keep = |height| cursor.map_or(Ok(()), |cursor| cursor.store(height, light_client.newest_header(), history));
    keep(subscription.height())?;
    let of_history = history.later_name().map_or_else(String::new, |name| format!(" of history {name}"));
    show::note(&format!("Watching for changes after height {}{of_history}.", subscription.height()));
    let (mut is_cut_off, mut kept_at) = (false, Instant::now());
    loop {
        match light_client.poll(&mut subscription).await {
            Ok(()) if std::mem::take(&mut is_cut_off) => show::note("Servers answer again, and nothing was missed."),
            Ok(()) => {}
            Err(error) if is_outage(&error) => {
                if !std::mem::replace(&mut is_cut_off, true) {
                    show::note(&format!("Nothing is proven after height {}: {error}", subscription.height()));
                }
            }
            Err(error) => return Ok(error.into()),
        }
        while let Some(change) = subscription.take() {
            print(&change, &subscription, args.format)?;
            keep(subscription.height())?;
        }
        if kept_at.elapsed() > CURSOR_INTERVAL {
            keep(subscription.height())?;
            kept_at = Instant::now();
        }
    }
}

pub fn is_outage(error: &Error) -> bool {
    matches!(error, Error::Timeout(_) | Error::Late(_) | Error::Stalled(_) | Error::Refused(_) | Error::Busy(_))
        || error.is_home_locked()
}

fn print(change: &Change, subscription: &Subscription, format: Format) -> io::Result<()> {
    if format == Format::Json {
        return show::json::change(change);
    }
    let names = subscription.columns().iter().map(|column| column.name.as_str());
    let mut sheet = Sheet::new(format, ["height", "change"].into_iter().chain(names));
    for (word, rows) in [("removed", &change.removed), ("added", &change.added)] {
        let prefix = [Datum::Integer(change.height.0.into()), Datum::Text(word.into())];
        rows.iter().try_for_each(|row| sheet.push(&[&prefix[..], row].concat()))?;
    }
    if change.erased {
        let prefix = [Datum::Integer(change.height.0.into()), Datum::Text("erased".into())];
        sheet.push(&[&prefix[..], &vec![Datum::Null; subscription.columns().len()]].concat())?;
    }
    sheet.print(Style::default())
}
