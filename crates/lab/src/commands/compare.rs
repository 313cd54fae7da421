//! `troth compare`.

use crate::compare::{Comparison, Shape, Turn, Work};
use anyhow::Result;
use clap::value_parser;
use std::{process::ExitCode, time::Duration};
use troth_cli::{
    Interrupt, show,
    show::{Format, Sheet, Style},
};
use troth_model::Datum;

#[derive(clap::Args)]
#[command(
    after_help = "It needs Linux and PostgreSQL's programs, and starts a private PostgreSQL. It keeps its data under \
    TMPDIR, and removes it.\nEvery answer is compared with a plain scan, and every one of Troth's is verified.\n\n\
    Q1  a fund's payments over 1,000.00 in a month\n\
    Q2  the same over any amount, in any 1-90 days\n\
    Q3  the count and sum of a fund's payments in a year, which PostgreSQL reads from a summary table\n\
    Q4  one row by id"
)]
pub struct Args {
    /// 10,000,000 need several GB of disk and of memory
    #[arg(long, value_name = "N", default_value_t = 1_000_000, value_parser = value_parser!(u64).range(1..=1_000_000_000))]
    rows: u64,
    /// Different queries of each shape, which are asked over and over
    #[arg(long, value_name = "N", default_value_t = 2_000, value_parser = value_parser!(u32).range(1..))]
    queries: u32,
    /// How many turns each server has at each shape
    #[arg(long, value_name = "N", default_value_t = 3, value_parser = value_parser!(u32).range(1..))]
    rounds: u32,
    /// A turn spends this long with few connections and this long with many, and counts the better
    #[arg(long, value_name = "N", default_value_t = 3, value_parser = value_parser!(u32).range(1..))]
    seconds: u32,
    #[arg(long, value_enum, default_value_t)]
    format: Format,
}

pub fn run(Args { rows, queries, rounds, seconds, format }: Args) -> Result<ExitCode> {
    Comparison::check_machine()?;
    show::note(&format!("Loading {} into PostgreSQL and Troth", show::count(rows, "row")));
    let work = Work::new(rows, queries as usize);
    let comparison = Comparison::start(&troth_cli::lab::troth_binary()?, &work, &Interrupt::watch()?)?;

    let mut turns = Shape::ALL.map(|_| Vec::new());
    for round in 1..=rounds {
        for (shape, turns) in Shape::ALL.into_iter().zip(&mut turns) {
            let pair = comparison.round(work.cases(shape), Duration::from_secs(seconds.into()))?;
            let [troth, postgres] = pair.map(describe);
            show::note(&format!("Round {round}, {shape:?}: Troth {troth}; PostgreSQL {postgres}"));
            turns.push(pair.map(|turn| turn.per_cpu_second));
        }
    }

    show::note("Queries for each second of a server's CPU: the median, and the range of the rounds");
    let columns = ["query", "rows", "Troth", "Troth's range", "PostgreSQL", "PostgreSQL's range", "ratio"];
    let mut sheet = Sheet::new(format, columns);
    for (shape, turns) in Shape::ALL.into_iter().zip(turns) {
        let [(troth, ours), (postgres, theirs)] = [0, 1].map(|side| spread(turns.iter().map(|pair| pair[side])));
        let whole = |n: f64| Datum::Integer(n.round() as i128);
        let (name, ratio) = (Datum::Text(format!("{shape:?}")), Datum::Text(format!("{:.2}", troth / postgres)));
        sheet.push(&[name, whole(work.rows_each(shape)), whole(troth), ours, whole(postgres), theirs, ratio])?;
    }
    sheet.print(Style::default())?;
    Ok(ExitCode::SUCCESS)
}

fn describe(Turn { per_cpu_second, busy }: Turn) -> String {
    format!("{} ({:.0}% busy)", show::number(per_cpu_second.round() as u64), busy * 100.0)
}

/// The median and the range.
fn spread(rates: impl Iterator<Item = f64>) -> (f64, Datum) {
    let mut rates = Vec::from_iter(rates);
    rates.sort_by(f64::total_cmp);
    let last = rates.len() - 1;
    (rates[last / 2].midpoint(rates[last.div_ceil(2)]), Datum::Text(format!("{:.0}-{:.0}", rates[0], rates[last])))
}
