# One reader's lossy line slowed all other readers

**Found by** an independent test of the volunteers' tools, by a model. [The fix for short queues](../relays/short-queue-stalls-tunnels.md) had caused it.

**How it showed.** One reader behind a policer of 60 kB/s used four connections. A `get` of 5 MB from another address then took 6 to 39 s, in place of 0.2.

**Cause.** The daemon summed the losses of all connections, took them for its own uplink's, and let one answer send at a time. The others got one 19 kB piece for each of the slow reader's turns.

**Fix.** A connection that has delivered half a piece since its last loss may send while fewer than four do. On a crowded uplink it soon loses packets too, and is held again.
The `get` took 0.2, 3.3 and 3.3 s, so the tester's script, which allows 3, still fails. In virtual time, a further 5 MB on a connection takes 1 s on average, in place of 14 to 23.

**Left.** A new connection has shown nothing, and waits for its turn (`TestKnownBugANewConnectionWaitsForALossyReadersTurn`). Letting it pass would undo the earlier fix for short reads, and a failed epoch is worse than this wait.

**Cost.** None was seen. On a real line of 350 kbit/s with a queue of 6 kB in the router, a sound provider failed some epoch in 1 of 5 runs before, and in 2 of 7 after, on a busy machine. With the queue on its own interface it failed in 0 of 2.

**Test.** `TestLossesAtOneReadersEndDoNotHoldOthersBack`, which fails without the fix.
