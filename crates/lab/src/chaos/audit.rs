//! The end of a run: what became of each transaction, which chain survived, and what each server by itself holds.

use super::{
    ChaosError, RETURN_TIME_MAX,
    client::{Sent, Witness},
    record::{Ending, Event, Receipt, Recorder},
    work,
};
use crate::openhand::{self, OpenhandError};
use futures_util::future::try_join_all;
use std::{collections::HashMap, sync::Arc, time::Duration};
use tokio::time::{sleep, timeout};
use troth_client::{LightClient, Servers};
use troth_model::{Datum, Domain, Network, Timestamp, digest};

const POLL: Duration = Duration::from_millis(250);

pub async fn run(network: &Network, sent: &Sent, recorder: &Arc<Recorder>) -> Result<(), ChaosError> {
    let witness = Witness::new(&Servers::new(network)?, recorder);
    // An unknown outcome is open until a header is dated after its expiry.
    let open_until = sent.iter().filter(|(_, is_known)| !**is_known).map(|(id, _)| id.expiry).max();
    let settled = async {
        while settle(witness.phone(), sent, open_until, recorder).await.is_none() {
            sleep(POLL).await;
        }
        trace_chain(witness.phone(), recorder).await
    };
    if !matches!(timeout(RETURN_TIME_MAX, settled).await, Ok(Ok(()))) {
        recorder.note(&Event::Stuck("at the end the network would not show its receipts and headers".into()));
    }

    let newest = witness.ask(&work::all_funds(), None).await.map(|(answer, _)| answer.as_of);
    try_join_all((0..network.servers.len()).map(|server| search(network, server, newest, recorder))).await?;
    Ok(())
}

async fn settle(phone: &LightClient, sent: &Sent, open_until: Option<Timestamp>, recorder: &Recorder) -> Option<()> {
    let now = openhand::ask(phone, &work::all_funds()).await.ok()?.warrant.header.header().time;
    if Some(now) <= open_until {
        return None;
    }
    let first = sent.keys().next().map_or(now, |id| id.expiry).0;
    let sql = format!("SELECT id, _since, ending FROM troth_receipts WHERE expiry_ms >= {first}");
    let rows = openhand::ask(phone, &sql).await.ok()?.rows;
    let receipts: HashMap<_, _> = rows.iter().map(|row| receipt(row)).collect::<Option<_>>()?;
    for id in sent.keys() {
        recorder.note(&Event::Settled { id: id.hash, receipt: receipts.get(id.hash.0.as_slice()).copied() });
    }
    Some(())
}

fn receipt(row: &[Datum]) -> Option<(&[u8], Receipt)> {
    let [Datum::Bytes(id), Datum::Integer(version), Datum::Text(ending)] = row else { return None };
    let ending: Ending = serde_json::from_value(ending.as_str().into()).ok()?;
    Some((id, Receipt { version: *version as i64, ending }))
}

async fn trace_chain(phone: &LightClient, recorder: &Recorder) -> Result<(), OpenhandError> {
    for row in openhand::ask(phone, "SELECT height, header FROM troth_headers").await?.rows {
        if let [Datum::Integer(height), Datum::Bytes(header)] = row.as_slice() {
            recorder.note(&Event::Chained { height: *height as u64, header: digest(Domain::Header, header) });
        }
    }
    Ok(())
}

/// Reads every row from one server alone, as of a height that is after every write.
async fn search(
    network: &Network,
    server: usize,
    newest: Option<u64>,
    recorder: &Arc<Recorder>,
) -> Result<(), ChaosError> {
    let alone = Network { servers: vec![network.servers[server].clone()], ..network.clone() };
    let witness = Witness::new(&Servers::new(&alone)?, recorder);
    let is_back = async {
        while !openhand::ask(witness.phone(), &work::all_funds())
            .await
            .is_ok_and(|it| Some(it.warrant.as_of.0) >= newest)
        {
            sleep(POLL).await;
        }
    };
    if timeout(RETURN_TIME_MAX, is_back).await.is_err() {
        recorder.note(&Event::Stuck(format!("at the end server {server} would not answer")));
        return Ok(());
    }
    for question in [work::all_funds(), work::all_entries()] {
        witness.ask(&question, newest).await;
    }
    Ok(())
}
