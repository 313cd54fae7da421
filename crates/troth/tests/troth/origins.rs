//! A web page of another origin may read whatever a server, or a liar in front of it, replies.

use crate::{harness::Site, relay::Exchange};
use std::sync::Arc;
use troth_lab::{
    liar::{Liar, Lie},
    openhand::{self, Rules},
};
use troth_model::{Header, Height, Request};

#[track_caller]
fn expect_readable(url: &str, method: &str, target: &str, body: &[u8], status: &str) -> String {
    let head = Exchange { method: method.into(), target: target.into(), body: body.into() }.pass_to(url).unwrap().head;
    assert!(head.starts_with(&format!("HTTP/1.1 {status}")), "{head}");
    assert_eq!(head.matches("access-control-allow-origin: *\r\n").count(), 1, "{head}");
    head
}

#[test]
fn answers_and_refusals_are_readable_and_a_preflight_passes() {
    let (site, runtime) = (Site::openhand(1), tokio::runtime::Runtime::new().unwrap());
    let (network, catalogue) = (site.network(), Arc::new(openhand::catalogue(Rules::Solvent)));
    let server = &network.servers[0].url;
    let liar = |lie| runtime.block_on(Liar::start(lie, server, catalogue.clone())).unwrap();
    let (omitting, refusing) = (liar(Lie::OmitRow), liar(Lie::Refuse));
    let request = |floor| Request::new(Height(floor), network.founding.catalogue, Header::query(Height(0))).encode();

    for url in [server, omitting.url()] {
        expect_readable(url, "POST", "/v1/query", &request(0), "200");
        expect_readable(url, "GET", &format!("/v1/query?request={}", hex::encode(request(0))), b"", "200");
        expect_readable(url, "POST", "/v1/submit", b"junk", "400");
        expect_readable(url, "GET", "/", b"", "404");
        expect_readable(url, "GET", "/v1/submit", b"", "405");
        let preflight = expect_readable(url, "OPTIONS", "/v1/query?spare", b"", "204");
        assert!(preflight.contains("allow-methods: GET, POST") && preflight.contains("allow-headers: *"));
    }
    let behind = expect_readable(server, "POST", "/v1/query", &request(1 << 40), "503");
    assert!(behind.contains("retry-after: 1") && behind.contains("expose-headers: retry-after"), "{behind}");
    expect_readable(refusing.url(), "POST", "/v1/query", &request(0), "429");
}
