# Journal: bugs/tests

<!-- Written by `go test ./journal -update`. -->

- [The checker rejected a leaver that nobody heard](checker-rejects-unheard-leaver.md)
- [The demo waited for the suspension of a provider that held nothing](demo-with-few-files.md)
- [Two demos that started together could pick the same port](demos-share-a-port.md)
- [The test of the daemon's earnings raced with a verdict](earnings-test-races-a-verdict.md)
- [Four tests of trials had been eased](eased-tests-of-trials.md)
- [The judge refused the tables of a mesh of full size](judge-refused-petabytes.md)
- [The laboratory's clients shared too few descriptors and cores](laboratory-clients-shared-too-much.md)
- [Bugs that were noticed by reading, and now have tests](leads-without-tests.md)
- [A waiting move held up the rest of a scenario](move-held-up-the-scenario.md)
- [A new version of the rules changed the seeds of four tests](new-rules-changed-seeds.md)
- [The test of pruning could share a health check that began too early](prune-test-shares-a-health-check.md)
- [A test of `release` ran a whole move inside a probe with a fixed time limit](release-test-raced-a-probe.md)
- [The test of a slow holder hung on a busy machine](slow-holder-test-hung.md)
- [The soak test took a stall for a leak](soak-test-stall.md)
- [A test of private folders raced its restarted daemons](takedown-test-raced-restarted-daemons.md)
- [The tests of real meshes failed now and then](test-meshes-starved.md)
- [Three tests could fail by chance](three-tests-failed-by-chance.md)
- [Two tests of takedowns failed under load](two-takedown-tests-under-load.md)
- [Wine failed to start now and then](wine-fails-to-start.md)
