//! `troth job`.

use crate::{
    connect, files,
    show::{self, inert, number},
};
use anyhow::{Context, Result, bail};
use futures_util::stream::{FuturesUnordered, StreamExt};
use std::{
    collections::BTreeSet,
    io::{self, Write},
    pin::pin,
    process::ExitCode,
    time::{Duration, Instant},
};
use troth_client::{LightClient, Limits, Outcome};
use troth_model::{
    Cell, Datum, Governance, Job, JobStatus, Moment, Order, Query, Rows, Scan, SecretKey, Statement, system::jobs,
};
use troth_sql::Command;

const REPORT_EVERY: Duration = Duration::from_secs(2);
/// A build can take hours, so a step that is lost now and then does not end the run.
const LOST_STEPS_MAX: u32 = 3;
/// So many steps at once fill a member's share of each block.
const STEPS_AT_ONCE_MAX: usize = 8;
/// A step waits as long as any write does. Fewer are sent while one takes this much longer than the quickest has.
const DELAY_MAX: Duration = Duration::from_millis(400);
const LOOK_EVERY: Duration = Duration::from_millis(100);

#[derive(clap::Args)]
#[command(after_help = "To list the jobs, run: SELECT * FROM troth_jobs;")]
pub struct Args {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Send the steps of all pending jobs, until none is left. It can be interrupted, and run again by any member
    Run {
        /// The key of a member, or of its staff
        #[arg(long, env = "TROTH_KEY", value_name = "FILE")]
        key: std::path::PathBuf,
        #[command(flatten)]
        connect: connect::Args,
    },
}

pub fn run(Args { action: Action::Run { key, connect } }: Args) -> Result<ExitCode> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    // A lagging server, or a liar, could otherwise show that no job is pending just after an ENACT.
    let limits = Limits { strict: true, ..Limits::default() };
    let (key, light_client) = (files::key(&key)?, connect.light_client(limits)?);
    runtime.block_on(finish_all(&light_client, &key))
}

/// The exit code is a failure if a job that was pending during the run has failed.
async fn finish_all(light_client: &LightClient, key: &SecretKey) -> Result<ExitCode> {
    let (mut awaited, mut exit_code) = (BTreeSet::new(), ExitCode::SUCCESS);
    let mut progress = None;
    let mut jobs = fetch(light_client, None).await?;
    let (mut steps, mut window) = (FuturesUnordered::new(), Window::default());
    loop {
        for job in &jobs {
            if job.status == JobStatus::Pending {
                awaited.insert(job.number);
            } else if awaited.remove(&job.number) {
                let explained = with_text_of_row(light_client, job).await;
                let ending = ending(explained.as_ref().unwrap_or(job));
                writeln!(io::stdout(), "{}", inert(&format!("{}: {ending}", title(job))))?;
                if job.status == JobStatus::Failed {
                    exit_code = ExitCode::FAILURE;
                }
            }
        }
        let Some(job) = jobs.iter().find(|job| job.status == JobStatus::Pending) else {
            // A step that came late could begin a job which its members meant to run at a quieter time.
            while steps.next().await.is_some() {}
            show::note("No job is pending.");
            return Ok(exit_code);
        };
        progress.take_if(|progress: &mut Progress| progress.job != job.number);
        progress.get_or_insert_with(|| Progress::begin(job, awaited.len())).report(job);
        let mut later = pin!(async {
            tokio::time::sleep(LOOK_EVERY).await;
            fetch(light_client, awaited.first().copied()).await
        });
        jobs = loop {
            steps.extend((steps.len()..window.steps).map(|_| step(light_client, key)));
            tokio::select! {
                jobs = &mut later => break jobs?,
                Some(took) = steps.next() => window.note(took?),
            }
        };
    }
}

/// How many steps may be under way.
struct Window {
    steps: usize,
    quickest: Duration,
}

impl Default for Window {
    fn default() -> Self {
        Self { steps: 1, quickest: Duration::MAX }
    }
}

impl Window {
    fn note(&mut self, took: Duration) {
        self.quickest = self.quickest.min(took);
        let steps = if took <= self.quickest + DELAY_MAX { self.steps + 1 } else { self.steps - 1 };
        self.steps = steps.clamp(1, STEPS_AT_ONCE_MAX);
    }
}

/// The pending jobs, and all from the number `first` on, oldest first.
async fn fetch(light_client: &LightClient, first: Option<i64>) -> Result<Vec<Job>> {
    if light_client.catalogue().find(jobs::NAME).is_none() {
        // The network may have been upgraded since, and this brings its catalogue.
        select(light_client, "SELECT count(*) FROM troth_keys", &[]).await?;
    }
    let sql = "SELECT _since, _until, * FROM troth_jobs WHERE status = 'pending' OR number >= $1 ORDER BY number";
    let rows = select(light_client, sql, &[Datum::Integer(first.unwrap_or(i64::MAX).into())]).await?;
    rows.iter().map(|row| Ok(Job::from_row(&Vec::from_iter(row.iter().map(cell)))?)).collect()
}

