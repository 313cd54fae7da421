//! `troth bench`.

mod summary;

use crate::{
    cluster, files,
    show::{self, Format},
};
use anyhow::Result;
use clap::value_parser;
use std::{
    io::{self, Write},
    path::{Path, PathBuf},
    process::ExitCode,
    time::Instant,
};
use troth_lab::{
    Interrupt, Sandbox,
    bench::{self, Load, Report, Setting, Stress, Way},
    liar::Role,
    openhand::{self, Keys, Rules},
    workload::{Class, Ledger, Scale},
};
use troth_server::Addresses;

#[derive(clap::Args)]
#[command(after_help = "A local run keeps its data under TMPDIR, and removes it.\n\
    The exit code is 1 if an answer was wrong, a rule was broken or the run could not be made. Failed requests are only counted.")]
pub struct Args {
    /// Entries at the founding, raised to 4,000 if fewer: two for each fund. Openhand writes 8,300,000 a month
    #[arg(long, value_name = "N", default_value_t = 1_000_000, value_parser = value_parser!(u64).range(..=10_000_000_000))]
    rows: u64,
    /// Servers to start on this machine
    #[arg(long, value_name = "N", default_value_t = 12, conflicts_with_all = ["found", "network"])]
    servers: usize,
    /// Mirrors to start beside them
    #[arg(long, value_name = "N", default_value_t = 0, conflicts_with_all = ["found", "network"])]
    mirrors: usize,
    /// Openhand's peak is 50,000
    #[arg(long, value_name = "N", default_value_t = 2_000, value_parser = value_parser!(u64).range(..=RATE_MAX))]
    queries_per_s: u64,
    /// Each is one signed transaction. Openhand's peak is 5,000
    #[arg(long, value_name = "N", default_value_t = 200, value_parser = value_parser!(u64).range(..=RATE_MAX))]
    rows_per_s: u64,
    /// How long to measure
    #[arg(long, value_name = "N", default_value_t = 30, value_parser = value_parser!(u64).range(1..=SECONDS_MAX))]
    seconds: u64,
    /// How long to offer the same load beforehand
    #[arg(long, value_name = "SECONDS", default_value_t = 5, value_parser = value_parser!(u64).range(..=SECONDS_MAX))]
    warm_up: u64,
    /// Decides every row, write and query, and when each is due [default: a new one]
    #[arg(long, value_name = "N")]
    seed: Option<u64>,
    /// The queries and the rules. A baseline's never change, so that versions can be compared
    #[arg(long, value_enum, default_value_t = Work::Openhand)]
    work: Work,
    /// Only these, in their usual proportions: page, mine, free, total, row, whole
    #[arg(long, value_name = "CLASS", value_delimiter = ',', conflicts_with = "work")]
    classes: Vec<Class>,
    /// One charity sends this many forged, replayed, unlawful, costly and oversized transactions a second as well
    #[arg(long, value_name = "N", num_args = 0..=1, default_missing_value = "10000", conflicts_with = "machines", value_parser = value_parser!(u64).range(1..=RATE_MAX))]
    flood: Option<u64>,
    /// One fund takes 80% of the rows, and is asked for more than it holds. This says how its payments are made
    #[arg(long, value_enum, value_name = "WAY", conflicts_with_all = ["flood", "work", "machines"])]
    hot_fund: Option<Payments>,
    #[arg(long, value_enum, default_value_t)]
    format: Format,
    #[command(flatten)]
    adversity: Adversity,
    #[command(flatten)]
    elsewhere: Elsewhere,
}

#[derive(clap::Args)]
#[command(next_help_heading = "Slow phones and bad servers")]
struct Adversity {
    /// Also run this many `troth sql` processes, each with a quarter of a core, 64 MiB, and a link of 50 ms and 10 Mbit/s
    #[arg(long, value_name = "N", default_value_t = 0, value_parser = value_parser!(u64).range(..=1_000))]
    phones: u64,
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
    /// Load a network made by --found, given the same --seed and --rows. It must not have been written to
    #[arg(long, value_name = "FILE", requires_all = ["keys", "seed"])]
    network: Option<PathBuf>,
    /// With --network: the folder of the charities' keys
    #[arg(long, value_name = "DIR", requires = "network")]
    keys: Option<PathBuf>,
    /// With --network: how many machines share the load. Start them together, with the same options but for --machine
    #[arg(long, value_name = "N", default_value_t = 1, requires = "network", value_parser = value_parser!(u64).range(1..=1_000))]
    machines: u64,
    /// Which of them this is, from 0. Each reports its own share
    #[arg(long, value_name = "N", default_value_t = 0, requires = "machines")]
    machine: u64,
}

