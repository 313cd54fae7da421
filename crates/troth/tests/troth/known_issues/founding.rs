//! What a founding leaves one party able to do.

use crate::harness::Site;

#[test]
#[should_panic(expected = "H4:")]
fn the_founder_of_a_trial_network_holds_no_validators_key() {
    let site = Site::new();
    assert_eq!(site.run(&["cluster", "init", "net", "--server", &format!("127.0.0.1:{}", site.ports.first())]).code, 0);
    let held = site.run(&["key", "show", "net/server-0/key"]).stdout;
    assert_ne!(held.trim(), site.network().founding.committee.0[0].to_string(), "H4: it could fork the network");
}
