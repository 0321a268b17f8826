# Probes missed a NAT table that refused a few connections

This amends [probes](../../decisions/link-probes.md). All figures are simulated.

**How it showed.** Seeds 941 and 1095 of the audit simulation, of the first 1,500, broke promise 6. Four auditors' routers refused 5 to 17% of new connections, a liar slandered, and good providers failed undisputed.

**Causes.** A refused read has no second try, so reads fail as often as probes do.

1. Each peer got one probe a second. An auditor with three peers needed several slots to see the refusals, and had signed those slots by then.
2. Probes tolerated 3% of refusals. But `f` slanderers end a third of the runs, so about 2% of honest reads failing crosses rule 2's 45% (calculated). That holds in a large mesh too.

**Fix.** Every panel makes 10 probes a second. The extra probes of a small panel count only if refused, so ordinary packet loss costs what it did.
A refusal is remembered for up to 48 turns of the panel.

The first three columns are of 600 seeds, with the trouble forced to be refusals. The others give the share of reads that count under a steady 2% of refusals.

| | good providers failed | good ones verified | dead ones verified, of 839 | 4 auditors | 300 auditors |
|---|---|---|---|---|---|
| before | 3 | 5,487 | 720 | 53% | 89% |
| extra probes alone | 0 | 5,338 | 698 | 3% | 89% |
| and 48 turns | 0 | 4,992 | 671 | 3% | 11% |
| and new members inherit at most 24, which we kept | the same | | | 3% | 48% |

Without the last bound, liars that fill half of a panel stop an auditor for two minutes, which two tests forbid. It matters only from 25 auditors on.
With it, under 1.25% of reads both count and fail, at each rate of refusals that we tried.

With the fix, no good provider fails in those 1,500 seeds. Verified passes fall from 16,517 to 16,324.
Seed 175 no longer shows the throttle's slow recovery, though the throttle is unchanged. That bug's test now drives the link directly.

**Cost.** After refusals end, reads count again within 24 s with four auditors, as before, and within two minutes with 300, against one. Four auditors each make 10 probes a second, against 3.

**Rejected, by argument.** A read could try a refused connection again. Clients would have to as well, or a provider could tell auditors from them, and every client would then wait longer for a dead provider.

**What is left.** Probes are a sample. Refusals that last for only a few seconds can still go unseen, which matters only where a slot is as short.

**Tests.** `TestFewReadsCountOnceSomeConnectionsAreRefused`, `TestSteadyRefusalsFailTooFewCountedReadsToHelpSlanderers`, `TestSlightRefusalsInASmallMeshFailNoGoodProvider`.
