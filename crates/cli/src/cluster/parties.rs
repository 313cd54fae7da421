//! Founding from public keys: `troth cluster init --parties`, `troth cluster join` and `troth cluster check`.

use super::{Contents, addresses, publish, state_bound, warn_of_sites, with_notice};
use crate::{Interrupt, files, job, show};
use anyhow::{Context, Result, bail, ensure};
use std::{
    fs::File,
    io::{self, Write},
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    time::{Duration, UNIX_EPOCH},
};
use troth_client::{LightClient, Limits, Servers};
use troth_database::StateBuilder;
use troth_model::{Catalogue, Datum, Network, PublicKey, Publisher, Rules, Site};
use troth_server::{Agreement, Parties, Validator};

pub const HELP: &str = "The parties' public keys, on lines of the forms `server [https://]HOST[:PORT] KEY [SITE]`, `member N KEY`, \
    `publisher HOST[:PORT] KEY`, `witness KEY` and `tls-root FILE`. Members are listed in order, from 0";

#[derive(clap::Args)]
pub struct Join {
    /// Where to write the server's folder
    dir: PathBuf,
    /// The server's secret key
    #[arg(long, value_name = "FILE")]
    key: PathBuf,
    /// Join a network that is running. The server follows it until the members enact ADD SERVER for its key
    #[arg(long, requires = "address", conflicts_with_all = ["parties", "schema", "load", "clone_of"])]
    running: bool,
    /// With --running, where clients reach the server, on port 7400 unless given. Its peers reach it 50 ports above
    #[arg(long, value_name = "[https://]HOST[:PORT]", requires = "running")]
    address: Option<String>,
    #[command(flatten)]
    agreed: Agreed,
}

#[derive(clap::Args)]
pub struct Check {
    /// The member's secret key
    #[arg(long, value_name = "FILE")]
    key: PathBuf,
    /// The number that the member was promised
    #[arg(long, value_name = "N")]
    member: usize,
    #[command(flatten)]
    agreed: Agreed,
}

#[derive(clap::Args)]
struct Agreed {
    /// The network.json that the founder has handed out
    #[arg(long, value_name = "FILE")]
    network: PathBuf,
    #[arg(long, value_name = "FILE", help = HELP)]
    parties: Option<PathBuf>,
    #[command(flatten)]
    contents: Contents,
}

pub fn found(dir: &Path, file: &Path, contents: &Contents, interrupt: &Interrupt) -> Result<()> {
    let parties = read(file, contents.catalogue(Rules::NEWEST)?, contents)?;
    let network = parties.found(dir, contents.first_rows_of(&parties, interrupt)?)?;
    writeln!(io::stdout(), "founded {}", summary(&network, &parties))?;
    let file = dir.join("network.json");
    show::note(&format!(
        "Give {} to all. Operators run `troth cluster join`, and members `troth cluster check`.",
        file.display()
    ));
    Ok(())
}

pub fn join(Join { dir, key, running, address, agreed }: Join, interrupt: &Interrupt) -> Result<()> {
    if let Some(address) = address.filter(|_| running) {
        return join_running(&dir, &key, &address, &agreed.network);
    }
    let (network, parties) = agreed.read()?;
    let first_rows = agreed.contents.first_rows_of(&parties, interrupt)?;
    // A founder can hand out the founding of a rehearsal again. All that was signed in it would then pass for this network's.
    let joined = key.with_added_extension(format!("joined-{}", network.id));
    ensure!(
        !joined.exists() || dir.join("network.json").exists(),
        "this key has joined this very network before. If the network is meant to be new, the founder has reused an old \
        founding; do not use it. If you are only replacing your server's folder, delete {}",
        joined.display()
    );
    let number = parties.join(&dir, &network, files::key(&key)?, first_rows)?;
    let may_start = use_up_key_file(&key, &network).unwrap_or(false) && troth_server::allow_first_start(&dir)?;
    if let Err(error) = File::create(&joined) {
        show::note(&format!("Warning: cannot write {}: {error}. Never use this key again.", joined.display()));
    }
    conclude(&format!("{} is server {number}, at {}", dir.display(), network.servers[number].url), &network, &parties)?;
    if parties.agreement().servers[number].has_tls {
        show::note(&format!("Put its certificate.pem and key.pem into {}.", dir.join("tls").display()));
    }
    let dir = dir.display();
    show::note(&if may_start {
        format!(
            "Then run `troth serve {dir}`. On another machine, or after a reboot, first run `troth disk vouch {dir}`."
        )
    } else {
        format!(
            "Then run `troth serve {dir}`. This key file does not show that its key is unused, so the server waits for peers \
             that vote. If the network has NEVER run, first run `troth disk vouch {dir}`."
        )
    });
    Ok(())
}

