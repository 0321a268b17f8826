# Missing auditors failed providers that drop a few requests

This supersedes the part of [bug-two-worlds.md](two-worlds.md) on missing auditors.

**Cause.** Rule 1 leaves out the `f` best reports, which weigh more when fewer report. Auditors also take missing peers for slanderers and hold contests, whose extra challenges end more runs and so make more accusers. A failure with more than `f` accusers was undisputed, and started repairs.

| option | result |
|---|---|
| no contests | 99 slanderers fail 994 of 1,000 providers that drop 1% |
| the planned challenges alone must fail it too | with 30 auditors down, 227 of 1,000 that drop 5% still fail undisputed. While overloaded auditors skip most reads, `f` slanderers and one stray failure are still enough. |
| where attendance is short, also leave out the `f` worst reports | not built: it needs a threshold, and has a cliff there |
| **the planned challenges must fail it, with each missing one taken for a pass** | below |

The figures of the first two rows, and of rules 4 below, are from earlier runs with the same generator. The last option gives an invariant that a seeded test checks: an undisputed failure would also be a failure had everyone reported, with no contest. It needs only the slot of each run's first planned failure. A provider that the outage test fails with no contest is not counted a second time.

Undisputed failures of 1,000, simulated with 300 auditors (`go test ./internal/lab/attacks -run AreDownProve -v`):

| auditors | provider drops | rules 4 | rules 5 |
|---|---|---|---|
| 30 down | 5% | 832 | 1 |
| 60 down | 4% | 574 | 0 |
| 99 down | 3% | 212 | 0 |
| 99 down | 4% | 975 | 0 |
| 99 slander | 1% | 0 | 0 |
| 99 slander | 2% | 856 | 840 |
| 99 cover | 10% | 523 | 455 |
| any of these | 15% or more | | 1,000 |

**Cost.** The provider is still marked failed, as promise 4 demands, so its pay is held while the auditors are missing. With 99 down, only 526 of 1,000 that drop exactly 10% fail undisputed, and the rest are disputed. Slander is unchanged, and is a documented limit.
