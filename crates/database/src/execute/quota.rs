//! Bounds what one member can make every server keep: its rows in every index, its receipts, and its bytes in the block log.
//!
//! A member has three accounts, each a token bucket that is refilled as the blocks' dates advance. An account that has any
//! room pays for a whole transaction, and may go into debt by it. So no transaction is too large for a quota.
//! See "Quotas" in `docs/protocol.md`.

use super::{
    Failure, Inadmissible, Signer,
    scope::{self, ScopedKey},
    tables::Tables,
};
use crate::State;
use std::{
    collections::{BTreeMap, btree_map::Entry},
    sync::Arc,
};
use troth_model::{
    Cell, Governance, Height, KeyScope, Malformed, PublicKey, Quota, Reason, SignedTransaction, Statement, Timestamp,
    Transaction, Version,
    row::{self, Cells},
    system::quotas,
};
use troth_trie::StoreError;

/// A leader cannot know of the blocks that it has yet to execute. So for this many blocks after an account last had room, or
/// a key was revoked, what is ordered in vain is not held against the leader. After that it is the leader's junk.
pub const GRACE_BLOCKS: u64 = 128;
/// A row takes a server's memory by its weight, which is 1 for each so many bytes or part of them.
const BYTES_PER_WEIGHT: usize = troth_model::QUOTA_BYTES_PER_WEIGHT;
/// Whether a transaction only revokes keys is asked before its signature is checked, so it must be cheap to decode.
const EXEMPT_BYTES_MAX: usize = 4 << 10;

/// The row of a member that has used nothing yet.
pub fn first_row(since: Version, member: i64, quota: Quota) -> Cells<'static> {
    let numbers = [member, quota.bytes as i64, quota.bytes_per_day as i64, 0, 0, 0, 0, 0, 0, 0];
    [Cell::Int(since.0), Cell::Null].into_iter().chain(numbers.map(Cell::Int)).collect()
}

/// What a row counts for in one index.
pub fn of_row(bytes: usize) -> u64 {
    bytes.next_multiple_of(BYTES_PER_WEIGHT) as u64
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Account {
    /// The quota that the founders have set.
    Writes,
    /// For a member's own key, if the transaction only revokes keys or votes. A thief among the staff cannot draw on it.
    Revocations,
    /// For the receipts that prove a transaction to have been over the quota, and for erasures, which a full quota must not block.
    Rejections,
}

/// One member's row, as of some date.
pub(super) struct Accounts {
    row: Arc<[u8]>,
    member: i64,
    quota: Quota,
    time: Timestamp,
    used: [u64; 3],
    /// The last height at which each account paid while it had room.
    heights: [Height; 3],
    is_changed: bool,
}

impl Accounts {
    fn size(&self, account: Account) -> Quota {
        if account == Account::Writes { self.quota } else { Quota::RESERVE }
    }

    fn has_room(&self, account: Account) -> bool {
        self.used[account as usize] < self.size(account).bytes
    }

    /// The first account that may pay for `transaction`, and that `suits`.
    fn first(
        &self,
        signer: Signer,
        transaction: &SignedTransaction,
        suits: impl Fn(Account) -> bool,
    ) -> Option<Account> {
        let may_pay = |&account: &Account| account != Account::Revocations || is_revocation(signer, transaction);
        [Account::Writes, Account::Revocations, Account::Rejections].into_iter().filter(|&one| suits(one)).find(may_pay)
    }

    /// A key that `is_barred` has expired or used up its share. It must not spend the member's quota on rejections.
    pub fn payer(
        &self,
        signer: Signer,
        transaction: &SignedTransaction,
        is_barred: bool,
    ) -> Result<Account, Inadmissible> {
        if is_barred {
            return Some(Account::Rejections).filter(|&account| self.has_room(account)).ok_or(Inadmissible::KeyBarred);
        }
        let over_quota = || Inadmissible::OverQuota { member: self.member, room_at: self.room_at() };
        self.first(signer, transaction, |account| self.has_room(account)).ok_or_else(over_quota)
    }

    /// In seconds since 1970. It holds unless the member has more ordered meanwhile.
    fn room_at(&self) -> i64 {
        self.quota.room_at(self.used[Account::Writes as usize], self.time)
    }

    fn pay(&mut self, account: Account, height: Height, mut bytes: u64) {
        if self.has_room(account) {
            self.heights[account as usize] = height;
        }
        // The row's own last version goes into the history.
        if !std::mem::replace(&mut self.is_changed, true) {
            bytes += of_row(self.row.len());
        }
        self.used[account as usize] += bytes;
    }

    fn cells(&self, since: Version) -> Cells<'static> {
        let mut cells = Cells::from_slice(&[Cell::Int(since.0), Cell::Null, Cell::Int(self.member)]);
        let accounts = self.used.iter().zip(self.heights).flat_map(|(&used, height)| [used, height.0]);
        let numbers = [self.quota.bytes, self.quota.bytes_per_day, self.time.0].into_iter().chain(accounts);
        cells.extend(numbers.map(|number| Cell::Int(number as i64)));
        cells
    }
}

