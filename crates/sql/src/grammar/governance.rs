//! PROPOSE, APPROVE and ENACT, and the changes that a proposal can hold.
//!
//! The changes stand between dollar quotes, so that psql and drivers pass over their semicolons. To those programs they are
//! quoted text, and therefore they hold only literals, and no parameters.

use troth_model::{Capacity, Change, EpochChange, PublicKey, Quota, Site, WitnessList};
use winnow::Parser;
use winnow::combinator::{alt, opt, peek, preceded};

use super::expression::sum;
use super::token::Kind;
use super::{Input, Parsed, Stop, alteration, eat, list, need, next, of_kind, script, since, symbol, whole};
use crate::error::ErrorKind;
use crate::syntax::{Governance, SchemaScript};

const CHANGES: &str = "ADD MEMBER, DROP MEMBER, ALTER MEMBER, ADD SERVER, DROP SERVER, ALTER SERVER, SET RULES, SET NOTICE, SET CAPACITY, SET WITNESSES, DROP WITNESSES, ERASE, ALTER TABLE, ALTER TYPE, COMMENT ON, or CREATE or DROP with TABLE, INDEX, VIEW or MATERIALIZED VIEW";

pub fn governance(input: &mut Input) -> Parsed<Governance> {
    let start = next(input).span;
    if eat(input, "propose") {
        let (title, (), (others, schema)) = (sum, symbol("AS"), changes).parse_next(input)?;
        Ok(Governance::Propose { title, others, schema, span: since(start, input) })
    } else if eat(input, "approve") {
        let proposal = sum(input)?;
        let relayed = opt(preceded(("signed", symbol("BY")), list(sum))).parse_next(input)?;
        Ok(Governance::Approve { proposal, relayed: relayed.unwrap_or_default() })
    } else {
        preceded("enact", sum).map(|proposal| Governance::Enact { proposal }).parse_next(input)
    }
}

/// What follows `REVOKE`.
pub fn revoked_vote(input: &mut Input) -> Parsed<Governance> {
    if eat(input, "approval") {
        return Ok(Governance::RevokeApproval { proposal: sum(input)? });
    }
    let words = ("consent", symbol("TO"), symbol("REPLACE"), symbol("KEY"));
    let (old, (), new) = preceded(words, (sum, symbol("WITH"), sum)).parse_next(input)?;
    Ok(Governance::RevokeConsent { old, new })
}

fn changes(input: &mut Input) -> Parsed<(Vec<Change>, SchemaScript)> {
    let token = need(of_kind(Kind::DollarQuoted), "the changes, between `$$` and `$$`").parse_next(input)?;
    let (start, body) = token.between_dollar_quotes();
    let mut schema = SchemaScript { text: body.into(), ..SchemaScript::default() };
    let mut epoch = EpochChange::default();
    let others = whole(input.state.dialect, body, |input| {
        script(input, |input| change(input, &mut schema, &mut epoch), CHANGES)
    });
    let others = others.map_err(|mistake| mistake.shifted(start))?;
    if others.iter().flatten().filter_map(Change::notice).count() > 1 {
        return Err(token.span.mistake("the proposal sets the notice twice", "keep one SET NOTICE").into());
    }
    super::gather_primary_keys(schema.definitions_mut());
    let epoch = (epoch != EpochChange::default()).then_some(Change::Epoch(epoch));
    Ok((others.into_iter().flatten().chain(epoch).collect(), schema))
}

/// Returns a change of a member, the notice, the capacity, the witnesses or a site, or adds a statement to `schema` or to `epoch`.
fn change(input: &mut Input, schema: &mut SchemaScript, epoch: &mut EpochChange) -> Parsed<Option<Change>> {
    let verb = *next(input);
    let unsupported = |problem, hint: &str| Err(verb.span.mistake(problem, hint).of(ErrorKind::Unsupported).into());
    let about_schema = alt((
        ("alter", alt(("table", "type"))),
        ("drop", alt(("table", "view", "index", "materialized"))),
        ("comment", "on"),
        ("revoke", alt(("update", "delete"))),
        ("create", alt(("table", "unique", "index", "type", "view", "or", "materialized"))),
    ));
    if let Some(change) = opt(alt((member, notice, capacity, witnesses))).parse_next(input)? {
        Ok(Some(change))
    } else if let Some(site) = opt(|input: &mut Input| servers_or_rules(input, epoch)).parse_next(input)? {
        Ok(site.map(Change::SetSite))
    } else if let Some(erasure) = opt(super::erasure::erase).parse_next(input)? {
        if !schema.later.is_empty() {
            return unsupported("an ERASE cannot follow a change to an existing table or view", "put it first");
        }
        schema.first.erasures.push(erasure);
        Ok(None)
    } else if opt::<_, _, Stop, _>(peek(about_schema)).parse_next(input)?.is_none() {
        unsupported("a proposal cannot do this", &format!("use {CHANGES}"))
    } else {
        alteration::proposed(input, schema).map(|()| None)
    }
}

