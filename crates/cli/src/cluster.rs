//! `troth cluster`: founding a network, and running one on this machine.

mod clone;
mod export;
mod exposure;
pub mod load;
pub mod local;
mod parties;
pub mod publish;
mod quotas;

pub(crate) use parties::public_key;

use crate::{Interrupt, files, lab, proxy, show};
use anyhow::{Context, Result, anyhow, ensure};
use load::{Load, Options};
use local::{Cluster, PEER_PORT_OFFSET};
use std::{
    io::{self, Write},
    net::SocketAddr,
    path::{Path, PathBuf},
    process::ExitCode,
    thread,
    time::Duration,
};
use troth_database::StateBuilder;
use troth_describe::sites;
use troth_model::{Catalogue, Network, Notice, PublicKey, Rules, Site, WitnessList};
use troth_server::{Addresses, Extras, Plan};
use troth_sql::Schema;

const SERVERS: usize = 12;
const PORT: u16 = 7400;
/// A trial network has Openhand's members, and its tables unless `--schema` gives others.
const MEMBERS: u16 = 40;
const MEMBER_NAME: &str = "charity";
/// Troth 0.2.0 founded networks with these alone.
const DEFAULT_TABLES: &str = concat!(
    include_str!("../../../examples/openhand/schema.sql"),
    include_str!("../../../examples/openhand/safeguards.sql"),
    include_str!("../../../examples/openhand/closed-books.sql"),
);
const DEFAULT_NAMES: &str = include_str!("../../../examples/openhand/names.sql");
const DEFAULT_NAME_INDEXES: &str = include_str!("../../../examples/openhand/name-indexes.sql");
const DEFAULT_VIEWS: &str = include_str!("../../../examples/openhand/views.sql");
const DEFAULT_SCHEMA_OF_RULES_1: &str = include_str!("cluster/default_schema_of_rules_1.sql");
/// A test in `troth-lab` keeps this list true.
pub const LIAR_KINDS: &str =
    "omitting, altering, stale, another, faking, swallowing, refusing, silent, trickling, endless, slow";

/// Starts the liars of `--liar`. They run until the result is dropped, and its path is the network file that leads to them.
pub type StartLiars = fn(dir: &Path, network: &Network, roles: &[String]) -> Result<Box<dyn AsRef<Path>>>;

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Run a network on this machine until Ctrl-C. It is founded on first use, and resumed afterwards
    Up(Up),
    /// Found a network for separate machines: from the parties' public keys, or for a trial with keys made here
    Init(Init),
    /// Found a network with a new id and new keys from a backup's tables, their history included, as for staging
    Clone(clone::Args),
    /// Write the folder of your own server, to run with `troth serve`: after checking a founding from public keys, or with
    /// --running for a network that has begun
    Join(parties::Join),
    /// Check that a founding from public keys holds what was agreed on, and gives a member its own key and no other
    Check(parties::Check),
    /// Print a network.json that has today's validators, their addresses and the proofs that lead to them
    Export(export::Args),
    /// Check the validators every minute for all clients, keep a dated network.json, and vouch for them through the servers
    Publish(publish::Args),
}

#[derive(clap::Args)]
struct Up {
    /// Where the network keeps everything
    dir: PathBuf,
    /// For developing an application: one server, one member, no tables, and a proxy that runs CREATE, ALTER and DROP at once
    #[arg(long)]
    dev: bool,
    /// Where the proxy of --dev listens
    #[arg(long, value_name = "ADDRESS", default_value = "127.0.0.1:5433", value_parser = proxy::loopback, requires = "dev")]
    listen: SocketAddr,
    /// How many servers [default: 12]
    #[arg(long, value_name = "N")]
    servers: Option<usize>,
    /// How many mirrors, which network.json lists after the servers
    #[arg(long, value_name = "N")]
    mirrors: Option<usize>,
    /// The first of the 100 ports that it may use [default: 7400]
    #[arg(long, value_name = "FIRST")]
    port: Option<u16>,
    // TLS hides clients' queries from the path. Answers are verified either way. It is off because browsers do not
    // trust a private authority, and it adds 440 to 510 µs of CPU to a visit. Turn it on to try TLS, or for native
    // clients on a network that others can read. See journal/2027-01-05-tls-in-the-server.md.
    /// Serve over TLS, with certificates from a private authority that network.json names
    #[arg(long)]
    tls: bool,
    #[arg(long = "liar", value_name = "SERVER=KIND", value_delimiter = ',', help = liar_help() + ". Phones meet the liars by using DIR/liars.json in place of network.json")]
    liars: Vec<String>,
    #[command(flatten)]
    contents: Contents,
}

