# Many flaky providers used up the ration for trials

**Found** by the project's own simulation, and by a run on real machines in which 8 of 100 providers that dropped 10% were still listed after 12 minutes.

**How it showed.** Of 1,600 simulated providers that began to drop reads together, 528 were suspended. Of 100 in 600 that dropped a tenth, over half were still listed after 15 minutes.

**Cause.** All confirmed trials for dropping were paid from one ration. We could not repeat the real run, so we do not know that it had this cause.

**Fix.** A provider's first confirmed trial for dropping in an epoch takes no ration. Those 100 are now all suspended within 6 minutes 14 s.
Refunding reads that meet a drop had been rejected, since a lying provider could then cause reads without bound. This gives it one series an epoch.

**Cost.** With 300 auditors, each provider that provokes such a trial costs each auditor up to 16 more reads an epoch. The caps for a home and for an auditor stand.

**Tests.** `TestManyProvidersThatDropReadsTogetherAreAllSuspended` and `TestAllOfManyProvidersThatDropATenthAreSuspended`.
