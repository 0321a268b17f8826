# A dripping server held the TypeScript verifier

**Found** by an independent test of the clients, by a model. With one byte every 5 s, a call still waited after 150 s.

**Cause.** Any byte restarted the timer.

**Fix.** Only 64 KiB do. The period stays at 35 s, and not Go's 10 s, because a page's history reads many files at once.

**Cost.** A response at under 1.9 kB/s fails.

**Test.** "a server that drips is given up", in `site.test.ts`.
