# `recover` left damaged layouts

**Found** by an independent test of the operator's tools, by a model. After one bit flipped in a layout in the folder's catalog, `recover` exited with 0 and `restore` went on failing.

**Cause.** Its check read the items and the holdings, and no typed record.

**Fix.** It reads the records of every kind too, and builds the catalog again if one is damaged.

**Cost.** `recover` reads that much more, which is about one record for each coded item. That was not timed.

**Test.** `TestRecoverMendsADamagedRecord`.
