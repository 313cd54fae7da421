//! The tables, and random statements about them that read the same in Troth and in SQLite.

use crate::dice::Dice;

pub const SCHEMA: &str = "
    CREATE TYPE entry_kind AS ENUM ('donation', 'payment');
    CREATE TABLE funds (
        id BIGINT PRIMARY KEY, charity BIGINT NOT NULL, budget BIGINT NOT NULL,
        CONSTRAINT in_budget CHECK (budget >= 0), CONSTRAINT funds_owned OWNED BY (charity));
    CREATE TABLE entries (
        id BIGINT PRIMARY KEY, charity BIGINT NOT NULL, fund BIGINT, kind entry_kind NOT NULL, amount BIGINT NOT NULL,
        party BIGINT, voucher BIGINT,
        CONSTRAINT entries_owned OWNED BY (charity), CONSTRAINT one_voucher UNIQUE (voucher),
        CONSTRAINT in_own_fund FOREIGN KEY (fund, charity) REFERENCES funds (id, charity),
        CONSTRAINT solvent FOR EACH (fund)
            CHECK (sum(amount) FILTER (WHERE kind = 'payment') <= sum(amount) FILTER (WHERE kind = 'donation')),
        CONSTRAINT few_large FOR EACH (charity, party) CHECK (count(*) FILTER (WHERE amount > 95) <= 2));";

/// A case has some of these. They must change no ending.
pub const INDEXES: [&str; 6] = [
    "CREATE INDEX ON entries (fund, kind) INCLUDE (amount);",
    "CREATE INDEX ON entries (fund, kind, interleave(magnitude(amount), party));",
    "CREATE INDEX ON entries (amount);",
    "CREATE INDEX ON entries (party, amount) INCLUDE (charity);",
    "CREATE INDEX ON entries (charity) INCLUDE (fund, kind, amount, party);",
    "CREATE INDEX ON funds (budget);",
];

pub const FUNDS: i64 = 12;

#[derive(Clone, Debug)]
pub enum Step {
    Read(Read),
    /// `touches` is a condition on `table` for the rows that decide what the write does.
    Write {
        sql: String,
        table: &'static str,
        touches: String,
    },
    /// What follows `ASSERT`.
    Guard(String),
}

#[derive(Clone, Debug)]
pub struct Read {
    pub shape: &'static str,
    pub sql: String,
    pub table: &'static str,
    pub condition: String,
    pub page: Option<Page>,
    /// A second table, its column, and the first table's that it must equal.
    pub join: Option<[&'static str; 3]>,
}

#[derive(Clone, Debug)]
pub struct Page {
    pub order: String,
    /// Its limit and its offset together.
    pub rows: i64,
}

/// Writes for one charity, which starts with the funds whose numbers are as odd as its own.
pub struct Author<'a> {
    pub dice: &'a Dice,
    pub charity: i64,
    /// The highest id that an entry is given.
    pub ids: i64,
}

