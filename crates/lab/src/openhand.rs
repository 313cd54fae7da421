//! Openhand, the example: its tables and its members.

use troth_model::Catalogue;
use troth_sql::Schema;

pub const SCHEMA: &str = include_str!("../../../examples/openhand/schema.sql");
pub const MEMBERS: u16 = 40;
/// What Openhand calls a member.
pub const MEMBER_NAME: &str = "charity";

pub fn catalogue() -> Catalogue {
    let mut schema = Schema::new();
    schema.read(SCHEMA).expect("the example is valid");
    schema.finish()
}
