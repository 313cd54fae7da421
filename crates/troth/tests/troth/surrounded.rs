//! The real client among eleven liars, with one honest server or with none.

use crate::{
    harness::{Site, payment},
    sandbox::{four_servers, small_ledger},
};
use futures_util::future::join_all;
use serde_json::json;
use std::{
    net::TcpListener,
    time::{Duration, Instant},
};
use tokio::{io::copy_bidirectional, net::TcpStream, runtime::Runtime};
use troth_client::{LightClient, Limits, Outcome, Servers, Warrant};
use troth_lab::{
    Sandbox,
    liar::{Liars, Lie, Role},
    openhand,
};
use troth_model::{Datum, Ending, Network, ServerAddress};
use troth_testkit::workload::Ledger;

/// Long enough for a busy machine.
const AMPLE: Duration = Duration::from_secs(90);

/// A phone that knows some liars and then `honest` honest servers, with a row that nobody else touches.
struct Victim<'a> {
    light_client: LightClient,
    sandbox: &'a Sandbox,
    id: u64,
    owner: i64,
    liars: Liars,
}

impl<'a> Victim<'a> {
    async fn new(
        sandbox: &'a Sandbox,
        ledger: &Ledger,
        id: u64,
        lies: &[Lie],
        honest: usize,
        timeout: Duration,
    ) -> Self {
        let servers = sandbox.network().servers.iter().cycle().take(lies.len() + honest).cloned().collect();
        let network = Network { servers, ..sandbox.network().clone() };
        let roles: Vec<_> = lies.iter().enumerate().map(|(server, &lie)| Role { server, lie }).collect();
        let liars = Liars::start(&network, &roles, Instant::now(), None).await.unwrap();
        let light_client =
            LightClient::new(&Servers::new(liars.network()).unwrap(), Limits { timeout, ..Limits::default() });
        Self { light_client, sandbox, id, owner: ledger.entry(id).charity, liars }
    }

    async fn read(&self) -> Result<(Datum, Warrant), String> {
        let answer =
            openhand::ask(&self.light_client, &format!("SELECT memo FROM entries WHERE id = {}", self.id)).await;
        let answer = answer.map_err(|error| error.to_string())?;
        let [memo] = answer.rows.concat().try_into().expect("there is one such row");
        Ok((memo, answer.warrant))
    }

    async fn write(&self, charity: i64, memo: &str) -> Result<(Ending, Warrant), String> {
        let sql = format!("UPDATE entries SET memo = '{memo}' WHERE id = {}", self.id);
        match openhand::write(&self.light_client, self.sandbox.keys().of(charity), &sql).await.unwrap() {
            Outcome::Included { receipt, warrant } => Ok((receipt.ending, warrant)),
            Outcome::Expired(_) => panic!("the write was proven to have expired"),
            Outcome::Unknown(error) => Err(error.to_string()),
        }
    }

    /// Reads, writes, has a stranger's write rejected, and reads again. Each time, it turns to `first` first.
    /// Returns whether `first` was turned down for the first write, and for the last read.
    async fn live(&self, first: usize, ledger: &Ledger) -> (bool, bool) {
        let is_turned_down = |warrant: Warrant| warrant.failures.iter().any(|failure| failure.server == first);
        self.light_client.prefer(first);
        assert_eq!(self.read().await.unwrap().0, ledger.entry(self.id).shown()[9]);

        self.light_client.prefer(first);
        let (ending, written) = self.write(self.owner, "mine").await.unwrap();
        assert_eq!(ending, Ending::Committed);
        self.light_client.prefer(first);
        let (ending, rejected) = self.write((self.owner + 1) % 40, "stolen").await.unwrap();
        assert!(matches!(ending, Ending::Rejected(_)), "{ending:?}");

        self.light_client.prefer(first);
        let (memo, read) = self.read().await.unwrap();
        assert!(memo == Datum::Text("mine".into()) && read.as_of >= rejected.as_of, "{memo:?}");
        (is_turned_down(written), is_turned_down(read))
    }
}

#[test]
fn one_honest_server_is_enough_among_liars_of_any_one_kind() {
    let ledger = &small_ledger(1);
    let sandbox = &four_servers(ledger);
    let trial = async |(lie, n): (Lie, u64)| {
        let victim = Victim::new(sandbox, ledger, 5_000 + 10 * n, &[lie; 11], 1, AMPLE).await;
        let (in_writing, in_reading) = victim.live(0, ledger).await;
        let spoils_writes = !matches!(lie, Lie::ReplayStale | Lie::AnswerAnother | Lie::Slow);
        let spoils_reads = !matches!(lie, Lie::FakeOutcome | Lie::SwallowWrites | Lie::Slow);
        assert!(in_writing >= spoils_writes && in_reading >= spoils_reads, "{lie:?} went unnoticed");
    };
    Runtime::new().unwrap().block_on(join_all(Lie::ALL.into_iter().zip(0..).map(trial)));
}

#[test]
fn one_honest_server_is_enough_among_liars_of_every_kind() {
    let ledger = &small_ledger(1);
    let sandbox = &four_servers(ledger);
    let trial = async |first: usize| {
        let victim = Victim::new(sandbox, ledger, 5_000 + 10 * first as u64, &Lie::ALL, 1, AMPLE).await;
        victim.live(first, ledger).await
    };
    Runtime::new().unwrap().block_on(join_all((0..Lie::ALL.len()).map(trial)));
}

