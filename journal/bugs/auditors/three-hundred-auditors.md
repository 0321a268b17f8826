# With 300 auditors, good providers and jobs failed

**Found by** the project's own [run on 1,000 machines](../../runs/thousand-machines.md): up to 1,154 good providers failed in an epoch, and 578 of 82,141 jobs.

**Cause.** Providers' machines were overloaded, and resent datagrams [kept them so](../../decisions/overload.md). Auditors now [send none](../auditing/reaching-providers.md), and a read is never repeated. The jobs' failures were not traced then.

**Run again** with 300 auditors on one machine, at a rate that its providers could carry: [no good provider and no job failed](../../runs/second-and-third-version-runs.md#300-auditors-on-one-machine), in a calm epoch and two of the bad day.
The verdicts were 22 to 31 s late, with a tenth of a core for each auditor and 40 of them flooding. We did not trace that further. The full rate needs more machines, and was not run.

A first try ended in its third epoch, when one of the laboratory's liars took another's forged batch for real, and crashed on its author's number. Honest auditors were not affected.

**Test.** `scenarios/many-auditors.yaml`, which needs a whole machine and is not among the tests.
