"""Holds a record to the promises that only some scenarios bear on. check.py calls these."""

import itertools
import math
import re
from collections import defaultdict
from collections.abc import Callable
from typing import TYPE_CHECKING, Any

from common import SETTLED, digest

if TYPE_CHECKING:
    from check import Findings, Replay
    from wire import Header

Line = dict[str, Any]
Lines = dict[str, list[Line]]  # the record's lines, by their kind

AROUND_BOUNDARY_S = 10
HEARD_WITHIN_S = 2
AT_ONCE_S = 3  # a validator waits a second for stamps, and a client may first call two servers that are away
NORMAL_WAIT_S = 0.5
NEW_CLIENT_S = 0.6
SURVEY_S = 2
MAX_AGE_S = 10


def percentile(values: list[float], share: float) -> float:
    """Infinite if there are none, so that an empty record meets no limit."""
    return sorted(values)[math.ceil(share * len(values)) - 1] if values else math.inf


def waits(requests: list[Line]) -> list[float]:
    return [r["t1"] - r["t0"] for r in requests]


def note_ms(found: "Findings", what: str, seconds: float) -> None:
    found.notes[f"{what}, in ms"] = round(min(seconds, 1e6) * 1000)


def features(found: "Findings", of: Lines, order: list[Line], headers: list["Header"], chain: dict[int, str]) -> None:
    approvals(found, of)
    gaps_between_headers(found, of)
    boundaries(found, of, headers)
    upgrade(found, of, headers)
    backups(found, of, chain)
    scopes(found, order)
    phases(found, of)
    last_known(found, of, chain)


def approvals(found: "Findings", of: Lines) -> None:
    for enact in of["enact"]:
        given = {key for a in of["approval"] if a["proposal"] == enact["proposal"] and a["t"] < enact["t"] for key in a["keys"]}
        count, members = len(given & set(enact["own_keys"])), len(enact["own_keys"])
        due = ("committed", None) if 3 * count > 2 * members else ("rejected", "too_few_approvals")
        told = enact["st"], enact.get("code")
        found.hold(66, "ENACT commits exactly if over two thirds of the present keys have approved", told == due, count, members, told, enact.get("note"))


def longest_gap(moments: list[float], start: float, end: float) -> float:
    inside = sorted([start, end, *(moment for moment in moments if start < moment < end)])
    return max(later - earlier for earlier, later in itertools.pairwise(inside))


def gaps_between_headers(found: "Findings", of: Lines) -> None:
    """A header counts from when any machine first served it."""
    tip, arrivals = 0, []
    for poll in sorted(of["s"], key=lambda poll: poll["t1"]):
        if poll["h"] > tip:
            tip = poll["h"]
            arrivals.append(poll["t1"])
    for span in of["steady"]:
        note_ms(found, "the longest gap between headers", gap := longest_gap(arrivals, span["t0"], span["t1"]))
        found.hold(10, f"headers come at most {span['limit']} s apart", gap <= span["limit"], gap)


def boundaries(found: "Findings", of: Lines, headers: list["Header"]) -> None:
    for phone in of["woken"]:
        is_cheap = phone["second"] > 0 and 0 < phone["first"] - phone["second"] <= phone["allowed"]
        found.hold(65, "a phone that slept pays at most 2 KB for each epoch, and the catalogue if that has changed", is_cheap, phone)
    # Only a block's first confirmation counts. A later one, which a liar has delayed, would split a pause in two.
    confirmed: dict[int, float] = {}
    for w in of["w"]:
        if w["st"] == "committed":
            confirmed[w["h"]] = min(confirmed.get(w["h"], math.inf), w["t1"])
    for boundary in of["boundary"]:
        heights = [header.height for header in headers if header.epoch == boundary["epoch"]]
        resumed = min((confirmed[height] for height in heights if height in confirmed), default=math.inf)
        pause = longest_gap(list(confirmed.values()), boundary["sent"], max(boundary["sent"] + AROUND_BOUNDARY_S, resumed))
        note_ms(found, f"the pause of writes before epoch {boundary['epoch']}", pause)
        found.hold(64, f"writes pause for at most {boundary['limit']} s at a boundary", pause <= boundary["limit"], pause, boundary)


