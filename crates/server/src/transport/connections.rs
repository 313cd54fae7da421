//! The life of a client's connection. One serving thread accepts it, reads its requests, proves them and sends the replies.
//! Between two requests, the [`Balancer`] may move it to another.

use axum::{
    body::Bytes,
    http::{Method, StatusCode},
    response::IntoResponse,
};
use futures::poll;
use std::{
    io,
    pin::{Pin, pin},
    sync::Arc,
    task::Poll,
    time::Duration,
};
use tokio::{runtime::Handle, sync::OwnedSemaphorePermit, time::sleep};

use super::{
    admission::{
        address_prefix::AddressPrefix,
        connection_table::{ConnectionTable, Slot},
        fair_queue::{Class, Source},
        listener::{self, Listener},
        policy::PENDING_CONNECTIONS_PER_THREAD,
        scheduler::{Caller, Scheduler},
    },
    balancer::{Balancer, Placement},
    bodies::{self, UNCHARGED_BYTES_MAX},
    cors,
    early_reading::{BeginReading, EarlyReading},
    head::{Framing, Head, Persistence},
    metrics::RequestTimer,
    problem::Refused,
    routing::{Admission, Handler, Request, Response},
    stream::Stream,
    threads::Hosted,
    tls::Acceptor,
    validators::Validators,
};

/// Passing the listener on wakes another thread, so a thread first accepts one connection for every so many that are
/// open. A few connections, which may each be busy, are thus still spread evenly.
const OPEN_PER_ACCEPTED: usize = 128;
/// More handshakes in a row would delay the thread's other clients.
const USUAL_BATCH_MAX: usize = 32;
/// Handshakes that follow each other find their code and tables in the processor's caches. So a crowd's are gathered.
const GATHERING_TIME: Duration = Duration::from_millis(8);
const GATHERING_CROWD_MIN: usize = 512;

/// What all the connections of one thread share.
struct ServingThread {
    runtime: Handle,
    scheduler: Arc<Scheduler>,
    table: Arc<ConnectionTable>,
    acceptor: Acceptor,
    handler: Handler,
    begin_reading: BeginReading,
    validators: Option<Validators>,
}

struct ServingThreads {
    all: Vec<Arc<ServingThread>>,
    balancer: Balancer,
}

struct Connection {
    threads: Arc<ServingThreads>,
    thread: Arc<ServingThread>,
    address_prefix: AddressPrefix,
    caller: Arc<Caller>,
    slot: Arc<Slot>,
}

/// Serves clients for as long as the `threads` run. A mirror has no `validators`.
pub fn serve(
    listener: Listener,
    threads: Vec<Handle>,
    table: &Arc<ConnectionTable>,
    handler: &Handler,
    begin_reading: &BeginReading,
    validators: Option<&Validators>,
) {
    let start = |runtime| {
        Arc::new(ServingThread {
            scheduler: Scheduler::start(&runtime),
            runtime,
            table: table.clone(),
            acceptor: listener.acceptor(),
            handler: handler.clone(),
            begin_reading: begin_reading.clone(),
            validators: validators.cloned(),
        })
    };
    let balancer = Balancer::new(threads.clone());
    let threads = ServingThreads { all: threads.into_iter().map(start).collect(), balancer };
    pass_listener(Box::new(listener), threads.into(), 0, 0);
}

/// Has the thread of that `number` accept a few connections for itself, and then pass the listener to the next.
///
/// A thread that waits for a core comes round only rarely. If it took no more each time, an overload would pile up in the
/// kernel's queue, where nothing notices or refuses it. So the `batch` doubles for as long as it leaves connections behind.
fn pass_listener(mut listener: Box<Listener>, threads: Arc<ServingThreads>, number: usize, batch: usize) {
    threads.all[number].runtime.clone().spawn(async move {
        let thread = &threads.all[number];
        let ServingThread { table, scheduler, .. } = &**thread;
        let batch = batch.max((table.open() / OPEN_PER_ACCEPTED).clamp(1, USUAL_BATCH_MAX));
        for _ in 0..batch {
            let permit = table.socket_permit().await;
            let may_gather = table.open() >= GATHERING_CROWD_MIN && listener.is_open_to_all();
            let accept = pin!(listener.accept(&table.pending_connections, || scheduler.is_saturated()));
            let (socket, address_prefix) = if may_gather { after_others_gather(accept).await } else { accept.await };
            let caller = Caller::new(scheduler, Source::of(address_prefix));
            let slot = table.admit();
            let stream = Stream::new(socket, slot.clone());
            Connection { threads: threads.clone(), thread: thread.clone(), address_prefix, caller, slot }.spawn(
                stream,
                permit,
                threads.balancer.place(number, table.open()),
                true,
            );
        }
        let next = threads.balancer.after(number);
        let batch = if listener.has_backlog() { PENDING_CONNECTIONS_PER_THREAD.min(2 * batch) } else { batch / 2 };
        if next != number {
            listener.move_to_this_runtime();
        }
        pass_listener(listener, threads, next, batch);
    });
}

