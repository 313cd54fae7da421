//! What the demo shows. Every line reports what really happened, and a surprise ends the demo with an error.

use super::voice;
use crate::{
    Sandbox,
    liar::{Liar, Lie},
    openhand,
    openhand::{MEMBERS, Rules},
};
use anyhow::{Context, Result, bail, ensure};
use std::{
    ops::Range,
    time::{Duration, Instant},
};
use troth_cli::{
    show,
    show::{Format, Sheet, Style},
};
use troth_client::{Fault, LightClient, Limits, Outcome, Selected, Servers, Warrant};
use troth_model::{Datum, Ending, Network, Period, Receipt, time};
use troth_testkit::workload::Ledger;

/// The charity that owns fund 7.
pub const OWNER: i64 = 7;
const STRANGER: i64 = 8;
const LIAR_WAIT_MAX: Duration = Duration::from_secs(60);

pub struct Story<'a> {
    sandbox: &'a Sandbox,
    last_month: Range<i64>,
}

const LIES: [(Lie, &str); 4] = [
    (Lie::OmitRow, "leaves out one payment"),
    (Lie::AlterRow, "changes one bit of one payment"),
    (Lie::ReplayStale, "repeats a true answer from before the late bill"),
    (Lie::AnswerAnother, "sends the true proof for fund 8"),
];

/// A donor's phone that asks a liar first, which stands in place of one server.
struct Dupe {
    deed: &'static str,
    liar: Liar,
    server: usize,
    phone: LightClient,
}

pub fn open(ledger: &Ledger, servers: usize) {
    voice::heading("Troth: a shared database whose every answer a phone can prove");
    let rows = show::number(ledger.scale().rows);
    voice::say(&format!(
        "Openhand is {MEMBERS} charities that share one ledger, and trust neither each other nor any one server.\n\
         Loading {rows} donations and payments, and starting {servers} servers, each its own process..."
    ));
}

impl<'a> Story<'a> {
    pub fn new(sandbox: &'a Sandbox, now: i64) -> Self {
        Self { sandbox, last_month: last_month(now) }
    }

    pub fn begin(&self, writes_per_s: u32) {
        let committee = &self.sandbox.network().founding.committee;
        let (quorum, faults) = (committee.quorum(), committee.faults());
        voice::proven(&format!("they are up: {quorum} must sign each block, so any {faults} may fail or lie"));
        voice::proven(&format!("charities are writing {writes_per_s} new rows a second"));
    }

    /// Returns a liar that omits rows, for the visitor to try.
    pub async fn tell(&self) -> Result<Liar> {
        let mut dupes = Vec::new();
        for (lie, server) in LIES.into_iter().zip(3..) {
            dupes.push(self.dupe(lie, server).await?);
        }
        self.pay().await?;
        let truth = self.audit().await?;
        voice::heading("3. Servers lie, and the phone catches them by itself");
        for dupe in &dupes {
            self.catch(dupe, &truth).await?;
        }
        self.tamper().await?;
        Ok(dupes.swap_remove(0).liar)
    }

    /// The condition of "every payment over 1,000 from fund 7 last month", on two lines.
    pub fn condition(&self) -> String {
        let (start, end) = (date(self.last_month.start), date(self.last_month.end));
        format!("WHERE fund = 7 AND kind = 'payment' AND amount > 100000\n  AND at >= '{start}' AND at < '{end}'")
    }

    pub fn payment(&self, id: i64, cents: i64, memo: &str) -> String {
        payment_at(self.last_month.end - 1, id, cents, memo)
    }

    fn query(&self) -> String {
        format!("SELECT id, at, amount, memo FROM entries\n{}", self.condition())
    }

    async fn pay(&self) -> Result<()> {
        voice::heading("1. A charity signs a payment");
        voice::say("Charity 7 finds a bill from last month. Amounts are in cents.");
        let started = Instant::now();
        let (receipt, warrant) =
            self.write(OWNER, &self.payment(900_000_107, 125_000, "Blankets, a late bill")).await?;
        ensure!(receipt.ending == Ending::Committed, "the payment was not committed: {:?}", receipt.ending);
        voice::proven(&format!(
            "committed at height {} · signed by {} servers · receipt proven after {}",
            receipt.version.height(),
            warrant.header.signers().len(),
            show::duration(started.elapsed())
        ));
        Ok(())
    }

    async fn audit(&self) -> Result<Vec<Vec<Datum>>> {
        voice::heading("2. A donor asks one server for every payment over 1,000 from fund 7 last month");
        voice::code(&self.query());
        let answer = openhand::ask(&self.phone(self.sandbox.network())?, &self.query()).await?;
        let mut sheet = Sheet::new(Format::Table, answer.columns.iter().map(|column| &column.name));
        answer.rows.iter().try_for_each(|row| sheet.push(row))?;
        sheet.print(Style::default())?;
        voice::proven(&show::warrant(answer.rows.len() as u64, &answer.warrant));
        voice::say(
            "The phone holds no data. It checked that these rows are real, that none is missing, and that\n\
                    the block that they come from is recent.",
        );
        Ok(answer.rows)
    }

