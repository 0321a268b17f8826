# A short read that was asked for again gave its first bytes twice

**Found** by an independent test of the clients, by a model. A small file lay across a multiple of 64 MiB of a shard, and the bytes just after that were damaged. The gateway, `get` and a daemon that ran a job all crashed.

**Cause.** Such a read is two requests. A daemon refuses a short read of a damaged copy, and the reader then asks again in whole groups. It asked for the whole range again, and so wrote the first request's bytes twice. The reader of stripes ran past its last cell.

**Fix.** The second try begins after the bytes that have been written.

**Cost.** None.

**Test.** `TestAShortReadThatIsAskedForAgainGivesEachByteOnce`. Without the fix a read of 5,000 bytes gave 8,000.
