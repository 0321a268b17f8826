# A new client took an old verdict for the latest

**Found by** an independent test of the clients, by a model.

**How it showed.** After a roster grew from four to seven, and two founders were cut off, 7 of 40 new clients got verdict 3 when 7 was signed. A stale mirror hid a replaced roster in the same way.

**Cause.** The search heard `f + 1` servers of the roster that the client knew before it began.

**Fix.** If the verdict that it finds names servers that the search did not have, the client searches again from there.

**Cost.** One more search, each time that a client learns of a new auditor.

**Test.** `TestANewClientAsksTheAuditorsThatAStaleVerdictNames`.
