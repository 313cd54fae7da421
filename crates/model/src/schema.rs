//! Tables, indexes and the catalogue, and the rules that every schema must satisfy.

pub mod alteration;
pub mod annotations;
pub mod catalogue;
pub mod change;
mod declarable;
pub mod enforceable;
pub mod erasure;
pub(crate) mod generated;
pub mod job;
pub mod key;
mod labels;
pub mod materialized;
pub mod notice;
pub mod paging;
pub(crate) mod referential;
pub mod role;
pub mod row_rules;
pub mod system;
pub mod table;
mod trailer;
mod upgrade;
pub mod view;