#[derive(clap::Args)]
struct Init {
    /// Where to write network.json. With --server, also the members' keys and a folder to copy to each server
    dir: PathBuf,
    #[arg(long, value_name = "FILE", help = parties::HELP, conflicts_with_all = ["servers", "tls", "publishers", "witnesses"])]
    parties: Option<PathBuf>,
    /// Where phones reach a server, on port 7400 unless given. Its peers reach it 50 ports above. Give one for each,
    /// with the name of the site whose loss would take it
    #[arg(long = "server", value_name = "HOST[:PORT][@SITE]", required_unless_present = "parties", value_delimiter = ',', value_parser = host)]
    servers: Vec<Host>,
    /// Where servers reach a publisher, on port 7449 unless given. Each gets a folder for `troth cluster publish`
    #[arg(long = "publisher", value_name = "HOST[:PORT]", value_delimiter = ',', value_parser = publish::address)]
    publishers: Vec<String>,
    /// The public key of a witness on whose word rebooted validators may go on without absent ones. May be repeated
    #[arg(long = "witness", value_name = "KEY", value_delimiter = ',', value_parser = public_key)]
    witnesses: Vec<PublicKey>,
    // TLS hides clients' queries from the path. Answers are verified either way. It is off because browsers do not
    // trust a private authority, and it adds 440 to 510 µs of CPU to a visit. Turn it on to try TLS, or for native
    // clients on a network that others can read. See journal/2027-01-05-tls-in-the-server.md.
    /// Serve over TLS, with certificates from a private authority that network.json names
    #[arg(long)]
    tls: bool,
    #[command(flatten)]
    contents: Contents,
}

/// A server's addresses, and its site.
type Host = (Addresses, Option<String>);

/// The state at height 0.
#[derive(clap::Args)]
struct Contents {
    /// CREATE statements, in place of Openhand's tables with their safeguards, closed books and names. May be repeated
    #[arg(long, value_name = "FILE")]
    schema: Vec<PathBuf>,
    /// A table's first rows: a CSV file or a workbook with a header, or - for stdin. May be repeated
    ///
    /// A column that the file lacks takes its default. An empty field is NULL; in a column that is NOT NULL it is the
    /// default, or else empty text. "" is empty text, or empty bytes.
    #[arg(long, value_name = "TABLE=CSV")]
    load: Vec<Load>,
    /// The mapping by which a table's files are read, as for `troth import`. May be repeated
    #[arg(long, value_name = "TABLE=FILE")]
    mapping: Vec<Load>,
    /// How long a change of the validators waits after it is enacted. A publisher needs at least 10
    /// [default: 20 in a local cluster, 300 in another that has a publisher, and otherwise 0]
    #[arg(long, value_name = "SECONDS")]
    notice: Option<u16>,
    #[command(flatten)]
    quotas: quotas::Quotas,
    #[command(flatten)]
    options: Options,
    #[command(flatten)]
    source: clone::Source,
}

pub fn liar_help() -> String {
    format!("Put a liar in front of a server, as in 3=silent. The kinds are {LIAR_KINDS}")
}

/// Only `troth-lab` can give `start_liars`.
pub fn run(args: Args, start_liars: Option<StartLiars>) -> Result<ExitCode> {
    if start_liars.is_none() && matches!(&args.command, Command::Up(up) if !up.liars.is_empty()) {
        return lab::launch();
    }
    let interrupt = Interrupt::watch()?;
    match args.command {
        Command::Up(args) => up(&args, start_liars, &interrupt),
        Command::Init(args) => init(args, &interrupt),
        Command::Clone(args) => clone::run(args, &interrupt),
        Command::Join(args) => parties::join(args, &interrupt),
        Command::Check(args) => parties::check(args, &interrupt),
        Command::Export(args) => export::run(&args),
        Command::Publish(args) => publish::run(&args, &interrupt),
    }?;
    Ok(ExitCode::SUCCESS)
}

