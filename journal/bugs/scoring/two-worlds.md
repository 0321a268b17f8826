# Wrong answers that no rule can wholly put right

Superseded in part by [bug-missing-auditors-fail-providers.md](missing-auditors-fail-providers.md).

**Found by** the project's own notes. Independent tests, by models, reproduced the first two on real processes.

Each has two worlds in which every honest party sees the same, and which want different answers. An independent check of these arguments, by a model, found parts that could be fixed. Each has been tried, and is marked. Each has a test that shows it. Of `n` auditors, `f` may lie.

**A split fails the providers on its small side.** In one world a sound provider is cut off together with `f` auditors. In the other it is dead, and those auditors lie: they are silent, and later vouch for it.
The rest see the same in both. In the second, a dispute would let `f` liars block repair for good.
[Tried](../../decisions/two-worlds-attempts.md): where the small side has more than `f` auditors, their reads could make the failure disputed. But `f` liars and one auditor without a link report the same.

**A provider that is dead only during a split is paid.** In one world it is dead. In the other it is sound, and the only auditors on its side lie. No honest auditor reaches it in either, and none has its link, so no read counts.
Paying only those that some auditor saw would stop the dead, and take the pay of the sound one.
[Tried](../../decisions/two-worlds-attempts.md): auditors report what they met without a link, for pay alone. That took the pay of sound providers, and one liar undid it.

**A provider that shuts out `f` honest auditors passes.** In one world it does, and `f` liars report passes. In the other it is perfect, and those `f` accusers are the liars. The reports are the same.
One that serves auditors and refuses clients gives every auditor what a perfect one does.

**Slander fails a provider that drops little, and costs a perfect one pay.** `f` accusers and `f` auditors that saw no failure can each be the liars. If the second lie, the honest ones saw a tenth fail, and promise 4 demands a failure.
So any set of reports in which some `n - f` auditors saw a tenth fail must fail the provider. That shows only that *some* line below 10% is forced. How low it is depends on how many challenges the believed auditors make, and so on the bound on load.
[Tried](../../decisions/two-worlds-attempts.md): leaving the `f` harshest auditors out of the score ends the loss of pay. It pays in full a provider that shuts out `f`, or drops 3%.

**A provider with a dead tenth earns 90% under twenty names.** In the other world twenty owners each have one name, and two are dead. Auditors see the same, and promise 6 pays the eighteen. Only the archive knows who owns what.

**`f` liars and one old or damaged disk break promise 1 or 2.** An auditor that has forgotten what it signed, and cannot know it, is a faulty one. No protocol agrees with more than a third faulty unless it trusts the network's timing.
[Fixed](../auditors/forgotten-precommit.md) for promise 1 if the auditor knows of its loss. For promise 2 it [waits for the others' seals](../auditors/forgotten-acknowledgement.md).

**The keys of a retired quorum mislead a client that has not followed the mesh.** In one world the roster was never replaced, and that quorum signed those verdicts. The client gets the same bytes in both.
[Fixed](../auditors/retired-keys.md) for a client that is also shown the handover, and for one that holds a later verdict.
