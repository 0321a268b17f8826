# A volunteer waited for a change that was scheduled

**Found** by an independent test of the operator's tools, by a model. With parameters scheduled far ahead, `provider leave --wait` did not end.

**Cause.** The service answered with the number of its newest change. That one only schedules the parameters again, so no verdict adopts it.

**Fix.** It answers with the newest change that does not wait.

**Test.** `TestAnAnswerRestsOnNoChangeThatIsScheduled`.
