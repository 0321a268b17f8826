# No job runs after all clocks are stepped ahead

**Open.** It costs only availability, and `archive submit` ends it.

**Found by** a model that read the code.

**How it showed.** In a test with real daemons and stand-ins for the auditors, the clocks of the client and the providers are two epochs ahead of the verdicts. `Run` gives `ErrFull`. With one epoch it works.

**Cause.** Auditors go by their [steady clock](../../../docs/internals/exchange.md#clocks), which follows a large step only on the archive's word. Clients and providers go by the system's.
A record cannot be due before its job's epoch, nor after the two epochs whose charters are fixed, so no epoch is left.

| tried | what happened |
|---|---|
| A client that is so far ahead takes the epoch after the latest verdict. | Providers refuse the job with 403, since its epoch is over by their clocks. |
| Providers also take jobs of past epochs. | The job runs. |

Both fail `TestNoJobRunsWhoseRecordWouldBeDueUnderACharterThatIsNotFixed`. The client cannot tell this from verdicts that are late, and then it runs a job whose record auditors would refuse as overdue.
By the code, a provider also forgets a request, and lets its input be pruned, by the job's epoch on its own clock. So the second change would allow replays and lose inputs.

A safe fix needs the auditors' steady time to reach clients and providers. That is a change of protocol, and was not built.

**Test.** `TestKnownBugNoJobRunsUntilAuditorsFollowAStepOfAllClocks`.
