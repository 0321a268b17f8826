# A job waited five minutes at a hung holder, and chose it again

**Found by** an independent test, by a model. **Fixed.**

**Cause.** A job may rightly be silent for 320 s at the defaults: a turn in the queue, a minute to compile, and its own time. The client could not tell that from a stopped process, and noted nothing afterwards.

**Fix.** While it waits, the client asks for `/healthz` every 5 s, which daemons of every release answer. It leaves after 30 s with neither an answer nor any output. That is twice what a stopping daemon takes to finish its requests.
It then notes the holder as slow, so jobs and reads try it after the others for an hour.

Signs of life within the job's own answer were not built: relays and proxies need not pass them on.

**Tests.** `TestAJobSoonLeavesAHolderThatHangsAndTriesItLastNextTime` and `TestAJobStaysWithAHolderThatAnswersWhileItWorks`.