def upgrade(found: "Findings", of: Lines, headers: list["Header"]) -> None:
    for upgraded in of["upgraded"]:
        found.hold(upgraded["p"], "the network comes to the newer rules", upgraded["epochs"] == upgraded["due"] and headers and headers[-1].epoch == 1, upgraded)
        for r in of["q"] + of["w"]:
            if r["g"] == "outdated" and r["t0"] > upgraded["t"]:
                found.hold(69, "a client that lacks those rules gets no answer and no receipt", r["st"] not in ("verified", *SETTLED), r)
                if r["k"] == "q":
                    found.hold(69, "its error speaks of versions", "version" in r.get("why", ""), r)


def backups(found: "Findings", of: Lines, chain: dict[int, str]) -> None:
    for backup in of["backup"]:
        before = max((w["h"] for w in of["w"] if w["st"] == "committed" and w["t1"] < backup["t0"]), default=0)
        found.hold(72, "a backup has every write that was confirmed before it began", backup["h"] >= before, before, backup)
        found.hold(72, "a backup's header is the chain's", chain.get(backup["h"]) == backup["hd"], backup)
    for check in of["checked backup"]:
        if check["is_damaged"]:
            found.hold(73, "a damaged backup is refused", check["code"] == 1, check)
        else:
            is_whole = check["code"] == 0 and chain.get(check["h"]) == check["hd"] and check["h"] >= check["at_least"]
            found.hold(73, "a backup is whole, also after an update was interrupted", is_whole, check)


def last_known(found: "Findings", of: Lines, chain: dict[int, str]) -> None:
    floors: dict[str, int] = defaultdict(int)
    for q in sorted(of["dated"], key=lambda q: q["t0"]):
        found.hold(11, "a call ends by its timeout, and does not kill its client", q["st"] not in ("hung", "died") and q["t1"] - q["t0"] < q["limit"] + 5, q)
        for halt in of["halt"]:
            if q["reaches_all"] and halt["t0"] < q["t0"] < halt["t1"]:
                found.hold(88, "in a halt, a client gets a state as late as every running validator's", q.get("as_of", -1) >= halt["h"], halt, q)
        if "d" in q:
            found.hold(88, "a reader of the last known state never goes back", q["as_of"] >= floors[q["c"]], floors[q["c"]], q)
            found.hold(88, "its header is the chain's", chain.get(q["h"]) == q["hd"], q)
            floors[q["c"]] = max(floors[q["c"]], q["h"])
            of["old rows"].append(q | {"p": 88, "rule": f"a {q['st']} answer to it equals SQLite's at its height"})
    found.notes["answers from the last known state"] = sum(q["st"] == "last-known" for q in of["dated"])
    for halt in of["halt"]:
        found.hold(88, "some answer in each halt is a last known one", any(q["st"] == "last-known" and halt["t0"] < q["t1"] < halt["t1"] for q in of["dated"]), halt)
    for q in of["q"]:
        if q["st"] == "last-known":
            found.hold(88, "no client gets the last known state unasked", False, q)


