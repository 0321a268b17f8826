# Auditors take minutes to read fully again after an overload

An attempt to fix this failed.

Take an auditor that makes a tenth of its reads, because its line carries no more. In one world the line has just been mended, and in the other it has not.
Until it sends more than the line carried, it sees the same in both. When it does, in the second world, reads fail through its own fault, and all reads around that time must be voided.
So to recover within some time in the first world, it must break its link once in that time in the second. A break voids about half a minute of reads, and more in a large mesh.

We shortened the [throttle's](../../decisions/link-probes.md) longest doubling time. These are simulated hours on a line that stays too slow, with 5 s to answer:

| doubling time | whole plan a minute after the overload, of 4 auditors | share of the line that counted reads use, with 4 and 300 auditors |
|---|---|---|
| 120 s, as it is | no | over 0.4 for both |
| 30 s | yes | 0.37, 0.19 |
| 15 s | yes | 0.22, 0.01 |

Both break `TestAnAuditorUsesMuchOfALineThatIsTooSlowAndRecovers`, so the throttle is unchanged. Six minutes are one slot of an hourly epoch.

[One late round of pings](one-late-round.md) has its own failed attempt.

**Tests.** `TestKnownBugAuditorsAreSlowToReadFullyAgainAfterAnOverload`. The seed that first showed it runs in `TestAMeshJudgesRightlyOneCalmEpochAfterAnOverload`.