fn is_revocation(signer: Signer, transaction: &SignedTransaction) -> bool {
    let revokes =
        |it: &Statement| matches!(it, Statement::Revoke { .. } | Statement::Govern(Governance::RevokeVote(_)));
    !signer.is_staff && is_short_and_only(transaction, revokes)
}

/// No block under rules 1 to 3 holds such a transaction.
fn is_erasure(transaction: &SignedTransaction) -> bool {
    is_short_and_only(transaction, |statement| matches!(statement, Statement::Erase(_) | Statement::PlannedAt(_)))
}

fn is_short_and_only(transaction: &SignedTransaction, is_of_kind: impl Fn(&Statement) -> bool) -> bool {
    let are_of_kind = |statements: &[Statement]| !statements.is_empty() && statements.iter().all(is_of_kind);
    transaction.bytes().len() <= EXEMPT_BYTES_MAX && are_of_kind(&transaction.transaction().statements)
}

impl State {
    /// `None` if the network has no quotas, or no such member.
    pub fn quota(&self, member: i64) -> Result<Option<Quota>, StoreError> {
        Ok(self.accounts(member, Timestamp(0))?.map(|accounts| accounts.quota))
    }

    /// What the member had used of its quota when it last paid for anything.
    pub fn used_quota(&self, member: i64) -> Result<u64, StoreError> {
        self.used_quota_at(member, Timestamp(0))
    }

    /// The same, less what has been forgiven by `time`.
    pub fn used_quota_at(&self, member: i64, time: Timestamp) -> Result<u64, StoreError> {
        Ok(self.accounts(member, time)?.map_or(0, |accounts| accounts.used[Account::Writes as usize]))
    }

    /// Whether a block dated `time` would give no receipt to any transaction of the member's, except a revocation.
    pub fn is_shut_out(&self, member: i64, time: Timestamp) -> Result<bool, StoreError> {
        let is_empty =
            |accounts: Accounts| !accounts.has_room(Account::Writes) && !accounts.has_room(Account::Rejections);
        Ok(self.accounts(member, time)?.is_some_and(is_empty))
    }

    /// Whether such a block would give no receipt to this signer's keys that have expired or used up their shares.
    pub fn shuts_out_barred_keys(&self, signer: Signer, time: Timestamp) -> Result<bool, StoreError> {
        Ok(signer.is_staff
            && self.accounts(signer.member, time)?.is_some_and(|accounts| !accounts.has_room(Account::Rejections)))
    }

    pub(super) fn is_barred(&self, key: &PublicKey, of: &Accounts, time: Timestamp) -> Result<bool, StoreError> {
        let Some(mut scoped) = self.scoped_key(key)? else { return Ok(false) };
        scoped.renew(of.quota, time);
        Ok(scoped.bar(of.quota, time).is_some())
    }

