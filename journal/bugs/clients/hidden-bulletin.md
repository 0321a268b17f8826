# A bulletin that only a liar had left a client with none

**Found by** an independent test with lying auditors, by a model.

**How it showed.** Later commands refused the honest auditors' bulletin as older, and tried a suspended provider first.

**Cause.** The state folder kept the newest bulletin's serial, and not the bulletin.

**Fix.** It keeps each bulletin that was fetched whole. A client settles for a proof only if all servers that it heard offer the same one.

**Cost.** One more small file is written for each bulletin. While servers differ, a new client fetches the whole list.

**Tests.** `TestABulletinThatOnlyALiarHasLeavesNoClientWithout`.
