//! The life of a client's connection: its place in the [`ConnectionTable`], its [`Scheduler`] at a thread, and its requests.

use axum::{Router, body::Body, extract::Request, http::Method, response::Response};
use hyper::{body::Incoming, service::Service};
use hyper_util::service::TowerToHyperService;
use std::{io, net::TcpStream, pin::pin, sync::Arc};
use tokio::{io::Interest, runtime::Handle, sync::Semaphore, time::timeout};

use super::{
    admission::{
        address_prefix::AddressPrefix,
        connection_table::{ConnectionTable, Slot},
        fair_queue::{Class, Source},
        listener::Listener,
        policy::{IDLE_TIME_MAX, NEWCOMER_WAIT_MAX, STALL_TIME_MAX},
        pool::WaitingFor,
        scheduler::{Caller, Scheduler},
    },
    bodies, cors, idle,
    idle::{Activity, Change, Unfinished},
    validators::Validators,
};
use crate::{
    sockets,
    tls::{Acceptor, Stream},
};
use troth_node::Limits;

/// What an endpoint is told about its request.
#[derive(Clone)]
pub struct Admission {
    /// The validator that sent it, if one did.
    pub validator: Option<usize>,
    pub caller: Arc<Caller>,
}

/// What all the connections of one thread share.
struct Door {
    acceptor: Acceptor,
    routes: TowerToHyperService<Router>,
    validators: Option<Validators>,
}

struct Connection {
    door: Arc<Door>,
    address_prefix: AddressPrefix,
    caller: Arc<Caller>,
    slot: Slot,
}

/// Deals connections to the `desks` in turn. A mirror has no `validators`.
pub async fn serve(
    mut listener: Listener,
    desks: Vec<Handle>,
    routes: Router,
    validators: Option<Validators>,
    limits: Limits,
) {
    let sockets = if validators.is_some() { sockets::available() } else { sockets::available_at_mirror() };
    let table = ConnectionTable::new(&limits, sockets, desks.len(), validators.as_ref().map_or(0, Validators::count));
    let sockets = Arc::new(Semaphore::new(sockets));
    let door = || Door {
        acceptor: listener.acceptor(),
        routes: TowerToHyperService::new(routes.clone()),
        validators: validators.clone(),
    };
    let desks =
        Vec::from_iter(desks.iter().map(|io_thread| (io_thread, Arc::new(door()), Scheduler::start(io_thread))));
    for (io_thread, door, turns) in desks.iter().cycle() {
        let permit = sockets.clone().acquire_owned().await;
        let (socket, address_prefix) = listener.accept(&table.newcomers).await;
        let caller = Caller::new(turns, Source::of(address_prefix));
        let connection = Arc::new(Connection { door: door.clone(), address_prefix, caller, slot: table.admit() });
        io_thread.spawn(async move {
            let serving = pin!(connection.serve(socket));
            tokio::select! {
                biased;
                () = connection.slot.evicted() => {}
                _ = connection.caller.meter(serving) => {}
            }
            drop(permit);
        });
    }
}

impl Connection {
    /// An error closes the connection.
    async fn serve(self: &Arc<Self>, socket: TcpStream) -> io::Result<()> {
        let activity = Arc::default();
        let stream = self.open(socket, &activity).await?;
        let answer = |request, unfinished| async { timeout(STALL_TIME_MAX, self.answer(request, unfinished)).await? };
        let on_change = |change| match change {
            Change::Idle => self.slot.note_idle(),
            Change::Active => self.slot.note_progress(WaitingFor::Client),
        };
        idle::serve(stream, &activity, answer, on_change).await
    }

    /// Waits for the connection's first turn, and spends it on the handshake.
    async fn open(&self, socket: TcpStream, activity: &Arc<Activity>) -> io::Result<Box<dyn Stream>> {
        let socket = tokio::net::TcpStream::from_std(socket)?;
        // A turn that came before the first bytes would be spent on nothing, and the handshake would then need none.
        timeout(IDLE_TIME_MAX, socket.readable()).await??;
        let counted = self.slot.note_waiting_for_first_turn(self.address_prefix);
        timeout(NEWCOMER_WAIT_MAX, self.caller.turn()).await?;
        drop(counted);
        if socket.ready(Interest::READABLE).await?.is_read_closed() {
            return Err(io::ErrorKind::ConnectionAborted.into());
        }
        self.slot.note_progress(WaitingFor::Client);
        self.door.acceptor.accept(activity.watch(socket)).await
    }

    async fn answer(self: &Arc<Self>, request: Request<Incoming>, unfinished: Unfinished) -> io::Result<Response> {
        let Self { door, caller, slot, .. } = &**self;
        let (mut head, body) = request.into_parts();
        let validator = door.validators.as_ref().and_then(|validators| validators.authenticate(&head.headers));
        slot.note_request(validator);
        caller.begin(class(head.uri.path()));
        // A connection stays exempt from one write to the next, for as long as each is new.
        if validator.is_some() || head.uri.path() != "/v1/submit" {
            caller.set_exempt(validator.is_some());
        }
        head.extensions.insert(Admission { validator, caller: caller.clone() });

        let body = bodies::receive(Body::new(body), slot.message_lease(), caller).await.map_err(io::Error::other)?;
        slot.note_progress(WaitingFor::Server);
        caller.turn().await;
        let response = if head.method == Method::OPTIONS {
            cors::preflight()
        } else {
            let Ok(response) = door.routes.call(Request::from_parts(head, Body::from(body))).await;
            response
        };
        if !response.status().is_success() {
            caller.set_exempt(false);
        }

        slot.note_progress(WaitingFor::Client);
        let (head, body) = cors::readable_by_any_page(response).into_parts();
        let reader = self.clone();
        let on_progress = move || {
            let _until_the_last_step = &unfinished;
            reader.slot.note_progress(WaitingFor::Client);
        };
        Ok(Response::from_parts(head, bodies::send(body, slot.message_lease(), on_progress).await))
    }
}

fn class(path: &str) -> Class {
    match path {
        "/v1/query" | "/v1/blocks" => Class::Query,
        _ => Class::Write,
    }
}

#[cfg(test)]
mod tests;
