# A daemon or relay on a read-only disk went back after a restart

**Found by** the author of [the fix for full disks](full-disk-goes-back.md), a model.

**How it showed.** It used verdict 3 from memory, restarted, reached only a server with verdict 2, and went by that.

**Cause.** It trusted its record as the floor, though it could see that the folder took no writes.

**Fix.** Such a server writes its first record even if that is unchanged. If the write fails, it uses no verdict until it has one whose successor is not yet possible, or a quorum says that there is none newer. Until then a relay keeps its old list.

**Cost.** One small write at each start. A daemon that starts on such a disk while the mesh is late and has no quorum takes no jobs or uploads. It serves reads. [One case remains](../../limits/unwritable-state.md).

**Tests.** `TestAServerThatCanWriteNothingDoesNotGoBackAfterARestart`, `TestAServerThatStartsWithNoRoomForARecordNeedsAQuorumsWordOnce` and `TestARestartedRelayGoesByNoVerdictBeforeTheRecordedOne`.

**Replaced.** A server now [uses no verdict that it has not recorded](../../decisions/unrecorded-verdicts.md), and the tests of going on from memory went with that code.
