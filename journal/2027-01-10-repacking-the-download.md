---
area: clients
summary: One number for the frame pointer and an order by likeness take 10 KB off the first download and 19 KB off the second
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

Together the first download fell to 247,009 bytes, and the second file from 501 to 482 KB. The build takes about 3 s longer.

## What is left
The table of links between the two files takes 2.7 KB, and might take half of that if it were numbered in the new order.
