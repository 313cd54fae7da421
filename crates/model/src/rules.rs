//! The versions of the rules by which a network runs, and everything that differs between them.
//!
//! A server that starts executes its last blocks again, and must reach the headers that were signed. So nothing that can
//! alter a header, a block's validity or the catalogue of a schema file may change under a released version. That includes
//! every price in work units, the choice of an index in execution, and the shape of a trie.
//!
//! Versions 1 to 4 are released and frozen. To change such a thing, add a field to [`Rules`], give these versions the behaviour
//! that was released, and set it in the version that is not released yet. Code reads those fields, and never compares version numbers.

use crate::Alphabet;

/// One version of the rules. The catalogue names the version that its network runs.
#[derive(Debug, PartialEq, Eq)]
#[non_exhaustive]
pub struct Rules {
    pub version: u16,
    /// Whether a restart from old data begins with a naming block, which gives the new history a name of its own.
    pub names_histories: bool,
    /// Whether servers pack their cold images. It changes no block, but Troth 0.2.1 could not open their stores afterwards.
    pub packs_images: bool,
    /// Whether no key can be both a server's and a member's, or come back after it was revoked.
    pub keeps_roles_apart: bool,
    /// Whether a transaction is aborted, and not rejected, if others' writes have made its reads too costly to check.
    pub aborts_for_old_reads: bool,
    /// Whether a block may hold `REVOKE APPROVAL` and `REVOKE CONSENT`.
    pub has_revocable_votes: bool,
    /// The share of its member's quota that a staff key is granted with.
    pub staff_quota_percent: Option<u8>,
    /// The candidates of one proposal share so many prepaid announcements.
    pub announcements_per_proposal_max: u32,
    /// Whether the catalogue records its rules, and the trie numbers and the state of each index.
    pub has_catalogue_trailer: bool,
    /// Whether a schema file must quote names such as `begin` and `commit`.
    pub reserves_transaction_words: bool,
    /// Whether a block may hold `PROPOSE`, `APPROVE`, `ENACT`, announcements and scopes of keys. If not, only a closing block ends an epoch.
    pub has_governance: bool,
    /// Whether an inserted row may lack its last columns, as one that was signed before they were added does.
    pub pads_inserted_rows: bool,
    /// Whether an index may have a condition, and hold only the rows that meet it.
    pub has_partial_indexes: bool,
    /// Whether a proof may be split by the sides of an OR. The first release's clients would take that for a lie.
    pub has_split_proofs: bool,
    /// Whether clients ask for totals by bands of values, which the first release's servers cannot read.
    pub has_banded_totals: bool,
    /// Whether a group goes unread if a transaction's change to it cannot break its rule over sums.
    pub skips_harmless_sums: bool,
    /// Whether a column may be a NUMERIC, a DATE, a UUID or a CHAR, or hold fractions of a second.
    pub has_extended_types: bool,
    /// Whether validators fill in placeholders, and let `SET` and `CHECK` read the block's time.
    pub has_generated_values: bool,
    /// Whether the catalogue may hold views and comments.
    pub has_annotations: bool,
    /// Whether a CHECK may use text functions, and a unique index `lower()`.
    pub has_text_rules: bool,
    /// Whether a table can forbid updates and deletes.
    pub has_revoked_writes: bool,
    /// Whether a schema file gets exact periods beyond the calendar, and is refused for a date without quotes.
    pub binds_schema_in_dialect_4: bool,
    /// Whether new constraints and views take the case and the classes of letters from Unicode 14.0, and not only from ASCII.
    pub has_unicode_case: bool,
    /// Whether the reason in a receipt leaves out users' text.
    pub withholds_text_from_reasons: bool,
    /// Whether a schema file is refused for a CHECK that PostgreSQL would compute in the writer's time zone.
    pub checks_name_their_zone: bool,
    /// Whether a network can set a period for which each change of its validators or rules waits. See [`crate::Notice`].
    pub gives_notice: bool,
    /// Whether views and jobs refer to tables and columns by their ids, and the catalogue may give those roles and new names.
    pub has_permanent_ids: bool,
    /// The version of the planner in whose dialect a view is declared.
    pub dialect_of_views: u8,
    /// Whether a network can state its servers' capacity, which the members' quotas together may not exceed.
    pub has_capacity: bool,
    /// Whether a network can record the [`crate::Site`] of each validator.
    pub has_sites: bool,
    /// Whether a table may have materialized views. See [`crate::MaterializedView`].
    pub has_materialized_views: bool,
    /// Whether every server reads [`crate::Wanted::Percentiles`]. No block depends on it.
    pub has_percentile_proofs: bool,
    /// Whether the members can agree on a [`crate::WitnessList`].
    pub lists_witnesses: bool,
    /// Whether a member can reserve ids, and has UUIDs of its own, so that a transaction can generate its values itself.
    pub has_reserved_values: bool,
    /// Whether a block may hold an upsert, and a `SET` may call an [`crate::Function`].
    pub has_conditional_writes: bool,
    /// Whether a foreign key may be deferred, or have actions such as `ON DELETE CASCADE`.
    pub has_referential_actions: bool,
    /// Whether text and bytes can be erased from every version of a row. See [`crate::Erasure`].
    pub has_erasure: bool,
    /// Whether a proposal can make an [`crate::Alteration`], such as dropping or renaming a table or a column.
    pub has_alterations: bool,
    /// Whether a change of the committee that is due waits until the chain has run for a while after a halt.
    pub defers_changes_after_halts: bool,
    /// Whether a list of witnesses waits for the notice together with the change of the committee that it comes with.
    pub witnesses_await_notice: bool,
    /// Whether an approval takes the place of a revocation in its own transaction. Otherwise both stay, as one version.
    pub approvals_undo_revocations: bool,
    /// Whether the reason for which a job has failed leaves out text that could be erased from its row.
    pub withholds_text_from_jobs: bool,
    /// Whether a schema file is refused if validators would keep an `erased_at` or an `erased_by` as a NULL.
    pub refuses_absent_marks: bool,
    /// Whether an insert takes its ids out of their reserved range, unless their column is unique by itself.
    pub uses_up_reserved_ids: bool,
    /// Whether a block that renames or drops a table spells the privileges in `troth_key_scopes` again.
    pub respells_scopes: bool,
    /// A transaction that needs more work units is rejected.
    pub transaction_work_max: u64,
    /// Changing rows in their indexes may take so many units more, for as long as the changes take little memory.
    pub extra_change_work: u64,
    /// A block takes no more transactions once it has done this much work.
    pub block_work_max: u64,
    /// Nor does it once its changes have made so many bytes of interior nodes.
    pub block_node_bytes_max: u64,
    /// A block is invalid if its transactions cost more than this before any of them has run.
    pub block_least_work_max: u64,
    /// A step of a job ends once it has done this much work, and checking one row may take as much again.
    pub job_step_work: u64,
    /// Whether a job reads whole segments, and pays for copying a row only what that adds to a segment which changes anyway.
    pub has_bulk_jobs: bool,
    /// What every transaction pays for its signature and its receipt.
    pub work_per_transaction: u64,
    /// A transaction also pays one unit for this many of its bytes.
    pub transaction_bytes_per_work: u64,
    /// The least that changing one row in one trie costs.
    pub work_per_change_min: u64,
    /// What the planner charges for each index that it compares with a condition.
    pub work_per_index_considered: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "the network runs version {0} of the rules, and this version of Troth knows only those up to {newest}; update Troth",
    newest = Rules::NEWEST.version
)]
pub struct UnknownRules(pub u16);

