//! The tables that the network writes itself. Their rows are proven like any others.

use crate::{Column, ColumnId, KeyPart, Rule, RuleKind, Rules, Table, Term, Type};

/// No declared table's name starts with this.
pub const PREFIX: &str = "troth_";

/// One row for each included transaction. Its `_since` is that of the rows the transaction wrote.
pub mod receipts {
    use crate::{ColumnId, TableId};
    pub const TABLE: TableId = TableId(0);
    pub const NAME: &str = "troth_receipts";
    pub const EXPIRY_MS: ColumnId = ColumnId(2);
    pub const ID: ColumnId = ColumnId(3);
    pub const MEMBER: ColumnId = ColumnId(4);
    pub const KEY: ColumnId = ColumnId(5);
    pub const AT: ColumnId = ColumnId(6);
    pub const ENDING: ColumnId = ColumnId(7);
    /// The code of a [`crate::Reason`]. This column and the next two are NULL if the transaction committed.
    pub const REASON: ColumnId = ColumnId(8);
    /// The whole reason, encoded. The two columns before it repeat what SQL is likely to ask for.
    /// A transaction that committed has NULL here, or the id of the proposal that it made.
    pub const DETAIL: ColumnId = ColumnId(11);
}

/// Every header but the newest.
pub mod headers {
    use crate::{ColumnId, TableId};
    pub const TABLE: TableId = TableId(1);
    pub const HEIGHT: ColumnId = ColumnId(2);
    pub const TIME_MS: ColumnId = ColumnId(3);
    pub const HEADER: ColumnId = ColumnId(4);
}

/// The keys that may sign transactions, and for which member.
pub mod keys {
    use crate::{ColumnId, TableId};
    pub const TABLE: TableId = TableId(2);
    pub const KEY: ColumnId = ColumnId(2);
    pub const MEMBER: ColumnId = ColumnId(3);
    /// Whose client holds the key. NULL for the member's own.
    pub const STAFF: ColumnId = ColumnId(4);
    /// How many keys a member's staff may have at one time.
    pub const STAFF_KEYS_MAX: u32 = 1000;
}

/// One row for each staff key that has a [`crate::KeyScope`].
pub mod key_scopes {
    use crate::{Column, ColumnId, Table, Type};
    pub const NAME: &str = "troth_key_scopes";
    pub const KEY: ColumnId = ColumnId(2);
    pub const USED_BYTES: ColumnId = ColumnId(7);
    pub const TIME_MS: ColumnId = ColumnId(8);
    pub const USED_HEIGHT: ColumnId = ColumnId(9);
    /// The whole scope. Other columns repeat what SQL is likely to ask for.
    pub const ENCODED: ColumnId = ColumnId(10);

    pub(super) fn table() -> Table {
        let columns = [
            Column::required("key", Type::Bytes),
            Column::required("member", Type::Integer),
            Column::optional("privileges", Type::Text { chars_max: None }),
            Column::optional("valid_until", Type::Time),
            Column::optional("quota_percent", Type::Integer),
            Column::required("used_bytes", Type::Integer),
            Column::required("time_ms", Type::Integer),
            Column::required("used_height", Type::Integer),
            Column::required("encoded", Type::Bytes),
        ];
        let mut table = super::table("key_scopes", columns);
        table.set_primary_key(&[KEY], &[]);
        table
    }
}

/// One row for each member: what it may make every server keep, and what it has used of that.
pub mod quotas {
    use crate::{Column, ColumnId, Table, Type};
    /// Servers find the table by this name alone, since its number and its definition may differ between networks.
    pub const NAME: &str = "troth_quotas";
    pub const MEMBER: ColumnId = ColumnId(2);
    pub const QUOTA_BYTES: ColumnId = ColumnId(3);

    /// It comes after the declared tables. A network without it has no quotas.
    pub fn table() -> Table {
        let names = [
            "member",
            "quota_bytes",
            "bytes_per_day",
            "time_ms",
            "used_bytes",
            "used_height",
            "revocation_bytes",
            "revocation_height",
            "rejection_bytes",
            "rejection_height",
        ];
        let mut table = super::table("quotas", names.map(|name| Column::required(name, Type::Integer)));
        table.set_primary_key(&[MEMBER], &[]);
        table
    }
}

/// At most one row, with the [`crate::Capacity`] that the genesis or a proposal has stated.
pub mod capacity {
    use crate::{Column, ColumnId, Table, Type};
    pub const NAME: &str = "troth_capacity";
    pub const DISK_BYTES: ColumnId = ColumnId(2);
    pub const MEMORY_BYTES: ColumnId = ColumnId(3);

