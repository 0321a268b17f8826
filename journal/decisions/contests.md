# Contests are called once, for the last slot, from two counts a provider

> Contests are called once, for the last slot, from two counts a provider. *Its timing is superseded by [load](load.md).*

The timing here is superseded by [load](load.md).

## Problem

Under 99 slanderers a perfect provider stands at 8.8%, so about nine real failures fail it. One that drops 1% of requests has
nineteen. Extra challenges can outweigh the slander, but they cost up to twenty slots' work, and liars can wait until cutoff.

## When

Spreading a contest over the epoch would smooth the load. But an extra challenge that fails ends its run. If rule 2 counted
that, a provider that drops 2% under 60 slanderers would fail by it. If not, a provider could end its runs on extras and then
go offline. In the last slot neither happens: every planned challenge has had its turn.

## From what

Rule 1 needs a tally for each auditor and provider: 12 million. The auditor keeps only two numbers for each provider, failed
runs and missing passes, and a bit for each peer's run: 2.5 MB. Rule 1's sum is nearly linear in those two. Passes earn credit
only from batches heard in order, because a liar can fill a gap later with a failure that voids them.

The open question was how many failures are still to come. Providers failed of 1,000, with 20 extra challenges, from
`go test -v -run Contest ./internal/challenge/audit`:

| liars: at once, at cutoff, in slot 8 | drops | no contest | first rule | second rule | shipped |
|---|---|---|---|---|---|
| 99, 0, 0 | 1% | 997 | 0 | 0 | 0 |
| 0, 99, 0 | 1% | 998 | 0 | 0 | 0 |
| 80, 0, 19 | 1% | 474 | 0 | 0 | 0 |
| 0, 70, 29 | 1% | 83 | 92 | 0 | 0 |
| 60, 0, 0 | 2% | 6 | 0 | 0 | 0 |
| none (from `meshlab attacks`) | 5% | 60 to 70 | 810 | 118 | 68 |

1. The first rule took three in five failures for the liars'. When the liars withhold their batches, the failures seen are
   all honest, so it called too few contests. It also called them for a provider that drops 5% and has no slanderer. That was
   the surprise: **a contest can fail a provider.** Rule 1 disbelieves the 99 cleanest runs, and after 30 challenges at 5%
   there are only about 65.
2. The second took the first 25 failures for honest, and kept a fixed margin. It still contested too many at 5%.
3. The shipped rule has no margin. It expects all 99 liars to accuse, and as many honest failures as an unlucky provider that
   drops 1% would have.

A provider with no failure is never contested, so 99 crashed auditors cause no extra load by themselves.

## How many

Slander of every provider would ask for 1.2 million challenges in the last slot. An hourly epoch has room for 720,000, and a
5-minute one for 60,000. Giving each run fewer reaches more providers. With 5 extra, 42 to 51 of 1,000 still failed under 99
slanderers. With 8, none did, so that is the floor. A 5-minute epoch can thus contest 7,500 runs, neediest first. If more
providers than that both drop 1% and are slandered by 99 auditors, the rest fail.
