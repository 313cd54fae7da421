//! The commands of `troth-lab`.

pub mod measure;
pub mod liar;
pub mod demo;
pub mod compare;
pub mod cluster_liars;
pub mod chaos;
pub mod bench;
