# Uploads, small reads and many downloads crowded out challenges

**Found** by an independent test of the known limits, by a model.

**How it showed.** A good provider was failed in every epoch by a plain `place` on a downlink of 2 Mbit/s, and by 160 reads of 16 KiB or 256 downloads on an uplink of 4 Mbit/s.
On a simulated hard disk, 512 reads of 16 KiB failed it too. The reported case there, 128 downloads, did not repeat, nor did it with 512.

**Cause.** [Only downloads gave way](../../decisions/busy-providers.md), and only one by one: each could always have two segments in the router's queue. Nothing held uploads back.
Reads of up to 16 KiB, and the opening of every download, stood in the same lane at the disk as challenges.

**Fix.** Whatever is longer than a challenge, which has 4 KiB at most, gives way. Still only the range decides, and nothing is refused or excused, so a cheat gains nothing.

- *Uplink.* Answers and jobs' outputs take turns of 19 KiB, which hold a whole group. 32 may send at once at first. That doubles while there is no queue,
  and falls, as far as 4, while every sender meets one of 250 ms or a tenth is lost. Source addresses take turns, so one host's downloads do not keep out a repair or a re-run.
- *Downlink.* The daemon offers each upload or module the window that a download would allow itself, by `TCP_WINDOW_CLAMP`. Old archives are paced too.
- *Disk.* Such reads and openings get 8 of the 32 small calls.

**Cost.** A read of 5 to 16 KiB on a new connection takes about one more round trip, and shares the downloads' rests.
In the simulation, 64 downloads that begin together from 500 ms away wait up to 4 s for a group. `BenchmarkCachedItem` shows no change beyond its noise.

**Tried and dropped.** Refusing with 503: readers take that as final. Pacing uploads by reading slowly was not built, since the system's buffer lets each begin with a burst.
A first version doubled the places while the *shortest* wait was small, and overshot to a queue of 1.7 s: the first of a round's packets still meet the old queue.
With 8 places as the least, a line of 1 Mbit/s stayed too full. Starting at 16 kept far readers waiting over 5 s.

**Still open.** A flood of reads of 4 KiB or less. With 500 at once on 4 Mbit/s, 9 of 197 challenges were late.
Length cannot tell them from challenges, and rationing by address would hold back all auditors behind one proxy.

Behind a reverse proxy the daemon's socket ends at the proxy, so it sees no queue. [That](../providers/unseen-line.md) and [the flood](../providers/short-reads-fill-the-line.md) were fixed later.

**Tests.** `TestAnyNumberOfReadersLeavesTheUplinkToChallenges`, `TestUploadsFillTheDownlinkAndKeepItsQueueShort`, `TestOpeningDownloadsAndSmallReadsLeaveRoomOnTheDisk`,
`TestAllTransfersButChallengesGiveWayOnTheLine` and `TestOneSourceDoesNotKeepAnotherWaiting`.
