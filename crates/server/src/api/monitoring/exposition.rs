//! The text of `/metrics`. `docs/monitoring.md` lists every name, and a test holds the two together.

use prometheus_client::{
    encoding::text,
    metrics::{
        counter::ConstCounter,
        family::Family,
        gauge::{ConstGauge, Gauge},
        info::Info,
    },
    registry::{Metric, Registry},
};
use std::{path::PathBuf, time::UNIX_EPOCH};
use troth_database::{State, StoreError};
use troth_model::{PROGRAM_VERSION, Timestamp};
use troth_node::{Service, metrics as node};

use crate::{
    api::{Status, health},
    cpu_time, disk_bytes, folder,
    transport::metrics as http,
};

pub struct Subject {
    pub dir: PathBuf,
    pub memory_bytes: u64,
}

/// A value that is not known at the moment is left out, and not reported as zero.
#[derive(Default)]
struct Exposition(Registry);

impl Subject {
    pub fn encode(&self) -> String {
        let mut out = Exposition::default();
        out.process(self);
        out.disk(self);
        out.events();
        let is_ready = health::inspect(|status, service| {
            out.chain(status, service);
            out.clients(status);
            out.usage(status);
            if let Ok(newest) = service.states.newest() {
                out.cache(&newest.state);
                // Damage is dealt with when execution or a query meets it.
                let _ = out.quotas(&newest.state, newest.header.time);
                if let Ok(waiting) = newest.state.waiting_proposals(newest.header.time) {
                    out.gauges("troth_proposals_waiting", "Open proposals that lack its approval", "member", waiting);
                }
            }
            status.ready
        });
        out.gauge("troth_ready", "Whether /readyz passes", u8::from(is_ready == Some(true)));
        let mut encoded = String::new();
        text::encode(&mut encoded, &out.0).expect("a string takes any text");
        encoded
    }
}

impl Exposition {
    fn process(&mut self, subject: &Subject) {
        self.add("troth_build", "The release that is running", Info::new([("version", PROGRAM_VERSION)]));
        self.add("process_cpu_seconds", "User and system time", ConstCounter::new(cpu_time().as_secs_f64()));
        self.gauge(
            "troth_memory_budget_bytes",
            "The memory that it divides among its parts",
            subject.memory_bytes as f64,
        );
    }

    fn disk(&mut self, Subject { dir, .. }: &Subject) {
        // Each of these may be a volume of its own.
        let volumes = [("folder", ""), ("state", folder::STATE), ("log", folder::LOG)];
        let volumes = volumes.map(|(name, path)| Some((name, rustix::fs::statvfs(dir.join(path)).ok()?)));
        let volumes = || volumes.iter().flatten();
        let free = volumes().map(|(name, disk)| (name, disk.f_bavail.saturating_mul(disk.f_frsize)));
        self.gauges("troth_disk_free_bytes", "Free space on the volume", "volume", free);
        let size = volumes().map(|(name, disk)| (name, disk.f_blocks.saturating_mul(disk.f_frsize)));
        self.gauges("troth_disk_size_bytes", "The size of the volume", "volume", size);

        let work = [folder::SNAPSHOT, folder::SHORTCUT].map(|path| dir.join(path));
        self.gauge(
            "troth_state_sync_running",
            "Whether a state is being fetched",
            u8::from(work.iter().any(|path| path.exists())),
        );
        let fetched: u64 = work.iter().map(|path| disk_bytes(path)).sum();
        self.gauge("troth_state_sync_bytes", "The disk that the state being fetched takes", fetched as f64);
    }

    fn events(&mut self) {
        self.add("troth_request_seconds", "From a request's arrival to its reply", http::REQUEST_SECONDS.clone());
        self.add("troth_refusals", "Requests that were refused", http::REFUSALS.clone());
        self.add("troth_lost_rounds", "Rounds of consensus that gave no block", node::LOST_ROUNDS.clone());
        self.add("troth_log_sync_seconds", "Syncs of the log of blocks and votes", node::LOG_SYNC_SECONDS.clone());
        self.add("troth_save_seconds", "Saves of the state", node::SAVE_SECONDS.clone());
        self.add("troth_execution_seconds", "Executions of a block", node::EXECUTION_SECONDS.clone());
        self.add("troth_crown_bytes", "The memory that crowns and filters take", node::INTERIOR_BYTES.clone());
        self.add("troth_tail_bytes", "The memory that tails and patches take", node::TAIL_BYTES.clone());
        self.add(
            "troth_unscrubbed_erasures",
            "Erased values that the store may still hold",
            node::UNSCRUBBED_ERASURES.clone(),
        );
        self.add("troth_memory_lent_bytes", "The part of the reserve that tails may use", node::LENT_BYTES.clone());
        self.add("troth_memory_excess_bytes", "The memory that it should not hold", node::EXCESS_MEMORY_BYTES.clone());
    }

