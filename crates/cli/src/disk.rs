//! `troth disk`: what only an operator can know about the disk of a stopped server.

mod read;

use anyhow::Result;
use std::{
    io::{self, Write},
    path::{Path, PathBuf},
    process::ExitCode,
};
use troth_model::PublicKey;
use troth_server::{Error, KnownValidators, Rebuilt};

use crate::{cluster::public_key, show};

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Say that a server's disk was rolled back, as to a snapshot. Run this before the server starts
    Restored {
        /// The server's folder, such as DIR/server-0
        #[arg(required = true, value_name = "FOLDER")]
        dirs: Vec<PathBuf>,
    },
    /// Say that a server's folder holds every vote that it has cast. If that is untrue, the chain can fork
    Vouch {
        /// The server's folder, such as DIR/server-0
        #[arg(required = true, value_name = "FOLDER")]
        dirs: Vec<PathBuf>,
        // This lets a network go on whose newest data is gone from every disk. No figure was measured. It is off
        // because it starts a second history, which can lack confirmed writes. Give it only as that last resort, as
        // docs/restoring.md says. See journal/bugs/2027-01-05-bug-K3-restored-servers-voted-twice.md and
        // journal/bugs/2027-01-06-bug-K4-more-than-f-lost-disks-halted-the-chain.md.
        /// Let it vote again even in rounds whose votes it knows to be lost. Confirmed writes can then be undone
        #[arg(long)]
        despite_lost_votes: bool,
        /// Go on without the validator that has this public key, and lose what only it holds. May be repeated
        #[arg(long, value_name = "KEY", requires = "despite_lost_votes", value_parser = public_key)]
        without: Vec<PublicKey>,
    },
    /// Let servers that have lost data go on from fewer than 2f + 1 whole disks. It holds until each has voted again
    Recover {
        /// The server's folder, such as DIR/server-0
        #[arg(required = true, value_name = "FOLDER")]
        dirs: Vec<PathBuf>,
        /// The most servers that may lie. It then takes f + 1 + K whole disks. If more lie, the chain can fork
        #[arg(long, value_name = "K")]
        liars: usize,
    },
    /// Make a server's `data` from a backup whose state and log do not meet, such as a copy of a running server
    Rebuild {
        /// The server's folder, whose `data` is missing, or has no state and no log
        #[arg(required = true, value_name = "FOLDER")]
        dirs: Vec<PathBuf>,
        /// The `data` of any server's backup. Give all servers the same one
        #[arg(long, value_name = "DATA")]
        from: PathBuf,
        // This keeps every row of a state whose block is lost. It is off because its signature is a vote for a second history.
        // Give it only for a restart of the whole network. See journal/bugs/2027-01-09-bug-K11-rows-in-a-state-could-not-be-read.md.
        /// If the state's block is lost, sign a new one after it, and gather a quorum's signatures here. Later writes are lost
        #[arg(long, value_name = "DIR")]
        signatures: Option<PathBuf>,
    },
    /// Answer a query from one stopped validator's or mirror's data, or from a backup, with no server running
    Read(read::Args),
}

pub fn run(args: Args) -> Result<ExitCode> {
    match args.command {
        Command::Restored { dirs } => dirs.iter().try_for_each(|dir| troth_server::declare_restored(dir))?,
        Command::Recover { dirs, liars } => dirs.iter().try_for_each(|dir| troth_server::bound_liars(dir, liars))?,
        Command::Read(args) => read::run(args)?,
        Command::Rebuild { dirs, from, signatures } => rebuild_all(&dirs, &from, signatures.as_deref())?,
        Command::Vouch { dirs, despite_lost_votes: false, .. } => {
            dirs.iter().try_for_each(|dir| troth_server::vouch(dir))?
        }
        Command::Vouch { dirs, without, .. } => dirs.iter().try_for_each(|dir| allow_second_history(dir, &without))?,
    }
    Ok(ExitCode::SUCCESS)
}

fn allow_second_history(dir: &Path, without: &[PublicKey]) -> Result<()> {
    let KnownValidators { epoch, count } = troth_server::allow_second_history(dir, without)?;
    let wait = if without.is_empty() {
        "It waits for all of those"
    } else {
        "It waits for all of those that --without does not name"
    };
    let warning = format!(
        "{} knows of the {count} validators of epoch {epoch}. {wait}. It cannot wait for one that has joined since. \
         Confirmed writes that only an absent validator holds are lost, so start each that has an intact disk first",
        dir.display()
    );
    show::complain("warning", &warning);
    Ok(())
}

/// A folder that lacks signatures gets a second turn, if the later ones have completed them.
fn rebuild_all(dirs: &[PathBuf], backup: &Path, signatures: Option<&Path>) -> Result<()> {
    let mut waiting = Vec::new();
    for dir in dirs {
        match rebuild(dir, backup, signatures) {
            Err(error)
                if Some(dir) != dirs.last() && matches!(error.downcast_ref(), Some(Error::TooFewSignatures { .. })) =>
            {
                waiting.push(dir);
            }
            rebuilt => rebuilt?,
        }
    }
    waiting.into_iter().try_for_each(|dir| rebuild(dir, backup, signatures))
}

fn rebuild(dir: &Path, backup: &Path, signatures: Option<&Path>) -> Result<()> {
    let Rebuilt { header, backup_height, is_proven, has_unread_blocks, omitted_write } =
        troth_server::rebuild_from_backup(dir, backup, signatures)?;
    let (height, hash) = (header.height, header.hash());
    let proof = if is_proven { "its rows are proven" } else { "NO CERTIFICATE proves its rows" };
    let line = format!("height {height}, header {hash}. The backup's state was at height {backup_height}, and {proof}");
    let unread = if has_unread_blocks {
        ". The log has LATER BLOCKS that this state cannot reach, so keep it, and try it with a later state"
    } else {
        ""
    };
    let omitted = omitted_write.map_or(String::new(), |last| {
        format!(
            ". LATER BLOCKS up to height {last} are left out, since the log cannot show that they are final. Keep the \
             backup: `troth disk read` gives their rows"
        )
    });
    Ok(writeln!(io::stdout(), "{}: {line}{unread}{omitted}", dir.display())?)
}
