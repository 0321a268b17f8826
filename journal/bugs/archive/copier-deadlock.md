# `place` could hang for good

**Found by** a run of the short tests that never ended, before any release had the bug. `TestAnInterruptedPlaceKeepsWhatItDidAndResumes` then hung in two of four series of 100 runs.

**Cause.** The queues for slow holders made the launcher take a place on the archive's line, and then wait for room among the running tasks. A running task that needed the line again waited for that place.

**Fix.** The launcher waits for room first. It costs nothing.

**Test.** `TestATaskThatWaitsForRoomKeepsNoRunningOneFromTheLine`.
