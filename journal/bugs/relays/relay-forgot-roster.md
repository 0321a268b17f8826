# A restarted relay forgot the roster, and failed every provider behind it

**Found** by an independent test of relays, by a model. The founding auditors had been replaced, and the running relays had followed that.
Each relay that was then restarted answered 503 to every read, until someone gave it `--server`. A sound provider behind two such relays failed 6 of 6 epochs.

**Cause.** The relay kept its verdict in memory, and each start began with the auditors of the genesis. It opened a client with a state folder, but never read a verdict through it.

**Fix.** At each look for news, the relay has that client record the latest verdict. If the record is ahead of the relay, the relay asks the auditors that it names or announces.
A state folder that cannot be written gives a warning, and stops nothing. On the same real processes the provider then failed 0 of 6 epochs.

**Cost.** A relay asks for the latest head twice a slot, and writes one small file an epoch.

**What remains.** A relay of an earlier release has recorded nothing. If the founders have all gone, its first start after the upgrade needs `--server`, as a new client does.
Until it knows the providers it still takes tunnels and passes their health checks, so daemons do not replace it.

**Test.** `TestARestartedRelayFindsTheAuditorsThatReplacedTheFounders`.