impl Rules {
    /// Released with Troth 0.1.0. Never change what it does.
    pub const V1: &Self = &Self {
        version: 1,
        names_histories: false,
        packs_images: false,
        keeps_roles_apart: false,
        aborts_for_old_reads: false,
        has_revocable_votes: false,
        staff_quota_percent: None,
        announcements_per_proposal_max: u32::MAX,
        has_catalogue_trailer: false,
        reserves_transaction_words: false,
        has_governance: false,
        pads_inserted_rows: false,
        has_partial_indexes: false,
        has_split_proofs: false,
        has_banded_totals: false,
        skips_harmless_sums: false,
        has_extended_types: false,
        has_generated_values: false,
        has_annotations: false,
        has_text_rules: false,
        has_revoked_writes: false,
        binds_schema_in_dialect_4: false,
        has_unicode_case: false,
        withholds_text_from_reasons: false,
        checks_name_their_zone: false,
        gives_notice: false,
        has_permanent_ids: false,
        dialect_of_views: 2,
        has_capacity: false,
        has_sites: false,
        has_materialized_views: false,
        has_percentile_proofs: false,
        lists_witnesses: false,
        has_reserved_values: false,
        has_conditional_writes: false,
        has_referential_actions: false,
        has_erasure: false,
        has_alterations: false,
        defers_changes_after_halts: false,
        witnesses_await_notice: false,
        approvals_undo_revocations: false,
        withholds_text_from_jobs: false,
        refuses_absent_marks: false,
        uses_up_reserved_ids: false,
        respells_scopes: false,
        transaction_work_max: 600_000,
        extra_change_work: 0,
        block_work_max: 2_000_000,
        block_node_bytes_max: u64::MAX,
        block_least_work_max: 2_000_000,
        job_step_work: 0,
        has_bulk_jobs: false,
        work_per_transaction: 64,
        transaction_bytes_per_work: 4,
        work_per_change_min: 16,
        work_per_index_considered: 4,
    };