fn up(
    Up { dir, dev, listen, servers, mirrors, port, tls, liars, contents }: &Up,
    start_liars: Option<StartLiars>,
    interrupt: &Interrupt,
) -> Result<()> {
    let network_file = dir.join("network.json");
    if !network_file.exists() {
        let (voters, mirrors) = local::loopback_with_mirrors(
            port.unwrap_or(PORT),
            servers.unwrap_or(if *dev { 1 } else { SERVERS }),
            mirrors.unwrap_or(0),
        )?;
        let notice = contents.notice.unwrap_or(if *dev { 0 } else { publish::LOCAL_NOTICE_SECONDS });
        let mut publishers = publish::loopback(port.unwrap_or(PORT), voters.len() + mirrors.len() + liars.len());
        publishers.retain(|_| notice > 0);
        let extras = Extras { mirrors, tls: *tls, publishers, ..Extras::default() };
        found(dir, voters, &extras, contents, notice, *dev, interrupt)?;
    } else if servers.or(*mirrors).is_some()
        || port.is_some()
        || *tls
        || contents.notice.is_some()
        || !contents.schema.is_empty()
        || !contents.load.is_empty()
        || contents.quotas.are_given()
    {
        show::note(&format!("Resuming {} as it was founded: the options only shape a new network.", dir.display()));
    }

    let binary = if start_liars.is_some() { lab::troth_binary()? } else { std::env::current_exe()? };
    let mut cluster = Cluster::start(&binary, dir)?;
    let (listed, voters) = (cluster.network().servers.len(), cluster.network().founding.committee.0.len());
    let mut servers = show::count((voters + cluster.newcomer_count()) as u64, "server");
    if listed > voters {
        servers += &format!(" and {}", show::count((listed - voters) as u64, "mirror"));
    }
    show::note(&format!("Starting {servers}, with logs in {}/server-N/log. Ctrl-C stops them.", dir.display()));
    let liars =
        start_liars.filter(|_| !liars.is_empty()).map(|start| start(dir, cluster.network(), liars)).transpose()?;
    let network_file = liars.as_deref().map_or(&*network_file, AsRef::as_ref);
    cluster.wait_until_ready(interrupt)?;
    let _publisher = publish::Running::local(dir).inspect_err(|error| {
        show::complain("warning", &format!("there is no publisher, so new clients ask every server: {error:#}"))
    });
    if *dev {
        let address =
            proxy::start(network_file, &dir.join("proxy"), &dir.join(format!("keys/{MEMBER_NAME}-0.key")), *listen)?;
        servers += &format!(" and a proxy at postgresql://{address}/troth");
    }
    writeln!(io::stdout(), "ready: {servers}; try `troth sql --network {}`", network_file.display())?;

    while !interrupt.happened() {
        match cluster.next_stopped() {
            Some(stopped) if !interrupt.happened() => {
                show::note(&stopped.to_string());
                show::note(&format!(
                    "Start it again with `troth {}`.",
                    cluster.arguments(stopped.server).join(" ".as_ref()).display()
                ));
            }
            _ => thread::sleep(Duration::from_millis(20)),
        }
    }
    Ok(())
}

fn init(
    Init { dir, parties, servers, publishers, witnesses, tls, contents }: Init,
    interrupt: &Interrupt,
) -> Result<()> {
    if let Some(file) = parties {
        return parties::found(&dir, &file, &contents, interrupt);
    }
    let notice = contents.notice_with(publishers.len());
    let witnesses = WitnessList::widest(witnesses, servers.len());
    let (servers, sites) = servers.into_iter().unzip();
    let extras = Extras { mirrors: Vec::new(), tls, publishers, sites, witnesses };
    let network = found(&dir, servers, &extras, &contents, notice, false, interrupt)?;
    warn_of_sites(&extras.sites);
    state_bound(&extras.witnesses, extras.sites.len());
    describe(&dir, &network)
}

/// Says what a genesis with so many `validators` gains by its witnesses, and what it gives up.
fn state_bound(witnesses: &WitnessList, validators: usize) {
    if let Some(needed) = witnesses.whole_disks_needed(validators) {
        show::note(&format!(
            "After a power cut, {needed} validators go on without the rest once over half of the listed witnesses agree. If \
             those fail too, the chain bears {} rolled-back disks and lying validators together, in place of {}.",
            witnesses.tolerated,
            validators - (validators - 1) / 3 - 1
        ));
    }
}

fn warn_of_sites<'a>(sites: impl IntoIterator<Item = &'a Option<String>>) {
    if let Some(warning) = sites::warning(sites.into_iter().map(Option::as_deref)) {
        show::note(&format!("Warning: {warning}"));
    }
}