    pub(super) fn accounts(&self, member: i64, time: Timestamp) -> Result<Option<Accounts>, StoreError> {
        let Some(id) = self.0.schema.quotas else { return Ok(None) };
        let Some(row) = self.find(id, &[Cell::Null, Cell::Null, Cell::Int(member)])? else { return Ok(None) };
        let cells = row::decode(&self.catalogue().tables()[usize::from(id.0)], &row)?;
        let number = |n: usize| {
            let number = cells.get(quotas::QUOTA_BYTES.index() + n).and_then(|cell| cell.int());
            number.and_then(|number| u64::try_from(number).ok()).ok_or(Malformed("quota"))
        };
        let (quota, then) = (Quota { bytes: number(0)?, bytes_per_day: number(1)? }, Timestamp(number(2)?));
        let time = time.max(then);
        let left = |used: u64, size: Quota| size.still_used(used, then, time);
        let used = [left(number(3)?, quota), left(number(5)?, Quota::RESERVE), left(number(7)?, Quota::RESERVE)];
        let heights = [number(4)?, number(6)?, number(8)?].map(Height);
        drop(cells);
        Ok(Some(Accounts { row, member, quota, time, used, heights, is_changed: false }))
    }
}

/// The accounts in the middle of a block.
pub(super) struct Ledger<'a> {
    parent: &'a State,
    time: Timestamp,
    members: BTreeMap<i64, Option<Accounts>>,
    keys: BTreeMap<PublicKey, Option<ScopedKey>>,
    /// The keys that have paid from their shares, and their members.
    paying_keys: BTreeMap<PublicKey, i64>,
}

impl<'a> Ledger<'a> {
    pub fn new(parent: &'a State, time: Timestamp) -> Self {
        Self { parent, time, members: BTreeMap::new(), keys: BTreeMap::new(), paying_keys: BTreeMap::new() }
    }

    fn of(&mut self, member: i64) -> Result<Option<&mut Accounts>, StoreError> {
        Ok(match self.members.entry(member) {
            Entry::Occupied(known) => known.into_mut().as_mut(),
            Entry::Vacant(new) => new.insert(self.parent.accounts(member, self.time)?).as_mut(),
        })
    }

    /// The account that is to pay for `transaction`, and why the transaction is to be rejected unrun, if it is.
    pub fn admit(
        &mut self,
        signer: Signer,
        transaction: &SignedTransaction,
    ) -> Result<Result<(Account, Option<Reason>), Inadmissible>, StoreError> {
        let bar = self.bar(signer, transaction.signer(), self.time)?;
        let Some(accounts) = self.of(signer.member)? else { return Ok(Ok((Account::Writes, None))) };
        let over_quota = || Reason::OverQuota { member: signer.member, room_at: accounts.room_at() };
        let payer = accounts.payer(signer, transaction, bar.is_some());
        let is_refused = |account| account == Account::Rejections && !is_erasure(transaction);
        Ok(payer.map(|account| (account, bar.or_else(|| is_refused(account).then(over_quota)))))
    }

    /// Why an admitted transaction is beyond its key's privileges, if it is.
    pub fn beyond_scope(&self, transaction: &Transaction) -> Option<Reason> {
        let scope = self.scope_of(transaction)?;
        transaction.statements.iter().find_map(|statement| scope.refusal(statement, self.parent.catalogue()))
    }

    /// The scope of the key that has signed an admitted transaction, if it has one.
    pub fn scope_of(&self, transaction: &Transaction) -> Option<&KeyScope> {
        Some(&self.keys.get(&transaction.signer)?.as_ref()?.scope)
    }

    /// A staff key's scope if it has one, and its member's quota.
    fn scoped(&mut self, signer: Signer, key: PublicKey) -> Result<Option<(&mut ScopedKey, Quota)>, StoreError> {
        if !signer.is_staff {
            return Ok(None);
        }
        let quota = self.of(signer.member)?.map_or(Quota::UNREACHABLE, |accounts| accounts.quota);
        let scoped = match self.keys.entry(key) {
            Entry::Occupied(known) => known.into_mut(),
            Entry::Vacant(new) => new.insert(self.parent.scoped_key(&key)?),
        };
        scoped.iter_mut().for_each(|scoped| scoped.renew(quota, self.time));
        Ok(scoped.as_mut().map(|scoped| (scoped, quota)))
    }

    fn bar(&mut self, signer: Signer, key: PublicKey, time: Timestamp) -> Result<Option<Reason>, StoreError> {
        Ok(self.scoped(signer, key)?.and_then(|(scoped, quota)| scoped.bar(quota, time)))
    }

