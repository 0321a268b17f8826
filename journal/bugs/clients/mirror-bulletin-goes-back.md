# A mirror replaced its bulletin with an older one

**Found by** an independent test of the gateway, by a model.

**How it showed.** It ran with a new state folder, from a server that was behind.

**Cause.** It compared only with a serial in memory.

**Fix.** It verifies the stored bulletin at the start, and begins from that serial.

**Cost.** One signature check a run.

**Tests.** `TestAMirrorNeverGoesBackToAnOlderBulletin`.