/// If no connection is there yet, it lets several come. The listener stands still meanwhile, so its gate must be wide open.
async fn after_others_gather<F: Future>(mut accept: Pin<&mut F>) -> F::Output {
    if let Poll::Ready(accepted) = poll!(&mut accept) {
        return accepted;
    }
    sleep(GATHERING_TIME).await;
    accept.await
}

impl Connection {
    /// The `permit` is kept until the socket is closed.
    fn spawn(self, mut stream: Stream, permit: OwnedSemaphorePermit, placement: Placement, is_new: bool) {
        tokio::spawn(async move {
            let _hosted = Hosted::on_this_thread();
            let elsewhere = {
                let serving = pin!(async {
                    let elsewhere = self.serve(&mut stream, placement, is_new).await.ok().flatten();
                    if elsewhere.is_none() {
                        stream.finish().await;
                    }
                    elsewhere
                });
                tokio::select! {
                    biased;
                    () = self.slot.ended() => None,
                    elsewhere = self.caller.meter(serving) => elsewhere,
                }
            };
            match elsewhere {
                Some(placement) => self.move_to(placement, stream, permit),
                None => {
                    stream.abandon().await;
                    drop((stream, permit));
                }
            }
        });
    }

    fn move_to(self, placement: Placement, stream: Stream, permit: OwnedSemaphorePermit) {
        let thread = self.threads.all[placement.thread].clone();
        let Ok(stream) = stream.detach() else { return };
        thread.runtime.clone().spawn(async move {
            let Ok(stream) = stream.attach() else { return };
            let caller = self.caller.moved_to(&thread.scheduler);
            Self { thread, caller, ..self }.spawn(stream, permit, placement, false);
        });
    }

    /// Returns where the connection is to go on, unless it is to be closed. Each step is boxed, so that its state takes no
    /// memory while the connection is idle.
    async fn serve(
        &self,
        stream: &mut Stream,
        mut placement: Placement,
        is_new: bool,
    ) -> io::Result<Option<Placement>> {
        // A turn that came before the first bytes would be spent on nothing, and the handshake would then need none.
        stream.readable().await?;
        let mut early_reading = if is_new { Box::pin(self.open(stream)).await? } else { None };
        let here = placement.thread;
        while Box::pin(self.exchange(stream, early_reading.take())).await? != Persistence::Close {
            if stream.buffer_bytes() == 0 {
                self.slot.note_idle();
                stream.readable().await?;
                placement = self.threads.balancer.place_again(placement, self.thread.table.open());
                if placement.thread != here {
                    return Ok(Some(placement));
                }
            }
        }
        Ok(None)
    }

    /// Waits for the connection's first turn, and spends it on the handshake.
    async fn open(&self, stream: &mut Stream) -> io::Result<Option<Arc<EarlyReading>>> {
        let counted = self.slot.note_waiting_for_first_turn(self.address_prefix);
        let admission =
            async { self.caller.turn_or_refusal().await.is_ok() && self.thread.table.wait_for_room().await };
        let is_admitted = unless_hung_up(stream, pin!(admission)).await?;
        counted.end_wait(is_admitted, self.thread.scheduler.is_saturated());
        if !is_admitted {
            listener::reset_on_close(stream.socket(), &self.thread.table.pending_connections);
            return Err(io::ErrorKind::ConnectionRefused.into());
        }
        self.slot.note_handshake();
        let ServingThread { acceptor, begin_reading, .. } = &*self.thread;
        let mut early_reading = None;
        stream
            .handshake(
                acceptor,
                |nonce| early_reading = Some(Arc::new(begin_reading(nonce))),
                || self.slot.note_partial_message(),
            )
            .await?;
        Ok(early_reading)
    }

