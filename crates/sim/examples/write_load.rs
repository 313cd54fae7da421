//! Offers writes to 12 simulated servers, and reports what clients would have seen.
//!
//! ```sh
//! cargo run -p troth-sim --example write_load -- --rows-per-second 5000 --row-us 100 --faulty dead
//! ```

use clap::{Parser, ValueEnum};
use std::time::Duration;
use tracing_subscriber::EnvFilter;
use troth_sim::{Load, Misbehaviour};

/// Offers writes to 12 simulated servers in three sites. All times are simulated, and a seed always gives the same report.
#[derive(Parser)]
struct Arguments {
    #[arg(long, default_value_t = Load::default().rows_per_second)]
    rows_per_second: f64,
    /// The microseconds that the median machine takes for a row, in a block of 1,250
    #[arg(long, default_value_t = Load::default().row_time.as_micros() as u64)]
    row_us: u64,
    /// How many times as long the slowest machine takes as the quickest
    #[arg(long, default_value_t = Load::default().spread)]
    spread: f64,
    /// How many times as long execution takes for 16 s in every 55
    #[arg(long, default_value_t = Load::default().spell_factor)]
    spell_factor: f64,
    /// What is wrong with three of the servers
    #[arg(long)]
    faulty: Option<Fault>,
    /// Let those three lead one after another. Either way there is one in each site
    #[arg(long, requires = "faulty")]
    adjacent: bool,
    /// How many rows each transaction stands for. Fewer are truer, and take longer to simulate
    #[arg(long, default_value_t = Load::default().rows_per_transaction)]
    rows_per_transaction: usize,
    /// How long is measured, after 10 s of warm-up
    #[arg(long, default_value_t = Load::default().length.as_secs(), value_parser = clap::value_parser!(u64).range(1..=240))]
    seconds: u64,
    #[arg(long, default_value_t = Load::default().seed)]
    seed: u64,
}

#[derive(Clone, Copy, ValueEnum)]
enum Fault {
    Dead,
    /// They fill their blocks with the costliest work
    Costly,
    /// They propose two blocks in each of their rounds
    Equivocating,
    /// They show their blocks and votes to half of the servers only
    Stalling,
    /// They sign headers for half of the servers only
    Withholding,
    /// They order transactions in blocks that allow no work
    AllowingNoWork,
}

fn main() {
    tracing_subscriber::fmt().with_env_filter(EnvFilter::from_default_env()).without_time().init();
    let arguments = Arguments::parse();
    let load = Load {
        seed: arguments.seed,
        rows_per_second: arguments.rows_per_second,
        row_time: Duration::from_micros(arguments.row_us),
        spread: arguments.spread,
        spell_factor: arguments.spell_factor,
        rows_per_transaction: arguments.rows_per_transaction,
        length: Duration::from_secs(arguments.seconds),
        faulty_servers: match (arguments.faulty, arguments.adjacent) {
            (None, _) => &[],
            (_, false) => &[1, 5, 9],
            (_, true) => &[9, 10, 11],
        },
        misbehaviour: match arguments.faulty {
            None | Some(Fault::Dead) => None,
            Some(Fault::Costly) => Some(Misbehaviour::CostlyBlocks),
            Some(Fault::Equivocating) => Some(Misbehaviour::Equivocates),
            Some(Fault::Stalling) => Some(Misbehaviour::Stalls),
            Some(Fault::Withholding) => Some(Misbehaviour::WithholdsSignatures),
            Some(Fault::AllowingNoWork) => Some(Misbehaviour::AllowsNoWork),
        },
    };
    print!("{}", load.run());
}
