//! Values and rows.

pub mod datum;
pub mod decimal;
pub mod like;
pub mod regex;
pub mod row;
pub mod text;
pub mod time;
pub mod unicode;
pub(crate) mod uuid;
pub mod value;
