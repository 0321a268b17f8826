# Rounds that a winning liar divides

> A winning liar needs news to divide a vote, and a failed round waits for a quorum only twice.

## Problem

After [spread-then-vote](spread-then-vote.md), three attacks still missed the target of 5 s at the 99th percentile and 10 s at worst.
All figures are virtual seconds from the offers to the last honest auditor holding the decision. 10 of 31 lie and never help to a quorum, a trip takes
0.1 s and a fetch 0.6 s. *Overloaded* auditors each take up to 2 s more to fetch. A *laggard* hears everything 1 s late, and every quorum needs it.

    go run ./internal/lab/sim/simcheck test ./internal/agree -run xx -bench Delay -benchtime 2000x

## The least that any protocol takes

| setting | floor | why |
|---|---|---|
| a value that takes 5.6 s to fetch, given to half | 5.7 | Half the honest and the liars look like all the honest, so some such value can be made to win. The others hear of it after one trip, and must fetch it. |
| overloaded | 2.7 | The slowest auditor learns what to fetch after one trip, and needs up to 2.6 s. |
| a laggard that lacks the value | 3.9 | It learns what to fetch at 1.1 and holds it at 2.7. Its word takes a trip, and the answer 1.1 s. |
| each failed vote with a laggard | 1.2 more | It must hear how the others voted, and they must hear its next vote. |

The last two assume that nobody decides before a quorum holds the value. Failed votes cannot be ruled out. With no threshold key, the liars win one lottery in three,
and may show the result to whom they please. Liars that use each win make four votes fail at the 99th percentile, which with a laggard is at least 8.7 s.
So **no protocol of this kind meets 5 s under the first attack, or against the best liars when there is a laggard.** These are arguments, not proofs.

## Why ours took more

Traces of the slowest runs showed five causes. The last column is the 99th percentile of 300 lotteries, with only that change undone, before the last two attacks below were answered.

| cause | change | undone |
|---|---|---|
| With two common values, every winning liar could divide the vote, at no cost. | Proposers choose the lowest common value. A voter ignores a proposal that no honest proposer would make, given what it knew a unit before the round. | second common value, laggard: 6.1 to 11.3 |
| A round waited for a quorum three times, and so for the laggard. | A quorum that gives up a round starts the next one's timer. Proposals are sent ahead, with the giving up. A failed round costs a laggard 1.8 s, not 2.45. | seesaw, laggard: 11.3 to 13.8 |
| A value proposed to only half was fetched by the rest after it had won. | A value that more than `f` hold, and that nobody has proposed to us, is fetched at once. | second common value, overloaded: 4.4 to 6.9; the heavy value: 5.8 to 6.4 |
| Several liars proposing one value each delayed the next fetch. | A value takes one place in the order of fetching. | available to one, overloaded: 4.8 to 5.3 |
| Voters waited for the best proposal to be common, though it was available. | They prevote it at once. | 0.1 s in every epoch whose offers differ |

Votes, locks, the stored record, the messages and the rule for entering a round are unchanged. Only the choice of value and the timers differ, and the model leaves both free.

## Attacks on the new rules

The first change defeats attacks that were written before it, which proves little. So these were written for it.

- **Seesaw.** In a divided round, `f+1` honest auditors prevote one value, and the liars complete its backing in private. If they win the next round they show it to the others.
  An honest auditor might be locked on it, so it must be heeded. This fails every round that the liars win, and is the bound above.
- **Trickle.** The liars make one lower value common in each round.
- **Refresh.** They show a newer backing of the same value as each round begins. A first version took that for news, and then ignored no proposal.
- **Rush, with a laggard.** They say at once that they have passed each step, so the others give up before the laggard's prevote arrives. It needs no luck, and
  beat the old rules too: nobody had tried the two together. From round 7, late prevotes are now awaited for 2 s.

## Result

99th percentile and worst of 2,000 lotteries. Those marked * are of 300.

| attack | before | after |
|---|---|---|
| the slowest of the 15 on the first release | 4.7; 5.1 | 4.2; 4.2 |
| two common values | 4.7; 6.6 | 1.7; 1.7 |
| a value that takes 5.6 s to fetch, given to half | 6.4; 6.4 | **5.8**; 5.8 |
| a value available to one; overloaded; a laggard | 3.4; 3.9, then 5.3; 5.8, then 7.4; 7.9 | 2.8; 2.8, then 4.8; 4.8, then **6.1**; 6.3 |
| a second common value; overloaded; a laggard | 4.5; 6.3, then 8.0; 9.9, then 14.2; 19.5 | 2.4; 2.4, then 4.4; 4.5, then **6.1**; 6.1 |
| a second common value that takes 5.6 s to fetch | 10.0; 10.5 * | **5.8**; 5.8 |
| trickle, overloaded | 5.5; 5.8 * | **5.2**; 7.3 |
| seesaw; overloaded; a laggard | 5.4; 6.2, then 7.2; 8.0, then 12.0; 13.9 | 4.9; 6.6, then **6.8**; 8.5, then **11.5; 15.2** |
| rush, a laggard | 22.3; 22.3 * | **9.4**; 9.4 |
| seesaw and rush, a laggard | 22.3; 29.2 * | **12.2; 14.5** |
| seesaw and head start, a laggard | 34.4; 34.5 * | **14.6; 30.2** |

The seesaw's worst rose, but the old rules had a simpler attack that was slower still. With prompt auditors, only the heavy value misses the target. A laggard is outside the delay
that the early rounds allow for, and in the last row some runs last until the rounds grow long.

With trips of 0.2 to 0.4 s and no liars, the median fell from 2.7 to 2.3 s, and with trips of 1 to 2 s from 12.2 to 10.5. On the real exchange (`BenchmarkClose`, 100 auditors, a busy machine) the waits did not change beyond their noise.
With a laggard and open forks, the worst auditor got 5 to 11 MB of messages other than batches in three runs, against 3 to 6 MB.

## Other options

| option | why it was not taken |
|---|---|
| A threshold coin | It ends the seesaw, but needs a key ceremony for each roster. |
| The winner's rank picks the value, and a quorum that gave up releases locks, as in Algorand | Liars fail one round in five, not three. It changes the safety argument, and a laggard still takes over 7 s. |
| Two lotteries a round, the second checking the first | One round in nine fails. It needs signed proposals, and a laggard cannot hear the second in time. |
| Follow the last round's majority, or pass on the best proposal | Each defeats an attack as written. Liars that vote, or that show the proposal to one auditor fewer, lose nothing. |
| Wait 2 s for late prevotes when an auditor has prevoted nothing but its backing's value since it was backed | Built and removed. It took the rush with a laggard to 6.3 s, but liars can bring it about with no laggard, and it then lengthens a divided round. With the refresh, in the first version, 10.2 s. |
| Always wait 2 s for late prevotes | Liars that stay silent look the same as a laggard, so every divided round would cost 2.6 s. |

## Wrong guesses

- **That the shorter round needed no other change.** Without proposals sent ahead, the laggard voted before it had heard them, and the seesaw took 20.7 s.
- **That any widely held value is worth fetching early.** On the real exchange that fetched low-ranked proposals out of turn, so it is kept to values that nobody has proposed to us.
- **That the planted bugs would still be caught.** With the lock ignored, no run of the chaos test decided two values any more, since the rules of choice kept auditors on one. A second test now
  forces their choices, and 93 of its 200 runs do.
