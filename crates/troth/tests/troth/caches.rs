//! Replies may pass through an HTTP cache, and one that keeps them too long, or mixes them up, fools nobody.

use crate::{
    harness::{Output, Site, payment},
    relay::{Exchange, Response, relay},
};
use std::{
    collections::HashMap,
    sync::{
        Arc, Mutex,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};
use troth_client::{LightClient, Limits, Selected, Servers};
use troth_model::{Datum, Freshness, Header, Height, Network, Nonce, Request, ServerAddress};
use troth_sql::Command;

const COUNT: &str = "SELECT count(*) FROM entries";

/// It keeps whatever it may, but for ever, and under the name that `key` gives it. Also returns its count of hits.
fn cache(site: &Site, key: fn(&str) -> String) -> (String, Arc<AtomicUsize>) {
    let (origin, hits) = (site.network().servers[0].url.clone(), Arc::new(AtomicUsize::new(0)));
    let (kept, count) = (Mutex::new(HashMap::<String, Response>::new()), hits.clone());
    let url = relay(move |request| {
        if let Some(hit) = kept.lock().unwrap().get(&key(&request.target)).filter(|_| request.method == "GET") {
            count.fetch_add(1, Relaxed);
            return Some(hit.clone());
        }
        let response = request.pass_to(&origin)?;
        if response.head.contains("cache-control: public") {
            kept.lock().unwrap().insert(key(&request.target), response.clone());
        }
        Some(response)
    });
    (url, hits)
}

/// It knows the time, and asks the first of `urls` first.
async fn light_client(site: &Site, urls: &[&str], max_age: Duration) -> LightClient {
    let network =
        Network { servers: urls.iter().map(|&url| ServerAddress { url: url.into() }).collect(), ..site.network() };
    let limits = Limits { cached: true, max_age, patience: Duration::from_secs(10), ..Limits::default() };
    let (clock, light_client) = (site.light_client(), LightClient::new(&Servers::new(&network).unwrap(), limits));
    clock.time().await.unwrap();
    light_client.share_time(&clock);
    light_client.prefer(0);
    light_client
}

async fn select(light_client: &LightClient, sql: &str) -> Selected {
    let Ok(Command::Select(plan)) = troth_sql::parse(sql, &[], &light_client.catalogue()) else { panic!("{sql}") };
    light_client.select(plan).await.unwrap()
}

#[tokio::test]
async fn a_cached_reply_serves_other_phones_until_it_is_below_their_floor_or_too_old() {
    let site = Site::openhand(4);
    // It overlooks the epoch, the floor and `catching_up`, which follow the first byte of the request.
    let any_floor = |target: &str| target.chars().skip("/v1/query?request=".len() + 2 * 11).collect();
    let ((cache, hits), long) = (cache(&site, any_floor), Duration::from_secs(600));
    let first = select(&light_client(&site, &[&cache], long).await, COUNT).await;
    site.sql(&payment(1, 1, 7, 500)).expect("committed");

    let other = light_client(&site, &[&cache], long).await;
    assert_eq!(select(&other, COUNT).await.warrant.as_of, first.warrant.as_of);
    assert_eq!(hits.load(Relaxed), 1);

    select(&other, "SELECT id FROM entries").await;
    assert_eq!(select(&other, COUNT).await.rows, [[Datum::Integer(1)]]);
    assert_eq!(hits.load(Relaxed), 2);

    let max_age = Duration::from_secs(4);
    tokio::time::sleep(max_age).await;
    assert_eq!(select(&light_client(&site, &[&cache], max_age).await, COUNT).await.rows, [[Datum::Integer(1)]]);
    assert_eq!(hits.load(Relaxed), 3);
}

#[tokio::test]
async fn a_cache_that_mixes_replies_up_is_caught_as_a_liar() {
    let site = Site::openhand(4);
    let (cache, _) = cache(&site, |_| "anything".into());
    let light_client = light_client(&site, &[&cache, &site.network().servers[1].url], Duration::from_secs(600)).await;
    select(&light_client, COUNT).await;
    light_client.prefer(0);
    let funds = select(&light_client, "SELECT id FROM funds ORDER BY id").await;
    assert_eq!(funds.rows, [[Datum::Integer(7)], [Datum::Integer(8)]]);
    assert!(matches!(&funds.warrant.failures[..], [failure] if failure.server == 0 && failure.fault.is_lie()));
}

#[test]
fn an_age_that_rests_on_the_devices_clock_is_not_called_proven() {
    const CAVEAT: &str = "by this device's clock";
    let site = Site::openhand(1);
    let proven = |output: Output| Vec::from_iter(output.lines().iter().map(|line| line["age_proven"].clone()));
    let cached = ["--cached", "--max-age", "300"];

    // A process holds no time reading at first, so its first query carries a nonce.
    let twice = format!("{COUNT}; {COUNT};");
    assert_eq!(proven(site.sql_with(&[], &twice)), [true, true]);
    assert_eq!(proven(site.sql_with(&[&cached[..], &["--save", "saved"]].concat(), &twice)), [true, false]);
    assert_eq!(proven(site.sql_with(&[], &format!("{COUNT}; {COUNT} AS OF HEIGHT 0;"))), [true, false]);
    let table = site.sql_with(&[&cached[..], &["--format", "table"]].concat(), &twice).stdout;
    let warrants = table.lines().filter(|line| line.contains(" old"));
    assert_eq!(Vec::from_iter(warrants.map(|line| line.contains(CAVEAT))), [false, true], "{table}");

    let verify =
        |options: &[&str]| site.run(&[&["verify", "saved", "--network", "net/network.json"], options].concat());
    assert_eq!(proven(verify(&["--format", "json"])), [false, false]);
    assert_eq!(proven(verify(&["--format", "json", "--max-age", "3600"])), [true, true]);
    let table = verify(&[]).stdout;
    assert!(table.contains(&format!("ago {CAVEAT}:")) && table.contains(&format!("old {CAVEAT}")), "{table}");
    let table = verify(&["--max-age", "3600"]).stdout;
    assert!(table.contains(" ago:") && !table.contains(CAVEAT), "{table}");
}

#[test]
fn only_a_reply_without_a_nonce_may_be_kept() {
    let site = Site::openhand(1);
    let network = site.network();
    let head = |request: &str| {
        Exchange::get(&format!("/v1/query?request={request}")).pass_to(&network.servers[0].url).unwrap().head
    };
    let request = Request::new(Height(0), network.founding.catalogue, Header::query(Height(0)));
    for (freshness, keeping) in [
        (Freshness::Known, "public, max-age=1"),
        (Freshness::Nonce(Nonce([1; 32])), "no-store"),
        (Freshness::Strict(Nonce([2; 32])), "no-store"),
    ] {
        let head = head(&hex::encode(Request { freshness, ..request.clone() }.encode()));
        assert!(head.contains("200 OK") && head.contains(&format!("cache-control: {keeping}\r\n")), "{head}");
    }
    let refused = head("zz");
    assert!(refused.contains("400") && refused.contains("no-store"), "{refused}");
}
