//! `troth demo`, as a stranger meets it.

use crate::sandbox::{Run, read_until};
use std::process::Command;

#[test]
fn the_demo_tells_its_story_its_hints_work_and_it_leaves_nothing_behind() {
    let mut demo = Run::start("demo");
    let output = read_until("Ctrl-C", &mut demo.process.stdout);
    let output = output.unwrap_or_else(|output| panic!("{output}\n{}", demo.complaint()));
    let (story, hints) = output.split_once("Your turn").unwrap();
    for wanted in ["│ Blankets, a late bill", "complete · height", "server 3 lied", "already seen", "rejected at"] {
        assert!(story.contains(wanted), "no {wanted:?} in {story}");
    }
    for rule in ["entries_no_delete", "entries_no_update", "period_is_open"] {
        assert!(story.contains(rule), "no {rule} in {story}");
    }
    assert!(hints.contains("--app"), "{hints}");
    let servers = demo.server_pids();
    assert_eq!(servers.len(), 12);

    let script: Vec<_> = hints.lines().filter(|line| line.starts_with("  ")).collect();
    let pasted = Command::new("sh").args(["-c", &format!("exec 2>&1\n{}", script.join("\n"))]).output().unwrap();
    let pasted = String::from_utf8(pasted.stdout).unwrap();
    let mut rest = pasted.as_str();
    for wanted in ["committed", "│ Mine", "lied", "│ donation", "complete"] {
        rest = rest.split_once(wanted).unwrap_or_else(|| panic!("no {wanted:?} in its place in {pasted}")).1;
    }

    assert!(demo.interrupt(&servers).success());
}
