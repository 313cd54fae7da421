//! Tables, indexes and the catalogue, and the rules that every schema must satisfy.

pub mod table;
pub mod system;
pub mod paging;
pub mod key;
pub mod enforceable;
pub mod catalogue;
