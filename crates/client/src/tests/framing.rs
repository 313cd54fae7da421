//! Replies whose bytes are mostly HTTP's own.

use crate::{Fault, HttpClient, tls_provider};
use bytes::Bytes;
use http_body_util::{BodyExt, Full};
use hyper::Request;
use rustls::ServerConfig;
use std::sync::Arc;
use tokio::{
    io::{AsyncBufReadExt, AsyncWriteExt, BufReader},
    net::TcpListener,
};
use tokio_rustls::TlsAcceptor;

/// Makes so many calls on one connection, each of which gets `reply`. Returns the length of the last body.
async fn call(times: usize, reply: String) -> Result<usize, Fault> {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}/", listener.local_addr().unwrap());
    tokio::spawn(async move {
        let (reader, mut writer) = listener.accept().await?.0.into_split();
        drop(listener);
        let mut lines = BufReader::new(reader).lines();
        while let Some(line) = lines.next_line().await? {
            if line.is_empty() {
                writer.write_all(reply.as_bytes()).await?;
            }
        }
        std::io::Result::Ok(())
    });
    let (client, mut length) = (HttpClient::new(&[]).unwrap(), 0);
    for _ in 0..times {
        length = client.fetch(Request::get(&url).body(Bytes::new())).await?.body().len();
        tokio::task::yield_now().await;
    }
    Ok(length)
}

const CHUNKED: &str = "HTTP/1.1 200 OK\r\ntransfer-encoding: chunked\r\n\r\n";
const INTERIM: &str = "HTTP/1.1 102 Processing\r\n\r\n";

#[tokio::test]
async fn megabytes_of_framing_end_a_call() {
    let padded = |spaces| format!("1{}\r\na\r\n", " ".repeat(spaces));
    for (start, chunks) in [
        (INTERIM.repeat(100_000), padded(0)),
        (String::new(), padded(2 << 20)),
        (String::new(), padded(2000).repeat(1000)),
    ] {
        let ending = call(1, format!("{start}{CHUNKED}{chunks}0\r\n\r\n")).await;
        assert!(matches!(ending, Err(Fault::Endless)), "{ending:?}");
    }
}

#[tokio::test]
async fn the_framing_of_a_long_reply_or_of_many_is_no_fault() {
    let chunks = format!("80\r\n{}\r\n", "a".repeat(0x80)).repeat(60_000);
    assert_eq!(call(2, format!("{INTERIM}{CHUNKED}{chunks}0\r\n\r\n")).await.unwrap(), 0x80 * 60_000);
    let plain = |length| {
        format!("HTTP/1.1 200 OK\r\nx: {}\r\ncontent-length: {length}\r\n\r\n{}", "x".repeat(8000), "a".repeat(length))
    };
    assert_eq!(call(2, plain(8_000_000)).await.unwrap(), 8_000_000);
    assert_eq!(call(200, plain(0)).await.unwrap(), 0);
}

/// The server shares the client's thread, so it fills the socket each time before the client reads, as on a busy device.
/// A piece counts as framing until its caller has it, so two large ones would pass the limit.
#[tokio::test]
async fn a_long_reply_that_waits_to_be_read_through_tls_comes_in_small_pieces() {
    let pair = rcgen::generate_simple_self_signed(["127.0.0.1".into()]).unwrap();
    let config = ServerConfig::builder_with_provider(tls_provider().into())
        .with_safe_default_protocol_versions()
        .unwrap()
        .with_no_client_auth()
        .with_single_cert(vec![pair.cert.der().clone()], pair.signing_key.into())
        .unwrap();
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("https://{}/", listener.local_addr().unwrap());
    let reply = format!("HTTP/1.1 200 OK\r\ncontent-length: 8000000\r\n\r\n{}", "a".repeat(8_000_000));
    tokio::spawn(async move {
        let stream = TlsAcceptor::from(Arc::new(config)).accept(listener.accept().await?.0).await?;
        drop(listener);
        let mut lines = BufReader::new(stream).lines();
        while let Some(line) = lines.next_line().await? {
            if line.is_empty() {
                lines.get_mut().write_all(reply.as_bytes()).await?;
                lines.get_mut().flush().await?;
            }
        }
        std::io::Result::Ok(())
    });
    let client = HttpClient::new(&[pair.cert.pem()]).unwrap();
    for _ in 0..5 {
        let response = client.request(Request::get(&url).body(Full::default()).unwrap()).await.unwrap();
        let (mut body, mut length) = (response.into_body(), 0);
        while let Some(frame) = body.frame().await {
            let piece = frame.unwrap().into_data().unwrap().len();
            assert!(piece <= 64 << 10, "{piece}");
            length += piece;
        }
        assert_eq!(length, 8_000_000);
        tokio::task::yield_now().await;
    }
}
