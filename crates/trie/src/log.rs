//! What a draft did to the pages, in no order. Threads add to it far more cheaply than to a [`Layer`].

use crate::{Layer, pages::PageName};

#[derive(Default)]
pub struct Log {
    /// By their addresses.
    pub(crate) opened: Vec<(Vec<u8>, PageName)>,
    pub(crate) written: Vec<(Vec<u8>, Vec<u8>)>,
}

impl FromIterator<Log> for Layer {
    /// The logs are of one block, and of different tries.
    fn from_iter<I: IntoIterator<Item = Log>>(logs: I) -> Self {
        let (logs, mut layer) = (Vec::from_iter(logs), Self::default());
        layer.writes.reserve(logs.iter().map(|log| log.written.len()).sum());
        layer.replaced.reserve(logs.iter().map(|log| log.opened.len()).sum());
        for Log { opened, written } in logs {
            layer.writes.extend(written.into_iter().map(|(address, page)| (address, Some(page))));
            for (address, name) in opened {
                layer.writes.entry(address).or_insert(None);
                layer.replaced.push(name);
            }
        }
        layer
    }
}