    pub(super) fn table() -> Table {
        let mut table =
            super::table("capacity", ["disk_bytes", "memory_bytes"].map(|name| Column::required(name, Type::Integer)));
        table.set_primary_key(&[DISK_BYTES], &[]);
        table
    }
}

/// One row for each server whose [`crate::Site`] the genesis or a proposal has named.
pub mod sites {
    use crate::{Column, ColumnId, Table, Type};
    pub const NAME: &str = "troth_sites";
    pub const KEY: ColumnId = ColumnId(2);

    pub(super) fn table() -> Table {
        let columns = [Column::required("key", Type::Bytes), Column::required("site", Type::Text { chars_max: None })];
        let mut table = super::table("sites", columns);
        table.set_primary_key(&[KEY], &[]);
        table
    }
}

/// At most one row, with the [`crate::WitnessList`] that the genesis or a proposal has stated.
pub mod witnesses {
    use crate::{Column, ColumnId, Table, Type};
    pub const NAME: &str = "troth_witnesses";
    pub const TOLERATED: ColumnId = ColumnId(2);
    /// The witnesses' keys, one after another.
    pub const KEYS: ColumnId = ColumnId(3);

    pub(super) fn table() -> Table {
        let columns = [Column::required("tolerated", Type::Integer), Column::required("keys", Type::Bytes)];
        let mut table = super::table("witnesses", columns);
        table.set_primary_key(&[TOLERATED], &[]);
        table
    }
}

/// One row for each range of ids that a member has reserved. Only that member may insert them, and only until they expire.
pub mod id_ranges {
    use crate::{Column, ColumnId, Table, Type};
    pub const NAME: &str = "troth_id_ranges";
    pub const TABLE_ID: ColumnId = ColumnId(2);
    pub const COLUMN_ID: ColumnId = ColumnId(3);
    pub const FIRST_ID: ColumnId = ColumnId(4);
    pub const LAST_ID: ColumnId = ColumnId(5);
    pub const MEMBER: ColumnId = ColumnId(6);
    pub const EXPIRY_MS: ColumnId = ColumnId(7);

    pub(super) fn table() -> Table {
        let names = ["table_id", "column_id", "first_id", "last_id", "member", "expiry_ms"];
        let mut table = super::table("id_ranges", names.map(|name| Column::required(name, Type::Integer)));
        table.set_primary_key(&[TABLE_ID, COLUMN_ID, LAST_ID], &[FIRST_ID]);
        table
    }
}

/// One row for each cell that has been erased in one version of a row.
pub mod erasures {
    use crate::{Cell, Column, ColumnId, Table, Type, row};
    use std::time::Duration;
    pub const NAME: &str = "troth_erasures";
    pub const TABLE_ID: ColumnId = ColumnId(2);
    pub const COLUMN_ID: ColumnId = ColumnId(3);
    /// It counts all the network's erasures, from 1.
    pub const NUMBER: ColumnId = ColumnId(4);
    /// The erased version as an encoded row, with only its `_since` and its primary key.
    pub const VERSION: ColumnId = ColumnId(7);
    pub const AT: ColumnId = ColumnId(8);
    /// NULL for a proposal.
    pub const MEMBER: ColumnId = ColumnId(9);
    /// When the window opened in which an owner erased the cell. NULL for a proposal.
    pub const WINDOW: ColumnId = ColumnId(11);

    /// Owners may erase for this long after one of them has opened a window.
    pub const WINDOW_LENGTH: Duration = Duration::from_secs(60);
    /// A window opens at most this often. A state sync can end only while nothing is being erased, which no member may prevent.
    pub const WINDOW_PERIOD: Duration = Duration::from_secs(600);

    /// What [`VERSION`] holds for this `row` of `table`.
    pub fn version_of(table: &Table, row: &[Cell]) -> Vec<u8> {
        let mut cells = row::Cells::from_elem(Cell::Null, row.len());
        table.primary_key.iter().chain([&ColumnId::SINCE]).for_each(|id| cells[id.index()] = row[id.index()]);
        row::encode(&cells)
    }

    pub(super) fn table() -> Table {
        let word = |name| Column::required(name, Type::Text { chars_max: None });
        let columns = [
            Column::required("table_id", Type::Integer),
            Column::required("column_id", Type::Integer),
            Column::required("number", Type::Integer),
            word("table_name"),
            word("column_name"),
            Column::required("version", Type::Bytes),
            Column::required("at", Type::NOW),
            Column::optional("member", Type::Integer),
            Column::optional("proposal", Type::Bytes),
            Column::optional("window_opened_at", Type::NOW),
        ];
        let mut table = super::table("erasures", columns);
        table.set_primary_key(&[TABLE_ID, COLUMN_ID, NUMBER], &[AT, WINDOW]);
        table
    }
}

