# What promises 4 and 6 force on providers near the line

A liar can sign whatever an honest auditor in its seat could have seen. So for any input set, each choice of up to `f` auditors as the liars is a possible world, and all these worlds get one verdict.

**Shutting out `f` auditors passes.** In one world a provider refuses `f` honest auditors, and serves the rest. In the other it is perfect, and those `f` report silence. Promise 6 makes the second pass.
Both get the same score too, so either slander costs pay or shutting out is free. The rules take up to 8.8% from both.

**Slander fails providers that drop 2%, and missing auditors those that drop 3 to 5%.** Rule 1 fails a provider exactly if, for some choice of liars, the others saw a tenth of their challenges fail.
In the world of that choice, promise 4 demands the failure. So no rule that keeps the promise passes more providers on the same reports. Only other reads could help, and we tried more of them.
These are failures of 100 slandered providers, simulated with 99 liars of 300:

| runs from each auditor | drops 2% | drops 3% |
|---|---|---|
| 1 | 88 | 100 |
| 2 | 64 | 100 |
| 4 | 71 | 100 |
| 8 | 63 | 100 |

We had expected four times the load to cure it. But each further run gives every liar one more failure too. Raising the least length of a contest from 8 to 20 changed nothing.
Longer runs with a higher cap on load were not tried, so this shows only that scoring cannot mend it.

**With 99 auditors down, half of the providers that drop 10% are only disputed.** They are marked failed. A tenth of a whole quorum's planned challenges always fails a provider undisputed,
so the disputed ones had luck, and failed under a tenth. A provider that drops less gives the same reports, and would have passed with everyone present.

**Which challenges promise 4 counts.** Each wider reading collides with promise 6.

| if it also counted | it would have to fail | whose reports are those of |
|---|---|---|
| reads after a run's first failure | a provider that refuses 30 of 300 auditors | a perfect one with 30 slanderers |
| reads without a link | a provider that is dead in a split | a sound one on the far side |
| `f` reporters or fewer | a dead provider, while the other auditors are down | a perfect one, with only liars reporting |
| each way to a relayed provider | a daemon that ignores one of its relays | a sound one, with a relay that drops its reads |

**Many names.** One owner runs twenty providers, of which two are dead. Or twenty owners run one each, and two are dead. The catalog and the reports are the same, and the eighteen sound owners must be paid.
The one owner therefore gets 90%, where promise 4 gives it nothing under one name. Only knowledge of who owns what can tell them apart.

**Tests.** `TestKnownBugAProviderThatShutsOutFAuditorsPasses`, and those in `limits_test.go` and `known_missing_test.go` of `internal/lab/attacks`.
