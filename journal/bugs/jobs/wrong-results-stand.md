# A batch reported success for a convicted provider's results

**Found by** a model that used jobs as a researcher would. **Fixed.**

**How it showed.** One provider of four lied, so 52 of 200 results were wrong. A verdict convicted it on a job of that very batch. `job batch --wait` printed "200 of 200 jobs succeeded" and exited with 0, and so did the same command afterwards.
`job results` listed no conviction two days later, even when asked for a week.

**Cause.** The batch never asked about convictions. `job results` asked only the newest verdict, which drops one once it bars nobody and can no longer be claimed again.

**Fix.** `Verdict.Convictions` reads the verdicts of a range. A verdict lists a conviction for at least eight epochs, so one in eight is enough, and a verdict with none costs only its head.
Each line of a batch names the verdict that chose its provider. A later conviction withdraws the line with a new one, since readers go by the last line, and the job runs elsewhere.
On real processes with the same cheat, the file now ends with no wrong result.

| choice | why |
|---|---|
| All of a convict's results are withdrawn, and not only the one that was re-run | Auditors re-run one job in eleven. |
| The provider gets no more jobs of that file, even after its bar | Otherwise it could replace its own results. |
| A conviction from before the job was sent withdraws nothing | The provider has served its bar, and a sole holder's results could never stand. |
| A batch that cannot read the verdicts fails | Exit 0 would say that the results were checked. |
| `--wait` still ends when the records are counted | A conviction can take six more verdicts. The batch names the verdict after which to run it again. |

**Tests.** `TestABatchRunsAConvictedProvidersJobsElsewhereAndFailsUntilThen`, `TestAConvictionIsFoundAfterVerdictsHaveDroppedIt`, `TestABatchDoesNotSucceedIfItCannotCheckForConvictions` and `TestEveryConvictionOfARangeIsFound`.
