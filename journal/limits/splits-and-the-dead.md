# Where a dead provider cannot be told from one that is cut off

A verdict is a function of the input set and of earlier verdicts. Each pair of worlds below gives the same input sets, in that epoch and all later ones, so one of the two gets the wrong pay.

| | a sound provider, which must lose nothing | a dead one, which must not be paid | the rules |
|---|---|---|---|
| 1 | It is on the small side of a split with `f` auditors, whose batches miss the input set. | `f` liars send no batch. | fail it |
| 2 | A split leaves it with no auditor, or with only those whose batches miss the input set. | It is dead for exactly that split. | pay it |
| 3 | A fault of the network breaks the auditors' links, and its own path heals some slots later. | It dies during that break, and starts again at the same moment. | pay it, if it is back in that epoch |
| 4 | A firewall before all auditors but one blocks every provider. | All providers die at once, and that one auditor lies. | pay it |

In each pair, every honest read in the input set meets the same outcome at the same time, and a liar signs what the honest auditor in its seat signs in the other world. More reads change nothing, since they meet the same.

The choice in row 1 is forced: otherwise `f` silent liars would stop all repair. Rows 2 and 4 follow promise 6, which never holds trouble with most of an auditor's reads against a provider.
Row 3 is a choice between the two errors, and [is bounded](../bugs/scoring/dead-paid-after-break.md) by the end of the epoch.

We tried the other choice in row 4, with no dispute on the word of `f` auditors or fewer. In simulation the dead were then paid for 2.00 epochs of 3, which is right,
and sound providers behind a firewall at five auditors of seven failed undisputed in both epochs. Asking the voucher for proof does not help, since items are public and a liar can have copies.
A daemon's fresh signature would, unless the provider lends its key. Stock servers and released daemons give none.

**Tests.** `TestKnownBugASplitFailsTheProvidersOnItsSmallSide`, `TestKnownBugAProviderThatIsDeadOnlyDuringASplitIsPaid`, `TestKnownBugOneLiarGetsProvidersPaidThatAllDieAtOnce`.

**Later.** Under [rules 7](../decisions/pay-for-what-was-seen.md) the liar gets nobody paid: `TestOneLiarGetsNoPayForProvidersThatAllDieAtOnce`.
