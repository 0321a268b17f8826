# A stolen key passed its daily limits

**Found** by an independent test of the core, by a model, in two ways:

- The thief split the honest auditors, and one faulty auditor served a change that was over the limit. They moved to it as the best rival, and a verdict adopted 20 providers on a limit of 3.
- The key listed 800 made-up providers, and then convicted all 8 real ones, since its limit was 1% of those listed.

**Cause.** A rival was fetched as if seals had vouched for it. The limit on convictions went by a number that the same key could raise.

**Fix.** A rival passes the same test as a change that is sent, against the chain before it, and before it displaces anything. One that fails leaves the count. The limits on penalties leave out the providers that any working key has added or edited in the last day. The service counts in the same way.

**Cost.** On a day with many joins or edits, fewer convictions are allowed, and never under three. Made-up providers that stay listed for a day do count: 100 more convictions for each day's 10,000. Counting only those that pass would not stop that, since one server can answer for many names.

**Tests.** `TestARivalOverTheDailyLimitIsNotTakenAndKeepsNoSplitOpen` and `TestListingProvidersDoesNotRaiseTheLimitOnConvictions`.
`TestKnownBugMadeUpProvidersRaiseTheLimitOnConvictionsAfterADay` shows what is left.
