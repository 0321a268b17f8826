# Readers starved each other behind relays, and got 503

**Found** by an independent test of clients, by a model. Three sound daemons were behind two relays with `--rate 100KB`. Of 40 readers at once, 1 to 8 got 503.

**Cause.** A gateway's read went on the shared line only once it, or a read of the same holder, had timed out. Reads of other holders, and reads that were under way, kept the relays full.
So a holder's trial was not alone, and the holder was blamed. That was worked out from the code and shown in a simulation, and not traced on real processes.

**Fix.** If only relays reach a holder, its read takes those relays on the line too. Other such reads through them join the line, at their next write if they are under way.

The other option was never to blame a holder while its relay carries other reads. On a busy gateway, the readers of a hung holder would then wait for ever.

**Cost.** The trial of a hung holder behind a relay now holds up the readers of other holders that only that relay reaches. Direct holders are not affected.

**Left.** A holder with a direct address that has fallen back on its relays does not count as being behind them.

**Test.** `TestAHolderIsNotBlamedWhileOthersFillItsRelay`. On real processes all 40 readers got their files in three runs of three, and 8 had failed in one run without the fix.