    /// Reads one request and sends its response.
    async fn exchange(&self, stream: &mut Stream, early_reading: Option<Arc<EarlyReading>>) -> io::Result<Persistence> {
        let (response, persistence) = match self.receive_head(stream).await? {
            Ok(head) => self.respond(stream, self.admit(&head, early_reading), head).await?,
            Err(status) => (Response::empty(status), Persistence::Close),
        };
        if !response.status.is_success() {
            self.caller.set_exempt(false);
        }
        if response.status == StatusCode::TOO_MANY_REQUESTS {
            self.thread.table.count_busy_reply();
        }
        bodies::send(stream, response, persistence, &self.slot).await?;
        Ok(persistence)
    }

    async fn receive_head(&self, stream: &mut Stream) -> io::Result<Result<Head, StatusCode>> {
        // A usual request has arrived whole, and the table need not hear of a wait for its client.
        if stream.received().is_empty() {
            stream.receive_now()?;
        }
        let mut is_charged = false;
        loop {
            if let Some(parsed) = Head::parse(stream.received()).transpose() {
                return Ok(parsed.inspect(|head| stream.consume(head.bytes)));
            }
            if !std::mem::replace(&mut is_charged, true) {
                self.slot.note_receiving_head();
            }
            stream.receive().await?;
        }
    }

    async fn respond(
        &self,
        stream: &mut Stream,
        admission: Admission,
        head: Head,
    ) -> io::Result<(Response, Persistence)> {
        let body = match self.receive_body(stream, &head).await {
            Err(error) if error.kind() == io::ErrorKind::InvalidInput => {
                return Ok((Response::empty(StatusCode::BAD_REQUEST), Persistence::Close));
            }
            body => body?,
        };
        let persistence = if bodies::is_cut_short(&body) { Persistence::Close } else { head.persistence };
        let body_bytes = body.len().next_power_of_two().min(UNCHARGED_BYTES_MAX);
        self.slot.note_waiting(head.bytes + body_bytes + stream.buffer_bytes());
        let request = Request { method: head.method, target: head.target, body, admission };
        let timer = RequestTimer::start(request.target.path());
        let response = unless_hung_up(stream, pin!(self.answer(request))).await?;
        if response.status.is_success() {
            timer.note_served();
        }
        Ok((response, persistence))
    }

    fn admit(&self, head: &Head, early_reading: Option<Arc<EarlyReading>>) -> Admission {
        let Self { thread, caller, slot, .. } = self;
        let credential = thread.validators.as_ref().zip(head.authorization.as_ref());
        let validator = credential.and_then(|(validators, credential)| validators.authenticate(credential));
        slot.note_request(validator);
        caller.begin(class(head));
        // A connection stays exempt from one write to the next, for as long as each is new.
        if validator.is_some() || head.target.path() != "/v1/submit" {
            caller.set_exempt(validator.is_some());
        }
        // A cache may give the reply to a GET of a query to other clients.
        let accepts_stale = head.accepts_stale && (head.method == Method::POST || head.target.path() == "/v1/anchor");
        let accepts_split = head.accepts_split;
        Admission { validator, accepts_stale, accepts_split, caller: caller.clone(), slot: slot.clone(), early_reading }
    }

    async fn receive_body(&self, stream: &mut Stream, head: &Head) -> io::Result<Bytes> {
        let has_arrived = matches!(head.framing, Framing::Length(bytes) if bytes <= stream.received().len() as u64);
        if !has_arrived {
            self.slot.note_partial_message();
            if head.expects_continue {
                stream.send(b"HTTP/1.1 100 Continue\r\n\r\n").await?;
            }
        }
        bodies::receive(stream, head.framing, &self.slot, &self.caller).await
    }

    async fn answer(&self, request: Request) -> Response {
        if request.method == Method::POST && request.target.path() == "/v1/time" {
            self.caller.pass_queue();
        }
        match self.caller.turn_or_refusal().await {
            Err(_) if request.method == Method::HEAD => Response::empty(StatusCode::TOO_MANY_REQUESTS),
            Err(refusal) => Response::collect(Refused(refusal).into_response()).await,
            Ok(()) if request.method == Method::OPTIONS => Response::collect(cors::preflight()).await,
            Ok(()) => (self.thread.handler)(request).await,
        }
    }
}

/// Drops `work`, and with it any place in a queue, as soon as the client has gone.
async fn unless_hung_up<T>(stream: &mut Stream, work: impl Future<Output = T>) -> io::Result<T> {
    tokio::select! {
        biased;
        error = stream.hung_up() => Err(error),
        done = work => Ok(done),
    }
}

fn class(head: &Head) -> Class {
    match head.target.path() {
        "/v1/query" | "/v1/chunk" => Class::Query,
        "/v1/blocks" => Class::Blocks,
        _ => Class::Write,
    }
}

#[cfg(test)]
mod tests;
