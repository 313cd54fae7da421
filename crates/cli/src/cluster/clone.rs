//! `troth cluster clone`, and the options by which the parties of a clone check its genesis.

use super::{Contents, Host, Init, PORT, SERVERS, found, host, init, local, parties, quotas::Quotas};
use crate::{Interrupt, files, show};
use anyhow::{Result, ensure};
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use std::{
    cell::OnceCell,
    io::{self, Write},
    path::PathBuf,
};
use troth_database::StateBuilder;
use troth_model::{Catalogue, Notice, Value};
use troth_server::{Extras, backup::Original};

/// A trial's members are numbered from 0, and each gets a key file. One with a higher number needs `ADD MEMBER`.
const TRIAL_MEMBERS_MAX: u16 = 4096;

#[derive(clap::Args)]
#[group(id = "clone")]
pub struct Args {
    /// The backup's folder
    backup: PathBuf,
    /// Where to write the new network
    dir: PathBuf,
    /// The network.json of the network that the backup is of
    #[arg(long, env = "TROTH_NETWORK", value_name = "FILE")]
    network: PathBuf,
    /// How many servers, for `troth cluster up DIR` on this machine [default: 12]
    #[arg(long, value_name = "N", conflicts_with_all = ["hosts", "parties"])]
    servers: Option<usize>,
    /// The first of the 100 ports that those may use [default: 7400]
    #[arg(long, value_name = "FIRST", conflicts_with_all = ["hosts", "parties"])]
    port: Option<u16>,
    /// Where clients reach a server on another machine, as for `cluster init`. Give one for each
    #[arg(long = "server", value_name = "HOST[:PORT][@SITE]", value_delimiter = ',', value_parser = host)]
    hosts: Vec<Host>,
    #[arg(long, value_name = "FILE", help = parties::HELP, conflicts_with = "hosts")]
    parties: Option<PathBuf>,
    #[command(flatten)]
    quotas: Quotas,
}

/// The backup that a network's first state is a clone of, if it is one.
#[derive(clap::Args)]
pub struct Source {
    /// The backup that the network is a clone of, in place of --schema and --load
    #[arg(long, value_name = "BACKUP", requires = "clone_network", conflicts_with_all = ["schema", "load"])]
    clone_of: Option<PathBuf>,
    /// The network.json of the network that this backup is of
    #[arg(long, value_name = "FILE", requires = "clone_of")]
    clone_network: Option<PathBuf>,
    #[arg(skip)]
    opened: OnceCell<Box<Original>>,
}

pub fn run(
    Args { backup, dir, network, servers, port, hosts, parties, quotas }: Args,
    interrupt: &Interrupt,
) -> Result<()> {
    let source = Source { clone_of: Some(backup), clone_network: Some(network), opened: OnceCell::new() };
    let contents = Contents {
        schema: Vec::new(),
        load: Vec::new(),
        mapping: Vec::new(),
        notice: None,
        quotas,
        options: Default::default(),
        source,
    };
    if parties.is_some() || !hosts.is_empty() {
        return init(
            Init { dir, parties, servers: hosts, publishers: Vec::new(), witnesses: Vec::new(), tls: false, contents },
            interrupt,
        );
    }
    let (servers, _) = local::loopback_with_mirrors(port.unwrap_or(PORT), servers.unwrap_or(SERVERS), 0)?;
    let network = found(&dir, servers, &Extras::default(), &contents, 0, false, interrupt)?;
    writeln!(io::stdout(), "founded network {}", network.id)?;
    show::note(&format!("Run it with `troth cluster up {0}`. Its members' new keys are in {0}/keys.", dir.display()));
    Ok(())
}

/// The first catalogue of a clone, which gives the `agreed` notice, or else the one that was in force at the backup.
pub fn catalogue(original: &Original, agreed: Option<u16>) -> Result<Catalogue> {
    let (catalogue, rules) = (original.catalogue(), original.catalogue().rules());
    ensure!(
        rules.gives_notice || agreed.unwrap_or(0) == 0,
        "the backup has rules {}, and --notice needs rules 4; leave it out, and propose it after the clone's upgrade",
        rules.version
    );
    match agreed.or(original.notice_seconds()?) {
        Some(seconds) => with_first_period(catalogue, seconds),
        None => Ok(catalogue.clone()),
    }
}

/// Replaces the first period of notice, if `catalogue` has one. It is the default of a column.
pub fn with_first_period(catalogue: &Catalogue, seconds: u16) -> Result<Catalogue> {
    let Some((id, _)) = Notice::table_in(catalogue) else { return Ok(catalogue.clone()) };
    let mut tables = catalogue.tables().to_vec();
    let columns = tables[usize::from(id.0)].columns.iter_mut();
    columns.filter(|column| column.name == "seconds").for_each(|column| column.default = Value::Int(seconds.into()));
    Ok(catalogue.evolve(catalogue.rules(), tables)?)
}

impl Source {
    pub fn original(&self) -> Result<Option<&Original>> {
        if let (None, Some(backup), Some(network)) = (self.opened.get(), &self.clone_of, &self.clone_network) {
            let original = Original::open(backup, &files::network(network)?)?;
            show::note(&format!(
                "Cloning network {} at height {}.",
                original.header().network,
                original.header().height
            ));
            if original.may_be_stale()? {
                show::complain(
                    "warning",
                    "the backup was taken while no new block came, so the clone may lack confirmed writes",
                );
            }
            return Ok(Some(self.opened.get_or_init(|| original.into())));
        }
        Ok(self.opened.get().map(Box::as_ref))
    }

    /// How many members a trial needs, so that each of the original's has a key.
    pub fn members(&self) -> Result<Option<u16>> {
        let Some(original) = self.original()? else { return Ok(None) };
        Ok(original.last_member_below(TRIAL_MEMBERS_MAX)?.map(|last| last + 1))
    }

    pub fn copy_into(&self, genesis: &mut StateBuilder, interrupt: &Interrupt) -> Result<()> {
        let Some(original) = self.original()? else { return Ok(()) };
        let style = ProgressStyle::with_template("{spinner} copied {human_pos} rows").expect("the template is sound");
        let bar = ProgressBar::no_length().with_style(style).with_finish(ProgressFinish::AndClear);
        original.copy_into(genesis, || {
            bar.inc(1);
            ensure!(!interrupt.happened(), "interrupted");
            Ok(())
        })
    }
}
