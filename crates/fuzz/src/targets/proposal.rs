//! Any bytes as a proposal that a member is asked to sign. Its words hold nothing that could steer a terminal.

use troth_model::{Governance, Hash, Proposal, Statement, row, wire};

use crate::typed_specimen::{TYPED, proposals};

pub fn seeds() -> Vec<Vec<u8>> {
    let encoded = |sql: &String| match TYPED.0.statements(sql).remove(0) {
        Statement::Govern(Governance::Propose { title, changes }) => wire::encode(&Proposal {
            transaction: Hash::default(),
            member: 0,
            expires_at: 1_800_000_000,
            title,
            changes,
        }),
        _ => panic!("{sql} is no proposal"),
    };
    proposals().iter().map(encoded).collect()
}

pub fn run(bytes: &[u8]) {
    let Ok(proposal) = wire::decode::<Proposal>(bytes, row::BYTES_MAX, "proposal") else { return };
    assert_eq!(wire::encode(&proposal), bytes);
    if let Ok(words) = troth_cli::show_saved_proposal(&proposal, TYPED.0.catalogue()) {
        assert!(!words.contains(|letter: char| letter.is_control() && letter != '\n'), "{words:?}");
    }
}
