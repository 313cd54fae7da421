//! A server's log messages on their way to stderr, where a write blocks for as long as a pipe's reader is stuck.

use std::{
    io::{self, Write},
    sync::mpsc::{self, Receiver, Sender},
    thread,
    time::Duration,
};

const WAIT_MAX: Duration = Duration::from_secs(1);
/// Further messages are dropped.
const UNWRITTEN_MAX: usize = 1000;

/// Writes on a thread of its own. The caller waits for its message, so that a crash loses none, unless earlier ones are stuck.
pub struct Messages {
    to_write: Sender<Vec<u8>>,
    written: Receiver<()>,
    unwritten: usize,
}

impl Messages {
    pub fn start() -> Self {
        let ((to_write, messages), (done, written)) = (mpsc::channel::<Vec<u8>>(), mpsc::channel());
        thread::spawn(move || {
            for message in messages {
                let _ = io::stderr().write_all(&message); // There is nowhere to report a failure.
                let _ = done.send(());
            }
        });
        Self { to_write, written, unwritten: 0 }
    }
}

impl Write for Messages {
    fn write(&mut self, message: &[u8]) -> io::Result<usize> {
        self.unwritten -= self.written.try_iter().count();
        if self.unwritten < UNWRITTEN_MAX && self.to_write.send(message.into()).is_ok() {
            let is_written = self.unwritten == 0 && self.written.recv_timeout(WAIT_MAX).is_ok();
            self.unwritten += usize::from(!is_written);
        }
        Ok(message.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
