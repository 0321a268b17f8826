# A provider that withheld its inputs kept its jobs, and a cheat its first pay

**Found by** a review of the documented limits, by a model. **Fixed** in rules 6.

**How it showed.** A cheat that never served an input went on giving clients wrong results. Any cheat kept what verdicts had paid it before it was held or barred.

**Fix.**

- From the fourth verdict with the same hold, a passing provider's row says that it runs no jobs. Released clients obey that.
- Each verdict lists the job shares that can still be claimed. While a provider is barred or its jobs are stopped, those are deducted from its share for storage. Without a conviction they join its held pay, so an honest provider gets them back.

Our first design set `barred_until`. But the history checker and several tests rightly read a bar as an accusation, and a slow line is not one.
Our second deducted from every provider whose jobs were stopped. One that had honestly lost the input would then forfeit earlier pay with its held pay, so a known loss or a drop now spares it.

| option not taken, by argument | why |
|---|---|
| Stop jobs with the first hold | A sole holder that was off for an hour would refuse jobs for another epoch or two. |
| Pay all jobs four epochs late | Every honest provider would wait, and released programs would add up pay wrongly or in another epoch. |
| Have `rewards` deduct it | A range that was paid out could later come to less. |

**Cost.** Jobs on an input pause while its only holder needs over three epochs to serve a held one.
The table grows by about 8 bytes for each provider with jobs, for three verdicts. By calculation that is under 500 kB at 21,000 jobs an epoch.

**What is left.** Re-runs are a sample, so a wrong result that is never drawn is paid. A cheat that leaves at once has no share to deduct from.

**Tests.** `TestAProviderThatWithholdsItsInputsGetsNoJobsAndNoPayUntilItServesThem` and `TestABarredCheatLosesItsEarlierPay`.
