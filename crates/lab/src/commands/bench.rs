//! `troth bench`.

mod plots;
mod stages;
mod summary;

use crate::{
    Layout, Sandbox, bench,
    bench::{Load, Progress, Run, Schedule, Setting, Stage, Stress, Visits, Way},
    liar::Role,
    openhand,
    openhand::{Keys, Rules, history},
};
use anyhow::{Context, Result};
use clap::value_parser;
use std::{
    fs::{self, File},
    io::{self, Write},
    path::{Path, PathBuf},
    process::ExitCode,
    time::Instant,
};
use troth_cli::{Interrupt, cluster, files, show, show::Format};
use troth_server::{Addresses, Extras};
use troth_testkit::workload::{Class, Ids, Ledger, Scale};

#[derive(clap::Args)]
#[command(after_help = "A local run keeps its data under TMPDIR, and removes it.\n\
    The exit code is 1 if an answer was wrong, a rule was broken or the run could not be made. Failed requests are only counted.")]
pub struct Args {
    /// Entries at the founding, raised to 4,000 if fewer: two for each fund. Openhand writes 8,300,000 a month
    #[arg(long, value_name = "N", default_value_t = 1_000_000, value_parser = value_parser!(u64).range(..=10_000_000_000))]
    rows: u64,
    /// How writers choose ids: sequential or random
    #[arg(long, default_value = "sequential")]
    ids: Ids,
    // This makes the state as large as a real one, which is about three times its entries. It is off so that runs compare
    // with the earlier ones. Turn it on to judge memory, disk or a start. See journal/2027-01-08-a-load-with-its-history.md.
    /// Also load the receipts, old versions and headers that writing those entries would have left
    #[arg(long, conflicts_with = "work")]
    history: bool,
    /// Servers to start on this machine
    #[arg(long, value_name = "N", default_value_t = 12, conflicts_with_all = ["found", "network"])]
    servers: usize,
    /// Mirrors to start beside them
    #[arg(long, value_name = "N", default_value_t = 0, conflicts_with_all = ["found", "network"])]
    mirrors: usize,
    // This makes a run pay what real servers do for TLS: 440 to 510 µs of CPU a visit. It is off so that runs compare
    // with the earlier ones. Turn it on, with --visits, to judge a real network's capacity. See
    // journal/2027-01-05-tls-in-the-server.md.
    /// Serve over TLS, with certificates from a private authority. With --network, the URLs there decide
    #[arg(long, conflicts_with = "network")]
    tls: bool,
    /// Openhand's peak is 50,000
    #[arg(long, value_name = "N", default_value_t = 2_000, value_parser = value_parser!(u64).range(..=Stage::RATE_MAX))]
    queries_per_s: u64,
    /// Each is one signed transaction. Openhand's peak is 5,000
    #[arg(long, value_name = "N", default_value_t = 200, value_parser = value_parser!(u64).range(..=Stage::RATE_MAX))]
    rows_per_s: u64,
    /// How long to measure
    #[arg(long, value_name = "N", default_value_t = 30, value_parser = value_parser!(u64).range(1..=Stage::SECONDS_MAX))]
    seconds: u64,
    /// A load that changes. Each stage is SECONDS:QUERIES/ROWS, or SECONDS:to:QUERIES/ROWS for a ramp from the one before.
    /// From idle to peak and then twice the peak: 10:0/0,10:to:50000/5000,60:50000/5000,60:100000/10000
    #[arg(long, value_name = "STAGE", value_delimiter = ',', conflicts_with_all = ["queries_per_s", "rows_per_s", "seconds", "hot_fund"])]
    stages: Vec<Stage>,
    /// How long to offer the first load beforehand [default: 5, or longer until visits are steady and --history has written a fiftieth of --rows]
    #[arg(long, value_name = "SECONDS", value_parser = value_parser!(u64).range(..=Stage::SECONDS_MAX))]
    warm_up: Option<u64>,
    /// Decides every row, write and query, and when each is due [default: a new one]
    #[arg(long, value_name = "N")]
    seed: Option<u64>,
    /// The queries and the rules. A baseline's never change, so that versions can be compared
    #[arg(long, value_enum, default_value_t = Work::Openhand)]
    work: Work,
    /// Only these, in their usual proportions: page, mine, free, total, row, whole
    #[arg(long, value_name = "CLASS", value_delimiter = ',', conflicts_with = "work")]
    classes: Vec<Class>,
    // This shows what caches save. It is a measurement, and has no gain. scripts/appeal turns it on. See
    // journal/2027-01-10-cached-proofs.md.
    /// Nine in ten queries ask for the page of one of the ten busiest funds
    #[arg(long, conflicts_with = "work")]
    appeal: bool,
    // This shows what a hostile member costs the others: their writes' p99 last rose 1.4 times. It is off because the
    // usual load is honest. Turn it on after a change to the members' shares or to the prices of work. See
    // journal/fair-shares.md.
    /// One charity sends this many forged, replayed, unlawful, costly and oversized transactions a second as well
    #[arg(long, value_name = "N", num_args = 0..=1, default_missing_value = "10000", conflicts_with = "machines", value_parser = value_parser!(u64).range(1..=Stage::RATE_MAX))]
    flood: Option<u64>,
    // This shows what conflicts cost: paying after a read is about a thousand times slower than stating a condition. It
    // is off because the usual load has no such fund. Turn it on after a change to conflicts or rules. See
    // journal/hot-fund.md.
    /// One fund takes 80% of the rows, and is asked for more than it holds. This says how its payments are made
    #[arg(long, value_enum, value_name = "WAY", conflicts_with_all = ["flood", "work", "machines"])]
    hot_fund: Option<Payments>,
    // This saves the load a third of its CPU. It is off so that runs compare with the earlier ones, and
    // because it would miss most false proofs. Turn it on to overload honest servers. See
    // journal/2027-01-08-a-lean-load.md.
    /// Spend less CPU on the load: check the proofs of only so many in a hundred queries, and vary think times.
    /// Every certificate, lineage, time reading and receipt is still checked, and clients retry and hedge as usual
    #[arg(long, value_name = "PERCENT", num_args = 0..=1, default_missing_value = "10", conflicts_with = "liars", value_parser = value_parser!(u64).range(1..=100))]
    lean: Option<u64>,
    #[arg(long, value_enum, default_value_t)]
    format: Format,
    /// Also write plots (SVG) and the figures of each second (CSV) here. Wait against load needs --stages
    #[arg(long, value_name = "DIR", conflicts_with = "found")]
    plots: Option<PathBuf>,
    /// Also save all that was measured, for --merge
    #[arg(long, value_name = "FILE", conflicts_with_all = ["flood", "hot_fund", "found"])]
    save: Option<PathBuf>,
    /// Run nothing, but report on what --save wrote: a file from each load machine
    #[arg(long, value_name = "FILE", num_args = 1.., conflicts_with_all = ["found", "network"])]
    merge: Vec<PathBuf>,
    #[command(flatten)]
    adversity: Adversity,
    #[command(flatten)]
    elsewhere: Elsewhere,
}

