//! The core, driven by tokio, HTTP and files. Every future here needs a tokio runtime.

mod address;
mod batch_record;
mod browser;
pub(crate) mod call_queue;
mod connect_timeout;
pub(crate) mod dialling;
mod environment;
mod framing;
mod hello;
mod hint_datagram;
mod home;
mod http;
mod latency_cache;
mod light_client;
mod lingering;
mod outbox;
mod proxies;
mod resolver;
mod sending;
mod servers;
mod sockets;
mod tls;
mod transaction;
mod versions;

pub use batch_record::{BatchRecord, Resumption};
pub use environment::{Environment, Simulator};
pub use hello::{HTTP_PROTOCOL, announced_nonce};
pub use hint_datagram::HintDatagrams;
pub use http::HttpClient;
pub use light_client::{LightClient, Native};
pub use servers::{Abstention, Arriving, MOVED_HEADER, Restore, ServerStatus, Servers, SetupError, Sighting};
pub use tls::{forget_system_roots, tls_provider, tls_roots};
pub use transaction::{Transacted, Transaction};
pub use versions::{ServerVersions, WIRE_VERSION_HEADER};