/// Returns whether the key file shows that no server has run from it, and makes sure that it never shows that again.
///
/// A key is made before the founding that lists it. So a file that is newer is a copy, as from a vault onto a new machine, or
/// has been used here. Its key may have voted, and if all validators are set up so, they would begin a second chain.
fn use_up_key_file(path: &Path, network: &Network) -> io::Result<bool> {
    let (file, founded) = (File::open(path)?, UNIX_EPOCH + Duration::from_millis(network.founding.time.0 + 1));
    let before = file.metadata()?;
    // A copy can keep the modification time, but neither of these.
    let changed = UNIX_EPOCH + Duration::new(before.ctime().max(0) as u64, before.ctime_nsec() as u32);
    let is_unused = before.created().unwrap_or(changed).max(before.modified()?) < founded;
    if is_unused {
        file.set_modified(founded)?;
        if file.metadata()?.modified()? < founded {
            // This file system keeps only whole seconds.
            file.set_modified(founded + Duration::from_secs(2))?;
        }
        file.sync_all()?;
    }
    Ok(is_unused)
}

fn join_running(dir: &Path, key_file: &Path, address: &str, network: &Path) -> Result<()> {
    let (key, secure) = (files::key(key_file)?, address.strip_prefix("https://"));
    let (public, addresses) = (key.public(), addresses(secure.unwrap_or(address))?);
    let network = super::export::updated(network, false, None)?;
    // A halted network may answer no query, and a candidate can be prepared even so.
    let is_members_key = is_members_key(&network, public).unwrap_or_else(|error| {
        show::complain(
            "warning",
            &format!("make sure that this is no member's key, since no server could tell: {error}"),
        );
        false
    });
    ensure!(
        !is_members_key,
        "the key {public} is or was a member's in this network, so keep its file; a new server needs a new key, from `troth key new`"
    );
    troth_server::join_running(dir, &network, key, &addresses, secure.is_some())?;
    writeln!(io::stdout(), "{} is a candidate for network {}, with the key {public}", dir.display(), network.id)?;
    if secure.is_some() {
        show::note(&format!("Put its certificate.pem and key.pem into {}.", dir.join("tls").display()));
    }
    show::note(&format!(
        "Delete {}, which the folder now holds. Then run `troth serve {}`, and have a member propose ADD SERVER '{public}'.",
        key_file.display(),
        dir.display()
    ));
    Ok(())
}

fn is_members_key(network: &Network, key: PublicKey) -> Result<bool> {
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
        let light_client = LightClient::new(&Servers::new(network)?, Limits { undated: true, ..Limits::default() });
        let sql = "SELECT member FROM troth_keys FOR SYSTEM_TIME ALL WHERE key = $1";
        Ok(!job::select(&light_client, sql, &[Datum::Bytes(key.0.into())]).await?.is_empty())
    })
}

pub fn check(Check { key, member, agreed }: Check, interrupt: &Interrupt) -> Result<()> {
    let (network, parties) = agreed.read()?;
    let key = files::key(&key)?.public();
    let is_listed = parties.agreement().members.get(member) == Some(&key);
    ensure!(is_listed, "{} does not give member {member} the key {key}", agreed.parties()?.display());
    parties.check(&network, agreed.contents.first_rows_of(&parties, interrupt)?)?;
    conclude(&format!("{key} is the only key of member {member}"), &network, &parties)
}

impl Agreed {
    fn parties(&self) -> Result<&Path> {
        self.parties.as_deref().context("give --parties FILE, the list of public keys that all have agreed on")
    }

    /// The schema is read under the founding's rules, since the founder may have run an older version.
    fn read(&self) -> Result<(Network, Parties)> {
        let network = files::network(&self.network)?;
        let rules = Catalogue::rules_of(&network.catalogue).with_context(|| self.network.display().to_string())?;
        if rules != Rules::NEWEST {
            show::note(&format!(
                "This network is founded under version {} of the rules. The newest is version {}.",
                rules.version,
                Rules::NEWEST.version
            ));
        }
        let parties = read(self.parties()?, self.contents.catalogue_expected_of(&network, rules)?, &self.contents)?;
        Ok((network, parties))
    }
}

