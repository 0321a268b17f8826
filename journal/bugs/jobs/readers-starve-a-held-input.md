# The fetchers of a held input could starve each other for good

**Problem.** An auditor that had begun to fetch a held input from its holders never stopped, and more joined as time passed. On a line so narrow that all overlapping readers time out, none then got a byte.
The tests' `narrowLine` had been such a line until [inputs went to disk](../../decisions/job-inputs.md), when it was changed to serve the first of its readers.
With overlapping fetches bringing nothing again, an honest provider lost its pay in both narrow cases of `TestSteadyJobsOnANarrowLineCostAnHonestProviderNoPay`. This was seen only in simulation.

**Fix.** A fetch of a held input that brings no byte makes its auditor leave the holders alone for a random time. The bound doubles from 2 turns to 16, and any byte resets it.
So the first that has the line alone tends to keep it. The auditor goes on asking its peers. Both cases pass with the strict line.

**Why only held inputs.** Samples and claims have most of an epoch before they count as unserved, and a cheat that sends nothing must not gain time. An outright refusal causes no rest either.

**Cost.** When a silent holder returns, each fetcher may wait up to 16 turns before it asks again. That is four fifths of an hourly epoch.
