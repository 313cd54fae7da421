//! How a run gets its plan and sends it, given what earlier runs and other imports have done.

use super::{
    Import,
    compare::Compared,
    opening::Opening,
    other_plan,
    plan::Plan,
    progress::Progress,
    record::{self, Record},
    repeats,
    scratch::Run,
    sender::Sender,
    snapshot::{self, Snapshot, end_of, values_in},
    source::{Line, Source},
    withdrawal,
};
use crate::reader::{self, meaning::fingerprint};
use anyhow::{Context, Result, ensure};
use itertools::Itertools;
use troth_model::{Height, Version};
use troth_terminal::show;

/// After so many plans in a row that only unrelated writes have overtaken, an import that withdraws nothing drops its guard.
/// Otherwise a fund that takes gifts all day could keep its own statement out.
const NEEDLESS_PLANS_MAX: u32 = 3;

impl Import<'_> {
    /// Whether a run makes a new plan in place of the record's. One that has ended does so to try its rejected lines again.
    pub async fn starts_over(&self, source: &Source, progress: &Progress) -> Result<bool> {
        if progress.last_group == 0 || source.is_statement() {
            return Ok(source.is_statement() && progress.has_begun());
        }
        let has_key = repeats::key_of_all(self.table, source)?.is_some();
        // A mended line keeps an id that is made from a reference alone.
        let is_safe = source.formula.as_ref().is_some_and(|formula| !formula.depends_on_values);
        Ok(match progress.ended_at() {
            Some(_) if progress.rejected() == 0 || progress.settled_by_v1.up_to > 0 => false,
            Some(_) => is_safe || (has_key || progress.imported == 0) && !self.may_be_mended(source, progress).await?,
            None => has_key && self.args.mapping.is_some() || self.is_compared(source, progress)?,
        })
    }

    /// Sends what is left of the file. The inner error is that of a plan which has begun.
    pub async fn send(
        &self,
        source: &Source,
        sender: &Sender<'_>,
        (record, progress): (&Record, &mut Progress),
        mut starts_over: bool,
        mut before_sending: impl FnMut() -> Result<()>,
    ) -> Result<Result<()>> {
        let is_compared = self.is_compared(source, progress)?;
        // Imports of one home take turns, so that they do not overtake each other.
        let name = hex::encode(fingerprint(&(self.destination(), source.formula.as_ref().map(|it| &it.label))));
        let announce =
            || self.note("Waiting for another import into this table, which may have some of the same lines.");
        let _turn = is_compared.then(|| record::wait_for_lock(self.home, &name, announce)).transpose()?;
        let refusal = if progress.has_begun() { "nothing more was imported" } else { "nothing was imported" };
        let (mut began, mut rejected) =
            (progress.has_begun().then_some(progress.planned_at), progress.ended_at().map(|_| progress.rejected()));
        let (is_new, mut needless_plans, mut last_held) = (began.is_none(), 0, None);
        loop {
            if starts_over {
                sender.settle_and_start_over(progress, is_compared).await?;
            }
            if progress.last_group == 0 {
                progress.planned_at = snapshot::present_height(self.light_client).await?;
            }
            let snapshot = self.snapshot_at(progress.planned_at);
            let is_finished = rejected == Some(0) && source.is_statement();
            let compared = match is_compared {
                true => Some(self.compare(source, snapshot, began, is_finished).await.context(refusal)?),
                false => None,
            };
            let lines = compared.as_ref().map_or(&source.lines, |compared| &compared.lines);
            let plan = self
                .plan(source, lines, snapshot, progress)
                .await
                .context(refusal)?
                .with_context(|| other_plan(record))?;
            if starts_over && !source.is_statement() && (rejected.is_some() || source.formula.is_none()) {
                let missing =
                    plan.lines.items().process_results(|lines| lines.filter(|line| line.row.is_ok()).count())?;
                ensure!(
                    rejected.is_none_or(|rejected| missing as u64 <= rejected)
                        && !self.has_lost_any(source, &plan.lines, began).await?,
                    "an earlier run imported this file{}, and some of its rows have since been deleted or changed. \
                     Nothing was imported now. To import the file afresh, delete {}",
                    rejected
                        .map_or(" in part".into(), |count| format!(" but for {}", show::count(count, "rejected line"))),
                    record.path().display()
                );
            }
            let kept = plan.stored_lines + compared.as_ref().map_or(0, |compared| compared.findings.kept);
            self.tell_held(source, kept, compared.as_ref());
            let held_by_others = Some(i128::from(kept) - i128::from(progress.imported));
            needless_plans = if std::mem::replace(&mut last_held, held_by_others) == held_by_others {
                needless_plans + 1
            } else {
                0
            };
            let mut withdrawn = &[][..];
            if let Some(Compared { period, findings, .. }) = &compared {
                withdrawn = self.args.answers.replace.map_or(withdrawn, |_| &findings.missing);
                if is_new && source.is_statement() && findings.added + withdrawn.len() as u64 > 0 {
                    self.args.answers.check_control(source).context(refusal)?;
                }
                ensure!(
                    needless_plans < 3 * NEEDLESS_PLANS_MAX,
                    "others keep writing rows of these days; run this again later"
                );
                let is_guarded = needless_plans < NEEDLESS_PLANS_MAX || !withdrawn.is_empty();
                sender.guard.replace(is_guarded.then(|| (period.contested(), Version::end_of(snapshot.height))));
                // No such plan is ever made again, so the record keeps the height at which the import began.
                progress.planned_at = *began.get_or_insert(snapshot.height);
            }
            before_sending()?;
            sender.is_overtaken.set(false);
            (starts_over, rejected) = (true, None);
            if let Some(Compared { period, lines, .. }) = compared.as_ref().filter(|_| !withdrawn.is_empty()) {
                let [withdrawn, added] = withdrawal::replace(sender, period, withdrawn, lines).await?;
                self.note(&format!("{} withdrawn.", show::count(withdrawn, "row")));
                progress.imported += added;
                continue;
            }
            progress.renew_rows(plan.lines.items())?;
            self.bar.reset();
            self.bar.set_length(source.last_line);
            self.bar.set_message("sending");
            let sent = sender.send_all(plan.groups()?, progress, record).await;
            if sent.is_err() || !sender.is_overtaken.get() {
                if sent.is_ok() && is_compared && !source.is_statement() && sender.guard.borrow().is_none() {
                    return Ok(self.check_not_doubled(source, began).await);
                }
                let Some(Compared { period, findings, closings, .. }) =
                    compared.filter(|_| sent.is_ok() && source.is_statement())
                else {
                    return Ok(sent);
                };
                let snapshot = self.newest_snapshot().await?;
                // With no guard, another home may have stored the same lines meanwhile. The later of the two sees that here.
                if sender.guard.borrow().is_none() {
                    let checked = self.compare(source, snapshot, began, false).await;
                    checked.context("the file was imported, but others have meanwhile written rows of its account")?;
                }
                if progress.bad > 0 {
                    return Ok(Ok(()));
                }
                self.prove(snapshot, &period, &findings.excused).await?;
                return Ok(closings.map_or(Ok(()), |closings| closings.revise(&period, snapshot.height)));
            }
        }
    }

    pub fn tell_held(&self, source: &Source, kept: u64, compared: Option<&Compared>) {
        match compared.filter(|_| source.is_statement()) {
            Some(Compared { findings, .. }) => self.note(&findings.summary()),
            None if kept > 0 => {
                self.note(&format!("The table already holds {} of the file.", show::count(kept, "line")))
            }
            None => {}
        }
        let Some(Compared { findings, opening, .. }) = compared else { return };
        let alike = findings.foreign.iter().filter(|it| it.line.is_some()).count() as u64;
        let counts = [
            (findings.believed, "New, but equal to rows with other references or labels"),
            (alike, "New, but with the days and amounts of other accounts' rows"),
            (findings.incomplete, "Kept, although their rows lack some of their values"),
        ];
        for (count, what) in counts.into_iter().filter(|(count, _)| *count > 0) {
            self.note(&format!("{what}: {}.", show::count(count, "line")));
        }
        if *opening == Opening::Unknown && source.is_statement() && source.figures.has_balances {
            self.note("The opening balance could not be checked against an earlier statement.");
        }
    }

    /// Plans the `lines`, or makes again the plan of an earlier run. Returns `None` if that comes out differently.
    pub async fn plan(
        &self,
        source: &Source,
        lines: &Run<Line>,
        snapshot: Snapshot<'_>,
        progress: &mut Progress,
    ) -> Result<Option<Plan>> {
        let is_resumed = progress.last_group > 0;
        // Without a mapping, stored lines are passed over only by a plan that tries rejected ones again.
        let is_retry = !is_resumed && progress.imported > 0 && progress.settled_by_v1.up_to == 0;
        for skips_stored in [is_retry || self.args.mapping.is_some(), true].into_iter().dedup() {
            let plan = Plan::make(source, lines.clone(), self.id, snapshot, skips_stored, self.home).await?;
            let hash = plan.hash(&source.filled_places)?;
            if !is_resumed || progress.plan_hash == hash {
                (progress.plan_hash, progress.keeps_order) = (hash, plan.keeps_order);
                progress.has_views = self.table.materialized_views().next().is_some();
                return Ok(Some(plan));
            }
        }
        Ok(None)
    }

    /// Whether a version that looked lines up by their ids alone made the record's plan of these lines.
    pub async fn is_planned(&self, source: &Source, progress: &Progress) -> Result<bool> {
        let (snapshot, is_mapped) = (self.snapshot_at(progress.planned_at), self.args.mapping.is_some());
        let plan = Plan::make(source, source.lines.clone(), self.id, snapshot, is_mapped, self.home).await?;
        Ok(plan.hash(&source.filled_places)? == progress.plan_hash)
    }

    pub async fn newest_snapshot(&self) -> Result<Snapshot<'_>> {
        Ok(self.snapshot_at(snapshot::present_height(self.light_client).await?))
    }

    fn snapshot_at(&self, height: Height) -> Snapshot<'_> {
        Snapshot { light_client: self.light_client, table: self.table, height, history: self.history }
    }

    /// Whether the table has gained rows from elsewhere since the record's plan, which may be its rejected lines, mended.
    async fn may_be_mended(&self, source: &Source, progress: &Progress) -> Result<bool> {
        let (snapshot, mut has_others) = (self.newest_snapshot().await?, false);
        let owners = Vec::from_iter(reader::owners(self.table).map(reader::place));
        let visit = |rows, lines: Vec<Line>| has_others |= rows as u64 > progress.imported.min(lines.len() as u64);
        self.count_equal_rows(source, snapshot, &owners, Some(progress.planned_at), visit).await?;
        Ok(has_others)
    }

    /// Whether a row with the key of one of the `lines` was written `after` that height, and then deleted or changed.
    async fn has_lost_any(&self, source: &Source, lines: &Run<Line>, after: Option<Height>) -> Result<bool> {
        let Some((key, after)) = repeats::lookup_key(self.table, &source.filled_places).zip(after) else {
            return Ok(false);
        };
        let snapshot = self.newest_snapshot().await?;
        let keys = lines.items().filter_map_ok(|line| Some(values_in(key, &line.row.ok()?)));
        for chunk in
            &keys.filter_ok(|key| !key.contains(&troth_model::Value::Null)).chunks(snapshot::keys_per_query(key))
        {
            let versions = snapshot.versions_of(key, chunk.collect::<Result<Vec<_>, _>>()?.into_iter()).await?;
            if versions.values().flatten().any(|version| version.until.is_some() && version.since > end_of(after)) {
                return Ok(true);
            }
        }
        Ok(false)
    }
}
