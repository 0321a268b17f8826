# Timers against the slowest attacks on agreement

**This attempt lost, and the product is unchanged.** The slowest attack in [divided-rounds](divided-rounds.md) takes 14.6 s at the 99th percentile. The target is 10 s.

## Roofline

The three attacks over 10 s all have a laggard, which hears everything 1 s late and which every quorum needs. Liars win four lotteries in a row 1.1% of the time, so the 99th percentile has four failed rounds.
A failed round must take 1.2 s, for a floor of 8.7 s. Ours takes 1.825 s, because of three timers:

| timer | s | purpose |
|---|---|---|
| after a quorum of prevotes | 0.25 | late prevotes |
| after a quorum gives up | 0.125 | proposers hear of locks |
| after entering a round | 0.25 | voters hear the proposals |

To reach 10 s they must come to about 0.25 s together, at a round trip of 0.2 s. Yet liars that rush need the first one to be over 1.1 s.

## What was tried

Virtual seconds, as median and worst of the same 100 lotteries. In the worst of them liars win more rounds than at the 99th percentile, so compare rows, and not with the target.
The switches are those of `experiments/roundtimers`.

| change | switches | seesaw | with a laggard | rush, laggard | seesaw, rush, laggard | seesaw, head start, laggard |
|---|---|---|---|---|---|---|
| none | | 1.0; 5.7 | 4.0; 12.7 | 5.8; 9.4 | 8.0; 11.9 | 5.3; 12.9 |
| A. From round 2, wait 1.25 s from one's own prevote, and nothing after the quorum. | `XR=2 XQ=0` | 1.0; 9.3 | 4.0; 14.3 | 5.5; 6.1 | 5.5; 7.6 | 5.3; 14.7 |
| A, from round 1 | `XR=1 XQ=0` | 1.0; 10.2 | 4.0; 15.2 | 5.5; 5.8 | 5.5; 7.6 | 5.0; 14.7 |
| B. Wait 1.6 s from giving up the round before. | `XR=2 XQ=0 XG=1 XW=1600` | 1.0; 8.8 | 4.0; 11.8 | 5.5; 6.1 | 5.5; 7.6 | 5.3; 27.6 |
| B with 1.48 s, and half the wait for proposals | `XR=2 XQ=0 XG=1 XW=1480 XP=125` | 1.0; 8.2 | 4.0; 11.2 | 5.5; 6.0 | 5.5; 7.0 | 13.3; 14.6 |
| C. Wait 0.5 s from one's own prevote. | `XR=1 XQ=0 XW=500` | 1.0; 6.5 | 4.0; 11.9 | 10.7; 10.9 | 10.7; 12.8 | 15.0; 16.3 |
| D. Leave a round once half have given up. | `XE=125` | 1.0; 5.7 | 4.0; 13.2 | 5.8; 9.4 | 8.0; 11.8 | 10.2; 15.2 |
| C and D | both | 1.0; 6.5 | 4.0; 14.0 | 10.7; 10.9 | 10.7; 12.6 | 11.1; 16.5 |
| C with 0.25 s, D, and 0.15 s for proposals | `XR=1 XQ=0 XW=250 XE=125 XP=150` | 1.0; 4.7 | 4.0; 12.2 | 8.8; 9.1 | 8.8; 10.3 | 9.0; 14.2 |

Every row makes the slowest attack slower. A and B end the rush, but each divided round then costs every mesh the long wait.

## What we learned

- **Why the head start has a long tail.** Liars complete one auditor's quorum of those that gave up. It enters the next round 1.1 s before the rest, who wait for the laggard, and prevotes.
  The liars then show a hidden backing, and the others choose differently. So rounds with honest winners fail too.
- **The attacks are sensitive to our timers.** Small changes took the head start's median from 5 s to 10 or 15 s. An attack that adapts to the present timers may well be slower than 14.6 s.
- **A wrong guess:** that a wait counted from one's own prevote is free when the quorum comes late anyway. The laggard serves that wait too, and everyone waits for the laggard.

What could still help changes the votes: a precommit for an earlier round, once a late prevote completes its backing, would end the rush at no cost in time.
It would leave the seesaw with a laggard at 11.5 s, which needs a common coin. Neither was built.
