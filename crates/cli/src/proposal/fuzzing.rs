//! For `troth-fuzz`: a proposal's way to a signer who is offline.

use super::file;
use anyhow::Result;
use troth_describe::proposal::words;
use troth_model::{Catalogue, Hash, Proposal};

pub fn show_saved_proposal(proposal: &Proposal, catalogue: &Catalogue) -> Result<String> {
    let (dir, network) = (tempfile::tempdir()?, Hash::default());
    let (path, id) = (dir.path().join("proposal"), proposal.id(network));
    file::save(&path, proposal, catalogue)?;
    let (proposal, catalogue) = file::load(&path, network, id)?;
    Ok(words::proposal(id, &proposal, &catalogue, &[]))
}