#[derive(clap::Args)]
#[command(next_help_heading = "Real phones and bad servers")]
struct Adversity {
    // This shows the waits of clients that really have a phone's limits, which the load's own do not. It is a
    // measurement, and has no gain. It is 0 because each is a process of its own. Set it to judge the targets for
    // phones. See journal/benchmark.md.
    /// Also run this many `troth sql` processes, each with a quarter of a core, 64 MiB, and a link of 50 ms and 10 Mbit/s
    #[arg(long, value_name = "N", default_value_t = 0, value_parser = value_parser!(u64).range(..=1_000))]
    phones: u64,
    /// This machine's round trip to the servers, which counts towards those 50 ms
    #[arg(long, value_name = "MS", default_value_t = 0, requires = "phones")]
    distance: u64,
    // This makes a fifth of the queries bring a new connection, as in a real crowd. It is off because it takes many
    // sockets, 2,349 at 1,000 queries a second, and so that runs compare with the earlier ones. Turn it on to judge
    // capacity or overload. See journal/2027-01-05-benchmark-donors-are-visitors.md.
    /// Donors come and go, as among millions. Each is a device that is new or has slept for days, opens its own connections,
    /// and asks three to seven queries in turn. Four in five can do only what a browser can
    #[arg(long)]
    visits: bool,
    /// With --visits: the mean time from an answer to that donor's next query
    #[arg(long, value_name = "MS", default_value_t = 2_000, requires = "visits", value_parser = value_parser!(u64).range(1..=600_000))]
    think: u64,
    /// With --visits: how long a donor keeps its connection after its last answer.
    /// The load holds about QUERIES_PER_S / 5 x (4 x think + linger) sockets, and cuts visits short if it has too few
    #[arg(long, value_name = "MS", default_value_t = 3_000, requires = "visits", value_parser = value_parser!(u64).range(..=600_000))]
    linger: u64,
    // This multiplies the handshakes whenever answers are late, so a fault tests more. It is off because real donors do not
    // behave so. Turn it on to test an overload. See journal/2027-01-10-real-visitors.md.
    /// With --visits: a harsher crowd of native clients, in which a query that finds all donors waiting brings another donor
    #[arg(long, requires = "visits")]
    impatient: bool,
    // This makes each visit cost every server a handshake. It is off because it takes a socket for each server. Turn it on to
    // judge a crowd of strangers. See journal/2027-01-09-four-surges.md.
    /// With --visits: each donor knows of no publisher, and so first asks every server for changes of validators
    #[arg(long, requires = "visits")]
    surveys: bool,
    // This shows what clients cost when every publisher has failed. It is a measurement, and has no gain. See
    // journal/2027-01-10-publishers.md.
    /// Stop the network's publisher before the load begins
    #[arg(long, requires = "visits", conflicts_with_all = ["found", "network", "impatient"])]
    publisher_down: bool,
    // This shows what hedges cost: in one run at the peak with three servers dead, no query failed without them. It is
    // off because real clients hedge, and without that the p99 on new connections was 1,843 ms. Turn it on only to
    // compare. See journal/2027-01-05-three-dead-servers-still-collapse-the-peak.md.
    /// The load's clients send no hedged requests, for comparison
    #[arg(long)]
    no_hedging: bool,
    // This and --dead show the waits while servers are faulty. They are measurements, and have no gain. They are off
    // because the usual run is of healthy servers. Give them to judge the targets with f bad servers. See
    // journal/2027-01-05-three-dead-servers-still-collapse-the-peak.md.
    #[arg(long = "liar", value_name = "SERVER=KIND", value_delimiter = ',', help = cluster::liar_help())]
    liars: Vec<Role>,
    /// Kill these servers
    #[arg(long, value_name = "SERVER", value_delimiter = ',', conflicts_with_all = ["found", "network"])]
    dead: Vec<usize>,
    /// When liars start to lie and the dead are killed, from the start of the warm-up
    #[arg(long, value_name = "SECONDS", default_value_t = 0)]
    bad_after: u64,
}

