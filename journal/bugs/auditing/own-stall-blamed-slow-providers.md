# An auditor's own stall counted against slow providers

**Found by** the history checker, in [`dead-and-slow.yaml`](../../runs/scenario-runs.md#dead-and-slow) on a busy machine. **It is fixed but for a slot's last second.**

**How it showed.** Providers that answered after 4.5 s of the 5 s allowed were failed and suspended. With the auditors stopped for 0.8 s in every 3, 1,868 of 4,000 failed in one epoch, and 719 were suspended.

**Cause.** A read's deadline ran on while the process stood still, and only a stall of over 1 s breaks the link. In four of five such failures the answer was waiting in the socket:
the auditor read its first byte, met the deadline, and reported `malformed HTTP response "H"`. A stall can also delay the request. And one of any length did harm if it began in a read's last fifth, which the link does not cover.

**Fix.** The auditor notes each step that is over 0.1 s late. When a deadline passes, the read gets that time back, up to the link's tolerance. After a longer stall it gets a fiftieth of the time to answer, to take what has come.
The same stops then failed one provider, and suspended none.

| other option, not built | why not |
|---|---|
| Break the link at shorter stalls. | Each would void 5 s of reads, so a busy auditor would verify nothing. |
| Void only the silences beside a stall. | That flatters a provider that drops requests. |
| Only look at the socket once more. | It misses a delayed request, and a stock server's second one. |

[An earlier attempt](../auditors/one-late-round.md) gave extra time for breaks of the link, and was dropped because it passed late answers and signed batches too late. This one gives at most the tolerance, voids what was void before, and ends before the slot must close.

**Cost.** A provider that is up to 1 s late passes a read in which its auditor stood still for as long. A late step counts whole, which can add up to 0.25 s to the stall. After a stall, a batch can be signed up to a quarter of the spare grace later: 0.25 s by default.
A read allocates two more small objects.

**What remains.** A silence that outlasted its slot would go unreported, while the passes beside it count. So with the default grace, a read in a slot's last 0.75 s or so gets less back, down to about 0.15 s.
More would take the second in which the last batch is acknowledged. A handshake gets no time back, and neither do stalls of under 0.1 s.

**Tests.** `TestAnAuditorsOwnStallTakesNoTimeFromAProvider`, and `TestAChallengesLeewayIsTheToleranceAndEndsBeforeItsSlotMustClose`. The remainder is `TestWithTheDefaultGraceAStallAtASlotsEndIsGivenBackInFull`.

**Since then.** The default grace is 10 s, which gives every read its whole leeway. Verdicts come 4 s later. A mesh keeps the grace with which it was founded.