    /// The liar hears the query once before the payment, so that it has an old answer to repeat.
    async fn dupe(&self, (lie, deed): (Lie, &'static str), server: usize) -> Result<Dupe> {
        let mut network = self.sandbox.network().clone();
        let liar = Liar::start(
            lie,
            &network.servers[server].url,
            openhand::catalogue(Rules::Safeguarded).with_quotas_and_governance().into(),
        )
        .await?;
        network.servers[server].url = liar.url().into();
        let dupe = Dupe { deed, liar, server, phone: self.phone(&network)? };
        self.hear(&dupe).await?;
        Ok(dupe)
    }

    /// Asks until the liar has replied. It cannot while the server behind it is still starting, or is catching up.
    async fn hear(&self, Dupe { server, phone, .. }: &Dupe) -> Result<Selected> {
        let started = Instant::now();
        loop {
            phone.prefer(*server);
            let answer = openhand::ask(phone, &self.query()).await?;
            let is_reply =
                |fault: &Fault| fault.is_lie() || matches!(fault, Fault::Stale { .. } | Fault::TooOld { .. });
            let failures = &answer.warrant.failures;
            if answer.warrant.server == *server || failures.iter().any(|it| it.server == *server && is_reply(&it.fault))
            {
                return Ok(answer);
            }
            ensure!(started.elapsed() < LIAR_WAIT_MAX, "server {server} does not answer");
            tokio::time::sleep(Duration::from_millis(200)).await;
        }
    }

    async fn catch(&self, dupe @ Dupe { deed, server, .. }: &Dupe, truth: &[Vec<Datum>]) -> Result<()> {
        let answer = self.hear(dupe).await?;
        let caught = answer.warrant.failures.iter().find(|failure| failure.server == *server);
        voice::say(&format!("Server {server} {deed}."));
        voice::refused(&caught.context("the lie went unnoticed")?.to_string());
        ensure!(answer.rows == truth, "the answer differs from the one before");
        voice::proven(&format!("server {} then proved all {} rows", answer.warrant.server, answer.rows.len()));
        Ok(())
    }

    async fn tamper(&self) -> Result<()> {
        voice::heading("4. Charity 8 tries to spend charity 7's money");
        self.fail(STRANGER, &self.payment(900_000_307, 500_000, "Not mine")).await?;
        voice::heading("5. Charity 7 tries to rewrite its own books");
        self.fail(OWNER, "DELETE FROM entries WHERE id = 900000107").await?;
        self.fail(OWNER, "UPDATE entries SET amount = amount / 100 WHERE id = 900000107").await?;
        let long_ago = self.last_month.start - 270 * time::DAY;
        self.fail(OWNER, &payment_at(long_ago, 900_000_307, 9_900_000, "Water filters")).await
    }

    async fn fail(&self, charity: i64, sql: &str) -> Result<()> {
        let (receipt, _) = self.write(charity, sql).await?;
        let Ending::Rejected(reason) = receipt.ending else { bail!("the write was not rejected") };
        voice::refused(&format!("rejected at height {}, with proof: {reason}", receipt.version.height()));
        Ok(())
    }

    async fn write(&self, charity: i64, sql: &str) -> Result<(Receipt, Warrant)> {
        voice::code(sql);
        match openhand::write(&self.phone(self.sandbox.network())?, self.sandbox.keys().of(charity), sql).await? {
            Outcome::Included { receipt, warrant } => Ok((receipt, warrant)),
            Outcome::Expired(_) => bail!("the write expired"),
            Outcome::Unknown(error) => Err(error).context("the write got no receipt"),
        }
    }

    /// All share one memory. A phone that had not seen the late bill's block could rightly accept the block before.
    fn phone(&self, network: &Network) -> Result<LightClient> {
        // On a slow machine, an ordinary phone might have its answer from a second server before the liar had spoken.
        let limits = Limits { patience: Duration::from_secs(10), ..Limits::default() };
        Ok(LightClient::new(&Servers::new(network)?, limits).with_home(&self.sandbox.dir().join("phone"))?)
    }
}

fn payment_at(time: i64, id: i64, cents: i64, memo: &str) -> String {
    let day = date(time);
    format!(
        "INSERT INTO entries (id, charity, fund, kind, amount, at, memo)\n\
         VALUES ({id}, {OWNER}, 7, 'payment', {cents}, '{day}', '{memo}')"
    )
}

/// Its books are still open.
fn last_month(now: i64) -> Range<i64> {
    let end = Period::Month.start(now);
    Period::Month.start(end - 1)..end
}

fn date(seconds: i64) -> String {
    time::format(seconds)[..10].into()
}
