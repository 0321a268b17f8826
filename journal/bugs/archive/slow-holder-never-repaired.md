# Items whose last holder had a thin uplink were never repaired

**Found** by an independent test of the service, by a model. Eight files of 2 MB were at a holder with 256 kbit/s. After 11 minutes none had a second copy, though the imported files were on the archive's disk.

**Cause.** A fetch under 16 KiB a second was cancelled, which deleted its bytes, and counted against the target. The upload after two stalls needed a third target.

**Fix.** That pace now only makes the archive look for a quicker way.

- If it has the imported file, it uploads that beside the fetch, and the first to end wins.
- Otherwise it reads from the holder for up to 15 seconds. It tries another target only if starting again would take under a quarter of the time that is left. The first fetch goes on meanwhile, and the archive returns to it if no other does better.
- A stall counts against a target only if the holder serves the archive. With no other target, the one that stalled gets an upload.
- A note in `fetching/` sends a later run to the target that has the bytes.

Taking every fetch that moves would let a target that drips hold an item for good. Starting a second target to compare would halve a thin holder's pace.

**Cost.** A slow holder has one more reader for 15 seconds in about every two minutes of each fetch. A raced upload sends some bytes twice.
A target gets four fetches of items over 1 MiB at once, and not eight, since a wait in its queue looked like a stall.

**Measured** on real processes, in one run: all eight files had a second copy after 166 seconds.

**Tests.** `TestASlowFetchIsKeptUnlessThereIsAQuickerWay`, with simulated daemons in virtual time, and `TestAnInterruptedFetchGoesOnAtTheSameTarget`. Both fail on 1cde446b.