/// The others take connections and say nothing.
#[test]
fn the_only_server_in_reach_is_found_and_is_called_again_if_it_loses_a_call() {
    let sandbox = &four_servers(&small_ledger(1));
    let trial = async |(silent, lost_calls, timeout): (usize, usize, Duration)| {
        let door = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let others = Vec::from_iter((0..silent).map(|_| TcpListener::bind("127.0.0.1:0").unwrap()));
        let addresses = others.iter().map(TcpListener::local_addr).chain([door.local_addr()]);
        let servers = addresses.map(|address| ServerAddress { url: format!("http://{}", address.unwrap()) }).collect();
        let honest = sandbox.network().servers[0].url.trim_start_matches("http://").to_owned();
        tokio::spawn(async move {
            for _ in 0..lost_calls {
                drop(door.accept().await);
            }
            while let Ok((mut client, _)) = door.accept().await {
                let mut server = TcpStream::connect(&honest).await.unwrap();
                tokio::spawn(async move { copy_bidirectional(&mut client, &mut server).await });
            }
        });
        let network = Network { servers, ..sandbox.network().clone() };
        let light_client = LightClient::new(&Servers::new(&network).unwrap(), Limits { timeout, ..Limits::default() });
        let answer = openhand::ask(&light_client, "SELECT memo FROM entries WHERE id = 5000").await;
        assert_eq!(answer.map(|answer| answer.warrant.server).map_err(|error| error.to_string()), Ok(silent));
    };
    let cases = [(11, 0, AMPLE), (11, 1, AMPLE), (3, 1, Limits::default().timeout)];
    Runtime::new().unwrap().block_on(join_all(cases.repeat(4).into_iter().map(trial)));
}

#[test]
fn with_no_honest_server_nothing_is_accepted_and_the_error_says_why() {
    let ledger = &small_ledger(1);
    let sandbox = &four_servers(ledger);
    let (soon, late) = (Duration::from_secs(10), "came in time: servers 0, 1 did not reply in time");
    let (lied, endless) = ("gave an acceptable reply: servers 0, 1 lied", "servers 0, 1 sent more than the 8 MiB");
    let cases = [
        (Lie::OmitRow, AMPLE, Some(lied), Some(lied)),
        (Lie::AlterRow, AMPLE, Some(lied), Some(lied)),
        (Lie::AnswerAnother, AMPLE, Some(lied), None),
        (Lie::FakeOutcome, AMPLE, None, Some(lied)),
        (Lie::Endless, AMPLE, Some(endless), Some(endless)),
        (Lie::SwallowWrites, soon, None, Some("servers 0, 1 proved that no block includes the transaction yet")),
        (Lie::Refuse, soon, Some("servers 0, 1 refused (429: this server is busy"), Some("refused (429")),
        (Lie::Silent, soon, Some(late), Some(late)),
        (Lie::Trickle, soon, Some(late), Some(late)),
    ];
    // A phone that nobody has told the time signs nothing, and it is the sending that is on trial.
    let (runtime, informed) =
        (Runtime::new().unwrap(), &LightClient::new(&Servers::new(sandbox.network()).unwrap(), Limits::default()));
    runtime.block_on(informed.time()).unwrap();
    let trial = async |((lie, timeout, of_reads, of_writes), n): ((Lie, _, Option<&str>, Option<&str>), u64)| {
        let victim = Victim::new(sandbox, ledger, 5_000 + 10 * n, &[lie; 2], 0, timeout).await;
        if let Some(why) = of_reads {
            let error = victim.read().await.unwrap_err();
            assert!(error.contains(why), "{lie:?}: {error}");
        }
        if let Some(why) = of_writes {
            victim.light_client.share_time(informed);
            let error = victim.write(victim.owner, "lost").await.unwrap_err();
            assert!(error.contains(why), "{lie:?}: {error}");
        }
    };
    runtime.block_on(join_all(cases.into_iter().zip(0..).map(trial)));
}

#[test]
fn a_restarted_phone_goes_straight_to_the_server_that_served_it() {
    let ledger = &small_ledger(1);
    let (sandbox, home) = (&four_servers(ledger), tempfile::tempdir().unwrap());
    Runtime::new().unwrap().block_on(async {
        let mut victim = Victim::new(sandbox, ledger, 5_000, &[Lie::AlterRow; 11], 1, AMPLE).await;
        // With less patience, a busy machine would have it ask a liar as well.
        let limits = Limits { timeout: AMPLE, patience: AMPLE, ..Limits::default() };
        for start in 0..4 {
            let servers = Servers::new(victim.liars.network()).unwrap();
            victim.light_client = LightClient::new(&servers, limits).with_home(home.path()).unwrap();
            let (_, warrant) = victim.read().await.unwrap();
            assert!(start == 0 || warrant.failures.is_empty(), "{:?}", warrant.failures);
        }
    });
}

#[test]
fn a_cluster_can_be_given_liars() {
    let mut site = Site::new();
    site.write("funds.csv", "id,charity,name\n7,1,Wells\n");
    site.up(&["--servers", "4", "--load", "funds=funds.csv", "--liar", "0=altering,1=altering,2=altering"]);
    let among_liars = ["--network", "net/liars.json"];
    site.sql_with(&among_liars, &payment(1, 1, 7, 500)).expect("committed");
    let read = site.sql_with(&among_liars, "SELECT amount FROM entries WHERE id = 1");
    assert_eq!(read.expect("verified")["rows"], json!([[500]]));

    let ask_only = |url: &str| site.sql_with(&["--server", url], "SELECT amount FROM entries WHERE id = 1");
    let liars: Network = serde_json::from_str(&site.read("net/liars.json")).unwrap();
    ask_only(&liars.servers[0].url).expect("refused");
    ask_only(&site.network().servers[0].url).expect("verified");
    site.run(&["cluster", "up", "other", "--liar", "0=rude"]).expect_complaint(&["3=silent", "trickling"]);
}