#[derive(clap::Args)]
#[command(next_help_heading = "Servers on other machines")]
struct Elsewhere {
    /// Run nothing, but found a network with these rows, as `troth cluster init` does
    #[arg(long, value_name = "DIR", requires_all = ["addresses", "seed"], conflicts_with = "network")]
    found: Option<PathBuf>,
    /// With --found: where phones reach a server. Give one for each
    #[arg(long = "server", value_name = "HOST[:PORT]", value_delimiter = ',', value_parser = cluster::addresses, requires = "found")]
    addresses: Vec<Addresses>,
    /// With --found: where phones reach a mirror. Give one for each
    #[arg(long = "mirror", value_name = "HOST[:PORT]", value_delimiter = ',', value_parser = cluster::addresses, requires = "found")]
    mirror_addresses: Vec<Addresses>,
    /// With --found: where servers reach a publisher. Give one for each
    #[arg(long = "publisher", value_name = "HOST[:PORT]", value_delimiter = ',', value_parser = cluster::publish::address, requires = "found")]
    publishers: Vec<String>,
    /// Run nothing, but build the state that --found built, in a server's folder that was copied without its `data`.
    /// Give the same --seed, --rows, --ids, --history and --work. Do this on all servers or none, since each forgets its votes
    #[arg(long, value_name = "DIR", requires_all = ["keys", "seed"], conflicts_with_all = ["found", "network", "merge", "save", "plots"])]
    genesis: Option<PathBuf>,
    /// Load a network made by --found, given the same --seed, --rows, --ids and --history. It must not have been written to
    #[arg(long, value_name = "FILE", requires_all = ["keys", "seed"])]
    network: Option<PathBuf>,
    /// With --network or --genesis: the folder of the charities' keys
    #[arg(long, value_name = "DIR")]
    keys: Option<PathBuf>,
    /// With --network: how many machines share the load. Give them the same options but for --machine, and --merge what they --save
    #[arg(long, value_name = "N", default_value_t = 1, requires_all = ["network", "start_at", "save"], value_parser = value_parser!(u64).range(1..=1_000))]
    machines: u64,
    /// Which of them this is, from 0. Each reports its own share
    #[arg(long, value_name = "N", default_value_t = 0, requires = "machines")]
    machine: u64,
    /// With --network: when the warm-up starts, in unix seconds. Leave a few seconds to get ready
    #[arg(long, value_name = "TIME", requires = "network", value_parser = value_parser!(u64).range(..=u64::from(u32::MAX)))]
    start_at: Option<u64>,
}

