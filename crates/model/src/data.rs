//! Values and rows.

pub mod datum;
pub mod decimal;
pub mod like;
pub mod row;
pub mod time;
pub(crate) mod uuid;
pub mod value;
