# Everyday commands at 40,000 providers

**Problem.** The commands had been timed with 12 million names, but in one process, with four providers and no auditors. `go test -tags e2e ./bench -run Everyday -large -v` now runs the real program against four real auditors.
Its catalog has 12 million items with three copies at 40,000 made-up daemons, which are never due, and six real daemons. What remains of the cost goes by the number of providers.

| cause | change | processor time, before and after that change alone |
|---|---|---|
| Each fresh read of the folder decoded all providers again. | `Store.Reopen` keeps the decoded list while its hash is the same. | `import` 0.73 to 0.53 s; `place` 0.83 to 0.63; `drop` 0.76 to 0.52; `files` 0.09 to 0.07. Medians of five alternating runs. |
| `import` and `drop` looked up every provider's host name, and `place` did so twice. | `networks.json` caches the networks. | `import` 6.1 to 0.7 s; `place` 12.6 to 1.0; `drop` 6.2 to 0.7 |

The benchmark's providers have literal addresses, so it misses the second cause, which reading the code found. For that row they were given names, at a local DNS server with 30 ms of delay.
On four overloaded cores, three runs of `import` took 13 to 29 s, `place` 23 to 66 s and `drop` 12 to 31 s. Three of those six edits ran out of time to store the names, and exited with 3.
With a full cache they took 1.0 to 1.6 s, 1.6 to 1.7 s and 0.8 to 5.0 s. The first command without one costs what it did before.

**Not built.** Looking up only the providers that are chosen would need no cache, but the chooser would have to wait for the network, and it is pure.

**Left.** `place` still builds its chooser from all providers for each pass, which was 40% of its processor time. The oldest figures for a month of `rewards`, 20 to 24 s, were scaled from 24 epochs.
A whole month of generated tables took 14.5 and 23.2 s on four busy cores, with 27 s of processor time and 5 GB read. Of that, 43% hashes the rows, 19% decodes them and 8% adds them up. No simple cut was found.
