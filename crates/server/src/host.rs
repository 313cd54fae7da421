//! What a server needs to know of its operating system: its disk, its sockets and what it costs.

pub mod blocking;
pub mod capacity;
pub mod control_group;
pub mod diagnosis;
pub mod file_headers;
pub mod low_disk;
pub mod page_cache;
pub mod sockets;
pub mod spare_core;
pub mod usage;
