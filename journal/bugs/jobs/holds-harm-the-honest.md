# Holding job pay hurt honest providers, and starved other re-runs

**Superseded in part by [job-inputs.md](../../decisions/job-inputs.md).** The waits after a slow input are gone.

**Found by** an independent test of [that fix](cheat-withholds-input.md), by a model. All three were regressions.

| how it showed | cause | fix | test |
|---|---|---|---|
| One held job that was slow to fetch stopped all re-runs, so another provider's wrong results were paid. | Each verdict queued its retry again, ahead of claims. | Re-runs for holds have a queue of their own, with one try for each job at a time. | `TestAHeldJobThatIsSlowToFetchDelaysNoOtherRerun` |
| A sole holder with `--download-rate` lost all its job pay. One liar's claim could have done that to any slow holder. | Auditors fetched the input at once, shared the rate, and all ran out of time. So did every retry. | A slow input counts only at a second try, at a random later time. Waits then double, and an auditor remembers a right result. | `TestACrowdOfRerunsCostsASlowHolderNoPay`, `TestAnInputThatAlwaysDripsHoldsItsProvidersPay` |
| After `drop` and `prune`, a hold could never end. | Nothing had to keep the input. | A hold ends, and its jobs are paid, once its input is dropped, [unless its provider owed that](drop-pays-held-cheat.md). | `TestAHoldEndsInPayOnceTheArchiveDropsAnInputThatWasAnothersToHold` |

**Cost.** An auditor may run two jobs at once. A cheat that drips its input, or is silent, is held about an epoch later than one that refuses. Where epochs are much shorter than a job's patience, it may not be held at all.
