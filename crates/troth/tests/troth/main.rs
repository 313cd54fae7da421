//! The real binary, driven as its users drive it, against real server processes.

mod ages;
mod anchors;
mod answers;
mod app;
mod backups;
mod bad_input;
mod batches;
#[cfg(target_os = "linux")]
mod behind;
mod bench;
mod caches;
mod candidates;
mod chaos;
#[cfg(target_os = "linux")]
mod clocks;
mod clones;
mod committee_storms;
mod current;
mod damaged_logs;
mod damaged_scripts;
mod demo;
mod distance;
mod divergence;
mod endings;
mod epochs;
mod erasure;
#[cfg(target_os = "linux")]
mod failing_calls;
mod failing_over;
mod faults;
#[cfg(target_os = "linux")]
mod faulty_machine;
mod finding_peers;
mod first_starts;
mod following;
mod forks;
#[cfg(target_os = "linux")]
mod founding_crashes;
mod golden;
mod governance;
mod halts;
#[cfg(target_os = "linux")]
mod hangups;
mod harness;
mod histories;
mod hostile_member;
mod import;
mod import_accounts;
mod import_corrections;
mod import_identities;
mod import_ledgers;
mod import_mappings;
mod import_order;
mod import_overlaps;
mod import_pairs;
mod import_records;
mod import_replacements;
mod import_routine;
mod import_spellings;
mod import_statements;
mod import_times;
mod import_whole;
mod import_years;
mod isolation;
mod jobs;
mod joining;
mod keys;
mod known_issues;
mod labels;
mod last_known;
mod liars;
#[cfg(target_os = "linux")]
mod log_failures;
mod low_memory;
mod meaning;
mod measure;
mod mending;
mod mirrors;
mod missed_epochs;
mod moments;
mod monitoring;
mod narrow_mirrors;
mod old_catalogues;
mod online_backups;
#[cfg(target_os = "linux")]
mod open_files;
mod operators_files;
mod origins;
mod other_network;
mod outdated_plans;
mod overload;
mod parties;
#[cfg(target_os = "linux")]
mod passing_faults;
mod proposals;
mod proxies_and_roots;
mod proxy;
mod publisher;
mod quotas;
mod reboots;
mod recipes;
mod rejoining;
mod relay;
mod releases;
mod restores;
mod retired_keys;
mod rollbacks;
mod salvage;
mod sandbox;
mod saved_answers;
mod schema_changes;
mod second_histories;
mod segment_repair;
mod shell;
mod sites;
mod size;
#[cfg(target_os = "linux")]
mod slow_link;
mod snapshot_catch_up;
mod standstill;
mod status;
mod surrounded;
mod sync_anchor;
mod sync_liars;
mod sync_resumption;
#[cfg(target_os = "linux")]
mod threads;
mod tls;
mod transactions;
mod versions;
#[cfg(target_os = "linux")]
mod volumes;
mod watch;
mod witnesses;
mod writes;
