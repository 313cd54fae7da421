//! The process of a validator's folder.

pub mod native;
pub mod process;
pub mod run;
