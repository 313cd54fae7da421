//! A proposal in a file, on its way to a signer who is offline. The file need not be trusted, since the id is its hash.

use crate::files;
use anyhow::{Context, Result, ensure};
use serde_json::{Value, json};
use std::{fs::File, io::Write, path::Path};
use troth_model::{Hash, Proposal, row, wire};

pub fn save(path: &Path, proposal: &Proposal) -> Result<()> {
    let line = json!({"proposal": hex::encode(wire::encode(proposal))});
    File::create_new(path)
        .and_then(|mut file| writeln!(file, "{line}"))
        .with_context(|| format!("cannot make {}; name a new file", path.display()))
}

pub fn load(path: &Path, network: Hash, id: Hash) -> Result<Proposal> {
    let proposal = decode(&files::text(path)?)
        .with_context(|| format!("{} is not a proposal; make one with `troth proposal show --save`", path.display()))?;
    ensure!(proposal.id(network) == id, "{} does not hold proposal {id} of this network", path.display());
    Ok(proposal)
}

fn decode(text: &str) -> Option<Proposal> {
    let line: Value = serde_json::from_str(text).ok()?;
    wire::decode(&hex::decode(line["proposal"].as_str()?).ok()?, row::BYTES_MAX, "proposal").ok()
}
