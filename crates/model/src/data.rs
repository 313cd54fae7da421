//! Values and rows.

pub mod value;
pub mod time;
pub mod row;
pub mod like;
pub mod decimal;
pub mod datum;
