//! Asks whether the key may sign a transaction's writes, for a driver that takes the replies before its Sync for the outcome.

use super::Transaction;
use crate::{
    ledger::Ledger,
    problem::{Checked, Problem},
};
use troth_client::Error;
use troth_model::{Datum, Height, KeyScope, Reason, Timestamp, wire};
use troth_sql::Command;

const MEMBER: &str = "SELECT member FROM troth_keys WHERE key = $1";
const SCOPE: &str = "SELECT encoded FROM troth_key_scopes WHERE key = $1";
/// Each gives the second from which an account that is used up has room again.
const MEMBERS_ROOM: &str = "SELECT (time_ms + (used_bytes - quota_bytes + 1) * 86400000 / bytes_per_day) / 1000 + 1 \
    FROM troth_quotas WHERE member = $1 AND used_bytes >= quota_bytes";
const KEYS_ROOM: &str = "SELECT (s.time_ms + (s.used_bytes - q.quota_bytes / 100 * s.quota_percent + 1) * 86400000 \
    / greatest(q.bytes_per_day / 100 * s.quota_percent, 1)) / 1000 + 1 \
    FROM troth_key_scopes s JOIN troth_quotas q ON q.member = s.member \
    WHERE s.key = $1 AND s.used_bytes >= q.quota_bytes / 100 * s.quota_percent";

/// The only value of an answer, if it has a row, with the height and the date of that answer.
type Found = (Option<Datum>, Height, Timestamp);

impl Transaction {
    /// Fails if the key is unknown, has expired or has no room left, or if its scope lacks one of the writes.
    pub fn check_key(&mut self, ledger: &mut Ledger) -> Checked<()> {
        if self.key_scope.is_none() && self.writes() > 0 {
            self.key_scope = Some(usable_scope(ledger)?);
        }
        let (catalogue, mut statements) = (ledger.catalogue(), self.intent.statements.iter());
        let refusal = statements.find_map(|statement| self.key_scope.as_ref()?.refusal(statement, &catalogue));
        refusal.map_or(Ok(()), |reason| Err(Problem::rejected(&reason)))
    }
}

fn usable_scope(ledger: &mut Ledger) -> Checked<KeyScope> {
    let public = ledger.key()?.public();
    let key = Datum::Bytes(public.0.into());
    let (member, now) = match ask(ledger, MEMBER, &key)? {
        (Some(Datum::Integer(member)), _, now) => (member, now.int() / 1000),
        (_, height, _) => return Err(Error::UnknownKey { key: public, height }.into()),
    };
    let scope: KeyScope = match ask(ledger, SCOPE, &key)?.0 {
        Some(Datum::Bytes(bytes)) => wire::decode(&bytes, bytes.len(), "scope").unwrap_or_default(),
        _ => KeyScope::default(),
    };
    let mut room_at = |sql, parameter: &Datum| match ask(ledger, sql, parameter)?.0 {
        Some(Datum::Integer(second)) => Checked::Ok(i64::try_from(second).ok().filter(|&second| second > now + 1)),
        _ => Ok(None),
    };
    let reason = if let Some(at) = scope.valid_until.filter(|&at| at <= now) {
        Reason::KeyExpired { at }
    } else if let Some(room_at) = room_at(MEMBERS_ROOM, &Datum::Integer(member))? {
        Reason::OverQuota { member: member as i64, room_at }
    } else if scope.quota_percent.is_some()
        && let Some(room_at) = room_at(KEYS_ROOM, &key)?
    {
        Reason::KeyOverQuota { room_at }
    } else {
        return Ok(scope);
    };
    Err(Problem::rejected(&reason))
}

/// It is no read of the transaction's. Earlier rules lack some of these tables, and so give no row.
fn ask(ledger: &mut Ledger, sql: &str, parameter: &Datum) -> Checked<Found> {
    let Ok(Command::Select(plan)) = troth_sql::parse(sql, std::slice::from_ref(parameter), &ledger.catalogue()) else {
        return Ok((None, Height(0), Timestamp(0)));
    };
    let mut selected = ledger.select(plan)?;
    let value = selected.rows.pop().and_then(|mut row| row.pop());
    Ok((value, selected.warrant.as_of, selected.warrant.header.header().time))
}
