//! Keeps the engine from piling certificates up in front of a block log whose disk is too slow for them.
//!
//! Each can cost the log a sync, and its queue has no limit, so on a slow disk it would fall ever further behind. A block is
//! also final by any descendant's finalization, after which its notarization is of no use. So while the log is busy, only
//! the newest finalization and the notarizations after it are kept for it, and it then stores all the blocks up to that
//! one together. To the log that is no different from having missed some messages.

use commonware_actor::Feedback;
use commonware_consensus::{Reporter, Viewable, simplex::types::Activity};
use commonware_cryptography::blake3::Digest;
use parking_lot::Mutex;
use std::sync::Arc;
use tokio::sync::mpsc;

use crate::consensus::{Log, Scheme};

const QUEUED_MAX: usize = 4;

type Report = Activity<Scheme, Digest>;

#[derive(Clone)]
pub struct Certificates<R> {
    log: R,
    queue: Arc<Mutex<Queue>>,
    reported: mpsc::UnboundedSender<()>,
}

#[derive(Default)]
struct Queue {
    /// How many the log has been given, and is not known to have handled.
    len: usize,
    held_back: Vec<Report>,
}

impl<R: Reporter<Activity = Report>> Certificates<R> {
    /// `reporter` passes the engine's reports on to `log`. The future must run.
    pub fn new(reporter: R, log: Log) -> (Self, impl Future<Output = ()> + use<R>) {
        let (reported, mut reports) = mpsc::unbounded_channel();
        let certificates = Self { log: reporter, queue: Arc::default(), reported };
        let mut own = certificates.clone();
        let watch = async move {
            while reports.recv().await.is_some() {
                // The log answers in order, so by then it has handled the report.
                log.acknowledged().await;
                let queue = own.queue.clone();
                let queue = &mut *queue.lock();
                queue.len -= 1;
                if queue.len == 0 {
                    for certificate in std::mem::take(&mut queue.held_back) {
                        own.pass_on(queue, certificate);
                    }
                }
            }
        };
        (certificates, watch)
    }

    fn pass_on(&mut self, queue: &mut Queue, certificate: Report) -> Feedback {
        queue.len += 1;
        let feedback = self.log.report(certificate);
        let _ = self.reported.send(()); // The server may be stopping.
        feedback
    }
}

impl<R: Reporter<Activity = Report>> Reporter for Certificates<R> {
    type Activity = Report;

    fn report(&mut self, activity: Report) -> Feedback {
        if !matches!(activity, Activity::Notarization(_) | Activity::Finalization(_)) {
            return self.log.report(activity);
        }
        let queue = self.queue.clone();
        let queue = &mut *queue.lock();
        if queue.len < QUEUED_MAX && queue.held_back.is_empty() {
            return self.pass_on(queue, activity);
        }
        let held_back = &mut queue.held_back;
        held_back.push(activity);
        let is_final = |report: &Report| matches!(report, Activity::Finalization(_));
        let newest = held_back.iter().filter(|report| is_final(report)).map(Viewable::view).max();
        held_back.retain(|report| Some(report.view()) > newest || Some(report.view()) == newest && is_final(report));
        Feedback::Ok
    }
}
