//! `troth key`.

use crate::{files, show};
use anyhow::{Context, Result, ensure};
use std::{
    fs::File,
    io::{self, Write},
    os::unix::fs::OpenOptionsExt,
    path::{Path, PathBuf},
    process::ExitCode,
};
use troth_model::{Consent, PublicKey, SecretKey};
use troth_terminal::passphrase;

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Make a secret key in a new file that only you can read, and print its public key
    New {
        file: PathBuf,
        // With this, a copy of the file is of no use without the passphrase. It is off because every command that signs
        // then needs the passphrase and about a second, and a server cannot use such a file. Turn it on for a member's
        // own key. See journal/2027-01-10-console.md.
        /// Protect the file with a passphrase, which is typed or is the first line of the file in TROTH_PASSPHRASE_FILE
        #[arg(long)]
        encrypt: bool,
    },
    /// Copy a key into a new file that a new passphrase protects
    Encrypt { file: PathBuf, new_file: PathBuf },
    /// Copy a key into a new file that has no passphrase
    Decrypt { file: PathBuf, new_file: PathBuf },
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
        Action::Encrypt { file, new_file } => {
            let text = files::text(&file)?;
            ensure!(
                passphrase::is_typed() || !passphrase::is_encrypted(&text),
                "the passphrase would stay the same; unset TROTH_PASSPHRASE_FILE and type both, or decrypt the key first"
            );
            let key = files::key_in(&file, text)?;
            save(&new_file, &key, true)?;
            show::note(&format!("Delete {} once you have tried the new file and have a copy of it.", file.display()));
            key.public().to_string()
        }
        Action::Decrypt { file, new_file } => {
            let key = files::key(&file)?;
            save(&new_file, &key, false)?;
            key.public().to_string()
        }
        Action::New { file, encrypt } => {
            let key = SecretKey::from_seed(rand::random());
            save(&file, &key, encrypt)?;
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

fn save(path: &Path, key: &SecretKey, encrypt: bool) -> Result<()> {
    let plain = format!("{}\n", key.to_hex());
    let text = if encrypt { passphrase::encrypt(&plain)? } else { plain };
    create(path, &text).with_context(|| format!("cannot make {}; name a new file", path.display()))
}

/// It never replaces a file, which might hold the only copy of another key.
fn create(path: &Path, text: &str) -> io::Result<()> {
    let mut file = File::options().write(true).create_new(true).mode(0o600).open(path)?;
    file.write_all(text.as_bytes())?;
    file.sync_all()?;
    File::open(path.canonicalize()?.parent().unwrap_or(path))?.sync_all()
}
