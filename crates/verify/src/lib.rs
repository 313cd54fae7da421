//! The verifier: everything that a client believes passes through here.
//!
//! Read it in this order.
//! 1. [`TrustAnchor`] follows the proofs of epochs to the newest committee. It checks that a quorum signed a header, which
//!    makes it a [`CertifiedHeader`].
//! 2. [`verify`] checks a reply's proofs against that header, and finds what they show. If the reply brings a new
//!    catalogue, [`catalogue()`] checks that first.
//! 3. `piece` does so for one scan: it rebuilds a trie's root, and then holds every sealed subtree to the one rule,
//!    [`troth_model::Requirement::need`].
//! 4. An [`Answer`] puts the pieces of many replies together into the rows of one SELECT.
//! 5. [`TrustAnchor::check_time`] bounds the network's time, by which a header's age is judged.
//! 6. A [`Fork`] shows that two certified headers are not in one history.
//!
//! It knows hashes and summaries, never keys. It does no I/O, and no input makes it panic.

mod anchor;
mod answer;
mod catalogue;
mod certificate;
mod fork;
mod piece;
mod rejection;
mod scan_results;
mod time;
mod verified;

pub use anchor::TrustAnchor;
pub use answer::{Answer, AnswerBudget, AnswerError, Handover, Unforeseen};
pub use catalogue::{catalogue, catalogue_unless_known};
pub use certificate::{CertifiedHeader, Validators};
pub use fork::Fork;
pub use piece::{Cost, Piece};
pub use rejection::Rejection;
pub use scan_results::{ScanResults, newest_headers, past_header, receipt, signer, unproven_piece, verify};
pub use time::Stamped;
pub use verified::Verified;
