//! Any file for `troth verify`.

use crate::specimen::{QUERIES, TEST_CHAIN};
use clap::Parser;
use std::{fs, sync::LazyLock};
use tempfile::TempDir;
use troth_cli::verify;
use troth_model::Reply;
use troth_testkit::forgery::specimen::{QUESTIONS, spelt_out};

#[derive(Parser)]
struct Command {
    #[command(flatten)]
    args: verify::Args,
}

static DIR: LazyLock<TempDir> = LazyLock::new(|| {
    let dir = TempDir::new().unwrap();
    fs::write(dir.path().join("network"), serde_json::to_vec(&TEST_CHAIN.network).unwrap()).unwrap();
    dir
});

fn honest(n: usize) -> String {
    let (reply, catalogue) = (
        TEST_CHAIN.reply(&QUERIES[n]).unwrap(),
        if n.is_multiple_of(2) { TEST_CHAIN.catalogue().bytes() } else { &[] },
    );
    let reply = hex::encode(Reply { catalogue, ..Reply::decode(&reply).unwrap() }.encode());
    let query = serde_json::json!({ "query": { "sql": spelt_out(QUESTIONS[n]), "parameters": [] } });
    format!("{query}\n{}\n", serde_json::json!({ "reply": reply }))
}

pub fn seeds() -> Vec<Vec<u8>> {
    crate::inputs((0..QUESTIONS.len()).map(honest))
}

pub fn run(bytes: &[u8]) {
    let [file, network] = ["saved", "network"].map(|name| DIR.path().join(name).display().to_string());
    fs::write(&file, bytes).unwrap();
    let format = ["table", "csv", "json"][bytes.len() % 3];
    verify::run(Command::parse_from(["verify", &file, "--network", &network, "--format", format]).args).unwrap();
}