const RATE_MAX: u64 = 10_000_000;
const SECONDS_MAX: u64 = 7 * 86_400;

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
    let (ledger, load) = (Ledger::new(seed, Scale::full(args.rows)), args.load()?);
    let rules = match (args.work, args.hot_fund) {
        (Work::Openhand, None | Some(Payments::Insert)) => Rules::Solvent,
        _ => Rules::Plain,
    };
    let report = match args.elsewhere {
        Elsewhere { found: Some(dir), addresses, mirror_addresses, .. } => {
            return found(&dir, &ledger, rules, addresses, mirror_addresses, &interrupt);
        }
        Elsewhere { network: Some(network), keys: Some(keys), .. } => {
            let (network, keys) = (files::network(&network)?, Keys::read(&keys)?);
            announce(&load);
            bench::remote(&network, keys, ledger, &load, &interrupt)?
        }
        _ => local(ledger, rules, args.servers, args.mirrors, &load, &interrupt)?,
    };
    match args.format {
        Format::Json => writeln!(io::stdout(), "{}", serde_json::to_string(&report)?)?,
        Format::Csv => summary::print_classes(&report, Format::Csv)?,
        Format::Table => summary::print(&report)?,
    }
    Ok(if report.is_sound() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

impl Args {
    fn load(&self) -> Result<Load> {
        let classes = match self.work {
            _ if !self.classes.is_empty() => self.classes.clone(),
            Work::Baseline1 => vec![Class::Row, Class::Whole],
            Work::Openhand | Work::Baseline2 => Class::ALL.into(),
        };
        let Self { queries_per_s, rows_per_s, warm_up, seconds, .. } = *self;
        let stress = match self.hot_fund {
            Some(Payments::Insert) => Stress::HotFund(Way::Insert),
            Some(Payments::Guard) => Stress::HotFund(Way::Guard),
            Some(Payments::ReadThenWrite) => Stress::HotFund(Way::ReadThenWrite),
            None => self.flood.map_or(Stress::None, Stress::Flood),
        };
        let Adversity { phones, ref liars, ref dead, bad_after } = self.adversity;
        let (liars, dead, binary) = (liars.clone(), dead.clone(), std::env::current_exe()?);
        let Elsewhere { machine, machines, .. } = self.elsewhere;
        anyhow::ensure!(machine < machines, "--machine counts from 0, so it must be below --machines");
        let setting = Setting {
            liars,
            dead,
            bad_after_seconds: bad_after,
            phones,
            machine,
            other_machines: machines - 1,
            stress,
            binary,
        };
        Ok(Load { classes, queries_per_s, rows_per_s, warm_up_seconds: warm_up, seconds, setting })
    }
}

fn local(
    ledger: Ledger,
    rules: Rules,
    servers: usize,
    mirrors: usize,
    load: &Load,
    interrupt: &Interrupt,
) -> Result<Report> {
    Role::check(&load.setting.liars, servers + mirrors)?;
    let (rows, started) = (show::count(ledger.scale().rows, "row"), Instant::now());
    show::note(&format!("Founding {} with {rows} from seed {}", show::count(servers as u64, "server"), ledger.seed()));
    let sandbox = Sandbox::with_mirrors(&load.setting.binary, &ledger, rules, servers, mirrors, interrupt)?;
    show::note(&format!("Ready in {} after {}", sandbox.dir().display(), show::duration(started.elapsed())));
    announce(load);
    Ok(bench::local(&sandbox, ledger, load, interrupt)?)
}

fn announce(Load { queries_per_s, rows_per_s, warm_up_seconds, seconds, .. }: &Load) {
    let (queries, rows) = (show::number(*queries_per_s), show::number(*rows_per_s));
    show::note(&format!(
        "Offering {queries} queries and {rows} rows a second: {warm_up_seconds} s of warm-up, then {seconds} s measured"
    ));
}

fn found(
    dir: &Path,
    ledger: &Ledger,
    rules: Rules,
    addresses: Vec<Addresses>,
    mirrors: Vec<Addresses>,
    interrupt: &Interrupt,
) -> Result<ExitCode> {
    openhand::found(dir, ledger, rules, addresses, interrupt)?;
    let mirrors = Vec::from_iter(mirrors.into_iter().map(|mirror| mirror.http));
    cluster::describe(dir, &troth_server::add_mirrors(dir, &mirrors)?)?;
    let (dir, seed, rows) = (dir.display(), ledger.seed(), ledger.scale().rows);
    show::note(&format!(
        "Then run `troth bench --network {dir}/network.json --keys {dir}/keys --seed {seed} --rows {rows}`."
    ));
    Ok(ExitCode::SUCCESS)
}
