//! Any bytes as a message that a validator relays for another.

pub use troth_node::envelope_fuzzing::{run, seeds};
