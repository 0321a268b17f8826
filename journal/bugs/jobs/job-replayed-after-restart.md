# A provider forgot the job requests that it had taken when it restarted

**Found by** a model, from the code.

**How it showed.** Requests travel in the clear. After a restart, anyone who had seen those of the running epoch could have each run again.

**Cause.** The requests that were taken were kept only in memory.

**Fix.** Each is appended to a file under `--state` before it runs, and read back at the start. An epoch's file is removed once its requests are too old to be admitted.

**Cost.** One synced write of 40 bytes for each job, and a daemon that cannot make it refuses the job. At first it was not synced, and a failure stopped no job. A later review, by a model, pointed out that a power cut or a full disk then let a request run once more.

**Test.** `TestARestartLetsNoJobRequestBeReplayed`, `TestAJobGetsItsTurnOnlyOnceItsRequestIsOnTheDisk`.
