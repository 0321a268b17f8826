# A daemon cannot find out a relay that serves only the daemon

A relay has the daemon's tunnel, so it knows the address from which the daemon's checks come. Readers sign nothing, and a challenge must look like any other read. Take relays A and B, in that order, and two worlds.

1. A forwards the checks, drops readers' requests, and invents as many of its own. Readers then ask through B, which is honest.
2. A is honest, and B invents as many reads as A carries.

In both the daemon sees its checks pass, some reads through A, and others through B. So a rule that replaces the lying A also lets a lying B get every honest relay before it replaced, and all of a provider's relays together can [fail it](relays-fail-a-provider.md).

This holds for what a daemon sees today. Auditors could sign which ways they found working, which needs a new signed format, and has not been built.

The harm is bounded: a read waits for a fifth of the time to answer, and the provider has one way fewer.

**Test.** `TestKnownBugARelayThatForwardsOnlyTheDaemonsOwnReadsIsKept`.