const WARM_UP_SECONDS: u64 = 5;
const PROGRESS_EVERY_SECONDS: usize = 5;

#[derive(Clone, Copy, clap::ValueEnum)]
enum Work {
    /// All six classes, and the rule that no fund pays out more than it received
    Openhand,
    /// Only row and whole, which need nothing but comparisons joined by AND. No such rule
    #[value(name = "baseline-1")]
    Baseline1,
    /// All six classes. No such rule
    #[value(name = "baseline-2")]
    Baseline2,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Payments {
    /// A plain INSERT, under the rule that no fund pays out more than it received
    Insert,
    /// An ASSERT that the fund holds enough, then the INSERT. No such rule
    Guard,
    /// A SELECT of what the fund holds, then the INSERT, tried again after each conflict. No such rule
    ReadThenWrite,
}

pub fn run(args: Args) -> Result<ExitCode> {
    let interrupt = Interrupt::watch()?;
    // Short enough to type again, and to survive a JSON reader that has only doubles.
    let seed = args.seed.unwrap_or_else(|| rand::random::<u32>().into());
    let has_versions = matches!(args.work, Work::Openhand);
    let ledger =
        Ledger::new(seed, Scale { ids: args.ids, has_versions, has_history: args.history, ..Scale::full(args.rows) });
    let load = args.load(ledger.scale())?;
    let rules = match (args.work, args.hot_fund) {
        (Work::Openhand, None) => Rules::Audited,
        (Work::Openhand, Some(payments)) => Rules::Hot { is_solvent: matches!(payments, Payments::Insert) },
        _ => Rules::Plain,
    };
    // Before the run, which a mistaken path must not waste.
    let cannot_write = |path: &Path| format!("cannot write {}", path.display());
    let create = |path: &PathBuf| File::create(path).with_context(|| cannot_write(path));
    anyhow::ensure!(args.save.iter().all(|path| !args.merge.contains(path)), "--save needs a file of its own");
    let save = args.save.as_ref().map(create).transpose()?;
    args.plots.iter().try_for_each(|dir| fs::create_dir_all(dir).with_context(|| cannot_write(dir)))?;
    let run = match args.elsewhere {
        _ if !args.merge.is_empty() => merge(&args.merge)?,
        Elsewhere { found: Some(dir), addresses, mirror_addresses, publishers, .. } => {
            let mirrors = Vec::from_iter(mirror_addresses.into_iter().map(|mirror| mirror.http));
            return found(
                &dir,
                &ledger,
                rules,
                addresses,
                &Extras { mirrors, tls: args.tls, publishers, ..Extras::default() },
                &interrupt,
            );
        }
        Elsewhere { genesis: Some(dir), keys: Some(keys), .. } => {
            openhand::rebuild_genesis(&dir, &ledger, &Keys::read(&keys)?, &interrupt)?;
            return Ok(ExitCode::SUCCESS);
        }
        Elsewhere { network: Some(network), keys: Some(keys), .. } => {
            let (network, keys) = (files::network(&network)?, Keys::read(&keys)?);
            announce(&load);
            bench::remote(&network, keys, ledger, &load, &interrupt, show_progress)?
        }
        Elsewhere { keys: Some(_), .. } => anyhow::bail!("--keys goes with --network or --genesis"),
        _ => {
            let has_publisher = load.setting.visits.is_some_and(|visits| !visits.impatient);
            let layout = Layout { servers: args.servers, mirrors: args.mirrors, tls: args.tls, has_publisher };
            local(ledger, rules, layout, args.adversity.publisher_down, &load, &interrupt)?
        }
    };
    // A run that cannot be saved is still reported.
    let saved = save.map(|file| run.save(file)).transpose().context("cannot save the run");
    let report = run.report();
    match args.format {
        Format::Json => writeln!(io::stdout(), "{}", serde_json::to_string(&report)?)?,
        Format::Csv => summary::print_classes(&report, Format::Csv)?,
        Format::Table => summary::print(&report)?,
    }
    saved?;
    args.plots.iter().try_for_each(|dir| plots::write(dir, &report).with_context(|| cannot_write(dir)))?;
    Ok(if report.is_sound() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

impl Args {
    fn load(&self, scale: Scale) -> Result<Load> {
        let is_plain = matches!(self.work, Work::Openhand) && self.flood.is_none() && self.hot_fund.is_none();
        anyhow::ensure!(
            is_plain || self.ids == Ids::Sequential,
            "a baseline, a flood and a hot fund need sequential ids"
        );
        let classes = match self.work {
            _ if !self.classes.is_empty() => self.classes.clone(),
            Work::Baseline1 => vec![Class::Row, Class::Whole],
            Work::Openhand | Work::Baseline2 => Class::ALL.into(),
        };
        let Self { queries_per_s, rows_per_s, seconds, .. } = *self;
        // The warm-up before a ramp is idle.
        let first_rows_per_s =
            self.stages.first().map_or(rows_per_s, |first| if first.is_ramp { 0 } else { first.rows_per_s });
        let warming_seconds = history::warming_writes(scale).checked_div(first_rows_per_s).unwrap_or(0);
        let Adversity { visits, think, linger, impatient, surveys, .. } = self.adversity;
        let visits = visits.then_some(Visits { think_ms: think, linger_ms: linger, impatient, surveys });
        let warming_seconds = warming_seconds.max(visits.map_or(0, |visits| visits.seconds_until_steady()));
        let warm_up = self.warm_up.unwrap_or(warming_seconds.clamp(WARM_UP_SECONDS, Stage::SECONDS_MAX));
        let schedule = match self.stages.is_empty() {
            true => Schedule::steady(warm_up, seconds, queries_per_s, rows_per_s),
            false => Schedule { warm_up_seconds: warm_up, stages: self.stages.clone() },
        };
        let stress = match self.hot_fund {
            Some(Payments::Insert) => Stress::HotFund(Way::Insert),
            Some(Payments::Guard) => Stress::HotFund(Way::Guard),
            Some(Payments::ReadThenWrite) => Stress::HotFund(Way::ReadThenWrite),
            None => self.flood.map_or(Stress::None, Stress::Flood),
        };
        let Adversity { phones, distance, no_hedging, ref liars, ref dead, bad_after, .. } = self.adversity;
        let (liars, dead, binary) = (liars.clone(), dead.clone(), troth_cli::lab::troth_binary()?);
        let Elsewhere { machine, machines, start_at, .. } = self.elsewhere;
        anyhow::ensure!(machine < machines, "--machine counts from 0, so it must be below --machines");
        let setting = Setting {
            liars,
            dead,
            bad_after_seconds: bad_after,
            phones,
            distance_ms: distance,
            visits,
            is_appeal: self.appeal,
            without_hedging: no_hedging,
            checked_percent: self.lean,
            machine,
            other_machines: machines - 1,
            start_at,
            stress,
            binary,
        };
        Ok(Load { classes, schedule, setting })
    }
}

fn local(
    ledger: Ledger,
    rules: Rules,
    layout: Layout,
    is_publisher_down: bool,
    load: &Load,
    interrupt: &Interrupt,
) -> Result<Run> {
    let Layout { servers, mirrors, .. } = layout;
    Role::check(&load.setting.liars, servers + mirrors)?;
    let (rows, started) = (show::count(ledger.scale().rows, "row"), Instant::now());
    show::note(&format!("Founding {} with {rows} from seed {}", show::count(servers as u64, "server"), ledger.seed()));
    let mut sandbox = Sandbox::with_layout(&load.setting.binary, &ledger, rules, layout, interrupt)?;
    if is_publisher_down {
        sandbox.stop_publisher();
    }
    show::note(&format!("Ready in {} after {}", sandbox.dir().display(), show::duration(started.elapsed())));
    announce(load);
    Ok(bench::local(&sandbox, ledger, load, interrupt, show_progress)?)
}

fn merge(paths: &[PathBuf]) -> Result<Run> {
    let read = |path: &PathBuf| {
        Run::read(files::open(path)?).with_context(|| format!("{} is not what --save writes", path.display()))
    };
    paths[1..].iter().try_fold(read(&paths[0])?, |run, path| {
        run.merge(read(path)?).with_context(|| format!("cannot merge {}", path.display()))
    })
}

fn announce(Load { schedule, .. }: &Load) {
    let load = match schedule.stages[..] {
        [Stage { queries_per_s: queries, rows_per_s: rows, is_ramp: false, .. }] => {
            format!("{} queries and {} rows a second", show::number(queries), show::number(rows))
        }
        _ => show::count(schedule.stages.len() as u64, "stage"),
    };
    let (warm_up, seconds) = (schedule.warm_up_seconds, schedule.seconds());
    show::note(&format!("Offering {load}: {warm_up} s of warm-up, then {seconds} s measured"));
}

fn show_progress(Progress { second, seconds, answered, written, failed, query_p99_ms, write_p99_ms }: Progress) {
    if second.is_multiple_of(PROGRESS_EVERY_SECONDS) {
        let [answered, written, failed] = [answered, written, failed].map(show::number);
        show::note(&format!(
            "{second:>5} of {seconds} s: {answered:>7} queries a second, p99 {query_p99_ms:>4.0} ms; \
             {written:>6} rows, p99 {write_p99_ms:>5.0} ms; {failed} failed"
        ));
    }
}

fn found(
    dir: &Path,
    ledger: &Ledger,
    rules: Rules,
    addresses: Vec<Addresses>,
    extras: &Extras,
    interrupt: &Interrupt,
) -> Result<ExitCode> {
    cluster::describe(dir, &openhand::found(dir, ledger, rules, addresses, extras, interrupt)?)?;
    let (dir, seed, rows) = (dir.display(), ledger.seed(), ledger.scale().rows);
    let ids = if ledger.scale().ids == Ids::Random { " --ids random" } else { "" };
    let history = if ledger.scale().has_history { " --history" } else { "" };
    show::note(&format!(
        "Then run `troth bench --network {dir}/network.json --keys {dir}/keys --seed {seed} --rows {rows}{ids}{history}`."
    ));
    Ok(ExitCode::SUCCESS)
}
