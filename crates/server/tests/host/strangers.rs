//! What someone with no key can and cannot do to a server's HTTP port.

use std::io::ErrorKind::WouldBlock;
use troth_model::{ColumnId, Freshness, Header, Moment, Nonce, Query, Scan, Signature};

use super::*;

impl Fixture {
    fn with_limits(changes: &[(&str, &str)]) -> Self {
        let fixture = Self { peer_port: None, http_port: None, ..Self::new() };
        let path = fixture.server().join("settings.toml");
        let mut settings = fs::read_to_string(&path).unwrap();
        for (old, new) in changes {
            assert!(settings.contains(old), "{old}");
            settings = settings.replace(old, new);
        }
        fs::write(&path, settings).unwrap();
        fixture
    }

    fn connect(&self) -> TcpStream {
        TcpStream::connect(self.network.servers[0].url.strip_prefix("http://").unwrap()).unwrap()
    }

    /// Returns once the server is waiting for the body.
    fn promise_a_body(&self, bytes: usize) -> TcpStream {
        let mut stream = self.connect();
        write!(stream, "POST /v1/query HTTP/1.1\r\nexpect: 100-continue\r\ncontent-length: {bytes}\r\n\r\n").unwrap();
        stream.read_exact(&mut [0; 25]).unwrap();
        stream
    }
}

/// Sends `bytes`, and returns the status of the reply, or `None` if the server has closed the connection.
fn status_after(mut stream: &TcpStream, bytes: &[u8]) -> Option<u16> {
    let mut status_line = [0; 12];
    stream.write_all(bytes).and_then(|()| stream.read_exact(&mut status_line)).ok()?;
    str::from_utf8(&status_line[9..]).unwrap().parse().ok()
}

/// The stream must have a read timeout.
fn is_closed(stream: &TcpStream) -> bool {
    !stream.peek(&mut [0]).is_err_and(|error| error.kind() == WouldBlock)
}

#[test]
fn a_full_table_evicts_the_longest_idle_connection_and_never_the_newcomer() {
    let fixture = Fixture::with_limits(&[("# connections = 65536", "connections = 8")]);
    fixture.while_running(|| {
        let mut idle = Vec::new();
        for _ in 0..20 {
            idle.extend((0..10).map(|_| fixture.connect()));
            assert!(fixture.status().is_some());
        }
        // The last status request took the eighth place.
        let statuses = idle.iter().map(|stream| status_after(stream, b"GET /v1/status HTTP/1.1\r\n\r\n"));
        assert_eq!(Vec::from_iter(statuses), [vec![None; 193], vec![Some(200); 7]].concat());
    });
}

#[test]
fn room_is_charged_as_bytes_arrive_and_is_taken_from_whoever_stalls() {
    let fixture = Fixture::with_limits(&[("# large_message_bytes = 268435456", "large_message_bytes = 200000")]);
    fixture.while_running(|| {
        let empty = [190_000; 5].map(|bytes| fixture.promise_a_body(bytes));
        assert_eq!(fixture.problem("POST /v1/query", &[0; 190_000]), "400 malformed");
        assert_eq!(status_after(&empty[0], &[0; 190_000]), Some(400), "a promise alone holds nothing");

        // There is room for only one of these, so the server closes the other long before the time limit.
        let stalled = [150_000; 2].map(|bytes| fixture.promise_a_body(bytes));
        stalled.iter().for_each(|mut stream| _ = stream.write_all(&[0; 149_999]));
        stalled.iter().for_each(|stream| stream.set_read_timeout(Some(Duration::from_millis(10))).unwrap());
        while !stalled.iter().any(is_closed) {}
        assert_eq!(fixture.problem("POST /v1/query", b"small"), "400 malformed");
        assert_eq!(status_after(&empty[1], &[0; 190_000]), Some(400), "older requests have not timed out yet");

        // The request that never sent its body is cut off in the end.
        assert_eq!(status_after(&empty[2], &[]), None);
    });
}

#[test]
fn many_connections_hold_no_long_heads_and_no_uncharged_bodies_of_middling_size() {
    let fixture = Fixture::with_limits(&[("# large_message_bytes = 268435456", "large_message_bytes = 200000")]);
    fixture.while_running(|| {
        let long_head = format!("GET /v1/status HTTP/1.1\r\nx: {}\r\n\r\n", "a".repeat(20_000));
        assert_ne!(status_after(&fixture.connect(), long_head.as_bytes()), Some(200));

        let stalled = [20_000; 40].map(|bytes| fixture.promise_a_body(bytes));
        stalled.iter().for_each(|mut stream| _ = stream.write_all(&[0; 19_999]));
        stalled.iter().for_each(|stream| stream.set_read_timeout(Some(Duration::from_millis(10))).unwrap());
        while stalled.iter().filter(|stream| !is_closed(stream)).count() > 10 {}
        let served = stalled.iter().filter(|stream| {
            stream.set_read_timeout(None).unwrap();
            status_after(stream, &[0]) == Some(400)
        });
        assert_ne!(served.count(), 0, "they were closed by the time limit, and not for want of room");
    });
}

#[test]
fn an_oversized_query_is_refused_before_it_waits_for_a_height() {
    let fixture = Fixture::with_limits(&[]);
    let chain = (0..62).fold(Condition::IsNull(ColumnId::SINCE), |inner, _| Condition::Not(inner.into()));
    let query =
        Query { as_of: Moment::Now, scans: vec![Scan::new(system::keys::TABLE, Condition::And(vec![chain; 4000]))] };
    let request = Request::new(Height(u64::MAX), fixture.network.founding.catalogue, query);
    let request = Request { freshness: Freshness::Strict(Nonce([0; 32])), ..request };
    fixture.while_running(|| assert_eq!(fixture.problem("POST /v1/query", &request.encode()), "400 unanswerable"));
}

#[test]
fn the_endpoint_for_writes_answers_only_about_a_signed_transactions_own_receipt() {
    let fixture = Fixture::with_limits(&[]);
    let expired = fixture.sign(&SecretKey::from_seed([1; 32]), -60_000);
    let unsigned = expired.transaction().signed_with(fixture.network.id, |_| Signature([0; 64]));
    let request = Request::new(Height(0), fixture.network.founding.catalogue, Header::query(Height(0)));
    let smuggled = Submission { transaction: expired.bytes().into(), request };
    fixture.while_running(|| {
        assert_eq!(fixture.problem("POST /v1/submit", &smuggled.encode()), "400 malformed");
        assert_eq!(fixture.problem("POST /v1/submit", &fixture.submission(&unsigned)), "400 bad_signature");
    });
}
