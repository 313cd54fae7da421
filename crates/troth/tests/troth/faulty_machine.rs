//! Gives a server process a wrong wall clock or a failing disk, through the library in `faulty_machine.c`.

use crate::harness::Site;
use std::{fs::File, os::unix::fs::FileExt, process::Command};

/// The fields of the library's `struct faults`, in order.
#[derive(Clone, Copy, Debug)]
pub enum Fault {
    ClockAheadMs,
    /// For these three, the value is the error number with which the next such call on the block log fails.
    ReadError,
    WriteError,
    SyncError,
    CallsSpared,
    SavesHang,
    SuspendedMs,
    StateIsUnreadable,
    ListingsHang,
    HasOtherMemory,
    FreeDiskBytes,
}

const FAULTS_BYTES: u64 = 11 * 8;

impl Site {
    /// Takes effect at once, or when server or mirror `n` is started on a faulty machine.
    pub fn set_fault(&self, n: usize, fault: Fault, value: i64) {
        self.faults(n).write_all_at(&value.to_ne_bytes(), fault as u64 * 8).unwrap();
    }

    /// Like `serve_aloud`, for a server that has been stopped.
    pub fn serve_on_faulty_machine(&mut self, server: usize) {
        self.start_on_faulty_machine(server, &["serve", &format!("net/server-{server}")]);
    }

    /// What the process says goes to the file `said-N`.
    pub fn start_on_faulty_machine(&mut self, n: usize, args: &[&str]) {
        let library = self.path("faulty_machine.so");
        if !library.exists() {
            self.write("faulty_machine.c", include_str!("faulty_machine.c"));
            let mut compile = Command::new("cc");
            compile.args(["-shared", "-fPIC", "-o"]).arg(&library).arg(self.path("faulty_machine.c")).arg("-ldl");
            assert!(compile.status().unwrap().success());
        }
        drop(self.faults(n));
        let mut command = self.troth(args);
        command.env("LD_PRELOAD", library).env("FAULTS", format!("faults-{n}"));
        self.spawn_aloud(n, command);
    }

    fn faults(&self, n: usize) -> File {
        let path = self.path(format!("faults-{n}"));
        let file = File::options().create(true).truncate(false).write(true).open(path).unwrap();
        file.set_len(FAULTS_BYTES).unwrap();
        file
    }
}
