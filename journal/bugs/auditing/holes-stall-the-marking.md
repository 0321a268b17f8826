# Marking stalled at a provider with a hole in every copy

**Found by** an independent study of providers that cheat, on real programs.

**How it showed.** A provider lacked 5% of each of 1,200 copies, and answered 503 there. Votes marked under 100, and the flag for a large loss was lifted. In a simulation they marked 60 in the second epoch and under 10 from the fourth on.

**Cause.** A test's control is a fresh range of a copy that was lately served, and one in 20 of those hit a hole. The auditor counted such failures up to 16, but passes only up to 32. After some hundred controls it believed that a third of all reads fail by chance, so few tests could rule chance out.

**Wrong guess.** A sweep that was served the end of a copy "cured" a failure in its middle. Mending that changed nothing.

**Fix.** Once the passes are at their cap, each further one fades the failures by a 32nd. The simulation then marks about 100 copies in every epoch.

**Cost.** The estimate for a provider that drops requests is now its true rate, where it was too high. Small holes, which challenges rarely meet, are still paid for.

**Test.** `TestCopiesWithHolesGoOnBeingMarkedAndTheOthersStaySuspect`.
