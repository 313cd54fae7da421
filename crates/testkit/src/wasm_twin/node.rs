//! Talking to `js/troth/test/twin/main.js`, in lines of JSON. Each thread has a process of its own, so that a trap fails
//! only the test that caused it.

use serde_json::{Value as Json, json};
use std::{
    cell::RefCell,
    collections::HashSet,
    env,
    io::{BufRead, BufReader, Write},
    process::{Child, ChildStdout, Command, Stdio},
    sync::{Arc, LazyLock},
    time::Duration,
};
use troth_client::Limits;
use troth_model::Network;

const SCRIPT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../js/troth/test/twin/main.js");
/// In KB. Wasm's calls also take the engine's own stack, and a browser may have less of it. This is half of Node's.
const STACK: &str = "--stack-size=500";

// TROTH_TWIN holds the wasm build to every verdict of the native one, which found three traps and two refusals that
// differed. It is off because it needs Node and that build, and adds 165 s on 2 cores. Set it after a change to the
// client's core, as ./check does. See journal/twin.md.
static IS_WANTED: LazyLock<bool> = LazyLock::new(|| env::var_os("TROTH_TWIN").is_some());

thread_local!(static NODE: RefCell<Node> = Node::start().into());

/// One of the module's `Core`s. Those that are made alike are one and the same.
#[derive(Clone, Debug)]
pub struct Core {
    name: String,
    making: Arc<Json>,
}

struct Node {
    child: Child,
    lines: BufReader<ChildStdout>,
    made: HashSet<String>,
}

impl Core {
    /// `None` unless `TROTH_TWIN` is set.
    pub fn new(network: &Network, servers: usize, limits: Limits, seed: [u8; 32]) -> Option<Self> {
        IS_WANTED.then(|| {
            let [timeout, max_age] =
                [limits.timeout, limits.max_age].map(|time: Duration| time.as_millis().min(u32::MAX.into()) as u32);
            let making = json!([network, servers, timeout, max_age, limits.strict, seed, limits.max_proof_bytes]);
            Self { name: blake3::hash(making.to_string().as_bytes()).to_hex()[..16].into(), making: making.into() }
        })
    }

    /// Has `main.js` carry out `order`, or says how that began if the core is a phone that calls a server.
    pub fn send(&self, order: &str, arguments: Json) -> Json {
        NODE.with_borrow_mut(|node| {
            let making = node.made.insert(self.name.clone()).then_some(&*self.making);
            node.exchange(&(&self.name, making, order, arguments))
        })
    }
}

impl Node {
    fn start() -> Self {
        let child = Command::new("node").args([STACK, SCRIPT]).stdin(Stdio::piped()).stdout(Stdio::piped()).spawn();
        let mut child = child.unwrap_or_else(|error| panic!("TROTH_TWIN is set, but Node did not start: {error}"));
        Self { lines: BufReader::new(child.stdout.take().expect("it is piped")), child, made: HashSet::new() }
    }

    fn exchange(&mut self, message: &impl serde::Serialize) -> Json {
        let (mut sent, mut heard) = (serde_json::to_string(message).expect("it is JSON"), String::new());
        sent.push('\n');
        let input = self.child.stdin.as_mut().expect("it is piped");
        let _ = input.write_all(sent.as_bytes()).and_then(|()| self.lines.read_line(&mut heard));
        serde_json::from_str(&heard).unwrap_or_else(|_| {
            panic!("the wasm build trapped or was not built, as Node says above\n  case: {sent:.20000}")
        })
    }
}

impl Drop for Node {
    /// This closes its input, which ends it.
    fn drop(&mut self) {
        let _ = self.child.wait();
    }
}
