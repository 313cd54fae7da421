//! Measures how soon subscribers hear of writes, and checks each one's record. `docs/subscriptions.md` has the method.

use anyhow::{Context, Result, bail, ensure};
use clap::Parser;
use std::{path::PathBuf, time::Duration};
use tokio::{
    task::JoinSet,
    time::{Instant, sleep, sleep_until},
};
use troth_client::{LightClient, Limits, Outcome, Servers};
use troth_lab::openhand::{self, Keys};
use troth_model::{Datum, Ending, Height};
use troth_testkit::workload::{Ledger, Scale};

const FUNDS: u32 = 40;
const WRITES_PER_S: u32 = 20;
/// Subscribers begin this long before the first write, and go on for as long after the last.
const MARGIN: Duration = Duration::from_secs(8);

#[derive(Parser)]
struct Args {
    /// The folder of a `troth cluster up` with the default schema, and no rows yet
    dir: PathBuf,
    /// The file in it through which subscribers reach the servers
    #[arg(long, default_value = "network.json")]
    network: PathBuf,
    #[arg(long, default_value_t = 400)]
    subscribers: u32,
    #[arg(long, default_value_t = 30)]
    seconds: u32,
    /// Write nothing, and only follow the funds of a network that `troth bench` writes to
    #[arg(long)]
    follow: Option<Choice>,
}

/// How each subscriber chooses its fund.
#[derive(Clone, Copy, clap::ValueEnum)]
enum Choice {
    /// As the writes do, so the busiest funds have the most subscribers
    Popular,
    /// Each fund has as many subscribers
    Even,
}

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn main() -> Result<()> {
    tokio::runtime::Runtime::new()?.block_on(run(Args::parse()))
}

async fn run(Args { dir, network, subscribers, seconds, follow }: Args) -> Result<()> {
    let servers = Servers::new(&troth_cli::files::network(&dir.join(network))?)?;
    if let Some(choice) = follow {
        return only_follow(&servers, subscribers, choice, seconds).await;
    }
    let keys = Keys::read(&dir.join("keys"))?;
    let honest = Servers::new(&troth_cli::files::network(&dir.join("network.json"))?)?;
    let write = |charity: u32, sql: String| {
        let (writer, key) = (LightClient::new(&honest, Limits::default()), keys.of(charity.into()).clone());
        async move {
            match openhand::write(&writer, &key, &sql).await? {
                Outcome::Included { receipt, .. } if receipt.ending == Ending::Committed => Ok(Instant::now()),
                other => bail!("a write ended as {other:?}"),
            }
        }
    };
    let funds = (0..FUNDS).map(|fund| write(fund, format!("INSERT INTO funds VALUES ({fund}, {fund})")));
    futures_util::future::try_join_all(funds).await?;

    let start = Instant::now() + MARGIN;
    let end = start + Duration::from_secs(seconds.into()) + MARGIN;
    let mut records = JoinSet::new();
    for n in 0..subscribers {
        let subscriber = LightClient::new(&servers, Limits::default());
        records.spawn(async move {
            sleep(MARGIN * n / subscribers / 2).await;
            (n % FUNDS, subscribe(subscriber, n % FUNDS, end).await)
        });
    }
    let sent_at = |n: u32| start + Duration::from_secs(1) * n / WRITES_PER_S;
    let (count, mut writes) = (seconds * WRITES_PER_S, Vec::new());
    for (n, fund) in (0..count).map(|n| (n, n % FUNDS)) {
        sleep_until(sent_at(n)).await;
        let sql = format!("INSERT INTO entries VALUES ({}, {fund}, {fund}, 'donation', 5, now(), {n})", 100 * n + fund);
        writes.push(tokio::spawn(write(fund, sql)));
    }
    let confirmed_at = futures_util::future::try_join_all(writes).await?.into_iter().collect::<Result<Vec<_>>>()?;

    let (mut since_sent, mut since_confirmed) = (Vec::new(), Vec::new());
    for (fund, record) in records.join_all().await {
        let record = record?;
        ensure!(record.iter().map(|&(n, _)| n).eq((fund..count).step_by(FUNDS as usize)), "a record is wrong");
        since_sent.extend(record.iter().map(|&(n, heard_at)| heard_at - sent_at(n)));
        since_confirmed.extend(record.iter().map(|&(n, heard_at)| heard_at - confirmed_at[n as usize]));
    }
    println!("all {subscribers} records are right");
    println!("heard after the write was sent: {}", percentiles(since_sent)?);
    println!("heard after the write was confirmed: {}", percentiles(since_confirmed)?);
    Ok(())
}

