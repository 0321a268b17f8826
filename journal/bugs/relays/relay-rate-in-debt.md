# Readers that hung up put a relay's rate in debt

**Found** by an independent test of relays under load, by a model.

**How it showed.** After four restores through a relay with `--rate 250KB`, a read of 20 kB took 69 s on the idle relay.

**Cause.** Every transfer reserved its bytes in one `rate.Limiter`. A reservation that is cancelled is not refunded while later ones wait, and each loser of a race cancels one.

**Fix.** Only one transfer waits at the limiter. The daemon and the auditor each had their own code for that, and all three now use `crowd.Turnstile`.
The daemon's `--receive-rate` had the relay's mistake, and is mended the same way.

**Cost.** None seen.

**Test.** `TestReadersThatHangUpLeaveTheRateNoDebt`.
