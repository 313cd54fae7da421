//! Runs libFuzzer on the target that `TROTH_FUZZ_TARGET` names. Without one, it lists the targets.

#![no_main]

use std::{env, fs, path::Path, process, sync::LazyLock};
use troth_fuzz::{TARGETS, Target};

static TARGET: LazyLock<&Target> = LazyLock::new(|| {
    let Ok(name) = env::var("TROTH_FUZZ_TARGET") else {
        TARGETS.iter().for_each(|target| println!("{}", target.name));
        process::exit(0);
    };
    TARGETS.iter().find(|target| target.name == name).expect("fuzz/README.md lists the targets")
});

fn write_seeds() {
    let corpus = Path::new("corpus").join(TARGET.name);
    for (n, input) in (TARGET.seeds)().into_iter().enumerate() {
        fs::write(corpus.join(format!("seed-{n}")), input).unwrap();
    }
}

libfuzzer_sys::fuzz_target!(init: write_seeds(), |bytes: &[u8]| (TARGET.run)(bytes));