impl Contents {
    fn first_rows_of<'a>(
        &'a self,
        parties: &'a Parties,
        interrupt: &'a Interrupt,
    ) -> Result<impl FnOnce(&mut StateBuilder) -> Result<()>> {
        let Agreement { catalogue, members, .. } = parties.agreement();
        self.source.original()?.map_or(Ok(()), |original| original.check_unused(members))?;
        self.first_rows(catalogue, members.len(), interrupt)
    }
}

fn conclude(finding: &str, network: &Network, parties: &Parties) -> Result<()> {
    writeln!(io::stdout(), "checked {}\n{finding}", summary(network, parties))?;
    show::note("Compare the first line with every other party's, and not through the founder. All must be the same.");
    Ok(())
}

fn summary(network: &Network, parties: &Parties) -> String {
    let Agreement { servers, members, .. } = parties.agreement();
    let (servers, members) = (show::count(servers.len() as u64, "server"), show::count(members.len() as u64, "member"));
    format!("network {}, with {servers} and {members}", network.id)
}

fn read(path: &Path, catalogue: Catalogue, contents: &Contents) -> Result<Parties> {
    let mut agreement = Agreement {
        catalogue,
        servers: Vec::new(),
        members: Vec::new(),
        tls_roots: Vec::new(),
        publishers: Vec::new(),
        witnesses: Vec::new(),
    };
    for (number, line) in (1..).zip(files::text(path)?.lines()) {
        read_line(line, path, &mut agreement).with_context(|| format!("{}, line {number}", path.display()))?;
    }
    ensure!(!agreement.members.is_empty(), "{} lists no member, so nobody could ever write", path.display());
    agreement.catalogue = with_notice(agreement.catalogue, contents.notice_with(agreement.publishers.len()))?;
    let parties = Parties::new(agreement).with_context(|| path.display().to_string())?;
    if parties.agreement().catalogue.rules().has_sites {
        warn_of_sites(parties.agreement().servers.iter().map(|server| &server.site));
    }
    state_bound(&parties.witnesses(), parties.agreement().servers.len());
    Ok(parties)
}

fn read_line(line: &str, path: &Path, agreement: &mut Agreement) -> Result<()> {
    // A line must mean to this program what it means to the party that reads it on a terminal.
    ensure!(!line.contains(|c: char| c.is_control() && c != '\t'), "it holds a control character; remove it");
    match Vec::from_iter(line.split_ascii_whitespace().take_while(|word| !word.starts_with('#')))[..] {
        [] => {}
        ["server", address, key, ref site @ ..] if site.len() <= 1 => {
            let site = site.first().map(|name| Site::check_name(name).map(|()| name.to_string())).transpose()?;
            let secure = address.strip_prefix("https://");
            let addresses = addresses(secure.unwrap_or(address))?;
            agreement.servers.push(Validator { key: public_key(key)?, addresses, has_tls: secure.is_some(), site });
        }
        ["member", number, key] => {
            let next = agreement.members.len();
            ensure!(number.parse() == Ok(next), "member {next} must come next; list each member once, in order");
            agreement.members.push(public_key(key)?);
        }
        ["publisher", address, key] => {
            let url = format!("http://{}", publish::address(address)?);
            agreement.publishers.push(Publisher { key: public_key(key)?, url, file_url: None });
        }
        ["witness", key] => agreement.witnesses.push(public_key(key)?),
        ["tls-root", file] => {
            let pem = files::text(&path.with_file_name(file))?;
            // All of the file goes into network.json, which is public.
            let is_certificate = |line: &str| !line.contains("-----") || line.contains(" CERTIFICATE-----");
            let is_public = pem.contains("BEGIN CERTIFICATE") && pem.lines().all(is_certificate);
            ensure!(is_public, "{file} must hold a certificate in PEM, and no key");
            agreement.tls_roots.push(pem);
        }
        _ => bail!(
            "write `server HOST[:PORT] KEY [SITE]`, `member N KEY`, `publisher HOST[:PORT] KEY`, `witness KEY` or `tls-root FILE`"
        ),
    }
    Ok(())
}

pub fn public_key(text: &str) -> Result<PublicKey> {
    hex::FromHex::from_hex(text).map(PublicKey).context("write the 64 hex digits that `troth key show` prints")
}
