//! Servers that never lie, but cut their pieces so as to make an answer dear, slow or impossible.

mod ages;
mod backlogs;
mod costs;
mod distance;
mod entangled;
mod holding;
mod honest_shapes;
mod large_batches;
mod large_pages;
mod network;
mod random;
mod round_trips;
mod scripted;
mod second_opinions;
mod slow_cursors;
mod slow_schema;
mod subscribers;