/// Says what to do with a network that was founded for separate machines.
pub fn describe(dir: &Path, network: &Network) -> Result<()> {
    let mut out = io::stdout();
    writeln!(out, "founded network {}", network.id)?;
    for (n, server) in network.servers.iter().enumerate() {
        writeln!(out, "{} serves {}", local::folder(dir, network, n).display(), server.url)?;
    }
    show::note(
        "You hold every secret key, so this is for a trial. Found a real network with `cluster init --parties`.",
    );
    show::note("Move each folder to its machine, and run `troth serve` on it there. Give phones network.json.");
    if network.servers.len() > network.founding.committee.0.len() {
        show::note("For a mirror, run `troth mirror FOLDER --network FOLDER/network.json --listen 0.0.0.0:PORT`.");
    }
    if !network.publishers.is_empty() {
        show::note(
            "For a publisher, run `troth cluster publish FOLDER/network.json --key FOLDER/key --listen 0.0.0.0:PORT`.",
        );
    }
    Ok(())
}

fn found(
    dir: &Path,
    servers: Vec<Addresses>,
    extras: &Extras,
    contents: &Contents,
    notice: u16,
    is_dev: bool,
    interrupt: &Interrupt,
) -> Result<Network> {
    let catalogue = match is_dev && contents.schema.is_empty() {
        true => Schema::new().finish().with_quotas_and_governance(),
        false => contents.catalogue(Rules::NEWEST)?,
    };
    let catalogue = with_notice(catalogue, notice)?;
    let members = contents.source.members()?.unwrap_or(if is_dev { 1 } else { MEMBERS });
    let member_name = MEMBER_NAME.into();
    let plan = Plan { catalogue: catalogue.clone(), members, member_name, servers };
    troth_server::found_with(dir, plan, extras, contents.first_rows(&catalogue, members.into(), interrupt)?)
}

/// Returns the first catalogue of a network that gives so many `seconds` of notice.
fn with_notice(catalogue: Catalogue, seconds: u16) -> Result<Catalogue> {
    match Notice::table_in(&catalogue) {
        _ if seconds == 0 || !catalogue.rules().gives_notice => Ok(catalogue),
        // A clone has the table already if its original did, and `clone::catalogue` has chosen its period.
        Some((_, Notice { seconds: 0, .. })) => clone::with_first_period(&catalogue, seconds),
        Some(_) => Ok(catalogue),
        None => Notice::add_table(&catalogue, seconds)
            .context("with the table of notices, the schema is too large; declare less"),
    }
}

impl Contents {
    /// The notice of a network for separate machines that has so many `publishers`.
    fn notice_with(&self, publishers: usize) -> u16 {
        self.notice.unwrap_or(if publishers > 0 { publish::NOTICE_SECONDS } else { 0 })
    }

    /// The catalogue that `network` should have been founded with, by this release or an earlier one.
    fn catalogue_expected_of(&self, network: &Network, rules: &'static Rules) -> Result<Catalogue> {
        if let Some(original) = self.source.original()?.filter(|_| self.notice.is_none())
            && let Some((_, first)) = Notice::table_in(original.catalogue())
            && original.catalogue().hash() == network.founding.catalogue
        {
            // Troth 0.3.0 gave a clone its original's first period, whatever had been set since.
            show::note(&format!("This clone gives {} seconds of notice, as its original did at first.", first.seconds));
            return Ok(original.catalogue().clone());
        }
        if self.schema.is_empty() && rules == Rules::V2 {
            let earlier = default_catalogue_without_names()?;
            if earlier.hash() == network.founding.catalogue {
                show::note("This network has the default schema of Troth 0.2.0, which lacks the tables of names.sql.");
                return Ok(earlier);
            }
        }
        self.catalogue(rules)
    }

    /// Also warns of what the schema leaves open.
    fn catalogue(&self, rules: &'static Rules) -> Result<Catalogue> {
        if let Some(original) = self.source.original()? {
            return clone::catalogue(original, self.notice);
        }
        let catalogue = catalogue(rules, &self.schema)?;
        let warnings = exposure::warnings(&catalogue);
        warnings.iter().for_each(|warning| show::note(&format!("Warning: {warning}")));
        if !warnings.is_empty() {
            show::note(
                "examples/openhand/safeguards.sql shows these cures. Adding one later takes a proposal, and a column can only become wider.",
            );
        }
        let catalogue = catalogue.with_quotas_and_governance();
        ensure!(
            catalogue.bytes().len() <= Catalogue::BYTES_MAX,
            "with the table of quotas and the network's other tables, the schema is too large to send to a phone; declare less"
        );
        Ok(catalogue)
    }

