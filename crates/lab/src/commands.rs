//! The commands of `troth-lab`. Users type them after `troth`, which launches this binary.

mod bench;
mod chaos;
mod cluster_liars;
mod compare;
mod demo;
mod liar;
mod measure;

use clap::Parser;
use std::process::ExitCode;
use troth_cli::cluster;

/// Troth's benchmark, demo, liars and fault injection.
#[derive(Parser)]
#[command(name = "troth-lab", bin_name = "troth", version)]
#[allow(clippy::large_enum_variant, reason = "a process parses only one")]
enum Command {
    /// Start 12 servers with sample data, and watch a phone prove an answer and catch liars
    Demo(demo::Args),
    /// Run a network with liars on this machine
    #[command(mut_subcommand("up", |up| up.mut_arg("liars", |liars| liars.value_parser(cluster_liars::check_role))))]
    Cluster(cluster::Args),
    /// Offer Openhand's work to a cluster, check the answers and measure the waits
    Bench(Box<bench::Args>),
    /// Make one server seem slow or lying, by a proxy in front of it
    Liar(liar::Args),
    /// Harm a cluster under load, and hold what its clients were told to the five promises
    Chaos(chaos::Args),
    /// Measure one server's database alone: its load, disk, blocks and replies
    Measure(measure::Args),
    /// Measure the queries that one core answers, beside PostgreSQL on the same rows
    Compare(compare::Args),
}

pub fn main() -> ExitCode {
    troth_cli::exit_code(match Command::parse() {
        Command::Demo(args) => demo::run(args),
        Command::Cluster(args) => cluster::run(args, Some(cluster_liars::start)),
        Command::Bench(args) => bench::run(*args),
        Command::Liar(args) => liar::run(args),
        Command::Chaos(args) => chaos::run(args),
        Command::Measure(args) => measure::run(args),
        Command::Compare(args) => compare::run(args),
    })
}
