# Stopping one of two relays failed a running job

**Found by** an independent test of relays under stress, by a model. **Fixed.**

**Cause.** The transport repeats a request on the next way. The daemon had taken it already and answered 409, which the client took as final.

**Fix.** That refusal now leads to another try, with a new nonce. The first run's record never reached the client, so only one is paid.

**Test.** `TestAJobOutlastsARelayThatStops`.
