//! `troth demo`: twelve servers, a payment, an audit and four lies, and then a network to play with.

mod app;
mod hints;
mod levers;
mod names;
mod story;
mod voice;

use crate::{
    Sandbox, openhand,
    openhand::{Keys, Rules},
};
use anyhow::Result;
use app::App;
use futures_util::future::OptionFuture;
use std::{path::PathBuf, process::ExitCode, sync::Arc, time::Duration};
use story::Story;
use tokio::{runtime::Runtime, time::MissedTickBehavior};
use troth_cli::Interrupt;
use troth_client::{LightClient, Limits, Servers};
use troth_testkit::workload::{Entry, Ledger, Scale, Write};

const SERVERS: usize = 12;
/// Enough to reach back over the whole of last March, whatever the date.
const MONTHS: u64 = 13;
const ROWS_PER_MONTH: u64 = 12_000;
const WRITES_PER_S: u32 = 5;

#[derive(clap::Args)]
pub struct Args {
    /// Serve the phone app from this folder, which scripts/build-app makes as js/app/dist
    #[arg(long, value_name = "DIR", overrides_with = "app")]
    app: Option<PathBuf>,
    #[arg(long, value_name = "PORT")]
    #[arg(help = format!("The app's port on 127.0.0.1 [default: {}, or any if that is taken]", app::USUAL_PORT))]
    app_port: Option<u16>,
}

pub fn run(args: Args) -> Result<ExitCode> {
    let app = args.app.map(|dir| App::bind(&dir, args.app_port)).transpose()?;
    let interrupt = Interrupt::watch()?;
    // Ctrl-C is how the demo is meant to end, and whatever it cut short is no error.
    play(app, &interrupt).or_else(|error| if interrupt.happened() { Ok(()) } else { Err(error) })?;
    voice::heading("The servers have stopped, and their data is gone.");
    Ok(ExitCode::SUCCESS)
}

fn play(app: Option<App>, interrupt: &Interrupt) -> Result<()> {
    let ledger = Ledger::new(7, Scale::thin(MONTHS, ROWS_PER_MONTH, now())).with_names(&names::NAMES).with_own_ids();
    story::open(&ledger, SERVERS);
    let binary = troth_cli::lab::troth_binary()?;
    let layout = crate::Layout { servers: SERVERS, mirrors: 0, tls: false, has_publisher: true };
    let sandbox = Sandbox::with_layout(&binary, &ledger, Rules::Safeguarded, layout, interrupt)?;
    let (story, phone) =
        (Story::new(&sandbox, now()), LightClient::new(&Servers::new(sandbox.network())?, Limits::default()));
    let runtime = Runtime::new()?;
    runtime.spawn(keep_writing(ledger, phone.into(), sandbox.keys().clone()));
    runtime.block_on(async {
        let whole_story = async {
            story.begin(WRITES_PER_S);
            let link = OptionFuture::from(app.map(|app| app.serve(&sandbox))).await.transpose()?;
            link.iter().for_each(|link| voice::proven(&format!("the phone app is at {}", link.url)));
            let liar = story.tell().await?;
            hints::give(&binary, &sandbox, &story, liar.url(), link.as_ref());
            std::future::pending().await
        };
        tokio::select! {
            failure = whole_story => failure,
            () = until(interrupt) => Ok(()),
        }
    })
}

/// New rows are dated today, however long the demo is left running. A write that fails is let go, since the visitor
/// is invited to kill servers.
async fn keep_writing(ledger: Ledger, phone: Arc<LightClient>, keys: Keys) {
    let mut ticks = tokio::time::interval(Duration::from_secs(1) / WRITES_PER_S);
    ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    for n in 0.. {
        let Write::Insert(entry @ Entry { amount: 1.., .. }) = ledger.write(n) else { continue };
        ticks.tick().await;
        let (phone, key) = (phone.clone(), keys.of(entry.charity).clone());
        let sql = Write::Insert(Entry { at: now(), ..entry }).sql();
        tokio::spawn(async move { openhand::write(&phone, &key, &sql).await });
    }
}

async fn until(interrupt: &Interrupt) {
    while !interrupt.happened() {
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
}

/// Unix seconds.
fn now() -> i64 {
    std::time::UNIX_EPOCH.elapsed().map_or(0, |since| since.as_secs() as i64)
}
