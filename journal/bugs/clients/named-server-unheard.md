# History was called absent without the word of the server that had it

**Found by** an independent test of the clients, by a model. These were holes in [the fix for one stall](../auditors/one-stall-hides-history.md).

**How it showed.** A new mirror lacked all older history and exited with 0, after its source paused for 11 s, or answered 503 once while a gap was searched.

**Cause.** The auditors' 404s outvoted a server that the user had named, whatever became of it. The search beyond a gap dropped its failures.
Earlier fixes made it rarer that such a server went unheard, and left the rule as it was.

**Fix.** A file is absent only if each named server said so too. `mirror`, `job results` and `explain` share that rule, and otherwise exit with 1.
The search beyond a gap reports a failure, and goes on after a refusal. A new verdict whose inputs most servers lack is still published.

**Cost.** While a named server is down, a search that passes the end of the others' history exits with 1, and `mirror --follow` warns in each pass.
A server that timed out is still not waited for during a minute, so after a pause `mirror` must be run again.

**Tests.** `TestNoFileIsAbsentUntilEachNamedServerSaysSo`, `TestHistoryDoesNotEndWhereANamedServerFails`, `TestAMirrorReportsAFailureBeyondAGapAndSearchesOn`.
