//! The real client, with a lying proxy in front of a real server.

use crate::sandbox::{four_servers, small_ledger};
use std::{sync::Arc, time::Duration};
use troth_client::{CacheUse, Error, Fault, LightClient, Limits, Outcome, Servers};
use troth_lab::{
    Sandbox,
    liar::{Liar, Lie},
    openhand,
    openhand::OpenhandError,
};
use troth_model::{Cache, ServerAddress};
use troth_testkit::workload::{Class, Ledger};
use troth_verify::Rejection;

fn light_client(sandbox: &Sandbox, urls: &[&str]) -> LightClient {
    let mut network = sandbox.network().clone();
    network.servers = urls.iter().map(|&url| ServerAddress { url: url.into() }).collect();
    // With less patience, an honest answer might come before the lie did.
    let timeout = Duration::from_secs(60);
    LightClient::new(&Servers::new(&network).unwrap(), Limits { timeout, patience: timeout, ..Limits::default() })
}

fn is_caught_as_it_should_be(lie: Lie, fault: &Fault) -> bool {
    match lie {
        Lie::OmitRow => *fault == Fault::Rejected(Rejection::Incomplete { hidden: 1 }),
        Lie::AlterRow => *fault == Fault::Rejected(Rejection::WrongRoot),
        Lie::ReplayStale => matches!(fault, Fault::Stale { .. }),
        Lie::AnswerAnother => matches!(fault, Fault::Rejected(Rejection::Incomplete { .. })),
        _ => false,
    }
}

#[test]
fn each_lie_is_caught_and_an_honest_server_then_answers() {
    let ledger = small_ledger(1);
    let sandbox = four_servers(&ledger);
    let payments = "FROM entries WHERE fund = 0 AND kind = 'payment' AND amount > 100000";
    let queries = [
        format!("SELECT * {payments}"),
        format!("SELECT *, COUNT(*) OVER () {payments} ORDER BY amount DESC LIMIT 5"),
        ledger.question(0, 0, &[Class::Mine]).sql(),
    ];
    let lies = [Lie::OmitRow, Lie::AlterRow, Lie::ReplayStale, Lie::AnswerAnother];
    let cases = lies.into_iter().flat_map(|lie| queries.iter().map(move |sql| (lie, sql)));
    let runtime = tokio::runtime::Runtime::new().unwrap();
    for ((lie, sql), n) in cases.zip(0..) {
        runtime.block_on(catch(&sandbox, &ledger, lie, sql, n));
    }
}

async fn catch(sandbox: &Sandbox, ledger: &Ledger, lie: Lie, sql: &str, n: u64) {
    let honest = &sandbox.network().servers[0].url;
    let liar =
        Liar::start(lie, honest, openhand::catalogue(openhand::Rules::Solvent).with_quotas_and_governance().into())
            .await
            .unwrap();
    let light_client = light_client(sandbox, &[liar.url(), honest]);

    // The liar hears the query, and then the phone sees a newer block.
    light_client.prefer(0);
    openhand::ask(&light_client, sql).await.unwrap();
    let write = ledger.write(n);
    let outcome = openhand::write(&light_client, sandbox.keys().of(write.entry().charity), &write.sql()).await.unwrap();
    assert!(matches!(outcome, Outcome::Included { .. }));

    light_client.prefer(0);
    let answer = openhand::ask(&light_client, sql).await.unwrap();
    let [failure] = &answer.warrant.failures[..] else { panic!("{lie:?} went unnoticed in {sql}") };
    assert!(failure.server == 0 && is_caught_as_it_should_be(lie, &failure.fault), "{lie:?} in {sql}: {failure}");
    assert_eq!(answer.warrant.server, 1);
    light_client.prefer(1);
    assert_eq!(answer.rows, openhand::ask(&light_client, sql).await.unwrap().rows);
}

#[test]
fn each_lie_of_a_cache_is_caught_and_a_server_then_answers() {
    let ledger = small_ledger(1);
    let sandbox = four_servers(&ledger);
    let sql = "SELECT * FROM entries WHERE fund = 0 AND kind = 'payment' AND amount > 100000";
    let catalogue = Arc::new(openhand::catalogue(openhand::Rules::Solvent).with_quotas_and_governance());
    let catch = async |lie, n| {
        let liar = Liar::start(lie, &sandbox.network().servers[0].url, catalogue.clone()).await.unwrap();
        liar.switch((lie == Lie::ReplayStale).then_some(lie));
        let mut network = sandbox.network().clone();
        network.caches = vec![Cache { url: liar.url().into(), public_columns: Vec::new() }];
        let timeout = Duration::from_secs(60);
        let limits = Limits { timeout, patience: timeout, cache_use: CacheUse::Always, ..Limits::default() };
        let light_client = LightClient::new(&Servers::new(&network).unwrap(), limits);
        let cache = network.servers.len();

        assert_eq!(openhand::ask(&light_client, sql).await.unwrap().warrant.server, cache);
        let write = ledger.write(n);
        let outcome = openhand::write(&light_client, sandbox.keys().of(write.entry().charity), &write.sql()).await;
        assert!(matches!(outcome, Ok(Outcome::Included { .. })));
        liar.switch(Some(lie));
        let answer = openhand::ask(&light_client, sql).await.unwrap();
        let failure = answer.warrant.failures.iter().find(|failure| failure.server == cache);
        assert!(failure.is_some_and(|one| is_caught_as_it_should_be(lie, &one.fault)), "{lie:?}: {failure:?}");
        assert!(answer.warrant.server < cache && answer.warrant.age_proven);
    };
    let runtime = tokio::runtime::Runtime::new().unwrap();
    for (lie, n) in [Lie::OmitRow, Lie::AlterRow, Lie::ReplayStale, Lie::AnswerAnother].into_iter().zip(0..) {
        runtime.block_on(catch(lie, n));
    }
}

#[test]
fn a_liar_alone_gets_nothing_accepted() {
    let sandbox = four_servers(&small_ledger(1));
    let answer = tokio::runtime::Runtime::new().unwrap().block_on(async {
        let liar = Liar::start(
            Lie::OmitRow,
            &sandbox.network().servers[0].url,
            openhand::catalogue(openhand::Rules::Solvent).with_quotas_and_governance().into(),
        )
        .await;
        let liar = liar.unwrap();
        openhand::ask(&light_client(&sandbox, &[liar.url()]), "SELECT * FROM entries WHERE id = 77").await
    });
    assert!(matches!(answer, Err(OpenhandError::Unanswered(Error::Refused(_)))), "{answer:?}");
}
