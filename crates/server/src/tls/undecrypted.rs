//! Bounds the bytes that a client can make a TLS session hold without delivering any of them.
//!
//! The TLS library collects a handshake message of up to 64 KiB before it looks at it, also after the handshake. A client
//! that sent most of one and then stalled would hold more memory than the table of connections allows for.

use std::{
    io::{self, IoSlice},
    pin::Pin,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    task::{Context, Poll, ready},
};
use tokio::io::{AsyncBufRead, AsyncRead, AsyncWrite, ReadBuf};

/// The largest record takes 16,645 bytes. The library may read the first one together with the handshake.
const BYTES_MAX: usize = 24 << 10;

/// Counts the bytes that have been read from a socket since its session last gave out plaintext.
#[derive(Default)]
pub struct Undecrypted(Arc<AtomicUsize>);

/// The socket beneath a session, which adds to the count, or the session itself, which resets it.
pub struct Counted<S, const IS_SESSION: bool> {
    stream: S,
    count: Arc<AtomicUsize>,
}

impl Undecrypted {
    pub fn socket<S>(&self, stream: S) -> Counted<S, false> {
        Counted { stream, count: self.0.clone() }
    }

    pub fn session<S>(self, stream: S) -> Counted<S, true> {
        Counted { stream, count: self.0 }
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for Counted<S, false> {
    fn poll_read(mut self: Pin<&mut Self>, task: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        if self.count.load(Relaxed) > BYTES_MAX {
            return Poll::Ready(Err(io::Error::new(io::ErrorKind::InvalidData, "a TLS message is too long")));
        }
        let before = buffer.filled().len();
        ready!(Pin::new(&mut self.stream).poll_read(task, buffer))?;
        self.count.fetch_add(buffer.filled().len() - before, Relaxed);
        Poll::Ready(Ok(()))
    }
}

impl<S: AsyncBufRead + Unpin> AsyncRead for Counted<S, true> {
    /// It takes one record at a time, so that the count is reset between records.
    fn poll_read(mut self: Pin<&mut Self>, task: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        let plaintext = ready!(Pin::new(&mut self.stream).poll_fill_buf(task))?;
        let length = plaintext.len().min(buffer.remaining());
        buffer.put_slice(&plaintext[..length]);
        Pin::new(&mut self.stream).consume(length);
        self.count.store(0, Relaxed);
        Poll::Ready(Ok(()))
    }
}

impl<S: AsyncWrite + Unpin, const IS_SESSION: bool> AsyncWrite for Counted<S, IS_SESSION> {
    fn poll_write(mut self: Pin<&mut Self>, task: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write(task, bytes)
    }

    fn poll_write_vectored(mut self: Pin<&mut Self>, task: &mut Context, parts: &[IoSlice]) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write_vectored(task, parts)
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, task: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(task)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, task: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(task)
    }
}

#[cfg(test)]
mod tests {
    use crate::tls::{Acceptor, Files};
    use rustls::{ClientConfig, RootCertStore};
    use std::{fs, io, sync::Arc};
    use tokio::{
        io::{AsyncReadExt, AsyncWriteExt},
        net::{TcpListener, TcpStream},
        runtime::Handle,
    };
    use tokio_rustls::TlsConnector;

    /// Returns both ends of a connection, and what each needs for its handshake.
    async fn connection() -> ((TcpStream, TlsConnector), (TcpStream, Acceptor)) {
        let key = rcgen::KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256).unwrap();
        let certificate = rcgen::CertificateParams::new(["localhost".into()]).unwrap().self_signed(&key).unwrap();
        let dir = tempfile::tempdir().unwrap();
        fs::write(dir.path().join("certificate"), certificate.pem()).unwrap();
        fs::write(dir.path().join("key"), key.serialize_pem()).unwrap();
        let files = Files { certificate: "certificate".into(), key: "key".into() };
        let acceptor = Acceptor::start(dir.path(), Some(&files), &Handle::current()).unwrap();

        let mut roots = RootCertStore::empty();
        roots.add(certificate.der().clone()).unwrap();
        let config = ClientConfig::builder_with_provider(troth_client::tls_provider().into())
            .with_safe_default_protocol_versions()
            .unwrap()
            .with_root_certificates(roots)
            .with_no_client_auth();
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let client = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        ((client, Arc::new(config).into()), (listener.accept().await.unwrap().0, acceptor))
    }

    #[tokio::test]
    async fn an_oversized_client_hello_is_refused_before_it_is_whole() {
        let ((mut client, _), (socket, acceptor)) = connection().await;
        let start_of_a_64_kib_hello = [&[1, 0, 0xff, 0xf0][..], &[3; 31_996]].concat();
        for fragment in start_of_a_64_kib_hello.chunks(16_000) {
            client.write_all(&[&[22, 3, 1][..], &16_000_u16.to_be_bytes(), fragment].concat()).await.unwrap();
        }
        assert_eq!(acceptor.accept(socket).await.err().map(|error| error.kind()), Some(io::ErrorKind::InvalidData));
    }

    #[tokio::test]
    async fn a_large_request_in_full_records_passes_however_it_is_read() {
        for read_bytes in [100, 8 << 10, 1 << 20] {
            let ((client, connector), (socket, acceptor)) = connection().await;
            let send = async {
                let mut stream = connector.connect("localhost".try_into().unwrap(), client).await.unwrap();
                stream.write_all(&vec![7; 1 << 20]).await.unwrap();
                stream.shutdown().await.unwrap();
                stream
            };
            let receive = async {
                let mut stream = acceptor.accept(socket).await.unwrap();
                let mut buffer = vec![0; read_bytes];
                let mut received = 0;
                while let bytes @ 1.. = stream.read(&mut buffer).await.unwrap() {
                    received += bytes;
                }
                received
            };
            assert_eq!(tokio::join!(send, receive).1, 1 << 20);
        }
    }
}
