# Auditors carried an admission that nothing confirmed

**Found by** models that tested real processes. Both faults came from who had to prove that a daemon is the one at the provider's address.

| fault | before | after |
|---|---|---|
| A daemon of the last release runs on after a move, and the new machine is off | 26 of 26 intact copies marked lost | 0 in 8 verdicts |
| A firewall keeps a daemon from its own address, as a router without hairpinning does. It loses 100 of 200 copies. | 16, 48 and 73 marked in three verdicts | 100 in the first, and cleared by the first after their return |

**Cause.** An auditor dropped an admission only if the address served a copy, so it took silence for agreement. The daemon made up for that by admitting nothing unless it reached itself.
But a daemon cannot see its address as others do: its router may refuse, and its `/etc/hosts` may mislead it.

**Fix.** The auditor carries an admission only if the address refuses four of its copies, chosen at random, as missing or damaged. It carries a withdrawal only if the address serves them.
The daemon now stops only if another server answers in its place. The auditor waits for the whole time to answer, and no longer 1.5 s, since a slow provider could otherwise never admit.

| option not taken | why |
|---|---|
| Ask for every copy | 128 connections at once to a provider whose disk is in trouble. |
| Ask for one copy | An old machine's list can hold a true loss among many intact copies. Four need four true losses, and luck. |
| Ask the address whether it signed this admission | Exact, but earlier daemons cannot answer, so the sample would have to stay beside it. |
| Count a 404 only with the daemon's header | Every provider that has not upgraded would fail for any large loss. |
| Remove the daemon's own test | Only that test stops a forgotten daemon when a tunnel answers 404 for the new machine. |

**Left open.** A forgotten daemon of an earlier release makes no such test, so that tunnel still confirms its admissions. [bug-tunnel-confirms-admission.md](../relays/tunnel-confirms-admission.md) has since closed that.
Auditors of an earlier release test nothing. An earlier daemon's admission is dropped if the sample has a copy that is damaged in the middle, which leaves those losses to the votes.

**Tests.** `TestOnlyAnAnswerAtTheAddressConfirmsALossOrAReturn`, `TestADaemonThatCannotReachItsOwnAddressAdmitsAndWithdraws` and `TestAnAdmissionIsDroppedUnlessTheAddressConfirmsIt`.
