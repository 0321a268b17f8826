# `repair --trim` retired a stripe whose layout a thief had deleted

**Found** by the developers, in a review of stripes. It took a table that could not be read just then.

**Cause.** Only the stripe's own table showed which items lay in it, and `--trim` did without.

**Fix.** The layouts that the chain has ever had take the place of an unread table.

**Cost.** Each such retirement reads the records of all changes once.

**Test.** `TestTrimmingKeepsAStripeWhoseTableIsUnreadAndWhoseLayoutWasDeleted`.
