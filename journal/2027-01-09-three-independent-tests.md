---
area: runs
summary: Tests of the core, the clients and the operator's tools found 23 more bugs; what held, and their leads
---

# Three independent tests of 0bbf725c

Each took about an hour, on the unchanged release program as separate processes. Each find was seen at least twice, and its control passed.
They found 23 bugs, of which two lose data and two give a wrong answer. [The index of bugs](2027-01-09-the-lists-of-bugs.md#the-bugs-that-were-known-at-0bbf725c) has their entries and states.

| Area | Loss | Wrong answer | Halt or hang | Other |
|---|---|---|---|---|
| The core | | CA6, which is CB2 | CA1, CA4 | CA2, CA3, CA5 |
| Clients and connectors | | CB1, CB2 | CB7 | CB3, CB4, CB5, CB6 |
| The operator's tools | CC4, CC3 | | CC2, CC1, CC8, CC10, CC11 | CC5, CC6, CC7, CC9 |

Two roots explain nine of them. CA1 to CA5 are fixed waits that a long round trip exceeds. CC1, CC2, CC4 and CC10 arise because proofs and states came only from a list of URLs that was seldom refreshed.

## The core

**What held.** No confirmed write was lost, no wrong row was called verified, and no server crashed.

- Twelve validators ran six times on delayed links: 22,132 queries, 15,805 transactions, 39 faults and 84 epochs, replayed in PostgreSQL. In three runs, three validators forged blocks, votes and headers across 41 epochs.
- One validator and a mirror held 4.4M index entries of 1 KB through kills, state syncs and backups, and 2,277 writes and 4,118 answers matched a model. Told of 1,095 MB, a server took at most 390 MB and a backup 797 MB. That limit was not enforced.
- 5,361 racing transactions on keys, members, proposals and closed books matched a model under kills and pauses.
- 26 extreme settings caused no crash, and 12,048 plain payments to one fund no abort.

**Not settled.** The judge complained in every run, so none passed as it stands. Some complaints were known bugs, and some were the harness's own, which blamed honest servers for the forgeries.
But in three runs the chain slowed or stood for up to 34 s, and in two of those some machines were not current within 90 s. The load average was 100 to 200, and two separate networks slowed in the same seconds. That suggests the machine, and does not prove it.

**Promises.** An earlier record had left 67 of 154 promises unchecked. Numbers up to 86 are those of [the project's list](../promise-check/PROMISES.md). The higher ones are further promises in the documents, which that list still lacks.

| Verdict | Promises |
|---|---|
| Kept under faults | 57 (as above), 75, 97, 100, 102, 106 (without expiry), 108, 145 |
| Kept in a few cases, without faults | 21, 61, 86, 89, 96, 103, 105, 110, 152 |
| Checked in part | 23, 60, 149 |
| Need a quiet machine, or several | 22, 36, 58, 59, 78, 79 |
| Need real phones or a public authority | 48, 49, 62, 129 |
| Needs a faulty build or memory | 144 |
| Could be checked on one machine, but were not | 16, 45, 63, 80 to 82, 101, 104, 107, 114 to 120, 122 to 128, 131 to 135, 137 to 143, 150 |

**Leads.**

- Reading and then writing one fund at 1,000 rows a second aborted 57,164 of 57,387 tries, and unrelated queries took 9 s. The load was starved too.
- With an epoch every 30 s, an emptied validator fetched three snapshots in a row.
- A save of over 2.3 s at a boundary makes a validator start again within its process, which cost 9 to 24 s.
- Queries with `--timeout 30` ended after 36.6 s with `--max-answer-age 2`, and after 44 s with `--cached`.
- A faulty validator can announce a newcomer's address for peers. That was not tried with delay, nor were CA1 and CA2 with TLS.

## Clients and connectors

**What held.** No confirmed write was lost or doubled, and no proven outcome was untrue.

- Five validators and a mirror bore 28 kills or pauses, 10 changes of the rules and 17 of the schema in 330 s, under two proxies and the TypeScript SDK. All 3,281 outcomes and 1,933 reads were right, and two subscribers each heard all 2,549 changes once.
- About 20,000 statements, assignments and parameters ran beside PostgreSQL 15. Many were refused, and only documented extensions differed.
- Django ran 24 operations, of which five were refused with `server_side_binding`.
- Six subscriptions matched `AS OF` at each of 309 changes, and 156 transactions gave the same from a new home as from a current one.

**Promises.** The finds break 10, 23, 28, 29, 44, 47, 65, 70, 77, 113 and 130. Browsers, Python, Kotlin, JDBC, liars, twelve validators, a change of committee and the shipped schema of closed books were not run.

**Leads.** Under the proxy's `READ COMMITTED`, `now()` changes within a transaction. By the code, an upsert's read after `end_numbering` ignores `--max-proof`, and a refused `\r` in the shell keeps the half-typed statement.

## The operator's tools

**What held.**

- Under 2,874 commits and 76 changes of the schema, 68 backups, 68 checks, 88 restores and 167 rebuilds gave the network's own header. A validator came back from each of 68 kills.
- Validators with a first history's log exited at the fork on 160 restarts, and five attempts began no second history without the flag.
- `--liars 1` among seven waited with three intact disks, and resumed with four.
- Committees of 1 to 9, a late upgrade from 0.1.0, used-up quotas and seven mixes of jobs all worked.

**Promises.** The finds break 12, 13, 15, 16, 42, 53, 54, 62, 76, 96, 103, 106, 107, 118, 138, 140, 143 and 146. The runs under load compared headers, and checked no record of requests.
Twelve validators, power cuts, full disks, wrong clocks, liars and large data were not tried.

**Leads.** The first three were seen once, and the rest were read.

- `cluster init` refuses an empty folder that is `.` or a link.
- `cluster up` does not start once a dropped founder's folder is deleted.
- `--load` accepts rows whose owner is no member.
- A newcomer's self-signed certificate never reaches `tls_roots`, and its peers' expired ones would stop a validator that missed a boundary.
- A candidate announces that it is ready without having tried its port for peers.
- `troth serve` removes an operator's own `data/snapshot`, and adopts a `data/kept-N` that it did not make.
