//! The words by which files name their totals and balances.

use regex::bytes::Regex;
use std::sync::LazyLock;

const WORDS: &str = r"(sub-?\ ?)? total(s|e|es)? | totaal | totaux | razem | (gesamt|zwischen|end)? summe | gesamt
    | kontostand";
/// These count only beside a sum, and never as a label.
const FOREIGN_WORDS: &str = r"totalt | i\ alt | yhteensä | kokku | celkem | spolu | összesen | ukupno | skupaj | toplam
    | cyfanswm | iomlán | jumla | jumlah | tổng | итого | всего | разом | всього | общо | σύνολο | (ال)?مجموع | الإجمالي
    | कुल | 합계";
/// These are also common in the descriptions of payments, such as "Lump sum".
const WEAK_WORDS: &str = "sum | summa | somme | saldo | solde";
/// What may stand before the word for a balance.
const ACCOUNT: &str = r"( (bank|cash|ledger|account|statement|book|fund)\  )";
/// What may follow a label: a period or a date.
const PERIOD: &str = r"( [\W\d] | \b ( for|of|as|at|on|to|the|this|date|day|week|month|quarter|year|period|page
    | (jan|febr?)(uary)? | mar(ch)? | apr(il)? | may | june? | july? | aug(ust)? | (sept?|nov|dec)(ember)? | oct(ober)?
    ) \b | \d(st|nd|rd|th) | q[1-4] )*";

pub static WORD: LazyLock<Regex> =
    LazyLock::new(|| regex(&format!(r"\b( {WORDS} | {FOREIGN_WORDS} )\b | [合総總总小][計计]")));
pub static WEAK_WORD: LazyLock<Regex> = LazyLock::new(|| regex(&format!(r"\b( {WEAK_WORDS} | balance )\b")));
/// A whole field that names a total.
pub static LABEL: LazyLock<Regex> = LazyLock::new(|| {
    let kinds = "grand|overall|net|running|page|day|daily|week|weekly|month|monthly|quarterly|year|yearly|annual";
    regex(&format!(r"^\W* ( (({kinds})\ )? ({WORDS} | {WEAK_WORDS}) | totaa?l\ \w+ ) {PERIOD} $"))
});
/// Those of them that have no word which could be part of a name.
pub static BARE_LABEL: LazyLock<Regex> = LazyLock::new(|| regex(&format!(r"^\W* ({WORDS} | {WEAK_WORDS}) {PERIOD} $")));
/// How some banks name their own fee.
pub static FEE: LazyLock<Regex> = LazyLock::new(|| regex(r"^total\ charges\ to\ \d"));
/// How a spreadsheet names the subtotal of a group.
pub static GROUPS_TOTAL: LazyLock<Regex> = LazyLock::new(|| regex(r"\S\ (sub-?)?total$"));
/// Those of the labels that could be a payee's name.
pub static PAYEE: LazyLock<Regex> =
    LazyLock::new(|| regex(&format!(r"^\W* (totale? | totaal | razem | {WEAK_WORDS}) (\b|\d)")));
/// A whole field that names a balance, as no payee is named.
pub static BALANCE: LazyLock<Regex> = LazyLock::new(|| {
    let moved = r"( (brought|carried)[\ -](forward|fwd|down|over) | [bc]/(fwd|f|d) )";
    let balance = format!(r"{ACCOUNT}* bal(ance)?\b\.?");
    let moved_balance = format!(r"\W+ ({moved} | forward(ed)? | fwd | [bc]\.?f(wd)?\b )");
    let earlier = r"(the\ )? (last|previous|prior|next)\ (statement|account|page|week|month|quarter|year|period)";
    regex(&format!(
        r"^\W* ( {ACCOUNT}? (opening|closing|beginning|start(ing)?|end(ing)?|initial|previous|available)\ {balance} ({moved_balance})?
            | {balance} ({moved_balance} | \ as\ (at|of) | \ in\ hand | \ from\ {earlier})
            | {moved} (\ {balance})?
            | (anfangs|end|schluss)saldo | (alter|neuer)\ kontostand ) (\ (from|to)\b (\ {earlier})?)? {PERIOD} $"
    ))
});
/// Those of them that could be a remark on a payment, or the code of its type.
pub static REMARK: LazyLock<Regex> = LazyLock::new(|| regex(r"^\W* (brought | carried | [bc]/)"));
/// A whole field that names either a balance or the payment of one.
pub static BALANCE_OR_PAYMENT: LazyLock<Regex> = LazyLock::new(|| {
    regex(&format!(
        r"^\W* ( ((current|final|new|old)\ )? {ACCOUNT}? balance (\ (at|in|per)\ (bank|statement))? | cash\ at\ bank )
            {PERIOD} $"
    ))
});
/// Those of them that a statement may have between its payments.
pub static ACCOUNTS_BALANCE: LazyLock<Regex> = LazyLock::new(|| regex(r"^\W* (current | account)"));
/// The labels and balances that no payment has, even one with a reference. Some banks number such lines too.
pub static NO_PAYMENT: LazyLock<Regex> = LazyLock::new(|| {
    regex(
        r"^\W* (sub | grand | open | clos | begin | start | end | initial | statement | avail | bal | brought | carried | [bc]/
        | anfang | schluss | alter | neuer | zwischen)",
    )
});

fn regex(pattern: &str) -> Regex {
    Regex::new(&format!("(?ix){pattern}")).expect("the pattern is sound")
}
