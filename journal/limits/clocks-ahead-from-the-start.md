# Auditors that start with clocks a little ahead end epochs early

[A jump under a running auditor](../bugs/auditors/small-jump-ends-epochs.md) is fixed, and so is [a restart of the process](../bugs/auditors/restart-confirmed-a-jump.md) on Linux. A reboot of the whole mesh cannot be, while a short power cut needs no step from anyone.

Take a mesh that stops just after verdict 1, and an archive that is offline, as it may be.

| | the auditors start again | their clocks | verdicts 2 and 3 |
|---|---|---|---|
| world A | two epochs later | are right | are overdue, and must come |
| world B | at once | are two epochs ahead | must not come for two epochs |

The disks are the same, and so is every reading of every wall clock. The monotonic clock begins anew with the machine. So every message is the same too, and any program does the same in both worlds.
Waiting does not help: after any wait, the clocks of B are still two epochs ahead.

Only a clock from outside could tell the worlds apart. Asking for the archive's word after every restart that spans a cutoff would do that, and would stop a mesh for good after a short power cut while the archive is away.
The mesh asks for it from three epochs on, which bounds the harm.

The argument does not cover a reboot of more than `f` auditors while others keep running. Those others still know the time, and are overruled. Nor does it cover macOS and Windows, whose uptime is not read.

**Test.** `TestKnownBugClocksThatAreALittleAheadAtAStartEndEpochsEarly`.
