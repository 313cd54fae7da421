use rustls::{AlertDescription, ClientConfig, RootCertStore};
use std::{fs, io, sync::Arc};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpStream},
    runtime::Handle,
};
use tokio_rustls::TlsConnector;

use super::Stream;
use crate::transport::tls::{Acceptor, Files};

/// Returns both ends of a connection, and what each needs for its handshake.
async fn connection(record_bytes: Option<usize>) -> ((TcpStream, TlsConnector), (Stream, Acceptor)) {
    let key = rcgen::KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256).unwrap();
    let certificate = rcgen::CertificateParams::new(["localhost".into()]).unwrap().self_signed(&key).unwrap();
    let dir = tempfile::tempdir().unwrap();
    fs::write(dir.path().join("certificate"), certificate.pem()).unwrap();
    fs::write(dir.path().join("key"), key.serialize_pem()).unwrap();
    let files = Files { certificate: "certificate".into(), key: "key".into() };
    let acceptor = Acceptor::start(dir.path(), Some(&files), Default::default(), &Handle::current()).unwrap();

    let mut roots = RootCertStore::empty();
    roots.add(certificate.der().clone()).unwrap();
    let mut config = ClientConfig::builder_with_provider(troth_client::tls_provider().into())
        .with_safe_default_protocol_versions()
        .unwrap()
        .with_root_certificates(roots)
        .with_no_client_auth();
    config.max_fragment_size = record_bytes;
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let client = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
    let slot =
        crate::transport::admission::connection_table::ConnectionTable::new(&Default::default(), 1024, 1, 0).admit();
    let stream = Stream::new(listener.accept().await.unwrap().0, slot);
    ((client, Arc::new(config).into()), (stream, acceptor))
}

#[tokio::test]
async fn an_oversized_client_hello_is_refused_before_it_is_whole() {
    let ((mut client, _), (mut stream, acceptor)) = connection(None).await;
    let start_of_a_64_kib_hello = [&[1, 0, 0xff, 0xf0][..], &[3; 31_996]].concat();
    for fragment in start_of_a_64_kib_hello.chunks(16_000) {
        client.write_all(&[&[22, 3, 1][..], &16_000_u16.to_be_bytes(), fragment].concat()).await.unwrap();
    }
    assert_eq!(stream.handshake(&acceptor, drop, || ()).await.unwrap_err().kind(), io::ErrorKind::InvalidData);
}

#[tokio::test]
async fn a_client_whose_hello_is_malformed_gets_an_alert() {
    let ((mut client, _), (mut stream, acceptor)) = connection(None).await;
    client.write_all(&[22, 3, 1, 0, 5, 1, 0, 0, 1, 0]).await.unwrap();
    assert_eq!(stream.handshake(&acceptor, drop, || ()).await.unwrap_err().kind(), io::ErrorKind::InvalidData);
    assert_eq!(client.read_u8().await.unwrap(), 21);
}

#[tokio::test]
async fn a_client_that_offers_only_another_protocol_is_told_so() {
    let ((client, connector), (mut stream, acceptor)) = connection(None).await;
    let connect = connector.with_alpn(vec![b"h2".into()]).connect("localhost".try_into().unwrap(), client);
    let refuse = async move { stream.handshake(&acceptor, drop, || ()).await.unwrap_err() };
    let error = tokio::join!(connect, refuse).0.unwrap_err().downcast::<rustls::Error>().unwrap();
    assert_eq!(error, rustls::Error::AlertReceived(AlertDescription::NoApplicationProtocol));
}

#[tokio::test]
async fn a_large_message_passes_both_ways_whatever_its_records_and_however_it_is_read() {
    let message = Vec::from_iter((0..1 << 20).map(|n: u32| (n % 251) as u8));
    for (record_bytes, read_bytes) in [(None, 100), (None, 8 << 10), (None, 1 << 20), (Some(50), 1000)] {
        let ((client, connector), (mut stream, acceptor)) = connection(record_bytes).await;
        let ask = async {
            let mut client = connector.connect("localhost".try_into().unwrap(), client).await.unwrap();
            for half in message.chunks(message.len() / 2) {
                client.get_mut().1.refresh_traffic_keys().unwrap();
                client.write_all(half).await.unwrap();
            }
            client.flush().await.unwrap();
            let mut echo = vec![0; message.len()];
            client.read_exact(&mut echo).await.unwrap();
            echo
        };
        let echo = async {
            stream.handshake(&acceptor, drop, || ()).await.unwrap();
            let mut received = Vec::new();
            while received.len() < message.len() {
                match stream.received().len().min(read_bytes) {
                    0 => stream.receive().await.unwrap(),
                    bytes => {
                        received.extend_from_slice(&stream.received()[..bytes]);
                        stream.consume(bytes);
                    }
                }
            }
            stream.send(&received).await.unwrap();
            assert_eq!(stream.buffer_bytes(), 0);
        };
        assert!(tokio::join!(ask, echo).0 == message);
    }
}

#[tokio::test]
async fn a_nonce_is_reported_only_from_the_hello_that_announces_it() {
    let announcing = |nonce: &[u8]| vec![b"http/1.1".into(), [b"troth-nonce/", nonce].concat()];
    let cases = [(announcing(&[7; 32]), vec![[7; 32]]), (Vec::new(), Vec::new()), (announcing(&[7; 33]), Vec::new())];
    for (protocols, expected) in cases {
        let ((client, connector), (mut stream, acceptor)) = connection(Some(50)).await;
        let connect = connector.with_alpn(protocols).connect("localhost".try_into().unwrap(), client);
        let mut nonces = Vec::new();
        tokio::try_join!(connect, stream.handshake(&acceptor, |nonce| nonces.push(nonce.0), || ())).unwrap();
        assert_eq!(nonces, expected);
    }
}
