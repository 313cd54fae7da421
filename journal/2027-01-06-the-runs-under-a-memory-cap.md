---
area: runs
summary: An independent check of the fixes for memory, on real servers in control groups
---

# The runs under a memory cap

An independent tester ran release builds as separate processes, to check the fixes for memory and to repeat the scripts that first showed C1, C2, C5, C9, L2 and L3.
A cap is a real control group (`scripts/capped`), which also counts the system's cache of files. Each run was made once, on 20 cores that were shared with other work at a load average of 100 to 500, so the times say little.
**No server was killed, and the script of every case passed.** What the runs did not show is listed with each.

## 45 minutes of honest writes

At 94b1e5c, four servers were capped at 1,104 MB, which was the least that this commit accepts. They began with a million rows with random ids, and `troth bench` offered 800 rows a second.
All 2,157,322 measured writes committed, with a p99 of 457 ms and a worst wait of 868 ms. The cache filled each cap, and the system took it back as needed.

| Minute | 1 | 10 | 20 | 30 | 40 | 45 |
|---|--:|--:|--:|--:|--:|--:|
| The most anonymous memory that any server had held, in MB | 118 | 152 | 160 | 187 | 202 | 210 |

The memory was still growing with the rows, by about 2 MB a minute. The rate was a sixth of the peak, so this run does not show a server whose tries have filled their share.
A first start of this run was lost within two minutes, when the tester deleted its folder by mistake.

## A million empty blocks (K6)

One server made blocks as quickly as it could, with the default trimming and its files in memory. It was sampled every 30 s.

| Block, roughly | 70,000 | 200,000 | 400,000 | 600,000 | 800,000 | 1,010,000 |
|---|--:|--:|--:|--:|--:|--:|
| Anonymous MB at 94b1e5c, with no cap | 191 | 278 | 397 | 431 | 447 | 429 |
| Anonymous MB at eccfdcd, capped at the least, 1,091 MB | 49 | 53 | 55 | 58 | 58 | 60 |

- With no cap the log keeps 350,000 blocks. Once it was trimmed, the server had 215 to 226 open files, of which 92 to 96 were the log's. From block 450,000 on it held 422 to 461 MB, with no trend.
  That is three times what [K6's entry](bugs/2027-01-05-bug-K6-the-block-log-grew-for-ever.md) measured, and it had grown by about 700 bytes for each kept block, where the division of memory counts 240.
  This server had 125 GB and so used huge pages and kept freed memory. We did not check that this is the cause.
- Under the cap it had 91 to 102 open files from block 60,000 on, of which 20 to 24 were the log's. Its memory did not quite level off: it rose by about 11 bytes a block, or 4 MB in a day of an idle chain (*computed*).
  That fits the table of headers, which that entry leaves open, but we did not trace it.

## The attacks of S1, S2, Y1 and H2 together

At eccfdcd, every honest server had the least memory, and f validators were a program that takes a server's place on the port for peers. All of these went on at once:

- S1: a member wrote 2,400 groups of rows that each fill a segment, and halfway through deleted the smallest row of each with two statements. Both committed in each run.
- S2: eight clients kept counting those small rows at one server, with a timeout of 4 s.
- H2: one member wrote the keys that cost most memory, and another wrote rows of 65 KB, until their quotas of 600 and 150 MB were used up (60 MB among twelve). Their later writes were rejected, or ended as `unknown`.
- Y1: a faulty validator had a block of about 4 MB made final, and asked every peer for it 64 times in each burst. After that it did what the table says.
- Three honest members kept inserting 100 rows, and reading one back.

| Servers | Cap in MB | Seconds of attack | The faulty validators then sent | Peak anonymous MB | Peak MB with the cache | Honest writes, and reads | Counts that timed out |
|---|--:|--:|---|--:|--:|--:|--:|
| 3 of 4 | 1,112 | 280 | forged gossip, and then junk of the largest size | 203 to 207 | 570 | 866 of 866 | 129 of 13,459 |
| 3 of 4 | 1,112 | 200 | extreme values, and then changed messages | 200 to 204 | 568 | 993 of 993 | 47 of 35,010 |
| 9 of 12 | 1,368 | 280 | forged gossip, and then junk of the largest size | 206 to 303 | 585 | 593 of 593 | 89 of 17,179 |

No server came near its cap, and none panicked. Until the small rows were deleted, about half of the counts or more timed out, in the two runs that we followed.
The first run had five bursts of Y1, and the last had six. They were not counted in the second. Three of the other attempts made no burst, since their large block never became final.
The quotas are what stops H2: with the default of 50,000 MB, one member can still fill so small a server, as it warns at its start.
The scenario `capped-memory` was not run, since it needs 25 GB and sets no real cap. Its attacks are those of S1 and S2 above.

## The scripts of the client and of slow machines

All ran at eccfdcd.

| Case | Result |
|---|---|
| C1: a portal's page at all 12 addresses, five times | refused after 2.4 to 2.6 s, and 0.1 s of CPU |
| C2: empty pages with long cursors | refused after 12 ms, for a proof that hides rows. That is a rejection of the liar's proof, so the script may no longer reach the limit on cursors |
| C5: three liars hold 8 MiB each, with 64 MiB of memory | a clean timeout after 3.0 s |
| C5: a sort of a million rows in 64 MiB, from one address and from twelve | 10,000 rows after 4.6 and 8.9 s |
| L2: one of four servers has a fifth of a core during an import | it lagged by 3.1 to 4.7 s, and answered as the only one in reach. A write was confirmed 5 s after another server was killed |
| 12 servers at 1 Mbit/s | 30,000 rows imported in 27 s, 60,000 read in 30 s, and 400 KiB written in 4 s |
| 12 servers at 256 kbit/s | imported in 91 s, and read in 113 s. The write of 400 KiB was not run, since it is [a known limit](bugs/2027-01-05-bug-L3-an-import-races-its-own-uploads.md) |
| One server at 400 kbit/s, with a timeout of 60 s | read in 71 s |