impl Author<'_> {
    pub fn transaction(&self) -> Vec<Step> {
        let reads = self.dice.pick(&[0, 40, 60]);
        let step = || match self.dice.below(100) {
            roll if roll < reads => Step::Read(self.read()),
            92.. => Step::Guard(self.guard()),
            _ => self.write(),
        };
        if self.dice.percent(10) { self.move_and_look() } else { self.dice.several(1..=5, step) }
    }

    /// Reads rows that only its own update has put in range, which two steps by chance would seldom do.
    fn move_and_look(&self) -> Vec<Step> {
        let (party, table) = (self.dice.within(1..=8), "entries");
        let touches = format!("({}) AND charity = {}", self.on_entries().replace("a.", ""), self.charity);
        let (sql, condition) =
            (format!("UPDATE entries SET party = {party} WHERE {touches}"), format!("party = {party}"));
        let select = format!("SELECT * FROM entries WHERE {condition} ORDER BY id");
        let read = Read { shape: "rows", sql: select, table, condition, page: None, join: None };
        vec![Step::Write { sql, table, touches }, Step::Read(read), Step::Read(self.read())]
    }

    fn read(&self) -> Read {
        let table = self.dice.pick(&["entries", "entries", "entries", "funds"]);
        let (condition, (number, other, own, theirs)) = match table {
            "entries" => (self.on_entries(), ("amount", "funds", "fund", "id")),
            _ => (self.on_funds(), ("budget", "entries", "id", "fund")),
        };
        let from = format!("FROM {table} a WHERE {condition}");
        let joined = |how| {
            format!("SELECT a.*, b.* FROM {table} a {how} JOIN {other} b ON b.{theirs} = a.{own} WHERE {condition}")
        };
        let sort =
            self.dice.pick(if table == "entries" { &["amount", "party", "id"] } else { &["budget", "charity", "id"] });
        let order =
            format!("a.{sort} {} NULLS {}, a.id", self.dice.pick(&["ASC", "DESC"]), self.dice.pick(&["FIRST", "LAST"]));
        let (limit, offset) = (self.dice.within(1..=4), self.dice.pick(&[0, 0, 2]));
        let page = Some(Page { order: order.clone(), rows: limit + offset });
        let (cut, join) = (format!("LIMIT {limit} OFFSET {offset}"), Some([other, theirs, own]));

        let (shape, sql, page, join) = match self.dice.below(13) {
            0..3 => ("rows", format!("SELECT * {from} ORDER BY id"), None, None),
            3 | 4 => ("totals", format!("SELECT count(*), sum({number}), max({number}) {from}"), None, None),
            5 => (
                "groups",
                format!("SELECT charity, count(*), min({number}) {from} GROUP BY charity ORDER BY charity"),
                None,
                None,
            ),
            6 => ("page with totals", format!("SELECT *, count(*) OVER () {from} ORDER BY {order} {cut}"), None, None),
            7 | 8 => ("page", format!("SELECT * {from} ORDER BY {order} {cut}"), page, None),
            9 => ("join", format!("{} ORDER BY a.id, b.id", joined("")), None, join),
            10 => ("left join", format!("{} ORDER BY a.id, b.id", joined("LEFT")), None, join),
            _ if table == "entries" => ("page of a join", format!("{} ORDER BY {order} {cut}", joined("")), None, join),
            _ => ("page of a join", format!("{} ORDER BY b.amount, b.id {cut}", joined("")), None, join),
        };
        Read { shape, sql, table, condition, page, join }
    }

    fn write(&self) -> Step {
        let (dice, charity, fund) = (self.dice, self.charity(), self.fund());
        let table = dice.pick(&["entries", "entries", "entries", "entries", "funds"]);
        let (id, condition) = match table {
            "entries" => (dice.within(1..=self.ids), self.on_entries()),
            _ => (fund, self.on_funds()),
        };
        let own = if dice.percent(92) { format!(" AND charity = {}", self.charity) } else { String::new() };
        let touches = format!("({}){own}", condition.replace("a.", ""));
        let (sql, touches) = match (table, dice.below(10)) {
            ("entries", 0..5) => {
                let values = format!("{id}, {charity}, {}", self.entry(fund));
                (
                    format!("INSERT INTO entries (id, charity, fund, kind, amount, party, voucher) VALUES ({values})"),
                    format!("id = {id}"),
                )
            }
            ("funds", 0..2) => {
                (format!("INSERT INTO funds (id, charity, budget) VALUES ({id}, {charity}, 50)"), format!("id = {id}"))
            }
            (_, 9) => (format!("DELETE FROM {table} WHERE {touches}"), touches),
            _ => (format!("UPDATE {table} SET {} WHERE {touches}", self.set(table)), touches),
        };
        Step::Write { sql, table, touches }
    }

    fn entry(&self, fund: i64) -> String {
        let (fund, amount) = (self.or_null(3, fund), self.dice.within(-10..=100));
        let (party, voucher) = (self.or_null(15, self.dice.within(1..=8)), self.or_null(70, self.dice.within(1..=9)));
        format!("{fund}, '{}', {amount}, {party}, {voucher}", self.kind())
    }

    fn set(&self, table: &str) -> String {
        let (change, shift) = (self.dice.within(-40..=40), self.dice.pick(&[-2, 2]));
        match (table, self.dice.below(16)) {
            (_, 0) => format!("id = id + {shift}"),
            (_, 1) => format!("charity = {}", self.charity()),
            ("funds", _) => format!("budget = budget + {change}"),
            (_, 2..5) => format!("fund = {}", self.fund()),
            (_, 5 | 6) => format!("kind = '{}'", self.kind()),
            (_, 7..10) => format!("party = {}", self.or_null(15, self.dice.within(1..=8))),
            (_, 10) => "party = amount % 8, amount = amount / 2".into(),
            _ => format!("amount = amount + {change}"),
        }
    }

    fn guard(&self) -> String {
        let (condition, fund, amount) = (self.on_entries().replace("a.", ""), self.fund(), self.dice.within(0..=120));
        let sum = |kind| format!("sum(amount) FILTER (WHERE kind = '{kind}')");
        match self.dice.below(5) {
            0 => format!(
                "(SELECT {} - {} FROM entries WHERE fund = {fund}) >= {amount}",
                sum("donation"),
                sum("payment")
            ),
            1 => format!(
                "(SELECT budget FROM funds WHERE id = {fund}) + (SELECT count(*) FROM entries WHERE {condition}) > 40"
            ),
            2 => format!(
                "(SELECT {}(amount) FROM entries WHERE {condition}) < {amount}",
                self.dice.pick(&["min", "max"])
            ),
            _ => format!("{} EXISTS (SELECT * FROM entries WHERE {condition})", self.dice.pick(&["", "NOT"])),
        }
    }

    fn on_entries(&self) -> String {
        let (id, fund, amount) = (self.dice.within(1..=self.ids), self.fund(), self.dice.within(0..=100));
        let party = self.dice.within(1..=8);
        match self.dice.below(12) {
            0 | 1 => format!("a.id = {id}"),
            2 | 3 => format!("a.id BETWEEN {id} AND {}", id + 6),
            4 | 5 => format!("a.fund = {fund}"),
            6 => format!("a.fund = {fund} AND a.kind = '{}' AND a.amount > {}", self.kind(), amount / 2),
            7 => format!("a.amount BETWEEN {amount} AND {}", amount + 10),
            8 => format!("a.party = {party}"),
            9 => format!("(a.party IS NULL OR a.fund IN ({fund}, {}))", self.fund()),
            10 => format!("NOT (a.party <> {party} OR a.amount < {amount})"),
            _ => format!("a.amount % 7 = {}", party - 1),
        }
    }

    fn on_funds(&self) -> String {
        match self.dice.below(4) {
            0 => format!("a.budget > {}", self.dice.within(30..=90)),
            1 => format!("a.id IN ({}, {})", self.fund(), self.dice.within(1..=FUNDS)),
            _ => format!("a.id = {}", self.fund()),
        }
    }

    fn charity(&self) -> i64 {
        if self.dice.percent(96) { self.charity } else { 3 - self.charity }
    }

    fn fund(&self) -> i64 {
        2 * self.dice.within(0..=FUNDS / 2 - 1) + self.charity()
    }

    fn kind(&self) -> &'static str {
        self.dice.pick(&["donation", "donation", "payment"])
    }

    fn or_null(&self, chance: usize, value: i64) -> String {
        if self.dice.percent(chance) { "NULL".into() } else { value.to_string() }
    }
}
