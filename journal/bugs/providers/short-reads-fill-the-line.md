# Restores of small files, and floods of short reads, failed a provider

**Found** by an independent test of relays under load, by a model. The flood was a stated limit.

**How it showed.** Three users restored 1,700 files of 4 kB from a relayed provider on 2 Mbit/s, and it failed both epochs. At its own port it failed in some runs.
With 500 reads of 4 KiB open from one address, it failed 3 of 3 epochs.

**Cause.** A read of up to 4 KiB might be a challenge, so the daemon answered each at once, and all waited together in the router.
Relays made it worse: a reader tries another way each second, and the daemon sent the answer on each.

**Fix.** Each address has 8 short reads in 4 s that never wait, and as many more of one KiB as all auditors may make. Its further ones wait in the daemon, take turns with other addresses, and pass a [rate that follows the line](unseen-line.md).
At most 32 of them are at the disk at once. Reads of one KiB are counted apart from longer ones, so a restore does not delay challenges even from the same address.
Each try of a relayed read waits for itself, and is dropped when its reader hangs up. Nothing is refused, and only length and address decide, so a cheat learns nothing new.

**Wrong guesses.**

- Reads of one KiB first always had 125 kB a second, which is half of the line. A flood of them still failed 2 of 3 epochs. The line carried about twice the bytes that the daemon counted.
  We take that to be TCP sending answers again, since a connection that has waited still has the short timeout of its handshake. That floor is gone.
- Reads of one KiB were first paced behind a proxy that names no reader too. Challenges share their lane there. A test of this fix, by another model, failed a daemon that knew no auditor
  on a fast, idle line, with five restores of 900-byte files. Such reads are no longer held back.
- A daemon that knows no auditor goes by its readers' round trips. Looking at them after their wait gave a queue of 7 s in simulation, since they were stale.
  Waiting until all showed 200 ms lost 6 challenges in a real run, since the system's mean lags. A rise of 25 ms at a quarter of them now counts.

**Cost.** After a start, one address gets about 25 files of 4 kB a second from a daemon, and more as the rate rises. Readers on the daemon's own machine are not paced in a mesh on that machine.

**Left.** A flood from many addresses, or through a proxy that names none: see [the limit](../../limits/floods-of-short-reads.md).

**Tests.** `TestAFloodOfShortReadsLeavesTheUplinkToChallenges` and `TestRestoresOfSmallFilesFailNoChallengeOfAThinProvider`.
