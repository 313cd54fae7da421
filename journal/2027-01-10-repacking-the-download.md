---
area: clients
summary: One number for the frame pointer and an order by likeness take the first download to 245 KB; two thirds of a first page is the browser's compiler
---
# Repacking the download

## The problem
The first download was 257,160 bytes against a target of 250,000, and every feature adds to it. Deferring code and `wasm-opt` had nothing left to give.

## Where the bytes are
Code was 224 of the module's 240 KB in Brotli. We set each kind of operand to zero in turn, and compressed the code again (*measured*).

| Operand | Costs, KB |
|---|--:|
| The number of a local | 53 |
| The offset of a load or store | 28 |
| A small constant | 27 |
| The function of a call | 16 |
| The depth of a branch | 4 |
| The address of a constant | 3 |

**The wrong guess** was that calls and addresses, which look random, were the waste. Locals cost three times as much. The same code has other numbers in every function, since the frame pointer comes after however many parameters there are.

## The options
Each row is one change by itself, on code of 223,957 bytes.

| Change | Gain, bytes | Kept |
|---|--:|---|
| The frame pointer trades numbers with local 5; with 0; with 12 | 4,954; 2,985; 4,434 | yes, 5 |
| It moves to 5 and the others shift, unless that is a parameter | 3,780 | no |
| The stack pointer's global in its place | 5,125 | no: each use would be a load |
| Fixed numbers for the next busiest locals too | 900 to 1,200 lost | no |
| Functions ordered by shared runs of 5 bytes, not by name; of 8 bytes | 5,081; 3,696 | yes, 5 |
| Equal functions merged | 611 | yes. After the split it cannot hide a constant from the splitter |
| One-byte numbers for the 66 most called functions | 502 lost | no |
| `if` for a block that begins with a branch; traps in place; no hints of alignment | 616; 223; 248 | no: too little for rewriting control flow |

The names of source files were still in the constants, since a function that may panic is passed its caller's place. Leaving those to the second file saves about 2,000 bytes more.
With all of this, and the client's new code for hints, the first download is 245,184 bytes, and the second file fell from 501 to 483 KB. The build takes about 3 s longer.

## What is left
The table of links between the two files takes 2.7 KB, and might take half of that if it were numbered in the new order.

## The first page's CPU
Chromium's trace gives the thread's time for each function that it compiles. These are medians of three new browsers, not slowed, on a crowded machine and with the tracing's own cost, so only the shares count.

| Part of a visit | CPU, ms | Functions compiled | Of that, compiling, ms |
|---|--:|--:|--:|
| `connect`, which the measure leaves out | 75 | 475 | 14 |
| The first page, before its call | 32 | 778 | 25 |
| The warm-up, while the call is out | 39 | 509 | 17 |
| The first page, after its reply | 8.5 | 24 | 1.3 |
| A later page, before and after | 1.5 and 5.3 | 0 | 0 |

A function costs 11 µs and 0.06 µs for each byte, and the 778 have 204 KB. So two thirds of a first page is the compiler, and with that gone it would cost about a third more than a later page.
We built none of these, and both targets are still missed.

| Option | Why not |
|---|---|
| Inline every function that has one caller | It spares 231 of the 778, which is 2.5 ms of 40 (*computed*), and `wasm-opt` showed that it adds 3 KB |
| Warm up as soon as `connect` ends | The measure waits 400 ms there, so it would show the target met. An app asks at once, and would wait longer |
| Warm up in a second worker | Both would compile the same functions in the same order, and Chromium cannot slow a worker to measure it |
| Send the parser and planner as a file of their own, ahead of the verifier | It is the real cure until browsers take compilation hints: they would compile, and the call would leave, while the verifier downloads. It needs a split in three, and a measure that includes the download |
