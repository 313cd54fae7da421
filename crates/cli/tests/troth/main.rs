//! The real binary, driven as its users drive it, against real server processes.

mod answers;
mod bad_input;
mod faults;
mod harness;
mod writes;
