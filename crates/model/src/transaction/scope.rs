//! The limits that a member can put on a key of its staff.

use crate::{Catalogue, Reason, Statement, TableId, reason::Name, time};
use borsh::{BorshDeserialize, BorshSerialize};

/// `None` is no limit in a key's own scope. In [`Statement::SetScope`] it leaves that limit as it is.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct KeyScope {
    /// The key may sign only these writes, and guards.
    pub privileges: Option<Vec<Privilege>>,
    /// The second since 1970 from which blocks reject all that the key has signed.
    pub valid_until: Option<i64>,
    /// The key's share of its member's quota, and of that quota's daily renewal.
    pub quota_percent: Option<u8>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Privilege {
    pub write: WriteKind,
    /// `None` is every table, also those that are created later.
    pub table: Option<TableId>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, strum::Display)]
#[strum(serialize_all = "UPPERCASE")]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub enum WriteKind {
    Insert = 0,
    Update = 1,
    Delete = 2,
    /// A staff key may erase only if its scope lists this.
    Erase = 224,
}

impl KeyScope {
    pub const PRIVILEGES_MAX: usize = 96;

    pub fn is_valid(&self, catalogue: &Catalogue) -> bool {
        let exists = |one: &Privilege| one.table.is_none_or(|id| catalogue.table(id).is_some());
        self.privileges.iter().all(|all| all.len() <= Self::PRIVILEGES_MAX && all.iter().all(exists))
            && self.valid_until.is_none_or(|second| time::SECONDS.contains(&second))
            && self.quota_percent.is_none_or(|percent| (1..=100).contains(&percent))
    }

    /// This scope, with the limits that `new` sets in place of its own.
    #[must_use]
    pub fn altered(self, new: &Self) -> Self {
        Self {
            privileges: new.privileges.clone().or(self.privileges),
            valid_until: new.valid_until.or(self.valid_until),
            quota_percent: new.quota_percent.or(self.quota_percent),
        }
    }

    /// Why the privileges do not cover `statement`, if they do not.
    pub fn refusal(&self, statement: &Statement, catalogue: &Catalogue) -> Option<Reason> {
        let privileges = self.privileges.as_ref()?;
        let (writes, id): (&[_], _) = match statement {
            Statement::Insert { table, .. } | Statement::ReserveIds { table, .. } => (&[WriteKind::Insert], *table),
            Statement::Update { table, .. } => (&[WriteKind::Update], *table),
            Statement::Delete { table, .. } => (&[WriteKind::Delete], *table),
            Statement::Upsert(upsert) if upsert.set.is_empty() => (&[WriteKind::Insert], upsert.table),
            Statement::Upsert(upsert) => (&[WriteKind::Insert, WriteKind::Update], upsert.table),
            Statement::Erase(erasure) => (&[WriteKind::Erase], erasure.table),
            Statement::Guard(_) | Statement::PlannedAt(_) => return None,
            _ => return Some(Reason::StatementOutOfScope),
        };
        let is_covered =
            |write| privileges.iter().any(|one| one.write == write && one.table.is_none_or(|table| table == id));
        writes.iter().find(|write| !is_covered(**write)).map(|&write| match catalogue.table(id) {
            Some(table) => Reason::WriteOutOfScope { write, table: Name::new(&table.name) },
            None => Reason::UnknownTable { number: id.0 },
        })
    }
}
