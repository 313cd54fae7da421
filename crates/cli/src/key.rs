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
use troth_model::{Consent, PublicKey, SecretKey};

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
    /// Print the proof that a member needs in order to grant this key. It serves no other member or network
    Prove {
        file: PathBuf,
        /// The network's network.json
        #[arg(long, env = "TROTH_NETWORK", value_name = "FILE")]
        network: PathBuf,
        /// The number of the member that the key is to write for
        #[arg(long, value_name = "N")]
        member: i64,
    },
    /// With a member's own key, sign that a member's stolen or lost key be replaced. REVOKE CONSENT takes it back
    Consent {
        file: PathBuf,
        /// The network's network.json
        #[arg(long, env = "TROTH_NETWORK", value_name = "FILE")]
        network: PathBuf,
        /// The public key that is to be replaced
        #[arg(long, value_name = "KEY", value_parser = public_key)]
        old: PublicKey,
        /// The public key that is to take its place. Make sure in person that it is that member's
        #[arg(long, value_name = "KEY", value_parser = public_key)]
        new: PublicKey,
    },
}

pub fn run(Args { action }: Args) -> Result<ExitCode> {
    let line = match action {
        Action::Show { file } => files::key(&file)?.public().to_string(),
        Action::New { file } => {
            let key = SecretKey::from_seed(rand::random());
            create(&file, &key).with_context(|| format!("cannot make {}; name a new file", file.display()))?;
            show::note(&format!(
                "Keep the file secret. If the key is for staff, run: troth key prove {} --network FILE --member N",
                file.display()
            ));
            key.public().to_string()
        }
        Action::Prove { file, network, member } => {
            let key = files::key(&file)?;
            let proof = key.prove_possession(files::network(&network)?.id, member);
            let grant = format!("GRANT KEY '{}' TO 'a name' WITH PROOF '{proof}';", key.public());
            show::note(&format!("Member {member} lets it write with: {grant}"));
            show::note(
                "To limit it, end that with a scope, such as: FOR INSERT ON t VALID UNTIL '2030-01-01' QUOTA 10 PERCENT",
            );
            proof.to_string()
        }
        Action::Consent { file, network, old, new } => {
            let consent = Consent::new(&files::key(&file)?, files::network(&network)?.id, old, new);
            show::note(&format!(
                "With those of over two thirds of the members, run: REPLACE KEY '{old}' WITH '{new}' SIGNED BY '...', '...';"
            ));
            consent.to_string()
        }
    };
    writeln!(io::stdout(), "{line}")?;
    Ok(ExitCode::SUCCESS)
}

fn public_key(text: &str) -> Result<PublicKey> {
    troth_sql::hex_bytes(text).map(PublicKey).context("a public key has 64 hex digits")
}

/// It never replaces a file, which might hold the only copy of another key.
fn create(path: &Path, key: &SecretKey) -> io::Result<()> {
    let mut file = File::options().write(true).create_new(true).mode(0o600).open(path)?;
    writeln!(file, "{}", key.to_hex())?;
    file.sync_all()?;
    File::open(path.canonicalize()?.parent().unwrap_or(path))?.sync_all()
}