def payees(found: "Findings", of: Lines, receipts: dict[str, Line], is_excused: Callable[[Line, list[Line]], bool]) -> None:
    """The receipts say when each row was added and each name erased, and so what every answer about `payees` must hold."""
    altered = min((line["h"] for line in of["altered"]), default=math.inf)
    done: Lines = {"payee": [], "erasure": []}
    for w in of["payee"] + of["erasure"]:
        receipt = receipts.get(w["id"], {})
        if w["st"] in SETTLED:
            found.hold(24, "a write to `payees` keeps its receipt", all(receipt.get(key) == w[key] for key in ("st", "h", "pos")), w)
        if w["st"] in SETTLED and w["k"] == "erasure":
            due = None if w["is_entitled"] else "not_owner"
            found.hold(93, "an erasure commits exactly if its member owns the row", w.get("code") in (due, "erasure_window_closed"), w)
        elif w["st"] in SETTLED:
            is_across = any(w["t0"] < line["t1"] + MAX_AGE_S and w["t1"] > line["t0"] for line in of["altered"])
            may_lack_id = not w["is_alone"] and (is_across or is_excused(w, of["fault"]))  # its reservation may have failed
            found.hold(85, "an insert fails only beside an alteration or a halt", w.get("code") in [None, *["table_altered"] * is_across, *["conflict"] * may_lack_id], w)
        if receipt.get("st") == "committed":
            done[w["k"]].append(w | {"h": receipt["h"]})
    erasures: Lines = defaultdict(list)
    for erasure in done["erasure"]:
        erasures[erasure["name"]] += [erasure] * erasure["is_entitled"]
    generated = {w["row"]["name"]: w["generated"] for w in done["payee"] if "generated" in w}
    for q in of["payees"]:
        if q["st"] != "verified":
            is_due = q["g"] == "final" or not is_excused(q | {"srv": None}, [fault | {"bearable": False} for fault in of["fault"]])
            found.hold(10, "with no fault, a query about `payees` finishes", not is_due, q)
            continue
        rows = {(row["charity"], row["tag"]): row for row in q["rows"]}
        found.hold(93, "no row comes twice", len(rows) == len(q["rows"]), q)
        headers = [q["proven_from"], q["h"]] if q["is_past"] else [q["as_of"]]
        schemas = [{"remark": "none", "region": 3} if height >= altered else {"note": "none", "spare": 7} for height in headers]
        for w in done["payee"]:
            true = w["row"]
            is_in_range = "tags" not in q or true["charity"] == q["charity"] and q["tags"][0] <= true["tag"] <= q["tags"][1]
            if w["h"] > q["as_of"] or not is_in_range or q.get("name", true["name"]) != true["name"]:
                continue
            row = dict(rows.pop((true["charity"], true["tag"]), {}))
            is_erased = any(erasure["h"] <= q["proven_from"] for erasure in erasures[true["name"]])
            may_be_erased = any(erasure["t0"] < q["t1"] for erasure in erasures[true["name"]])
            names = [true["name"]] * (not is_erased) + [""] * may_be_erased
            shown = row.get("name", "" if "name" in q else None)  # a search does not find an erased name
            found.hold(93, f"a name that is {'' if is_erased else 'not '}erased reads so, at any height", shown in names, w, q | {"rows": row})
            if row:
                values = [row.pop("id"), row.pop("token")]
                found.hold(85, "generated values are the same for the writer and on every machine", generated.setdefault(true["name"], values) == values, w, values)
                found.hold(94, "a row has the columns of its header's schema, and its own values", row in [true | others | {"name": shown} for others in schemas], row, q | {"rows": None})
        found.hold(93, "an answer has no other row", not rows, q)
    for place in range(2 * bool(generated)):
        found.hold(85, "no two rows share a generated value", len({values[place] for values in generated.values()}) == len(generated))
    found.notes.update({"answers about payees": sum(q["st"] == "verified" for q in of["payees"]), "payees": len(done["payee"]), "erasures": len(done["erasure"])})


def scopes(found: "Findings", order: list[Line]) -> None:
    """Notes in `beyond` why a staff key's write must be rejected. The replay then judges its ending."""
    changes: dict[str, list[Line]] = defaultdict(list)
    used: dict[str, int] = defaultdict(int)
    for write in order:
        if "sets_scope" in write and write["final"] == "committed":
            is_delayed = bool(changes[write["of"]]) and not write["sets_scope"].get("is_revoked")  # as ALTER KEY is, until the next block
            changes[write["of"]].append(write["sets_scope"] | {"after": write["version"] | 65535 * is_delayed})
        if "key" not in write:
            continue
        scope = {name: value for change in changes[write["key"]] if change["after"] < write["version"] for name, value in change.items()}
        found.hold(33, "a staff key writes only between its grant and its revocation", write["final"] != "committed" or scope and not scope.get("is_revoked"), write)
        write["also"] = [76]
        if write["time_ms"] // 1000 >= scope.get("until", math.inf):
            write["beyond"] = "key_expired"
        elif "writes" in scope and not set(write["needs"]) <= set(scope["writes"]):
            write["beyond"] = "write_out_of_scope"
        elif "bytes" in scope:
            # docs/quotas.md puts the charge between the rows' text and 20 times that.
            is_spent, may_be_spent = (used[write["key"]] * factor > scope["bytes"] for factor in (1, 20))
            if is_spent or may_be_spent and write["reason"] == "key_over_quota":
                write["beyond"] = "key_over_quota"
            used[write["key"]] += sum(map(len, write["sql"])) * (write["final"] == "committed")
        if "beyond" in write:
            found.hold(76, f"a write beyond its key's scope is rejected as {write['beyond']}", write["reason"] == write["beyond"], write)


