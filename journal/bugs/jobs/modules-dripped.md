# Auditors that dripped modules stopped all re-runs

**Found by** an independent test with faulty auditors, by a model.

**How it showed.** Eight auditors of 25 answered each request for a module with 64 KiB in 8 s. All 17 honest ones were soon stuck, and a cheat signed 80 wrong results without being barred.

**Cause.** The race for a module had eight places and no turns. It also ranked last the honest servers that lacked the module, so the dripping ones came to hold the front. Re-runs go one at a time.

**Fix.** `remote.Seek` asks in random order and ranks nobody. A server keeps others waiting for 1 s, and turns double each time that eight have run out.

**Cost.** A large module on a slow link is begun several times. Liars can still delay a fetch: by a few seconds as a rule, and by minutes if a hundred drip and chance puts every holder late in the order.

**Tests.** `TestAuditorsThatDripModulesDelayARerunOnlyBriefly` in `internal/auditor`.
