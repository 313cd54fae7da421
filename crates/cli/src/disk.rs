//! `troth disk`: what only an operator can know about the disk of a stopped server.

mod read;

use anyhow::Result;
use std::{
    io::{self, Write},
    path::{Path, PathBuf},
    process::ExitCode,
};
use troth_server::Rebuilt;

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
    },
    /// Answer a query from one stopped validator's or mirror's data, or from a backup, with no server running
    Read(read::Args),
}

pub fn run(args: Args) -> Result<ExitCode> {
    match args.command {
        Command::Restored { dirs } => dirs.iter().try_for_each(|dir| troth_server::declare_restored(dir))?,
        Command::Recover { dirs, liars } => dirs.iter().try_for_each(|dir| troth_server::bound_liars(dir, liars))?,
        Command::Read(args) => read::run(args)?,
        Command::Rebuild { dirs, from } => dirs.iter().try_for_each(|dir| rebuild(dir, &from))?,
        Command::Vouch { dirs, despite_lost_votes } => {
            dirs.iter().try_for_each(|dir| troth_server::vouch(dir, despite_lost_votes))?;
        }
    }
    Ok(ExitCode::SUCCESS)
}

fn rebuild(dir: &Path, backup: &Path) -> Result<()> {
    let Rebuilt { header, backup_height, is_proven, has_unread_blocks, omitted_write } =
        troth_server::rebuild_from_backup(dir, backup)?;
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
