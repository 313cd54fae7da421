//! Serves HTTP on a connection, and frees the HTTP library's buffers whenever the connection is idle.
//!
//! Most connections belong to a visitor who is reading an answer. The buffers are most of what such a connection takes,
//! and cost about a microsecond to make again, so the table holds four times as many visitors without them.

use axum::{body::Bytes, extract::Request, response::Response};
use hyper::{body::Incoming, server::conn::http1, service::service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use std::{
    future::poll_fn,
    io::{self, IoSlice},
    mem,
    pin::{Pin, pin},
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
    },
    task::{Context, Poll},
};
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWrite, ReadBuf},
    net::TcpStream,
    time::sleep,
};

use super::{admission::policy::IDLE_TIME_MAX, bodies::UNCHARGED_BYTES_MAX};
use crate::tls::Stream;

/// A connection that sends more than this for one request keeps its buffers for good, and is charged for them. The TLS
/// library may be holding the start of a long record, which we cannot see.
const RECEIVED_BYTES_MAX: usize = 4 << 10;

/// What tells whether a connection is idle.
#[derive(Default)]
pub struct Activity {
    /// Since the connection was last idle.
    received_bytes: AtomicUsize,
    has_had_request: AtomicBool,
    unfinished_requests: AtomicUsize,
    /// Whether the socket has yet to take something that was written.
    is_blocked: AtomicBool,
}

/// A request is unfinished until this is dropped. It must live until the last of the reply has been handed over.
pub struct Unfinished(Arc<Activity>);

/// A socket that reports its [`Activity`].
pub struct Watched {
    socket: TcpStream,
    activity: Arc<Activity>,
}

pub enum Change {
    Idle,
    Active,
}

/// `stream` must run over a socket that `activity` watches.
pub async fn serve<F: Future<Output = io::Result<Response>>>(
    mut stream: Box<dyn Stream>,
    activity: &Arc<Activity>,
    answer: impl Fn(Request<Incoming>, Unfinished) -> F + Sync,
    on_change: impl Fn(Change),
) -> io::Result<()> {
    let service = service_fn(|request| Box::pin(answer(request, activity.begin_request())));
    let unread: Bytes = loop {
        // It is boxed, so that its size does not stay part of the connection's task.
        let mut http = Box::new(builder().serve_connection(TokioIo::new(&mut stream), service));
        // Nearly always it is the client that closes. A TLS farewell would be sent to nobody, and answered by a reset.
        let ended = poll_fn(|task| match http.poll_without_shutdown(task) {
            Poll::Pending if activity.take_idle() => Poll::Ready(None),
            polled => polled.map(Some),
        });
        if let Some(ended) = ended.await {
            return ended.map_err(io::Error::other);
        }
        let unread = { http }.into_parts().read_buf;
        if !unread.is_empty() {
            break unread;
        }
        drop(unread);
        on_change(Change::Idle);
        woken().await?;
        on_change(Change::Active);
    };
    // The client sent a part of its next request early. Few do that, and they keep their buffers.
    let (reader, writer) = tokio::io::split(stream);
    let stream = tokio::io::join(unread.chain(reader), writer);
    Box::pin(builder().serve_connection(TokioIo::new(stream), service)).await.map_err(io::Error::other)
}

fn builder() -> http1::Builder {
    let mut http = http1::Builder::new();
    http.timer(TokioTimer::new()).header_read_timeout(IDLE_TIME_MAX);
    http.max_buf_size(UNCHARGED_BYTES_MAX).auto_date_header(false);
    http
}

/// Waits until something wakes this task. The HTTP library's last read has left the task's waker with the socket.
async fn woken() -> io::Result<()> {
    let mut deadline = pin!(sleep(IDLE_TIME_MAX));
    let mut has_waited = false;
    poll_fn(|task| match deadline.as_mut().poll(task) {
        Poll::Ready(()) => Poll::Ready(Err(io::ErrorKind::TimedOut.into())),
        Poll::Pending if mem::replace(&mut has_waited, true) => Poll::Ready(Ok(())),
        Poll::Pending => Poll::Pending,
    })
    .await
}

impl Activity {
    pub fn watch(self: &Arc<Self>, socket: TcpStream) -> Watched {
        Watched { socket, activity: self.clone() }
    }

    fn begin_request(self: &Arc<Self>) -> Unfinished {
        self.has_had_request.store(true, Relaxed);
        self.unfinished_requests.fetch_add(1, Relaxed);
        Unfinished(self.clone())
    }

    /// Whether a reply has just gone out, and nothing is left to do. If so, the counts start again.
    fn take_idle(&self) -> bool {
        let is_idle = self.unfinished_requests.load(Relaxed) == 0
            && !self.is_blocked.load(Relaxed)
            && self.received_bytes.load(Relaxed) <= RECEIVED_BYTES_MAX
            && self.has_had_request.swap(false, Relaxed);
        if is_idle {
            self.received_bytes.store(0, Relaxed);
        }
        is_idle
    }
}

impl Drop for Unfinished {
    fn drop(&mut self) {
        self.0.unfinished_requests.fetch_sub(1, Relaxed);
    }
}

impl AsyncRead for Watched {
    fn poll_read(mut self: Pin<&mut Self>, task: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        let before = buffer.filled().len();
        let polled = Pin::new(&mut self.socket).poll_read(task, buffer);
        self.activity.received_bytes.fetch_add(buffer.filled().len() - before, Relaxed);
        polled
    }
}

impl AsyncWrite for Watched {
    fn poll_write(self: Pin<&mut Self>, task: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(task, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(mut self: Pin<&mut Self>, task: &mut Context, parts: &[IoSlice]) -> Poll<io::Result<usize>> {
        let polled = Pin::new(&mut self.socket).poll_write_vectored(task, parts);
        self.activity.is_blocked.store(polled.is_pending(), Relaxed);
        polled
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, task: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_flush(task)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, task: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_shutdown(task)
    }
}