    /// Released with Troth 0.2.0. Never change what it does.
    #[rustfmt::skip]
    pub const V2: &Self = &Self {
        version: 2,
        has_catalogue_trailer: true,
        reserves_transaction_words: true,
        has_governance: true,
        pads_inserted_rows: true,
        has_partial_indexes: true,
        has_split_proofs: true,
        has_banded_totals: true,
        skips_harmless_sums: true,
        has_extended_types: true,
        has_generated_values: true,
        has_annotations: true,
        has_text_rules: true,
        has_revoked_writes: true,
        job_step_work: 250_000,
        ..*Self::V1
    };

    /// Released with Troth 0.2.1. Never change what it does.
    #[rustfmt::skip]
    pub const V3: &Self = &Self {
        version: 3,
        keeps_roles_apart: true,
        aborts_for_old_reads: true,
        has_revocable_votes: true,
        staff_quota_percent: Some(50),
        announcements_per_proposal_max: 18_000,
        binds_schema_in_dialect_4: true,
        ..*Self::V2
    };

    /// Released with Troth 0.3.0. Never change what it does.
    #[rustfmt::skip]
    pub const V4: &Self = &Self {
        version: 4,
        has_unicode_case: true,
        withholds_text_from_reasons: true,
        checks_name_their_zone: true,
        names_histories: true,
        packs_images: true,
        gives_notice: true,
        has_permanent_ids: true,
        dialect_of_views: 5,
        has_capacity: true,
        has_sites: true,
        has_materialized_views: true,
        has_percentile_proofs: true,
        lists_witnesses: true,
        has_reserved_values: true,
        has_conditional_writes: true,
        has_referential_actions: true,
        has_erasure: true,
        has_alterations: true,
        extra_change_work: 1_800_000,
        block_work_max: 3_000_000,
        block_node_bytes_max: 38_000_000,
        has_bulk_jobs: true,
        ..*Self::V3
    };

    /// Not released yet.
    #[rustfmt::skip]
    pub const V5: &Self = &Self {
        version: 5,
        defers_changes_after_halts: true,
        witnesses_await_notice: true,
        approvals_undo_revocations: true,
        withholds_text_from_jobs: true,
        refuses_absent_marks: true,
        uses_up_reserved_ids: true,
        respells_scopes: true,
        ..*Self::V4
    };

    /// Every version that this build can run, oldest first.
    pub const ALL: &[&Self] = &[Self::V1, Self::V2, Self::V3, Self::V4, Self::V5];

    /// New networks are founded under these.
    pub const NEWEST: &Self = Self::ALL[Self::ALL.len() - 1];

    /// Whether a block may hold any statement that this build can decode.
    pub fn allows_every_statement(&self) -> bool {
        self.has_governance
            && self.has_revocable_votes
            && self.has_unicode_case
            && self.gives_notice
            && self.has_capacity
            && self.has_sites
            && self.has_materialized_views
            && self.has_percentile_proofs
            && self.lists_witnesses
            && self.has_reserved_values
            && self.has_conditional_writes
            && self.has_referential_actions
            && self.has_erasure
            && self.has_alterations
    }

    /// The alphabet of the constraints and views that are declared under these rules.
    pub fn alphabet(&self) -> Alphabet {
        if self.has_unicode_case { Alphabet::Unicode } else { Alphabet::Ascii }
    }

    pub fn of_version(version: u16) -> Result<&'static Self, UnknownRules> {
        Self::ALL.iter().copied().find(|rules| rules.version == version).ok_or(UnknownRules(version))
    }
}

#[test]
fn the_protocol_lists_every_version_of_the_rules() {
    let (_, section) = include_str!("../../../docs/protocol.md").split_once("### Versions of the rules").unwrap();
    let (section, _) = section.split_once("\n###").unwrap();
    assert!((1..=Rules::ALL.len()).all(|version| section.contains(&format!("\n| {version} |"))));
}
