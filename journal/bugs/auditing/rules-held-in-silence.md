# A choice of older rules was kept in silence, and lost by `recover`

**Found by** an independent test of rules 4 and of their automatic raise, by a model.

**How it showed.** The upgrade step `params rules=3` kept a mesh on rules 3 for good, and nothing said so. After `recover`, a mesh founded with `rules=3` was raised.

**Cause.** The choice was only a note in the archive's folder, which no command showed.

**Fix.** Each change says that the choice holds the mesh back, and how to end that. `recover` notes the choice again if the chain shows that the rules were once higher. A choice that lowers nothing left no trace at first. It now signs a change that only repeats the charter, which needs no new format.

We thought that no other command repeats a charter. An independent test of the fix, by a model, showed that bringing a scheduled parameter forward does, so `recover` invented a choice and the mesh was never raised. That repeat is due earlier than the change before it, so only a repeat for the same epoch now counts.

The same tester suspected another false choice, rightly: a scheduled raise that a later schedule replaced. Higher rules that were only scheduled no longer count, and calling them off by number signs the repeat.

**Cost.** One more change for such a choice.

**Tests.** `TestAChoiceThatHoldsTheRulesBackIsReported`, `TestAChoiceOfLowerRulesIsFoundAgainInTheChain`, `TestAChoiceOfRulesThatLowersNothingIsFoundAgainInTheChain`, `TestBringingAParameterForwardIsNoChoiceOfRules`, `TestReplacingAScheduledRaiseIsNoChoiceOfRules`.
