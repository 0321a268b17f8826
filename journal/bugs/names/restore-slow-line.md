# `restore` and `repair` lost files to their own parallel reads on a slow line or a rate-limited holder

**Found** by an independent test of the archive's commands, by a model. With holders at `--download-rate 100KB`, `restore` got 0 of 100 files.
On a line of 4 Mbit/s it lost about half. `repair --follow` never copied from a holder at 200KB. With `--parallel 4` all was well.

**Cause.** 64 reads shared the rate, each had 5 s for its next 16 KiB, and a timeout was final.
The provider made it worse: every waiting download reserved bytes from its limiter, and those that hung up left it in debt, with the link idle.

**Fix.** A command's reads share a `line.Line`. A timeout in company is no longer final: one read for each holder is tried again alone, while the others
that timed out wait. If it gets through, a quarter as many run at once, and one more after each round of successes. If not, the holder is at fault, and they all fail.
`get` does the same among its holders. At the provider, one download at a time waits for the limiter. Challenges do not use the line.

**Cost.** A dead holder that no other can stand in for stops a command's transfers once, for 5 s after those under way have ended.
A holder that sends under 16 KiB in 5 s to a lone read is still given up on, also if other clients take the rest of its rate.

**Tests.** `TestDownloadsThatStarveEachOtherAllFinish`, `TestDownloadsThatHangUpDoNotUseUpTheRate`, and those of `internal/access/line`.

**Considered and dropped.** A longer limit for each read only moves the threshold, and makes dead holders dearer.
Halving at every timeout lets one dead holder throttle all others. Byte counters cannot tell a quiet line from one that is draining its send buffers.
