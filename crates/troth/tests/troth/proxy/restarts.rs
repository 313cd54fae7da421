//! A proxy that is running while its network restarts from a backup.

use super::{KEY, Proxy};
use crate::{
    harness::payment,
    histories::{restart, tell_all, with_a_backup},
};

const IDS: &str = "SELECT id FROM entries ORDER BY id";

#[test]
fn a_proxy_reports_a_restart_and_neither_reads_nor_writes_beyond_it() {
    let (mut site, from) = with_a_backup(1);
    let proxy = Proxy::start(&site, &KEY);
    proxy.psql(&payment(2, 1, 7, 5)).ok();
    assert_eq!(proxy.psql(IDS).ok(), "1\n2\n");
    let name = restart(&mut site, 1, from);

    // The write comes first, so that it is signed while the proxy knows of nothing.
    proxy.psql(&payment(3, 1, 7, 5)).fails_with(&["has restarted", &name]);
    for sql in [IDS, &payment(4, 1, 7, 5)] {
        proxy.psql(sql).fails_with(&["55000", &format!("restarted from height {from}, as history {name}")]);
    }

    tell_all(&site);
    let told = Proxy::start(&site, &KEY);
    told.psql(&payment(5, 1, 7, 5)).ok();
    assert_eq!(told.psql(IDS).ok(), "1\n5\n");
}