fn percentiles(mut delays: Vec<Duration>) -> Result<String> {
    let last = delays.len().checked_sub(1).context("nothing was heard")?;
    delays.sort_unstable();
    let [median, p99, most] = [50, 99, 100].map(|percent| delays[last * percent / 100].as_millis());
    Ok(format!("median {median} ms, p99 {p99} ms, most {most} ms"))
}

/// Returns the number of each write to the fund that it heard of, and when it did.
async fn subscribe(subscriber: LightClient, fund: u32, end: Instant) -> Result<Vec<(u32, Instant)>> {
    let sql = format!("SELECT party FROM entries WHERE fund = {fund}");
    let (mut subscription, mut record) = (subscriber.watch(&sql, &[], Some(Height(0))).await?, Vec::new());
    while Instant::now() < end {
        subscriber.poll(&mut subscription).await?;
        for row in subscription.take().into_iter().flat_map(|change| change.added) {
            let [Datum::Integer(n)] = row[..] else { bail!("a row is not a number") };
            record.push((n.try_into().context("a row is of no write")?, Instant::now()));
        }
    }
    Ok(record)
}

/// Each subscriber has its own connection. They arrive within [`MARGIN`], and are then measured for so many `seconds`.
async fn only_follow(servers: &Servers, subscribers: u32, choice: Choice, seconds: u32) -> Result<()> {
    let (ledger, start) = (Ledger::new(rand::random(), Scale::full(0)), Instant::now() + MARGIN);
    let (funds, end) = (ledger.scale().funds, start + Duration::from_secs(seconds.into()));
    let mut followers = JoinSet::new();
    for n in 0..subscribers {
        let subscriber = LightClient::new(&servers.apart(1), Limits::default());
        let fund = match choice {
            Choice::Popular => ledger.entry(funds + u64::from(n)).fund,
            Choice::Even => (u64::from(n) % funds) as i64,
        };
        followers.spawn(async move {
            sleep(MARGIN * n / subscribers * 3 / 4).await;
            follow(subscriber, fund, start, end).await
        });
    }
    let heard = followers.join_all().await;
    let (rows, failures) =
        heard.iter().fold((0, 0), |(rows, failures), one| (rows + one.rows, failures + one.failures));
    let waits = Vec::from_iter(heard.into_iter().flat_map(|one| one.waits));
    let [polls, rows] = [waits.len() - subscribers as usize, rows].map(|count| count / seconds as usize);
    println!("{subscribers} subscribers made {polls} polls and heard of {rows} rows a second; {failures} polls failed");
    println!("from one proven answer to the next: {}", percentiles(waits)?);
    Ok(())
}

#[derive(Default)]
struct Heard {
    rows: usize,
    failures: usize,
    /// For each answer, since the one before. The last wait is cut off by the end of the run.
    waits: Vec<Duration>,
}

async fn follow(subscriber: LightClient, fund: i64, start: Instant, end: Instant) -> Heard {
    let sql = format!("SELECT * FROM entries WHERE fund = {fund}");
    let (mut heard, mut answered_at) = (Heard::default(), Instant::now());
    let listen = async {
        let mut subscription = loop {
            match subscriber.watch(&sql, &[], None).await {
                Ok(subscription) => break subscription,
                Err(_) => heard.failures += 1,
            }
            sleep(Duration::from_secs(1)).await;
        };
        loop {
            if subscriber.poll(&mut subscription).await.is_err() {
                heard.failures += 1;
                continue;
            }
            let added = std::iter::from_fn(|| subscription.take()).map(|change| change.added.len()).sum::<usize>();
            if Instant::now() >= start {
                heard.rows += added;
                heard.waits.push(answered_at.elapsed());
            }
            answered_at = Instant::now();
        }
    };
    _ = tokio::time::timeout_at(end, listen).await;
    heard.waits.push(answered_at.elapsed());
    heard
}
