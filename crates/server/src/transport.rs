//! HTTP/1.1 and TLS on the port for clients, with admission control. It knows nothing of the endpoints.

pub mod admission;
pub mod balancer;
pub mod bodies;
pub mod connections;
pub mod cors;
pub mod early_reading;
pub mod fuzzing;
pub mod head;
pub mod metrics;
pub mod problem;
pub mod routing;
mod socket_memory;
pub mod stream;
pub mod threads;
pub mod tls;
pub mod validators;
