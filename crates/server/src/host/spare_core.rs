//! Whether this process leaves a core unused, of those that its affinity and its control group allow it.

use std::{thread::available_parallelism, time::Duration};
use tokio::time::{Instant, sleep};

use super::usage::cpu_time;

const PERIOD: Duration = Duration::from_millis(500);
/// A core counts as spare from the first of these figures until the second. Whatever is spent on that account is less than
/// the gap between them, so a steady load gets a steady verdict.
const UNUSED_TO_BEGIN: f64 = 1.1;
const UNUSED_TO_END: f64 = 0.8;

/// Tells `note` the verdict twice a second, for ever.
pub async fn watch(note: impl Fn(bool)) {
    let cores = available_parallelism().map_or(1, usize::from) as f64;
    let mut is_spare = false;
    loop {
        let (began, used) = (Instant::now(), cpu_time());
        sleep(PERIOD).await;
        is_spare = judge(is_spare, cores - (cpu_time() - used).div_duration_f64(began.elapsed()));
        note(is_spare);
    }
}

fn judge(was_spare: bool, unused_cores: f64) -> bool {
    unused_cores >= if was_spare { UNUSED_TO_END } else { UNUSED_TO_BEGIN }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn what_a_spare_core_is_spent_on_does_not_end_it_and_a_lone_core_is_never_spare() {
        let mut is_spare = false;
        let verdicts = [1.0, 1.2, 0.95, 0.7, 0.95].map(|unused| {
            is_spare = judge(is_spare, unused);
            is_spare
        });
        assert_eq!(verdicts, [false, true, true, false, false]);
    }
}
