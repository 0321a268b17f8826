# A whole copy stayed lost at a daemon that does not withdraw

**Found by** an independent test of rules 5 on real processes, by a model.

**How it showed.** Copies of 300 kB were lost and put back, in a mesh where no other provider had room. At a daemon without its key they were still lost after two runs of `repair`, which failed both times.
At a daemon of `840c2e0`, `repair` overwrote two damaged copies, and uploaded them again in its next run. They stayed lost too. Under rules 4, votes restored both.

**Cause.** Under rules 5 only a whole read clears such a loss. `repair` made that read only at stock servers, and took every daemon to withdraw by itself.
A daemon needs `--key` and `--genesis` for that, and one of `840c2e0` withdraws only over 16 of its own admissions at a time.

**Fix.** If no other provider has room, `repair` reads a daemon's lost copy whole before it overwrites it. If the copy is sound, it clears the loss as it does for a stock server.

**Not chosen.** Reading first, as at stock servers, would also save a new copy where others have room. But most lost copies at daemons are really lost, and each of their repairs would wait for a read that fails.

**What remains.** A copy that `repair` overwrites at such a daemon is cleared only by the next `repair`.

**Test.** `TestALostCopyThatADaemonDoesNotWithdrawIsClearedByAWholeRead`.

**Superseded** by [bug-keyless-copy-stays-lost.md](../archive/keyless-copy-stays-lost.md): the archive now reads first.
