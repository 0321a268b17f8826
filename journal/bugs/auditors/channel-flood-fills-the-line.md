# A flood of alarms or bulletin messages crossed the line at full rate

**Found by** the work on [sampled trials](../../decisions/sampled-trials.md), which left it as a known issue.

**How it showed.** An auditor dropped a resting peer's messages, but went on reading them at 64 kB/s. From 99 liars that is 52 Mbit/s, by calculation.

**Cause.** Channels share a connection with the votes, so they drop messages and never stop reading. Nothing then made TCP push back.

**Fix.** A message that is dropped while its sender rests costs 33 times its size in the connection's budget. Drops that a slow reader causes cost nothing more.
Malformed alarms make their sender rest in proportion to their size, or a liar could stay just short of any drop.

By calculation a liar now gets 2 kB/s of dropped bytes through, or up to 5 kB/s of bulletin messages and about 14 kB/s of sound alarms. That is at most 17 Mbit/s from 99.

**Cost.** A peer that floods is heard late on all matters. Traffic that ignores TCP, or goes to another port, can fill a line as it can anyone's.

**Test.** `TestAFloodOnAChannelSoonStopsBeingReadWhileItsSenderRests`.
