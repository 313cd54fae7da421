//! Keeps the blocks that are made while a mirror fetches a snapshot, since its upstreams may not keep them for so long.
//!
//! It goes on until the mirror has executed them all. The file has no name, so a mirror that is restarted in the middle of a
//! snapshot may need a second one.

use parking_lot::Mutex;
use std::{io, path::Path, sync::Arc};
use tokio::{sync::mpsc, task::JoinSet};
use troth_model::{Header, Height};
use troth_verify::CertifiedHeader;

use super::{Puller, Upstreams};
use crate::{host::blocking, recovery::state_sync::FrameFile};
use troth_node::feed::Run;

pub struct Spool {
    /// Each frame is the height that was asked for, and the upstream's reply.
    reader: FrameFile,
    newest: Arc<Mutex<Option<CertifiedHeader>>>,
    /// Dropping this ends the pulling.
    _pulling: JoinSet<()>,
}

impl Spool {
    /// Keeps what `puller` brings, up to the height `last`. If it or the disk fails, the spool just ends early.
    pub fn start(dir: &Path, puller: Puller, last: Height) -> io::Result<Self> {
        let (path, seed) = (tempfile::NamedTempFile::new_in(dir)?.into_temp_path(), rand::random());
        let (mut writer, reader) = (FrameFile::open(&path, seed)?, FrameFile::open(&path, seed)?);
        path.close()?;
        let (newest, mut pulling) = (Arc::<Mutex<Option<CertifiedHeader>>>::default(), JoinSet::new());
        let ((replies, mut pulled), noted) = (mpsc::channel(1), newest.clone());
        pulling
            .spawn(async { drop(puller.for_spool().run(replies, |run, from, reply| (run.newest, from, reply)).await) });
        pulling.spawn(async move {
            while let Some((newest, from, reply)) = pulled.recv().await
                && from <= last
                && blocking::in_place(|| writer.append(&(from, &reply[..]))).is_ok()
            {
                *noted.lock() = Some(newest);
            }
        });
        Ok(Self { reader, newest, _pulling: pulling })
    }

    /// Hands on the blocks after `header` until it has no next one, and returns the header of the last.
    pub async fn replay(mut self, mut header: Header, upstreams: &Upstreams, runs: &mpsc::Sender<Run>) -> Header {
        while let Ok(Some((from, reply))) = blocking::in_place(|| self.reader.read::<(Height, Vec<u8>)>())
            && from <= header.height.next()
            && let Ok(mut run) =
                Run::check(from, &reply, upstreams.servers.catalogue(), upstreams.servers.signature_cache())
        {
            run.blocks.retain(|block| block.head().height > header.height);
            let Some(last) = run.last_header.clone().filter(|_| !run.blocks.is_empty()) else { continue };
            // So that the mirror knows how far behind it is.
            let newer = self.newest.lock().clone().filter(|newest| newest.header().height > run.newest.header().height);
            if runs.send(Run { newest: newer.unwrap_or(run.newest), ..run }).await.is_err() {
                break;
            }
            header = last;
        }
        header
    }
}
