//! The numbers of the lines that were left out for one reason.

/// Runs of adjacent lines, each as its first and its last.
#[derive(Default)]
pub struct LineList(Vec<(u64, u64)>);

impl LineList {
    pub fn push(&mut self, line: u64) {
        match self.0.last_mut() {
            Some((_, last)) if *last + 1 == line => *last = line,
            _ => self.0.push((line, line)),
        }
    }

    /// Names every line, unless there are none.
    pub fn note(&self, reason: &str) -> Option<String> {
        let show = |&(first, last): &(u64, u64)| {
            if first == last { format!("line {first}") } else { format!("lines {first} to {last}") }
        };
        (!self.0.is_empty()).then(|| format!("{reason}: {}.", Vec::from_iter(self.0.iter().map(show)).join(", ")))
    }
}
