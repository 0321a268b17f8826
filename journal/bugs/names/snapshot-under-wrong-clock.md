# A snapshot made under a clock that was behind stood for every date since

**Found by** an independent test of backup and restore, by a model, as a suspicion. A unit test with a simulated clock confirmed it.

**Cause.** `--at DATE` took the last snapshot whose time fits, though earlier ones claimed later times.

**Fix.** Nothing says which of the two clocks was wrong, so it names both snapshots and asks for a number. A time that is still in the future is known to be wrong, and blocks nothing.

**Cost.** The dates between two such times need a number for good.

**Test.** `TestASnapshotUnderAWrongClockStandsForNoOtherDate`.