def phases(found: "Findings", of: Lines) -> None:
    usual = 0.0
    for phase in of["phase"]:
        name, start, end = phase["name"], phase["t0"], phase["t1"]
        asked = [q for q in of["q"] if q["g"] == phase.get("g", "normal") and start <= q["t0"] <= end]
        p99 = percentile(waits(asked), 0.99)
        note_ms(found, f"the p99 of {len(asked)} queries in the phase `{name}`", p99)
        if name == "usual":
            usual = p99
        elif name == "overloaded":
            for kind, status in [("q", "verified"), ("w", "committed")]:
                gap = longest_gap([r["t1"] for r in of[kind] if r["g"] == "normal" and r["st"] == status], start, end)
                found.hold(58, f"in every 10 s of an overload, some request of those who were admitted is {status}", gap <= 10, gap)
        elif name == "recovered":
            found.hold(58, "waits are normal from 10 s after an overload", p99 <= max(2 * usual, NORMAL_WAIT_S), p99, usual)
        elif name == "stalled":
            for q in asked:
                found.hold(70, "a query in a stall ends with its proof", "stalled" in q, q)
            found.hold(70, "19 of 20 such queries end at once", (p95 := percentile(waits(asked), 0.95)) <= AT_ONCE_S, p95)
        elif "silent" in name:  # The limit of 600 ms is expected to fail here, since a new client waits for every address.
            found.hold(79, f"a new client's first query misses 600 ms, as expected, {name}", p99 > NEW_CLIENT_S, p99, len(asked))
            found.hold(79, f"its p99 is 600 ms more than the survey, {name}", p99 <= SURVEY_S + NEW_CLIENT_S, p99, len(asked))
        else:
            found.hold(79, f"the p99 of a new client's first query is 600 ms, {name}", p99 <= NEW_CLIENT_S, p99, len(asked))


def history(state: "Replay", order: list[Line], queries: set[str]) -> dict[str, dict[int, Line]]:
    """What each block does to the result of each query, and when the first of those writes was sent by a client that meets no liar."""
    changes: dict[str, dict[int, Line]] = {sql: {} for sql in queries}
    results = {sql: set(state.db.execute(sql)) for sql in queries}
    for height, block in itertools.groupby((w for w in order if w["final"] == "committed"), lambda w: w["version"] >> 16):
        writes = {write["version"]: write for write in block}
        for write in writes.values():
            state.apply(write, True)
        for sql in queries:
            table, where = re.findall(r"FROM (\w+) WHERE (.*)", sql)[0]
            causes = [writes[v] for (v,) in state.db.execute(f"SELECT version FROM changed_{table} WHERE version >= ? AND ({where})", [height << 16])]
            if causes and (after := set(state.db.execute(sql))) != (before := results[sql]):
                sent = min((w["t0"] for w in causes if w.get("g") == "normal"), default=None)
                changes[sql][height] = {"added": digest("", list(after - before)), "removed": digest("", list(before - after)), "sent": sent}
                results[sql] = after
    return changes


def subscriptions(found: "Findings", of: Lines, order: list[Line], state: "Replay") -> "Findings":
    truth, delays = history(state, order, {s["sql"] for s in of["subscribed"]}), []
    until = min((line["h"] for line in of["watched until"]), default=0)
    for subscriber in of["subscribed"]:
        due = {height: change for height, change in truth[subscriber["sql"]].items() if subscriber["after"] < height <= until}
        told: list[Line] = []
        last: Line = {}
        for change in (change for change in of["change"] if change["c"] == subscriber["c"] and change["h"] <= until):
            # A process that is killed before it stores its cursor may print its last line again.
            if change["h"] != last.get("h") or change["process"] == last["process"]:
                told.append(change)
            last = change
        heights = [change["h"] for change in told]
        found.hold(77, "a subscriber hears of each block that changed its rows, once and in order", heights == list(due), sorted(set(heights) ^ set(due))[:10], subscriber)
        for change in told:
            true = due.get(change["h"], {})
            found.hold(77, "a change has exactly the rows that its block added and removed", all(change[side] == true.get(side) for side in ("added", "removed")), change, subscriber)
            sent = true.get("sent")
            if sent and sent > change["since"] and subscriber["is_timed"] and any(span["t0"] < sent < span["t1"] for span in of["timed"]):
                delays.append(change["t"] - sent)
    for name, share in [("median", 0.5), ("p99", 0.99), ("longest", 1)]:
        note_ms(found, f"the {name} of {len(delays)} delays from sending a write to hearing of it", percentile(delays, share))
    found.hold(78, "among three liars, the p99 from sending a write to hearing of it is 2 s", (p99 := percentile(delays, 0.99)) <= HEARD_WITHIN_S, p99)
    return found
