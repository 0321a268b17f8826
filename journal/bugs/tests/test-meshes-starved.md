# The tests of real meshes failed now and then

**Found by** a run of CI from a fresh clone with empty caches. Three tests failed within 20 s, and verdicts were up to 9 s late in every mesh.

**Cause.** The machine had no idle time, for two reasons.

- Go runs as many parallel tests as there are cores, so `e2e/archive` started about 30 meshes at once. The demo's mesh takes nearly three cores: 66 processor seconds in 24 s at `1cde446b`, and 68 now.
- Compilers ran beside them. Each of those tests compiled the program for itself. Other suites compiled it for five platforms, and with a changed standard library.

One test also had a false premise. Its cap of 10 kB was to be smaller than any item, but the names are items of under 2 kB, which `repair` rightly copied.

**Fix.** At most one mesh for every four cores runs in a suite. The program is compiled before the meshes start, and the suites that compile it in other ways run one at a time. The cap is now one byte under the smallest item. An independent test, by a model, checked that change. No limit is longer, and nothing is tried again.

**A wrong guess.** We first blamed only the compilers. With those out of the way, all 30 meshes began in the same second, the load passed 500 on 32 cores, and three tests failed on thin verdicts. The last unit tests were still running then, at low priority. What the compilers do by themselves was not measured.

**Cost.** The stage takes longer.

**Test.** `make e2e` itself, with empty caches.