    /// What a key takes from its member's quota counts against its own share too.
    pub fn pay(&mut self, signer: Signer, key: PublicKey, account: Account, mut bytes: u64) -> Result<(), StoreError> {
        let (height, time, is_first) = (self.parent.height().next(), self.time, !self.paying_keys.contains_key(&key));
        if account == Account::Writes
            && let Some((scoped, quota)) = self.scoped(signer, key)?
            && scoped.scope.quota_percent.is_some()
        {
            if scoped.bar(quota, time).is_none() {
                scoped.usage.height = height;
            }
            // The last version of the key's row goes into the history.
            bytes += if is_first { of_row(scoped.row_bytes) } else { 0 };
            scoped.usage.bytes += bytes;
            self.paying_keys.insert(key, signer.member);
        }
        self.of(signer.member)?.into_iter().for_each(|accounts| accounts.pay(account, height, bytes));
        Ok(())
    }

    /// For a transaction that gets no receipt, but stays in the block log. Says whether any account has paid. It must be one
    /// that can have let the transaction into a mempool, so that its debt keeps the next ones out.
    pub fn pay_in_vain(&mut self, signer: Signer, transaction: &SignedTransaction) -> Result<bool, StoreError> {
        let (height, key) = (self.parent.height().next(), transaction.signer());
        let is_barred = self.bar(signer, key, self.time)?.is_some();
        let was_usable = !is_barred || self.is_lately_barred(signer, key)?;
        let Some(accounts) = self.of(signer.member)? else { return Ok(true) };
        let had_room = |account| {
            accounts.has_room(account) || height.0 <= accounts.heights[account as usize].0.saturating_add(GRACE_BLOCKS)
        };
        let account = match is_barred && had_room(Account::Rejections) {
            true => Some(Account::Rejections),
            false => accounts.first(signer, transaction, had_room).filter(|_| was_usable),
        };
        account.map_or(Ok(false), |account| {
            self.pay(signer, key, account, transaction.bytes().len() as u64).map(|()| true)
        })
    }

    /// Whether a barred key may have been usable within the grace, so that an honest leader can still order what it signed.
    /// Later, a faulty leader must not be able to spend the member's quota with it.
    fn is_lately_barred(&mut self, signer: Signer, key: PublicKey) -> Result<bool, StoreError> {
        let start = Height(self.parent.height().next().0.saturating_sub(GRACE_BLOCKS));
        if self.scoped(signer, key)?.is_some_and(|(scoped, _)| scoped.usage.height >= start) {
            return Ok(true);
        }
        let Some(then) = self.parent.date_at(start)? else { return Ok(true) };
        Ok(self.bar(signer, key, then)?.is_none())
    }

    /// Writes the row of each member and key that has paid, and of each member with a new quota.
    pub fn record(mut self, tables: &mut Tables) -> Result<(), StoreError> {
        let Some(id) = self.parent.0.schema.quotas else { return Ok(()) };
        let since = Version::new(self.parent.height().next(), 0);
        tables.begin(since, u64::MAX);
        for (member, quota) in std::mem::take(&mut tables.enacted_quotas) {
            // The accounts have been renewed up to this block's date at the old rate.
            if let Some(accounts) = self.of(member)? {
                accounts.quota = quota;
                accounts.is_changed = true;
            } else {
                tables.record(id, &first_row(since, member, quota))?;
            }
        }
        for accounts in self.members.into_values().flatten().filter(|accounts| accounts.is_changed) {
            // With no limit on work, and an integer for a key, only the store can fail.
            if let Err(Failure::Store(error)) =
                tables.remove(id, &accounts.row).and_then(|()| tables.add(id, &accounts.cells(since)))
            {
                return Err(error);
            }
        }
        for (key, &member) in &self.paying_keys {
            if let Some(Some(scoped)) = self.keys.get(key)
                && let Err(Failure::Store(error)) = scope::record_usage(tables, member, key, scoped.usage)
            {
                return Err(error);
            }
        }
        if let Err(Failure::Store(error)) = scope::follow_renames(tables) { Err(error) } else { Ok(()) }
    }
}
