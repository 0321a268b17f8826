# A firewall that reset connections after the handshake passed every probe

**Found by** an independent test of [probes](../../decisions/link-probes.md), on real processes.

**How it showed.** The routers of four auditors let each new handshake through, and answered its first data with a reset. Kept connections went on working.
Four good providers failed undisputed 8 times of 8, and `status` listed no problem.

**Cause.** A probe passed if the other end hung up, because peers that know no probes do that. A hang-up does not show who sent it.

**Fix.** A probe passes only if its reply begins with a TLS alert. The request is now the header of a record that is too long, which every released peer answers with an alert before it hangs up.
A crowded peer that hangs up at once now counts as a refusal. Half of the panel may do that.

**Not chosen.** Remembering which peers have replied before. An auditor that starts during the trouble would know of none.

**Tests.** `TestAProbePassesOnlyIfThePeerItselfRepliesInTime`.