/// One row for each present member. A dropped member's row is in the history.
pub mod members {
    use crate::ColumnId;
    pub const NAME: &str = "troth_members";
    pub const MEMBER: ColumnId = ColumnId(2);
}

/// One row for each proposal that was ever made.
pub mod proposals {
    use crate::ColumnId;
    pub const NAME: &str = "troth_proposals";
    pub const ENACTED_AT: ColumnId = ColumnId(7);
    /// The whole [`crate::Proposal`]. Other columns repeat what SQL is likely to ask for.
    pub const ENCODED: ColumnId = ColumnId(8);
}

/// One row for each proposal and each member that has approved it.
pub mod approvals {
    use crate::ColumnId;
    pub const NAME: &str = "troth_approvals";
    pub const PROPOSAL: ColumnId = ColumnId(2);
    pub const MEMBER: ColumnId = ColumnId(3);
    pub const KEY: ColumnId = ColumnId(4);
}

/// One row for each validator, and for each candidate that a proposal has named. See [`crate::ServerRecord`].
pub mod servers {
    use crate::ColumnId;
    pub const NAME: &str = "troth_servers";
    pub const KEY: ColumnId = ColumnId(2);
    pub const IS_VALIDATOR: ColumnId = ColumnId(3);
    pub const URL: ColumnId = ColumnId(4);
    pub const PEER_ADDRESS: ColumnId = ColumnId(5);
    pub const RULES: ColumnId = ColumnId(6);
    pub const ANNOUNCED_AT: ColumnId = ColumnId(7);
    pub const ANNOUNCEMENTS_LEFT: ColumnId = ColumnId(8);
    pub const INCARNATION: ColumnId = ColumnId(9);
}

/// One row for each epoch. The last block of the epoch before writes it.
pub mod epochs {
    use crate::ColumnId;
    pub const NAME: &str = "troth_epochs";
    pub const NUMBER: ColumnId = ColumnId(2);
    pub const RULES: ColumnId = ColumnId(3);
    pub const FIRST_HEIGHT: ColumnId = ColumnId(4);
    /// The validators' keys, one after another.
    pub const COMMITTEE: ColumnId = ColumnId(5);
    /// The whole [`crate::EpochProof`]. The epoch's first block adds it, and epoch 0 has none.
    pub const PROOF: ColumnId = ColumnId(6);
}

/// One row for each index or constraint that a proposal has given to an existing table. See [`crate::Job`].
pub mod jobs {
    use crate::ColumnId;
    pub const NAME: &str = "troth_jobs";
    pub const NUMBER: ColumnId = ColumnId(2);
    pub const KIND: ColumnId = ColumnId(3);
    pub const TABLE_NAME: ColumnId = ColumnId(4);
    /// The name of the index or the constraint.
    pub const SUBJECT: ColumnId = ColumnId(5);
    pub const STATUS: ColumnId = ColumnId(6);
    pub const ROWS_DONE: ColumnId = ColumnId(7);
    pub const ROWS_TOTAL: ColumnId = ColumnId(8);
    /// The whole [`crate::Reason`] of a failure. The column before it has the reason's code.
    pub const DETAIL: ColumnId = ColumnId(10);
    pub const CURSOR: ColumnId = ColumnId(11);
    /// Only [`crate::Rules::has_permanent_ids`] has this column. It is NULL for a job that ended under earlier rules.
    pub const TABLE_ID: ColumnId = ColumnId(12);
}

