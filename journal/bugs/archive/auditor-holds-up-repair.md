# One slow auditor stopped `repair --follow`, and hung `submit`

**Found by** an independent test with faulty auditors, by a model.

**How it showed.** An auditor denied having any change, and took four minutes to accept each. A lost copy was not repaired in ten epochs.

**Cause.** Delivery waited for every auditor, and `repair --follow` delivers in every pass.

**Fix.** Once a quorum holds the change, the others get as long again as that took, and at least 10 seconds.

**Cost.** An honest auditor that is far slower than a quorum fetches the change from its peers.

**Tests.** `TestAnAuditorThatStallsDoesNotHoldUpDelivery`.
