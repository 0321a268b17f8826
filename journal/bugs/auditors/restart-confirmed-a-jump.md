# Restarts confirmed a jump of the clocks

**Found by** an independent [check of the limits](../../runs/checks-of-the-limits.md), by a model.

**How it showed.** All four clocks jumped two epochs ahead, and the auditors rightly kept to the old time. Two processes were restarted, and both epochs became final at once.

**Cause.** The steady clock was kept only in memory. A new process went by the system's clock, and vouched for it.

**Fix.** The auditor stores the steady time of the machine's boot, with the boot's ID. A start under the same ID carries on from the uptime.
If the system's clock is behind that, it starts afresh as before. Otherwise clocks that were once ahead together would leave it ahead until a reboot.

**Cost.** A restart no longer makes auditors accept a clock that was rightly stepped ahead. `archive submit` does, as for running ones. One small file is written at each start and step.

**What is left** is [a reboot, and other systems than Linux](../../limits/clocks-ahead-from-the-start.md).

**Tests.** `TestRestartsOfTheProcessesConfirmNoJump` and `TestClocksThatAreALittleAheadAtARestartOfTheProcessEndNoEpochEarly`, both in virtual time.
