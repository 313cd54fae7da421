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
    /// Write nothing, and only follow so many funds of a network that `troth bench` writes to
    #[arg(long, value_name = "FUNDS")]
    follow: Option<u32>,
}

fn main() -> Result<()> {
    tokio::runtime::Runtime::new()?.block_on(run(Args::parse()))
}

async fn run(Args { dir, network, subscribers, seconds, follow }: Args) -> Result<()> {
    let servers = Servers::new(&troth_cli::files::network(&dir.join(network))?)?;
    if let Some(funds) = follow {
        return only_follow(&servers, subscribers, funds, Instant::now() + Duration::from_secs(seconds.into())).await;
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
    for (event, mut delays) in [("sent", since_sent), ("confirmed", since_confirmed)] {
        delays.sort_unstable();
        let [median, p99, most] = [50, 99, 100].map(|percent| delays[(delays.len() - 1) * percent / 100].as_millis());
        println!("heard after the write was {event}: median {median} ms, p99 {p99} ms, most {most} ms");
    }
    Ok(())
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

async fn only_follow(servers: &Servers, subscribers: u32, funds: u32, end: Instant) -> Result<()> {
    let mut counts = JoinSet::new();
    for n in 0..subscribers {
        let subscriber = LightClient::new(servers, Limits::default());
        counts.spawn(async move {
            sleep(MARGIN * n / subscribers / 2).await;
            let sql = format!("SELECT * FROM entries WHERE fund = {}", n % funds);
            let (mut subscription, mut rows) = (subscriber.watch(&sql, &[], None).await?, 0);
            // The benchmark stops its servers soon after the end, so no poll may outlast that.
            while let Ok(polled) = tokio::time::timeout_at(end, subscriber.poll(&mut subscription)).await {
                polled?;
                rows += subscription.take().map_or(0, |change| change.added.len());
            }
            anyhow::Ok(rows)
        });
    }
    println!("{subscribers} subscribers heard of {} rows", counts.join_all().await.into_iter().sum::<Result<usize>>()?);
    Ok(())
}