fn member(input: &mut Input) -> Parsed<Change> {
    let verb = *next(input);
    if !["add", "drop", "alter"].iter().any(|word| eat(input, word)) || !eat(input, "member") {
        return Err(Stop::Miss);
    }
    let number = of_kind(Kind::Number).verify_map(|token| token.text.parse().ok());
    let member = need(number, "a member's number, from 0 to 65535").parse_next(input)?;
    Ok(if verb == "add" {
        symbol("KEY").parse_next(input)?;
        Change::AddMember { member, key: key(input)?, quota: quota(input)? }
    } else if verb == "drop" {
        Change::DropMember { member }
    } else {
        Change::SetQuota { member, quota: quota(input)? }
    })
}

fn notice(input: &mut Input) -> Parsed<Change> {
    const FORM: &str = "a period of up to 65535 seconds, as in SET NOTICE 300 SECONDS";
    if !(eat(input, "set") && eat(input, "notice")) {
        return Err(Stop::Miss);
    }
    let seconds = need(of_kind(Kind::Number).verify_map(|token| token.text.parse().ok()), FORM).parse_next(input)?;
    need("seconds", FORM).parse_next(input)?;
    Ok(Change::Notice { seconds })
}

fn capacity(input: &mut Input) -> Parsed<Change> {
    const FORM: &str = "a capacity, as in SET CAPACITY DISK 200 GB MEMORY 32 GB";
    ("set", "capacity", need("disk", FORM)).parse_next(input)?;
    let disk_bytes = size(input)?;
    need("memory", FORM).parse_next(input)?;
    Ok(Change::SetCapacity(Capacity { disk_bytes, memory_bytes: size(input)? }))
}

fn witnesses(input: &mut Input) -> Parsed<Change> {
    const FORM: &str = "the bound, as in SET WITNESSES 'key', 'key' TOLERATING 5 FAULTS";
    let verb = *next(input);
    if !((eat(input, "set") || eat(input, "drop")) && eat(input, "witnesses")) {
        return Err(Stop::Miss);
    } else if verb == "drop" {
        return Ok(Change::SetWitnesses(WitnessList::default()));
    }
    let keys = list(key).parse_next(input)?;
    need("tolerating", FORM).parse_next(input)?;
    let tolerated = need(of_kind(Kind::Number).verify_map(|token| token.text.parse().ok()), FORM).parse_next(input)?;
    need("faults", FORM).parse_next(input)?;
    Ok(Change::SetWitnesses(WitnessList { keys, tolerated }))
}

/// Adds a statement to `epoch`, and returns the site that it names, if any.
fn servers_or_rules(input: &mut Input, epoch: &mut EpochChange) -> Parsed<Option<Site>> {
    let verb = *next(input);
    if eat(input, "set") && eat(input, "rules") {
        let version = of_kind(Kind::Number).verify_map(|token| token.text.parse().ok());
        if epoch.rules.replace(need(version, "a version of the rules, such as 2").parse_next(input)?).is_some() {
            return Err(verb.span.mistake("the proposal sets the rules twice", "keep one SET RULES").into());
        }
    } else if verb == "add" && eat(input, "add") && eat(input, "server") {
        let server = key(input)?;
        epoch.added.push(server);
        return eat(input, "site").then(|| site(input, server)).transpose();
    } else if verb == "alter" && eat(input, "alter") && eat(input, "server") {
        let server = key(input)?;
        need("site", "a site, as in SITE 'Leeds'").parse_next(input)?;
        return site(input, server).map(Some);
    } else if verb == "drop" && eat(input, "drop") && eat(input, "server") {
        epoch.dropped.push(key(input)?);
    } else {
        return Err(Stop::Miss);
    }
    Ok(None)
}

fn site(input: &mut Input, server: PublicKey) -> Parsed<Site> {
    let name = need(of_kind(Kind::Text), "the site's name, in single quotes").parse_next(input)?;
    Ok(Site { server, name: name.unquoted().to_string() })
}

fn key(input: &mut Input) -> Parsed<PublicKey> {
    let key = of_kind(Kind::Text).verify_map(|token| super::hex_bytes(&token.unquoted()));
    need(key, "the 64 hex digits that `troth key show` prints, in single quotes").parse_next(input).map(PublicKey)
}

fn quota(input: &mut Input) -> Parsed<Quota> {
    const FORM: &str = "a quota, as in QUOTA 500 MB PLUS 10 MB PER DAY";
    need("quota", FORM).parse_next(input)?;
    let bytes = size(input)?;
    need("plus", FORM).parse_next(input)?;
    let bytes_per_day = size(input)?;
    (need("per", FORM), need("day", FORM)).parse_next(input)?;
    Ok(Quota { bytes, bytes_per_day })
}

fn size(input: &mut Input) -> Parsed<u64> {
    let count = of_kind(Kind::Number).verify_map(|token| token.text.parse::<u32>().ok());
    let count = need(count, "a whole number of MB or GB, up to 4294967295").parse_next(input)?;
    let unit = need(alt(("mb".value(1_000_000), "gb".value(1_000_000_000))), "MB or GB").parse_next(input)?;
    Ok(u64::from(count) * unit)
}
