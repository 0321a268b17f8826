# Two demos that started together could pick the same port

**Found by** a run of the project's tests.

**How it showed.** One demo's auditor ended with "address already in use".

**Cause.** Each demo tried a port, let it go, and listened on it a second later. Its ports follow on from a random one, so two demos' ranges now and then overlap.

**Fix.** A demo uses odd ports, and holds the even one below each for as long as it runs.

**Cost.** One descriptor for each port.

**Tests.** `TestTwoDemosNeverPickTheSamePort`.
