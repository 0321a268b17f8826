# A table that was put back was not served, if every auditor had found it damaged

**Found by** an independent test on real processes, by a model.

**How it showed.** One table was damaged at every auditor, and a good copy was then put back at one. Its verdict still gave 404 everywhere, 75 s later.

**Cause.** An auditor that finds a table damaged sets its head aside. Mending looked only for a head that is served, here or at a peer, and checked a table only against such a head.

**Fix.** Mending also takes the head that was set aside, once its certificate has been checked, and checks the table against that.

**Cost.** None.

**Test.** `TestATableThatWasDamagedEverywhereIsServedOnceOneAuditorHasItBack`.
