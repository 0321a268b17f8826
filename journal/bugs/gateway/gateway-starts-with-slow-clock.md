# A gateway that started with a slow clock doubted its verdict too late

**Found by** the author of [an earlier fix](gateway-trusts-old-verdict.md), a model.

**How it showed.** Cut off before its first new verdict, it listed old names until its own clock reached the next cutoff.

**Cause.** Only a verdict that came early could show that the clock was slow. The claim that nothing else could was wrong: every HTTP answer has a date.

**Fix.** The client notes the date on each server's latest head, and counts on from it by the monotonic clock. A newer verdict is possible once a third of those servers, or the local clock, have reached the cutoff. Dates can only bring doubt forward.

**Other ways.** These were reasoned. Going by the latest date would let one liar make every gateway ask all auditors each second. Needing a quorum until the first new verdict would stop a gateway that has only mirrors for up to an epoch after each start.

**Cost.** If a third of the servers that it has heard run fast, a gateway needs a quorum's word early. Liars can be that third until it has heard all auditors. A cache that keeps old dates gives no help.

**Test.** `TestAGatewayThatStartsWithASlowClockDoubtsFromTheTrueCutoff`.
