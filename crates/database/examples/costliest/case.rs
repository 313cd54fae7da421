//! The numbers that describe a schema, its rows and one transaction, and how the search changes them.

use rand::{RngExt, rngs::StdRng};
use std::{fmt, ops::Index};

macro_rules! genes {
    ($($(#[$doc:meta])* $gene:ident $name:literal $most:literal,)*) => {
        #[derive(Clone, Copy)]
        pub enum Gene { $($(#[$doc])* $gene,)* }
        /// The name and the greatest value of each.
        const GENES: &[(&str, usize)] = &[$(($name, $most),)*];
    };
}

genes! {
    Rows "rows" 600_000,
    /// Rows come in chains of this many, whose keys make a path of as many nodes.
    Depth "depth" 1950,
    /// The primary key is an integer if this is 0, and otherwise bytes that start with this many equal ones.
    KeyPrefix "key_prefix" 240,
    /// Whether a chain of such keys runs to the left and forks at every other bit, or to the right at every bit.
    Leftward "leftward" 1,
    /// The bytes of text in a row, in two columns.
    Text "text" 60_000,
    /// Whether that text is of two-byte characters.
    Accents "accents" 1,
    /// Further columns.
    Integers "integers" 120,
    /// Whether those hold 64 bytes of text instead.
    Labels "labels" 1,
    /// Whether every index summarises them all.
    Included "included" 1,
    Indexes "indexes" 31,
    Checks "checks" 80,
    /// A CHECK is a LIKE with a pattern this long, or arithmetic if this is 0.
    CheckPattern "check_pattern" 200,
    Balances "balances" 80,
    /// Whether an insert plainly cannot break those rules, so that their groups go unread.
    Harmless "harmless" 1,
    /// Whether rules over sums and foreign keys go by the text, and not by an integer.
    ByText "by_text" 1,
    ForeignKeys "foreign_keys" 80,
    Unique "unique" 1,
    /// Other tables, which are declared first.
    Tables "tables" 1000,
    /// Empty tables with a foreign key to this one.
    Children "children" 1000,

    /// DELETE, UPDATE, INSERT, a guard, or a conflict check.
    Action "action" 4,
    /// By a key that exists, by one that does not, by a scan, by a list of keys, or by two indexed columns.
    Access "access" 4,
    /// See `transaction::filter`.
    Filter "filter" 7,
    /// How many terms a filter or a SET has.
    Terms "terms" 20_000,
    /// How long a pattern, a constant or a list is.
    Length "length" 250_000,
    /// The rows of an INSERT.
    Batch "batch" 20_000,
    /// The statements go round this many chains, or all if this is 0.
    Spread "spread" 1000,
    /// A scan follows every so many statements, which brings the trie up to date. None does if this is 0.
    Rescan "rescan" 1000,
    /// Whether the last statement fails, so that all is rolled back.
    Fails "fails" 1,
}

const FIRST_OF_TRANSACTION: usize = Gene::Action as usize;

#[derive(Clone, Copy)]
pub struct Case([usize; GENES.len()]);

impl Case {
    pub fn random(random: &mut StdRng) -> Self {
        let mut case = Self([0; GENES.len()]);
        (0..GENES.len()).for_each(|gene| case.mutate(gene, random));
        case
    }

    /// Reads what `Display` writes. A gene that is not named is 0.
    pub fn parse(text: &str) -> Option<Self> {
        let mut case = Self([0; GENES.len()]);
        for word in text.split(' ') {
            let (name, value) = word.split_once('=')?;
            let gene = GENES.iter().position(|(own, _)| *own == name)?;
            case.0[gene] = GENES[gene].1.min(value.parse().ok()?);
        }
        Some(case)
    }

    pub fn with_other_world(mut self, random: &mut StdRng) -> Self {
        for _ in 0..random.random_range(1..=3) {
            self.mutate(random.random_range(0..FIRST_OF_TRANSACTION), random);
        }
        self
    }

    pub fn with_other_transaction(mut self, random: &mut StdRng) -> Self {
        for _ in 0..random.random_range(1..=3) {
            self.mutate(random.random_range(FIRST_OF_TRANSACTION..GENES.len()), random);
        }
        self
    }

    pub fn limit(&mut self, gene: Gene, most: usize) {
        self.0[gene as usize] = self[gene].min(most);
    }

    /// Sizes move on a logarithmic scale, and often go to an extreme or by a small step, where rounding can be used.
    fn mutate(&mut self, gene: usize, random: &mut StdRng) {
        let most = GENES[gene].1;
        let old = self.0[gene];
        let new = match random.random_range(0..8) {
            _ if most < 10 => random.random_range(0..=most),
            0 | 1 => 0,
            2 => most,
            3 | 4 => (old as f64 * random.random_range(0.5..2.0)) as usize + random.random_range(0..2),
            _ => (most as f64).powf(random.random()) as usize,
        };
        self.0[gene] = new.min(most);
    }
}

impl Index<Gene> for Case {
    type Output = usize;

    fn index(&self, gene: Gene) -> &usize {
        &self.0[gene as usize]
    }
}

impl fmt::Display for Case {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let set = GENES.iter().zip(self.0).filter(|(_, value)| *value > 0);
        f.write_str(&Vec::from_iter(set.map(|((name, _), value)| format!("{name}={value}"))).join(" "))
    }
}
