---
state: fixed
---
# LK2: A last known state of an abandoned history

**How it showed.** Under rules 3 only dates told two histories apart, and a second reading found three ways round them. A new client then took the abandoned history's header as its floor.

1. The query for the validators' addresses ran beside the ranked request, with no bound on its date.
2. After an empty first survey, `find_highest_header` accepted any header.
3. It forgot a later date that at most f servers had shown, if they then took over about 2 s. Such a date may be a liar's, so waiting was no cure.

**Fix.** A client takes no last known state under rules 3, and says that the network must vote. The ranking by date and the bound on dates are gone, and a date only ever withholds a state.

The first guess was that this would be all. But the vote keeps the first history's name, which is the network's id, and so does a restart from a backup of before the vote. A header of rules 4 can thus belong to a history that was given up without a name.

| The abandoned history | The second history | What shows it |
|---|---|---|
| is under rules 3 | is under either | Its state is refused for its rules, or for its ended epoch. |
| has voted | began after the vote | The proof of the restart. |
| has voted | is under rules 3 again | A header in the survey lies beyond the end of its epoch. The client then takes no state. |
| has voted | has voted again | The two ends of that epoch differ, which stops a client that learns both. If its file has one, the other history's headers still have the right name, epoch and keys. So the search looks up the header that began the epoch, in place of the first header, and compares it. The file may have the abandoned vote, so the client takes no state if the other history shows the later date. |

**The price.** Whoever holds a quorum of the keys of an epoch under rules 3, and a listed address, can keep the last known state from clients. A mirror under rules 3 that starts in a halt follows only once the chain resumes, as in the last release.

**What no client can see.** If no server of the second history answers in time, an abandoned state of rules 4 looks like any halt. Its date is true. The guarantee says so.

**Tests.** `a_slow_server_of_the_second_history`, `a_history_that_was_given_up_after_its_vote`, `nor_does_it_once_the_second_has_voted_too`, and `it_comes_with_the_vote_for_rules_4` on real processes.

## An independent review

| What broke | Fix |
|---|---|
| A network restarts under rules 3, and votes before it has reached its old height. Any old header above the vote then looked like a second history, so one liar or one forgotten mirror could withhold the state for ever. | A header that is dated before the end of its epoch is ignored, unless that end is ahead of the device's clock. |
| A chain that halted at the very header of its vote had no last known state, since that header's catalogue still has rules 3. A liar could also show that header to a starting mirror, which then never offered its saved state. | That header counts under the rules that it begins. |
| The mirror's test in `forks.rs` passed whatever the mirror served, since the client now refuses rules 3 itself. | It reads the mirror's own reply. |

The deleted test of a quick server of the first history is back with its three cases, and now expects a refusal.
In a network that was founded under rules 4, no certified header is nameless or foreign, so a liar gains nothing new. A server that lags behind the vote withholds nothing, once one other has shown the vote in time.
If none has, a client whose file is older than the vote refuses for 30 s. The guarantee already asks for an honest server that answers in time.
