//! A proposal in a file, on its way to a signer who is offline. The file need not be trusted, since the id is its hash.
//!
//! The file also holds the catalogue, which gives names to the numbers in a change of the schema. The change has its hash.

use crate::files;
use anyhow::{Context, Result, ensure};
use serde_json::{Value, json};
use std::{fs::File, io::Write, path::Path};
use troth_model::{Catalogue, Change, Erasure, Hash, Proposal, row, wire};

pub fn save(path: &Path, proposal: &Proposal, catalogue: &Catalogue) -> Result<()> {
    let line = json!({"proposal": hex::encode(wire::encode(proposal)), "catalogue": hex::encode(catalogue.bytes())});
    File::create_new(path)
        .and_then(|mut file| writeln!(file, "{line}"))
        .with_context(|| format!("cannot make {}; name a new file", path.display()))
}

pub fn load(path: &Path, network: Hash, id: Hash) -> Result<(Proposal, Catalogue)> {
    let (proposal, catalogue) = decode(&files::text(path)?)
        .with_context(|| format!("{} is not a proposal; make one with `troth proposal show --save`", path.display()))?;
    ensure!(proposal.id(network) == id, "{} does not hold proposal {id} of this network", path.display());
    Proposal::check(&proposal.title, &proposal.changes).context("this proposal cannot be enacted")?;
    if let Some(change) = proposal.changes.iter().find_map(Change::schema) {
        change.apply(&catalogue).context("this proposal cannot be enacted")?;
    }
    let is_known = |erasure: &Erasure| catalogue.table(erasure.table).is_some_and(|table| erasure.is_declarable(table));
    ensure!(proposal.changes.iter().filter_map(Change::erasure).all(is_known), "this proposal cannot be enacted");
    Ok((proposal, catalogue))
}

/// Only a change of the schema has the catalogue's hash, so without one nothing vouches for the names of an erasure.
pub fn warning(Proposal { changes, .. }: &Proposal) -> Option<String> {
    let is_unvouched =
        changes.iter().any(|one| one.erasure().is_some()) && changes.iter().all(|one| one.schema().is_none());
    is_unvouched.then(|| {
        "it erases from a table and columns whose names are only this file's word. Compare them with what \
         `troth proposal show` says on a machine that you trust."
            .into()
    })
}

fn decode(text: &str) -> Option<(Proposal, Catalogue)> {
    let line: Value = serde_json::from_str(text).ok()?;
    let bytes = |field: &str| hex::decode(line[field].as_str()?).ok();
    let proposal = wire::decode(&bytes("proposal")?, row::BYTES_MAX, "proposal").ok()?;
    Some((proposal, Catalogue::decode(&bytes("catalogue")?).ok()?))
}
