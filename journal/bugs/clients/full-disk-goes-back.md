# A gateway on a full disk went back after a restart, or lost the roster

**Found by** independent tests of agreement and of the clients, by models.

**How it showed.** It used verdict 3, and after a restart verdict 2. Another missed a handover, and never found the new auditors. By reading, daemons and relays did the same, and a relay could go back even with a sound disk.

**Cause.** Replacing the record needs room, and servers went on without it. Announced charters were kept only on disk. A relay's list of providers began from the genesis, whatever was on record.

**Fix.** If the record of the verdict or bulletin cannot be replaced, it is written in place. A charter that cannot be filed stays in memory, and after a restart is fetched from any auditor that the folder knows. A gateway uses no verdict that it cannot record. A relay takes no first list from before its record.

**Cost.** A power cut during a write in place may damage the record, which the client then reports. A gateway whose state folder is read-only gives 503. [One case remains](../../limits/unwritable-state.md).

**Tests.** `TestARestartOnAFullDiskGoesBackToNoVerdictOrBulletin`, `TestAServerThatCannotRecordRemembersAnAnnouncedRoster` and `TestARestartedRelayGoesByNoVerdictBeforeTheRecordedOne`.

**Replaced.** A server now [uses no verdict that it has not recorded](../../decisions/unrecorded-verdicts.md), and the tests of going on from memory went with that code.
