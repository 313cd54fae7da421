//! Renewing a certificate.

use crate::harness::{Site, until};

#[test]
#[should_panic(expected = "CC6:")]
fn a_certificate_for_another_host_does_not_replace_a_good_one() {
    let mut site = Site::new();
    site.up(&["--tls", "--servers", "1"]);
    let key = rcgen::KeyPair::from_pem(&site.read("net/server-0/tls/key.pem")).unwrap();
    let other = rcgen::CertificateParams::new(["www.example".into()]).unwrap().self_signed(&key).unwrap();
    let logged_before = site.read("net/server-0/log").len();
    site.write("other.pem", other.pem());
    std::fs::rename(site.path("other.pem"), site.path("net/server-0/tls/certificate.pem")).unwrap();
    let log = || site.read("net/server-0/log").split_off(logged_before);
    until("it has read the file", || log().contains("TLS certificate"));
    assert!(!log().contains("loaded a new TLS certificate"), "CC6: no client accepts it");
}
