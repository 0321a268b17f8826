# A closed shard was served to everybody once its sender had asked for it

**Found** by an independent test of the fixes to takedowns and private folders, by a model. After a takedown, a depositor's `place` read its unlisted stripe back. For the next hour a plain GET gave the withdrawn file.

**Cause.** The sender's signed request opened the shard for a time, and the read never looked at who was reading.

**Fix.** Each read of an unlisted stripe carries a permit, and a daemon serves a closed shard only with one. The separate request and its timers are gone. No release had them.

**Cost.** One signature for each such read. Any working key of the archive can still read a closed shard whose ID it knows.

**Test.** `TestAfterATakedownOnlyTheirSenderCanReadShardsThatWereNeverListed` now asks as a stranger after `place` too.
