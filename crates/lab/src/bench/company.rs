//! What goes on beside the ordinary load, if anything does.

use super::{
    BenchError, Load, Run,
    flood::Flood,
    hot::{HotFund, Way},
    pacer::Pacer,
};
use crate::openhand::Keys;
use serde::{Deserialize, Serialize};
use std::sync::Arc;
use troth_client::{LightClient, Limits, Servers};
use troth_model::Network;

/// Each of these requests holds a socket, and enough must be left for the ordinary load.
pub const IN_FLIGHT_MAX: usize = 8_192;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Stress {
    #[default]
    None,
    /// One charity sends this many harmful transactions a second, in place of its ordinary writes.
    Flood(u64),
    /// One fund takes most of the writes.
    HotFund(Way),
}

pub(super) enum Company {
    None,
    Flood(Arc<Flood>, u64),
    HotFund(Arc<HotFund>),
}

impl Company {
    pub async fn prepare(load: &Load, network: &Network, servers: &Servers, keys: &Keys) -> Result<Self, BenchError> {
        let phone = LightClient::new(servers, Limits::default());
        Ok(match load.setting.stress {
            Stress::None => Self::None,
            Stress::Flood(per_s) => Self::Flood(Flood::prepare(network, keys.clone(), phone).await?, per_s),
            Stress::HotFund(way) => Self::HotFund(HotFund::prepare(way, load, servers, keys).await?),
        })
    }

    pub fn run(&self, pacer: &Pacer) {
        match self {
            Self::None => {}
            Self::Flood(flood, per_s) => flood.run(pacer, *per_s),
            Self::HotFund(fund) => fund.run(pacer),
        }
    }

    /// Adds its own findings to `run`.
    pub async fn check(&self, run: &mut Run) -> Result<(), BenchError> {
        match self {
            Self::None => {}
            Self::Flood(flood, _) => run.flood = Some(flood.check().await?),
            Self::HotFund(fund) => run.hot_fund = Some(fund.check().await?),
        }
        Ok(())
    }
}