    fn chain(&mut self, status: &Status, service: &Service) {
        let seconds = |ms: u64| ms as f64 / 1000.0;
        if let Some((height, time)) = status.height.zip(status.time_ms) {
            // The network's time may be ahead of this machine's, but a header is at least as old as its arrival.
            let held = service.states.certified().map(|newest| newest.published.elapsed()).unwrap_or_default();
            let age = Timestamp(0).after(UNIX_EPOCH.elapsed().unwrap_or_default()).since(time).max(held);
            self.gauge("troth_height", "The height of its newest header", height.0 as f64);
            self.gauge("troth_header_age_seconds", "The age of that header by its own clock", age.as_secs_f64());
            self.gauge("troth_lag_seconds", "How far it is behind the chain", seconds(status.lag_ms.unwrap_or(0)));
        }
        let clock_error = status.clock_error_ms.unwrap_or(0) as f64 / 1000.0;
        self.gauge("troth_clock_error_seconds", "How far ahead its clock is, if it is known to be wrong", clock_error);
        self.gauge("troth_pending_transactions", "Transactions that wait for a block", status.pending as f64);
        let links = service.status.links().into_iter().map(|(peer, is_up)| (peer, u64::from(is_up)));
        self.gauges("troth_peer_link_up", "Whether it has heard directly from the peer in two seconds", "peer", links);
    }

    fn clients(&mut self, Status { connections, certificate_days_left, .. }: &Status) {
        self.gauge("troth_connections_open", "Clients' connections", connections.open as f64);
        self.counter("troth_connections_accepted", "Connections that were given a place", connections.accepted);
        self.counter("troth_connections_evicted", "Connections that were closed to make room", connections.evicted);
        self.counter("troth_connections_refused", "Connections that were reset in an overload", connections.refused);
        self.counter(
            "troth_port_paused_milliseconds",
            "Time in which the port refused all connections",
            connections.paused_ms,
        );
        if let Some(days) = *certificate_days_left {
            self.gauge("troth_certificate_days_left", "Whole days until its TLS certificate expires", days as f64);
        }
    }

    fn usage(&mut self, Status { usage, .. }: &Status) {
        self.gauge("process_resident_memory_bytes", "The resident set", usage.memory_bytes as f64);
        self.gauge("troth_data_bytes", "The disk that its data takes", usage.disk_bytes as f64);
        self.counter("troth_disk_read_bytes", "Bytes that were read from the device", usage.read_bytes);
        self.counter("troth_disk_written_bytes", "Bytes that were written to the device", usage.written_bytes);
    }

    fn cache(&mut self, state: &State) {
        let cache = state.cache_stats();
        self.gauge("troth_cache_bytes", "The memory that the cache of segments takes", cache.bytes as f64);
        self.gauge("troth_cache_capacity_bytes", "The memory that it may take", cache.capacity_bytes as f64);
        self.counter("troth_cache_hits", "Look-ups that the cache answered", cache.hits);
        self.counter("troth_cache_misses", "Look-ups that it did not", cache.misses);
    }

    fn quotas(&mut self, state: &State, time: Timestamp) -> Result<(), StoreError> {
        let (mut sizes, mut used) = (Vec::new(), Vec::new());
        for member in state.members()? {
            if let Some(quota) = state.quota(member)? {
                sizes.push((member, quota.bytes));
                used.push((member, state.used_quota_at(member, time)?));
            }
        }
        self.gauges("troth_quota_bytes", "The member's storage quota", "member", sizes);
        self.gauges("troth_quota_used_bytes", "How much of it is used", "member", used);
        Ok(())
    }

    fn add(&mut self, name: &str, help: &str, metric: impl Metric) {
        self.0.register(name, help, metric);
    }

    fn counter(&mut self, name: &str, help: &str, value: u64) {
        self.add(name, help, ConstCounter::new(value));
    }

    fn gauge(&mut self, name: &str, help: &str, value: impl Into<f64>) {
        self.add(name, help, ConstGauge::new(value.into()));
    }

    fn gauges(
        &mut self,
        name: &str,
        help: &str,
        label: &'static str,
        values: impl IntoIterator<Item = (impl ToString, u64)>,
    ) {
        let family = Family::<[(&str, String); 1], Gauge>::default();
        for (key, value) in values {
            family.get_or_create(&[(label, key.to_string())]).set(value.try_into().unwrap_or(i64::MAX));
        }
        self.add(name, help, family);
    }
}