/// The tables of [`members`], [`proposals`], [`approvals`], [`servers`], [`epochs`], [`jobs`] and [`key_scopes`].
///
/// Servers find them by their names, so the closing block can append them to any catalogue of rules 1. A server may execute
/// that block again at any later time, so they must not change once rules 2 are released.
pub fn governance_tables() -> [Table; 7] {
    let integer = |name| Column::required(name, Type::Integer);
    let bytes = |name| Column::required(name, Type::Bytes);
    let time = |name| Column::required(name, Type::Time);

    let mut members = table("members", [integer("member"), Column::optional("proposal", Type::Bytes)]);
    members.set_primary_key(&[members::MEMBER], &[]);

    let mut proposals = table(
        "proposals",
        [
            bytes("id"),
            Column::required("title", Type::Text { chars_max: None }),
            integer("member"),
            time("proposed_at"),
            time("expires_at"),
            Column::optional("enacted_at", Type::Time),
            bytes("encoded"),
        ],
    );
    let [id, expires_at] = ["id", "expires_at"].map(|name| proposals.column(name).expect("it is declared above"));
    proposals.set_primary_key(&[id], &[expires_at, proposals::ENACTED_AT]);

    let mut approvals = table(
        "approvals",
        [bytes("proposal"), integer("member"), bytes("key"), time("at"), Column::optional("signature", Type::Bytes)],
    );
    let member = approvals.column("member").expect("it is declared above");
    approvals.set_primary_key(&[approvals::PROPOSAL, member], &[]);

    let text = |name| Column::optional(name, Type::Text { chars_max: None });
    let mut servers = table(
        "servers",
        [
            bytes("key"),
            Column::required("is_validator", Type::Boolean),
            text("url"),
            text("peer_address"),
            integer("rules"),
            Column::optional("announced_at", Type::Time),
            integer("announcements_left"),
            Column::optional("takeover", Type::Integer),
        ],
    );
    servers.set_primary_key(&[servers::KEY], &[]);

    let mut epochs = table(
        "epochs",
        [
            integer("number"),
            integer("rules"),
            integer("first_height"),
            bytes("committee"),
            Column::optional("proof", Type::Bytes),
        ],
    );
    epochs.set_primary_key(&[epochs::NUMBER], &[]);

    let word = |name| Column::required(name, Type::Text { chars_max: None });
    let mut jobs = table(
        "jobs",
        [
            integer("number"),
            word("kind"),
            word("table_name"),
            word("name"),
            word("status"),
            integer("rows_done"),
            Column::optional("rows_total", Type::Integer),
            text("reason"),
            Column::optional("detail", Type::Bytes),
            bytes("last_key"),
        ],
    );
    jobs.set_primary_key(&[jobs::NUMBER], &[jobs::STATUS]);

    [members, proposals, approvals, servers, epochs, jobs, key_scopes::table()]
}

/// Adds the system tables and columns that `rules` have beyond [`governance_tables`], unless `tables` have them already.
///
/// A genesis and a vote for newer rules both go through this. Under released rules, what it does must never change.
pub(super) fn add_newer(tables: &mut Vec<Table>, rules: &Rules) {
    let Some(jobs) = tables.iter_mut().find(|table| table.name == jobs::NAME) else { return };
    if rules.has_permanent_ids && jobs.columns.len() == jobs::TABLE_ID.index() {
        jobs.add_column(Column::optional("table_id", Type::Integer));
    }
    if rules.has_capacity && tables.iter().all(|table| table.name != capacity::NAME) {
        tables.push(capacity::table());
    }
    if rules.has_sites && tables.iter().all(|table| table.name != sites::NAME) {
        tables.push(sites::table());
    }
    if rules.lists_witnesses && tables.iter().all(|table| table.name != witnesses::NAME) {
        tables.push(witnesses::table());
    }
    if rules.has_reserved_values && tables.iter().all(|table| table.name != id_ranges::NAME) {
        tables.push(id_ranges::table());
    }
    if rules.has_erasure && tables.iter().all(|table| table.name != erasures::NAME) {
        tables.push(erasures::table());
    }
}

pub fn tables() -> Vec<Table> {
    let integer = |name| Column::required(name, Type::Integer);
    let bytes = |name| Column::required(name, Type::Bytes);
    let text = |name| Column::optional(name, Type::Text { chars_max: None });
    let labels = ["committed", "aborted", "rejected"].map(String::from).to_vec().into();

    // The expiry comes first in the key so that new receipts land near one edge of the trie.
    let mut receipts = table(
        "receipts",
        [
            integer("expiry_ms"),
            bytes("id"),
            integer("member"),
            bytes("key"),
            Column::required("at", Type::Time),
            Column::required("ending", Type::Enum { name: "troth_ending".into(), labels }),
            text("reason"),
            text("table_name"),
            text("constraint_name"),
            Column::optional("detail", Type::Bytes),
        ],
    );
    receipts.set_primary_key(&[receipts::EXPIRY_MS, receipts::ID], &[]);
    receipts.add_index("troth_receipts_by_version", &[KeyPart::One(Term::Column(ColumnId::SINCE))], &[ColumnId::SINCE]);

    let mut headers = table("headers", [integer("height"), integer("time_ms"), bytes("header")]);
    headers.set_primary_key(&[headers::HEIGHT], &[headers::TIME_MS]);

    let mut keys = table("keys", [bytes("key"), integer("member"), text("staff")]);
    keys.set_primary_key(&[keys::KEY], &[]);
    keys.add_index("troth_keys_by_member", &[KeyPart::One(Term::Column(keys::MEMBER))], &[keys::MEMBER]);

    vec![receipts, headers, keys]
}

pub(super) fn table<const N: usize>(name: &str, columns: [Column; N]) -> Table {
    let mut table = Table::new(&format!("{PREFIX}{name}"));
    table.columns.extend(columns);
    table.rules.push(Rule { name: format!("{}_system", table.name), kind: RuleKind::System });
    table
}