/// The failed `job`, with the text that its reason withholds read from the row itself. `None` if it withholds none, or the row
/// cannot be read.
async fn with_text_of_row(light_client: &LightClient, job: &Job) -> Option<Job> {
    let catalogue = light_client.catalogue();
    let (id, table) = job.table_in(&catalogue).ok()?;
    let rows = Some(Rows { order: Order(Vec::new()), limit: None });
    let query = Query { as_of: Moment::Now, scans: vec![Scan { rows, ..Scan::new(id, job.failed_row(table)?) }] };
    let (answer, mut job) = (light_client.ask(&query).await.ok()?, job.clone());
    job.failure.as_mut()?.restore_text_of_row(table, answer.value.pieces.first()?.rows.first()?);
    Some(job)
}

pub async fn select(light_client: &LightClient, sql: &str, parameters: &[Datum]) -> Result<Vec<Vec<Datum>>> {
    let command = troth_sql::parse(sql, parameters, &light_client.catalogue()).ok();
    let Command::Select(plan) = command.context("this network has no jobs; they need version 2 of the rules")? else {
        unreachable!("this module writes only queries")
    };
    Ok(light_client.select(plan).await?.rows)
}

fn cell(datum: &Datum) -> Cell<'_> {
    match datum {
        Datum::Integer(n) => Cell::Int(*n as i64),
        Datum::Text(text) => Cell::Bytes(text.as_bytes()),
        Datum::Bytes(bytes) => Cell::Bytes(bytes),
        _ => Cell::Null,
    }
}

/// A step names no rows, so it does no harm if one that seemed lost commits after all. It returns how long it took.
async fn step(light_client: &LightClient, key: &SecretKey) -> Result<Duration> {
    let (began, mut lost) = (Instant::now(), String::new());
    for _ in 0..LOST_STEPS_MAX {
        let transaction = light_client.sign(key, vec![Statement::Govern(Governance::AdvanceJob)]).await?;
        lost = match light_client.send(&transaction).await {
            Outcome::Included { receipt, .. } => match receipt.ending.reason() {
                None => return Ok(began.elapsed()),
                Some(reason) => bail!("a step was rejected: {reason}"),
            },
            Outcome::Expired(_) => "it expired".into(),
            Outcome::Unknown(error) => error.to_string(),
        };
    }
    bail!("a step did not commit: {lost}; the progress so far is kept")
}

fn title(job: &Job) -> String {
    format!("Job {}, {} {} on {}", job.number, <&str>::from(job.kind), job.name, job.table)
}

fn ending(job: &Job) -> String {
    match (job.status, &job.failure) {
        (JobStatus::Failed, Some(reason)) => format!("failed and removed, since {reason}"),
        (JobStatus::Failed, None) => "failed and removed, since the index that it needs could not be built".into(),
        (JobStatus::Cancelled, _) => "cancelled, since a proposal has dropped it".into(),
        _ if job.kind.fills_tries() => format!("built over {} rows", number(job.rows_done as u64)),
        _ => format!("holds for all {} rows", number(job.rows_done as u64)),
    }
}

struct Progress {
    job: i64,
    first_rows: i64,
    began: Instant,
    reported: Instant,
}

impl Progress {
    fn begin(job: &Job, pending: usize) -> Self {
        show::note(&format!("{}: running, with {} more after it", title(job), pending - 1));
        Self { job: job.number, first_rows: job.rows_done, began: Instant::now(), reported: Instant::now() }
    }

    fn report(&mut self, job: &Job) {
        if self.reported.elapsed() < REPORT_EVERY || job.rows_done == self.first_rows {
            return;
        }
        self.reported = Instant::now();
        let (done, total) = (job.rows_done as u64, job.rows_total.unwrap_or(0).max(job.rows_done) as u64);
        let per_s = (job.rows_done - self.first_rows) as f64 / self.began.elapsed().as_secs_f64();
        let minutes_left = ((total - done) as f64 / per_s / 60.0).ceil() as u64;
        show::note(&format!(
            "{}: {} of {} rows ({}%), {} a second, about {} min left",
            title(job),
            number(done),
            number(total),
            100 * done / total,
            number(per_s as u64),
            number(minutes_left)
        ));
    }
}

#[test]
fn more_steps_are_sent_at_once_only_while_they_do_not_wait() {
    let mut window = Window::default();
    let mut after = |waits_ms: &[u64]| {
        waits_ms.iter().for_each(|&ms| window.note(Duration::from_millis(ms)));
        window.steps
    };
    assert_eq!([after(&[900, 1200]), after(&[900; 20]), after(&[1400; 3]), after(&[5000; 20])], [3, 8, 5, 1]);
}
