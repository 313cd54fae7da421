//! `troth key`.

use crate::{files, show};
use anyhow::{Context, Result};
use std::{
    fs::File,
    io::{self, Write},
    os::unix::fs::OpenOptionsExt,
    path::{Path, PathBuf},
    process::ExitCode,
};
use troth_model::SecretKey;

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Make a secret key in a new file that only you can read, and print its public key
    New { file: PathBuf },
    /// Print the public key of a key file
    Show { file: PathBuf },
}

pub fn run(Args { action }: Args) -> Result<ExitCode> {
    let key = match action {
        Action::Show { file } => files::key(&file)?,
        Action::New { file } => {
            let key = SecretKey::from_seed(rand::random());
            create(&file, &key).with_context(|| format!("cannot make {}; name a new file", file.display()))?;
            show::note(&format!("A member lets it write with: GRANT KEY '{}' TO 'a name';", key.public()));
            key
        }
    };
    writeln!(io::stdout(), "{}", key.public())?;
    Ok(ExitCode::SUCCESS)
}

/// It never replaces a file, which might hold the only copy of another key.
fn create(path: &Path, key: &SecretKey) -> io::Result<()> {
    let mut file = File::options().write(true).create_new(true).mode(0o600).open(path)?;
    writeln!(file, "{}", key.to_hex())?;
    file.sync_all()?;
    File::open(path.canonicalize()?.parent().unwrap_or(path))?.sync_all()
}
