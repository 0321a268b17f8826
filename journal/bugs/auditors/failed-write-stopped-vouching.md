# One failed write stopped an auditor from vouching

**Found by** an independent test of restores, by a model. Two of four auditors were down for four epochs, and a third's disk was full for a moment. With all four up again, no verdict came.

**Cause.** A failed write replaces the protocol's machine. The new one needed nobody's word, but could not vouch until it had recovered. That took answers from the peers that waited for it to vouch.

**Fix.** `replica.Vouched` also passes on that the last machine could vouch. It costs nothing.

**Test.** `TestAProcessThatReplacesItsMachineStillVouches`.
