//! The README's known issues. Each test asserts what should hold, and is expected to fail with its bug's id.
//! Once a bug is fixed, its test fails the check until the mark is removed.

mod founding;
mod recovery;
mod restarts;
mod sql;
mod vouching;
