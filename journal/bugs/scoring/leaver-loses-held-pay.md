# A provider that was retired in a split lost its held pay

**Found by** the project's own list of limits, and reproduced by a model.

**How it showed.** It was paid 0.00 beside a peer's 268.61, though later rows showed 280 of 280 passes.

**Cause.** The ledger closed its account at the first retired row, even one with no reports.

**Fix.** Under rules 4 the account stays open until a retired row has more than `f` reporters, or a verdict that has that many gives it no runs. Verdicts under older rules settle as they did.

A review by a model then saw that one which returns a moment after the auditors still lost all. Any other provider's silence on their return is disputed, and its next pass pays it,
but a retired row is never disputed. The ledger now passes over one retired row that is mostly silence and has no bad data.

**Cost.** If it is not asked and seen alive after the split, there is no evidence and no pay.

**Tests.** `TestPromise6HeldPayWaitsForReportsOnAProviderRetiredInASplit`.
