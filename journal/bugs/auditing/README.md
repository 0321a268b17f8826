# Journal: bugs/auditing

<!-- Written by `go test ./journal -update`. -->

- [No alert fired for an auditor that challenged nobody](blind-auditor-no-alert.md)
- [`verify --catalog` deleted a mirror's files](catalog-claimed.md)
- [Restored auditors lost certificates across a change of roster](certificates-lost-across-a-handover.md)
- [One claim about provider 4,294,967,295 exhausted every honest auditor's memory](claim-exhausts-memory.md)
- [Uploads, small reads and many downloads crowded out challenges](crowded-challenges.md)
- [One flipped bit in an auditor's log dropped all later records](damage-drops-later.md)
- [The archive forgot that it had read wrong bytes](damage-forgotten.md)
- [Readers met damage and did not report it](damage-unreported.md)
- [A damaged charter in a client's state blocked every command](damaged-charter-on-record.md)
- [Small damage, or a restore from a live backup, kept an auditor out](damaged-stops.md)
- [`place` waited for dead providers one after another](dead-providers-in-turn.md)
- [One missing copy failed a daemon that makes no statement](declined-copy-found-slowly.md)
- [Liars got intact copies marked as their provider began to drop reads](drops-that-begin.md)
- [The simulated year counted fewer losses than it expected](expected-losses-unconfirmed.md)
- [Half of a resolver's answer was taken for all of it](half-an-answer.md)
- [A firewall that reset connections after the handshake passed every probe](hang-up-passed-probe.md)
- [Replacing the roster by `add` and `remove` lost old verdicts](history-lost-in-handover.md)
- [Marking stalled at a provider with a hole in every copy](holes-stall-the-marking.md)
- [A kill just after damaged records were set aside hid the loss](kill-hides-loss.md)
- [In a large loss, missing copies that auditors had met stayed unmarked](large-loss-marked-late.md)
- [Silence that an ended run met was never followed up](later-silence-not-followed-up.md)
- [Liars could keep one provider's losses from being marked](liars-fill-one-providers-rechecks.md)
- [More than three times a provider's plan could arrive in one slot](load-on-arrival.md)
- [After a break of the auditors, their make-ups failed a faultless provider](make-ups-overload.md)
- [A provider whose listed address was dead passed at its old one](old-address-passes.md)
- [A loss whose claim ran out of time waited through the backlog again](overdue-loss-waited-twice.md)
- [Auditors with a broken resolver or no IPv6 failed a perfect provider](own-network-accuses.md)
- [An auditor's own stall counted against slow providers](own-stall-blamed-slow-providers.md)
- [The test of a panic in auditing failed at random](ping-rounds-after-panic.md)
- [A provider could hide behind the private zone that it serves](private-zone.md)
- [A proxy's 503 counted as an auditor's answer](proxy-503-counts.md)
- [Half of the challenges could be predicted](public-deal.md)
- [Many flaky providers used up the ration for trials](rations-ran-out-for-flaky-providers.md)
- [Datagrams failed providers that connections would pass](reaching-providers.md)
- [A caller's reset could end a server under Wine](reset-before-accept.md)
- [A rolling restart lifted flaky suspensions](restarts-lifted-flaky-suspensions.md)
- [Restarts prolonged lost state](restarts-prolong-lost-state.md)
- [One liar kept repaired copies lost for good](restoration-blocked.md)
- [A choice of older rules was kept in silence, and lost by `recover`](rules-held-in-silence.md)
- [Samples and a provider's word cleared proved losses](samples-cleared-losses.md)
- [A backlog of sampled re-runs kept a caught cheat from being barred](samples-starve-claims.md)
- [A mesh that was short of processor time stopped finalizing](short-of-processor.md)
- [Restored or emptied auditors signed final epochs again](silence-taken-for-proof.md)
- [Auditors with wrong clocks charged pauses to the provider](slow-clock-charged-pauses.md)
- [A stalled upload that an auditor meant to refuse was never answered or cut](stalled-body.md)
- [A slow read held the whole line](trial-stops-line.md)
- [Trials held a struggling machine down](trials-held-a-machine-down.md)
- [True claims went last, and a first loss's votes lost their room](true-claims-went-last.md)
- [An outage of the resolver was cached for a day](unanswered-lookups-cached.md)
- [With no spare provider, an unavailable copy was never mended](unavailable-never-rewritten.md)
- [The daemon forgot the damage of a copy that was not listed yet](unlisted-damage-forgotten.md)
- [A dead provider at an IPv6 address passed for good](unreachable-keeps-passing.md)
- [One liar delayed a loss by four epochs](void-claim-delays-loss.md)
- [Votes in void batches left deleted copies unmarked for epochs](void-votes-delay-losses.md)
- [A wiped provider looked like an outage](wiped-called-outage.md)
- [A wiped provider that owned up stayed failed, and never got its copies back](wiped-stays-failed.md)
