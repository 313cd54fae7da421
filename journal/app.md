---
area: app
summary: The phone app; when a view is current, how a payment is sent once, and the time to the first answer
---

# The phone app: what is current, what is sent once, and the first answer

The client proves an answer at one instant. A screen goes on showing it, and a staff phone may hold a payment for days.

## What is current
A view is *current* while all its answers have come and are under 45 s old, the last try did not fail, and the page has not been hidden or lost
its link since. It is asked again every 15 s, until nobody has touched it for five minutes. Otherwise it turns grey and gives its age.

The age grows by whichever clock has moved further, in either direction, since the steady one stops in sleep. `navigator.onLine` only
chooses the words: it is false on a laptop that runs the demo with no network. No answer is stored, so an offline reload shows none.

A view may take several statements, which [all show one height](bugs/2027-01-05-bug-A12-one-stamp-covered-several-heights.md).

## Sent once
| Option | Why not |
|---|---|
| Sign when it is recorded | A transaction lives a minute, counted from the network's time |
| Sign at each try, and let the row's id refuse the second | The payment would show as refused though it was saved |
| A lock between tabs | A frozen tab keeps it |
| **A slip holds one signature, changed by compare-and-set, and only stored bytes are sent** | Chosen |

It is signed anew only after a proven `expired`. The row's id is drawn once, as a second guard. With the compare taken out, both tests
of two tabs fail. Servers give a revoked key no receipt, so the phone looks its key up before each signature.

One run of the offline test found a real fault. It discarded a draft and reloaded at once; the deletion died with the page, and the
draft was still there to be sent. The wish is now noted in `localStorage` before anything is awaited.

## What the views ask
*Measured* on the demo's data with `troth sql`, whole replies. Fund 0 is its busiest, with 36,000 entries in 14 months.

| Query | KiB |
|---|--:|
| The 40 funds; the balances of 20 | 2.3; 4.1 |
| A fund and its totals by month, as one join | 3.9 |
| 25 entries, under six filters, newest or largest first | 4.1 to 11.8 |
| Totals by kind: of the fund; of its payments over 1,000 in March | 2.6; 2.6 |
| The same over all months, `> 50.00`; `>= 50.00`; `> 23.45` | 15; 40; 54 |
| A donor's 25 newest gifts; the total of all | 3.6; 14 |
| A row's history, with who wrote it | 2.8 |
| *Not used:* 25 entries with `sum(...) FILTER (...) OVER ()` | 1,900 |

So the filter says "more than", and a total with an amount in it waits for a tap unless it spans three months at most.
A list of funds by charity proved all 2,000 of them, in 47 KB. With the index `funds_by_charity` it takes 2 KB, and every other reply 32 bytes more.

## What a review found
Ten faults, none in what is verified, and each now has a test. Most came from trusting what a rival can choose: who grants a new key first, the addresses
in a link, a fund's name and id, a memo. So staff name their charity before the key is made, the file beside the app comes before a link's, and a name
never stands without its numbers. A rival who saw each new key could still claim it first, until [grants needed a proof](2027-01-05-a-grant-needs-proof-of-possession.md).

## Following a fund, and going back
Following is the donor's choice. Subscribing on every fund's page was rejected: it needs `rest.wasm`, which a donor's views otherwise do not, and polls every 0.75 s where a view refreshes every 15 s.
News does not restart the view's question, since on a busy fund no answer would ever finish. Neither option was measured.

Going back once asked again and then scrolled (6145ccee), since a kept answer would need its own rules for when it is current. It was taken back, because on a busy machine the list of funds once failed to scroll. Our guess is that a late effect of the page that was left used up the one scroll.

## The first answer
`npm run measure` opens the demo's link in Chromium slowed 6 times. Its link of 150 ms and 1.6 Mbit/s is made of TCP proxies, so a new
connection costs a round trip. There is no DNS, TLS or slow start, and the servers are not apart, so a real phone will wait longer.
The clock stops when the checked answer is painted. A first visit fetches 289 KB, of which the wasm is 240.

*Measured*, in ms: best / median / worst of 7. The machine has 32 cores, and other work shared them. The first four rows are of
the present app, and the rest of builds just before it.

| Load | View | First visit | Return, browser just started | Return, browser running |
|---|---|--:|--:|--:|
| 2 to 3 | the funds | 2,482 / 2,647 / 2,934 | 713 / 1,000 / 1,143 | 666 / 856 / 1,105 |
| 2 to 3 | one fund | 2,466 / 2,556 / 2,719 | 782 / 891 / 1,175 | 776 / 907 / 1,073 |
| 3 to 9, with gzip alone (344 KB) | the funds | 2,734 / 2,890 / 3,105 | 682 / 980 / 1,198 | 725 / 976 / 1,454 |
| 3 to 9, with gzip alone | one fund | 2,756 / 2,953 / 3,051 | 788 / 1,067 / 1,418 | 652 / 940 / 1,176 |
| 4 to 10 | the funds | 2,547 / 2,689 / 3,013 | 805 / 1,029 / 1,370 | 809 / 936 / 1,205 |
| 4 to 10 | one fund | 2,618 / 2,686 / 2,754 | 811 / 992 / 1,420 | 900 / 1,088 / 1,506 |
| 27 to 36 | the funds | 2,671 / 2,936 / 3,217 | 1,116 / 1,264 / 2,167 | |
| 27 to 36 | one fund | 2,671 / 2,814 / 3,358 | 1,007 / 1,495 / 2,391 | |
| 13 to 27, with gzip alone | the funds | 3,078 / 3,193 / 3,282 | 1,099 / 1,397 / 1,562 | |
| 13 to 27, with gzip alone | one fund | 2,846 / 3,144 / 3,994 | 996 / 1,038 / 1,639 | |
| *Target* | | 3,000 | 1,000 | 1,000 |

**On a quiet machine a first visit meets its target, though with gzip alone 3 of 14 missed. A return has no margin: 20 of 56 missed.**
The rest of the view comes about 300 ms later, and only then does its stamp say that it is checked.
A return is mostly processor: in traces, 190 to 375 ms went on compiling 900 of
the wasm's functions one at a time, on first call. A worker would move that off the slowed thread, and so flatter this measure.

Three things helped. Medians of 9 with gzip, taken in turn, at a load of 7 to 21:

| Build | First visit | Return |
|---|--:|--:|
| With all three | 2,960 | 1,092 |
| Without the hint that has Chromium compile the whole script at once | 2,967 | 1,189 |
| Laying out the page before the first question has left | 2,990 | 1,199 |
| That, and not connecting to a server while the wasm loads | 3,296 | 1,366 |

## Not shown
No real phone, Safari, Firefox or screen reader has run it; axe-core and a keyboard have. The only QR code read was in a screenshot.
No test makes a fork, or updates the app's own files.
