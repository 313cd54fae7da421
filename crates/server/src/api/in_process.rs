//! The endpoints without a port or a thread, for the simulator. Its requests pass no admission control.

use axum::{
    body::Bytes,
    http::{
        self,
        header::{AUTHORIZATION, CACHE_CONTROL},
    },
};
use std::sync::Arc;
use tokio::runtime::Handle;
use troth_node::Limits;

use super::{
    Admission, Api, ConnectionTable, Endpoints, Handler, Handles, Source, Validators, handler, peers::gossip_handler,
};
use crate::{
    host::usage::Meter,
    membership::roster::Roster,
    transport::{
        admission::scheduler::{Caller, Scheduler},
        routing::{Request, Response},
        tls::Acceptor,
    },
};

const SOCKETS: usize = 1 << 16;

/// It belongs to the runtime in which it is made.
pub struct InProcess {
    handler: Handler,
    validators: Option<Validators>,
    table: Arc<ConnectionTable>,
    scheduler: Arc<Scheduler>,
}

impl InProcess {
    pub fn new(endpoints: Endpoints) -> Self {
        let here = Handle::current;
        let threads =
            Handles { io_threads: Vec::new(), cold: here(), cold_threads: 0, costly: here(), state_sync: here() };
        let api = Api::new(endpoints, &threads, SOCKETS, Meter::idle(), Acceptor::Plain);
        let (validators, table) = (api.validators.clone(), api.table.clone());
        Self { handler: handler(api), validators, table, scheduler: Scheduler::start(&here()) }
    }

    /// It refuses all else.
    pub fn for_gossip(roster: Roster) -> Self {
        let table = ConnectionTable::new(&Limits::default(), SOCKETS, 0, 0);
        Self {
            handler: gossip_handler(roster),
            validators: None,
            table,
            scheduler: Scheduler::start(&Handle::current()),
        }
    }

    pub fn answer(&self, request: http::Request<Bytes>) -> impl Future<Output = http::Response<Bytes>> + use<> {
        let (head, body) = request.into_parts();
        let credential = self.validators.as_ref().zip(head.headers.get(AUTHORIZATION));
        let admission = Admission {
            validator: credential.and_then(|(validators, credential)| validators.authenticate(credential)),
            accepts_stale: head.headers.get(CACHE_CONTROL).is_some_and(|value| value == "max-stale"),
            accepts_split: false,
            caller: Caller::new(&self.scheduler, Source::numbered(0)),
            slot: self.table.admit(),
            early_reading: None,
        };
        admission.caller.set_exempt(true);
        let answer = (self.handler)(Request { method: head.method, target: head.uri, body, admission });
        async {
            let Response { status, headers, body, .. } = answer.await;
            let mut response = http::Response::new(body);
            *response.status_mut() = status;
            response.headers_mut().extend(headers);
            response
        }
    }
}
