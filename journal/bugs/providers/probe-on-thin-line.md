# The archive gave up on sound idle providers over a thin line

**Suspected** by a model that worked on the project, and reproduced on real processes.

**How it showed.** Behind 40 kbit/s, `place` gave up on all of 240 sound providers that held nothing.

**Cause.** It called up to 512 at once, and took each timeout for the provider's. The calls starved each other. The call of all
[providers that await a trial](../auditing/dead-providers-in-turn.md) had the same mistake.

**Fix.** Both use one roll call, in `internal/access/line`. Silence counts only while a *witness*, a provider that is known to answer, goes on
answering promptly. If it is late, the roll begins again with a quarter as many at once. With no witness, 3 are called at once until one answers and becomes it.

**Cost.** Where some answer and some do not, the silent are called twice: up to 10 s more. With no witness at all, each three dead providers take one time limit.
Providers that await a trial are called 16 at once even with no witness, which is too many for TLS on such a line.

**Failed attempts.** A witness that could take twice its usual time was never late before the calls had timed out. After a roll is given up its
packets still fill the line, so no witness was found, and the next calls were believed. It is now sought for a minute.

**Tests.** `TestTheProbeOfIdleProvidersGivesUpOnNoSoundOneOverAThinLine`, `TestOneDeadPeerDoesNotGetSoundOnesOnAThinLineGivenUpOn`, `TestOnlyTheDeadAreAbsentOnAnyLine`.
