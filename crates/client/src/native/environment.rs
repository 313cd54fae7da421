//! Lets a simulator stand in for the network, the wall clock and the system's randomness.

use crate::Fault;
use bytes::Bytes;
use futures_util::future::BoxFuture;
use hyper::{Request, Response};
use std::{fmt::Debug, sync::Arc, time::UNIX_EPOCH};
use troth_model::Timestamp;

/// The default is the real world. Timers are always tokio's, whose clock a simulator can pause.
#[derive(Clone, Debug, Default)]
pub struct Environment(pub(super) Option<Arc<dyn Simulator>>);

pub trait Simulator: Debug + Send + Sync {
    fn fetch(&self, request: Request<Bytes>) -> BoxFuture<'static, Result<Response<Bytes>, Fault>>;

    fn wall_time(&self) -> Timestamp;

    fn random(&self) -> [u8; 32];
}

impl Environment {
    pub fn simulated(simulator: Arc<dyn Simulator>) -> Self {
        Self(Some(simulator))
    }

    pub fn wall_time(&self) -> Timestamp {
        match &self.0 {
            Some(simulator) => simulator.wall_time(),
            None => Timestamp(0).after(UNIX_EPOCH.elapsed().unwrap_or_default()),
        }
    }

    pub fn random(&self) -> [u8; 32] {
        if let Some(simulator) = &self.0 {
            return simulator.random();
        }
        let mut bytes = [0; 32];
        getrandom::fill(&mut bytes).expect("the operating system has no randomness");
        bytes
    }
}
