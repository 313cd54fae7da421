//! What a founding leaves one party able to do.

use crate::harness::Site;
use troth_model::Quota;

#[test]
#[should_panic(expected = "H2:")]
fn all_default_quotas_together_fit_on_the_least_servers_disk() {
    let bytes = Site::openhand(1).rows("SELECT sum(quota_bytes) FROM troth_quotas")[0][0].as_u64().unwrap();
    assert!(bytes * Quota::DISK_BYTES_PER_BYTE <= 12_000_000_000, "H2: the members may store {bytes} bytes at once");
}

#[test]
#[should_panic(expected = "H4:")]
fn the_founder_of_a_trial_network_holds_no_validators_key() {
    let site = Site::new();
    assert_eq!(site.run(&["cluster", "init", "net", "--server", &format!("127.0.0.1:{}", site.ports.first())]).code, 0);
    let held = site.run(&["key", "show", "net/server-0/key"]).stdout;
    assert_ne!(held.trim(), site.network().founding.committee.0[0].to_string(), "H4: it could fork the network");
}
