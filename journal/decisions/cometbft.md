# Our agreement against embedded CometBFT

> Our own agreement stays, after a race with embedded CometBFT.

## Problem

Writing an agreement protocol needs a reason when a proven one can be embedded. The target was a quarter of CometBFT's
time and processor from proposal to decision, with 300 auditors on one machine.

## Method

One rig runs both: a process for each auditor with `GOMAXPROCS=1`, encrypted TCP on loopback with no added delay, and
real syncs. All are handed a 96 kB value (3,000 batch IDs) at one moment. *Time* runs until the last living auditor has
the decision and the value on disk. *Processor* is the mean for an auditor over that time, kernel included. After five
decisions a third are killed, and five more follow. The rig checks that all decided the same.

- **Ours** is `internal/agree` on `internal/exchange/peer` and `internal/auditor/store`. With *equal* offers round 0 decides, and the value
  never travels. With *differing* offers everyone has its own, and must fetch a proposer's. Nothing gives ours a harder case without lying.
- **CometBFT** v0.40.1 has an application that does nothing. RPC, indexing, peer exchange, mempool gossip, empty blocks and the
  commit timeout are off, and the rate limits are raised. Its other timeouts are the defaults. Each node has ten peers in a random graph.

```sh
cd experiments
go run ./agreement -auditors 300 -pause 200ms [-differ]
go run -C cometbft . -auditors 300
```

## Results

A 32-core AMD EPYC virtual machine that ran nothing else, on a host with other tenants. Median and range of 15 decisions, from three runs.

| auditors | dead | time (s): equal | differing | CometBFT | processor (ms): equal | differing | CometBFT |
|---|---|---|---|---|---|---|---|
| 31 | 0 | 0.016 (0.012–0.060) | 0.52 (0.52–0.58) | 0.28 (0.25–0.30) | 8 (7–22) | 33 (21–52) | 47 (41–66) |
| 31 | 10 | 0.015 (0.011–0.034) | 0.52 (0.52–0.55) | 0.43 (0.37–4.7) | 7 (6–13) | 24 (19–34) | 42 (37–117) |
| 100 | 0 | 0.16 (0.08–0.22) | 0.62 (0.61–0.82) | 0.47 (0.42–0.73) | 27 (19–36) | 58 (49–93) | 93 (83–131) |
| 100 | 33 | 0.06 (0.05–0.15) | 0.59 (0.57–0.64) | 0.63 (0.60–10.6) | 18 (15–34) | 50 (41–61) | 78 (67–361) |
| 300 | 0 | 0.67 (0.63–1.0) | 1.8 (1.5–6.8) | 2.7 (2.3–4.6) | 63 (60–87) | 159 (143–479) | 231 (202–340) |
| 300 | 99 | 0.42 (0.39–0.80) | 1.2 (1.1–8.0) | 1.3 (1.1–12.5) | 55 (52–83) | 134 (117–684) | 151 (128–485) |

| 300 auditors, as a share of CometBFT's | time, median | time, mean | processor, median | processor, mean |
|---|---|---|---|---|
| equal offers, healthy | 0.25 | 0.24 | 0.27 | 0.27 |
| equal offers, 99 dead | 0.33 | 0.13 | 0.36 | 0.27 |
| differing offers, healthy | 0.66 | 0.75 | 0.69 | 0.78 |
| differing offers, 99 dead | 0.95 | 0.62 | 0.89 | 1.00 |

At 300, healthy, an auditor received 0.11 to 0.14 MB with equal offers, 1.1 to 1.5 MB with differing ones, and 1.4 MB under
CometBFT. Peak resident memory was 21, 32 and 74 MB.

**The target is met only for time with equal offers, and barely. It is missed for processor, and when offers differ.**

- Without sockets or disks the same decision takes 15 ms ([agreement.md](agreement.md)). The other 48 ms go to 1,200 sends
  and receives, and the syncs: about 40 µs a message. [Collectors](votes.md) would remove most of that, and lengthen the wait.
- Differing offers cost two fixed waits of 250 ms, which are sized for 200 ms round trips. So on loopback CometBFT is
  faster at 31 and 100. An auditor also fetches every proposal that beats the best it holds, which came to seven or more values.