    /// Opens the files, and returns what loads them.
    fn first_rows<'a>(
        &'a self,
        catalogue: &'a Catalogue,
        members: usize,
        interrupt: &'a Interrupt,
    ) -> Result<impl FnOnce(&mut StateBuilder) -> Result<()>> {
        show::note(&self.quotas.describe(members, catalogue)?);
        let (default, capacity) = self.quotas.settle(members, catalogue)?;
        let sources = load::open(&self.load, &self.mapping, &self.options, catalogue)?;
        Ok(move |genesis: &mut StateBuilder| {
            let quota_of = |member| self.quotas.of(member, default);
            match capacity {
                Some(capacity) => genesis.add_quotas_within(capacity, quota_of),
                None => genesis.add_quotas(quota_of),
            }?;
            self.source.copy_into(genesis, interrupt)?;
            let progress = load::progress_bar(&sources);
            load::pour_all(sources, genesis, &progress, interrupt)?;
            load::follow(genesis, &progress);
            Ok(())
        })
    }
}

pub fn catalogue(rules: &'static Rules, schema_files: &[PathBuf]) -> Result<Catalogue> {
    let mut schema = Schema::with_rules(rules);
    if schema_files.is_empty() {
        let parts: &[&str] = if rules == Rules::V1 {
            &[DEFAULT_SCHEMA_OF_RULES_1]
        } else if rules == Rules::V2 {
            &[DEFAULT_TABLES, DEFAULT_NAMES]
        } else if !rules.has_materialized_views {
            &[DEFAULT_TABLES, DEFAULT_NAMES, DEFAULT_NAME_INDEXES]
        } else {
            &[DEFAULT_TABLES, DEFAULT_NAMES, DEFAULT_NAME_INDEXES, DEFAULT_VIEWS]
        };
        schema.read(&parts.concat())?;
    }
    for path in schema_files {
        schema.read(&files::text(path)?).with_context(|| path.display().to_string())?;
    }
    Ok(schema.finish())
}

fn default_catalogue_without_names() -> Result<Catalogue> {
    let mut schema = Schema::with_rules(Rules::V2);
    schema.read(DEFAULT_TABLES)?;
    Ok(schema.finish().with_quotas_and_governance())
}

fn host(text: &str) -> Result<Host> {
    let (address, site) = text.split_once('@').map_or((text, None), |(address, site)| (address, Some(site)));
    site.map(Site::check_name).transpose()?;
    Ok((addresses(address)?, site.map(String::from)))
}

pub fn addresses(text: &str) -> Result<Addresses> {
    let (host, port) = match text.rsplit_once(':') {
        Some((host, port)) if !text.ends_with(']') => (host, port.parse().ok()),
        _ => (text, Some(PORT)),
    };
    let ports = port.filter(|&port| port > 0).and_then(|port: u16| Some((port, port.checked_add(PEER_PORT_OFFSET)?)));
    let (http, peer) = ports.ok_or_else(|| anyhow!("write HOST or HOST:PORT, with a port from 1 to 65485"))?;
    ensure!(!host.is_empty() && !host.contains('/'), "write HOST or HOST:PORT, without http://");
    Ok(Addresses { http: format!("{host}:{http}"), peer: format!("{host}:{peer}") })
}

/// The hash is that of the catalogue which Troth 0.1.0 gave a network without `--schema`.
#[test]
fn the_default_schema_of_rules_1_is_the_released_one() {
    let catalogue = catalogue(Rules::V1, &[]).unwrap().with_quotas_and_governance();
    assert_eq!(catalogue.hash().to_string(), "7064ee631a75a54d3fb19a845ff9022a9625494604112fad7045ebd401c1c0b1");
}

/// The hash is that of the catalogue which Troth 0.2.0 gave a network without `--schema`.
#[test]
fn the_default_schema_without_names_is_the_released_one() {
    let hash = default_catalogue_without_names().unwrap().hash();
    assert_eq!(hash.to_string(), "8989fc6ab5e51ed484228e5abcf08c85a7928792c54067093a53666a4bc43598");
}
