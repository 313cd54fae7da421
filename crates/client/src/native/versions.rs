//! What a server says of its versions. None of it is proven.

use serde::{Deserialize, Deserializer};

/// The HTTP header that gives the wire version of a reply whose body does not start with it.
pub const WIRE_VERSION_HEADER: &str = "troth-wire-version";

/// The fields of a server's status that every release keeps.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
pub struct ServerVersions {
    #[serde(deserialize_with = "short_and_printable")]
    pub version: String,
    pub wire_version: u8,
    pub peer_version: u8,
}

/// The text is a stranger's, and goes to terminals, logs and spreadsheets, where a leading sign would start a formula.
fn short_and_printable<'de, D: Deserializer<'de>>(deserializer: D) -> Result<String, D::Error> {
    let is_allowed = |letter: &char| letter.is_ascii_alphanumeric() || ".-+".contains(*letter);
    let text = String::deserialize(deserializer)?;
    Ok(text.chars().skip_while(|letter| !letter.is_ascii_alphanumeric()).filter(is_allowed).take(40).collect())
}
