# Trials held a struggling machine down

**Found** in [two runs at full scale](../../runs/knocks-on-real-machines.md), by the laboratory's check of promise 8.

**How it showed.** A machine with a thousand providers was starved for 20 s. Trials, knocks and repeated handshakes then kept it from answering for over a minute, and 346 of its providers were suspended.
Two providers under different names on one line could be overloaded in the same way.

**Cause.** Trials were capped for each home, and a home went by host name. A thousand homes on one machine got a thousand caps, just when the machine had least room. Nothing fell when the reads went unanswered.

**Fix.** [Homes at one address share a cap](../../decisions/a-cap-for-each-address.md), which falls while that address does not keep up.

**Cost.** Many homes that die with one machine stay listed for 20 to 90 s, where it was 15.

**Left.** Two providers on one line that have different addresses, or only relays, still get a cap each. A relay has no cap of its own.

**Tests.** `TestTrialsDoNotKeepAStalledMachineDown`, `TestLiarsCannotUseASharedCapToKeepADeadProviderListed`, `TestTwoNamesForOneAddressShareACap`, `TestTheCapOfAnAddressFallsUnlessItKeepsUp`
and `TestOnlyAVerifiedAnswerFromItsOwnHostShowsAProvidersAddress`. Open: `TestKnownBugTwoAddressesOfOneLineEachGetAWholeCap`.