- At 300 an auditor has a tenth of a core, and 250 ms is then short: 5 of the 30 decisions on differing offers took two to four
  proposer rounds. All five were in the two runs where the host kept the machine's cores waiting.
- CometBFT's worst times are dead leaders, at 4.3 to 5.5 s each. Five decisions met one dead leader at 31 and two at the
  larger sizes, where 2.5 are to be expected, so its means are a little flattered. Shorter timeouts would cut that cost, and were not measured.

Since then an auditor fetches only the best proposal at first. With 60 auditors on five busy cores and differing offers, that cut what
it received from 0.8 to 0.3 MB, and the median processor time of 15 decisions from 46 to 42 ms.
Differing offers take five broadcasts where equal ones take two, so a quarter is out of their reach.

## The race at 300, repeated

The same commands, on another otherwise idle 32-core AMD EPYC virtual machine. `98236ec`, which has the baseline's code, and
`ad62347` ran in turn, three times each. CometBFT ran after each run of `98236ec`. Median and range of 15 decisions:

| offers | dead | time (s): `98236ec` | `ad62347` | CometBFT | processor (ms): `98236ec` | `ad62347` | CometBFT |
|---|---|---|---|---|---|---|---|
| equal | 0 | 0.91 (0.71–1.1) | 0.69 (0.66–1.0) | 3.0 (2.5–3.5) | 84 (67–97) | 64 (61–84) | 248 (223–296) |
| equal | 99 | 0.49 (0.40–1.2) | 0.44 (0.40–0.62) | 1.5 (1.3–12.6) | 61 (53–120) | 57 (53–66) | 161 (147–499) |
| differing | 0 | 1.9 (1.5–3.4) | 1.5 (1.4–2.1) | as above | 174 (141–313) | 137 (131–174) | as above |
| differing | 99 | 1.3 (1.2–3.1) | 1.2 (1.2–1.3) | as above | 144 (130–287) | 122 (118–128) | as above |

| `ad62347`, as a share of CometBFT's | time, median | time, mean | processor, median | processor, mean |
|---|---|---|---|---|
| equal offers, healthy | 0.23 | 0.25 | 0.26 | 0.26 |
| equal offers, 99 dead | 0.30 | 0.13 | 0.36 | 0.26 |
| differing offers, healthy | 0.51 | 0.53 | 0.55 | 0.55 |
| differing offers, 99 dead | 0.82 | 0.34 | 0.76 | 0.55 |

**The target is still met only for time with equal offers, and barely.**

- Differing offers got cheaper. A healthy auditor received 0.46 to 0.58 MB instead of 1.2 to 1.4 MB, and its memory fell from
  29 to 23 MB. All 30 decisions took one proposer round, where 3 of 30 at `98236ec` took two.
- No gain is shown for equal offers. The ranges overlap, and the first race had already measured 0.67 s and 63 ms.
- The host kept the cores waiting for 94, 475 and 180 s in the runs of `98236ec` and CometBFT, and for 62, 15 and 151 s in those of
  `ad62347`. That favours `ad62347`. Against the first race's CometBFT, its healthy medians with equal offers are 0.26 and 0.28.
- `471bf93`, which lets proposals gather before fetching the best, came later and is not in these figures.

## Choice

Ours stays. The usual epoch has equal offers, and there it is about three times as fast or better in every row, whoever is dead. CometBFT's
gossip also takes several hops for each of three steps, which loopback hides and real distances would not.

## A wrong guess

We began from a figure of 14.4 s and 0.67 s of processor for CometBFT at 300, taken with 20 peers on 14 shared cores, and
expected an easy win. Its cost is nearly proportional to its peers, so a fair setting is a much harder rival. At 100 nodes, two
decisions each, on a busy machine:

| `-peers` | 6 | **10** | 20 | 10, with `-gossip-sleep 20ms` |
|---|---|---|---|---|
| time (s) | 0.68, 0.75 | 0.89, 1.0 | 1.6, 1.7 | 1.2, 1.2 |
| processor (ms) | 54, 54 | 83, 85 | 147, 166 | 98, 105 |

Six is cheaper still. But with 99 of 300 dead, about one such graph in four leaves a living node with no living peer, and then there is no quorum.
