# Auditing as a step function, and its simulation

> Auditing is a step function, with a simulation of its own.

## Problem

The decisions that timed a slot lived in a loop with a goroutine for each read. They could be tested only by examples, in a bubble of virtual
time, and each wrong verdict after a split had been found on real processes.

## The machine

`audit.Machine` takes a time and the outcomes of reads, and returns reads to begin, a round of pings, and signed batches. A flight table with
a free list stands in for the goroutines. `audit.Runner` drives it for real, and `lab/auditsim` from a seed, with real scoring.

Exchange and agreement are modelled by who reaches whom. Running the real replica too would tie two state spaces together, and that one has a simulation of its own.

A first version stepped every 20 ms, and a seed cost 0.4 s. Sleeping until the next challenge's moment cut that to about 0.15 s, and spares a small real mesh the same wake-ups.
Stepping most auditors up to 240 ms late, which the link must bear anyway, halved it again.

## What it found

Each of these was in code that had passed its own tests, minutes after it was written.

| fault | first seen in |
|---|---|
| Scoring reused the last failed provider's accusers for each flawless one after it. All auditors then looked cut off, and a dead provider with 5 accusers of 5 was only disputed. | 7 of 3,000 seeds |
| An auditor that lost its providers just as a backlog of batches arrived found their authors idle. Only one unreadable batch a slot now counts. | 1 of 3,000 |
| With liars answering pings on both sides of a split, each side was linked, and found the other's tickets unreadable. Both must now have passed most of their runs. | 3 of 1,000, with 31 auditors |
| Spot checks came to prefer providers with room for a read, which are those that fail the checker. One such provider and `f` liars made an honest auditor idle. Only an unbiased choice now counts. | 2 of 1,000 |

Three other failures were the checks' own: a stall in a read's last fifth, a roster that changed during a read, and an auditor that had lost its seat.

`simcheck plant` has six faults for it. Three are the wrong verdicts that led to the present rules: liars judging alone after a split, a deaf
auditor finding its peers idle, and failures excused while passes are kept. Five are caught within 25 seeds, and the deaf auditor at seed 315.

With those mended, seeds 1 to 100,000 broke no check, in 529 million reads. Of 1.6 million verdicts on good providers 83% were verified passes, 2.5% disputed,
and 4.1% failures by a linked side that could not reach them. Of 138,000 on dead ones, 98.7% were verified failures.

## What the machine costs

One core of an idle AMD EPYC, three alternate runs of each, with 300 auditors, 40,000 providers, 12 million items and a 60 s epoch. There is no network, and no
signature is checked. `go test ./internal/challenge/audit -run xxx -bench Epoch -benchtime 3x -cpu 1 -items 12000000`.

| | as first written | now |
|---|---|---|
| µs for each challenge, calm | 4.0 to 4.8 | 2.55 to 2.58 |
| the same on a bad day | 4.5 to 4.6 | 2.76 to 2.83 |
| hearing an epoch's 3,000 batches: calm; bad day | 6 to 7 ms; 125 to 137 ms | 6 ms; 38 to 40 ms |
| allocations in an epoch, bad day | 1,248,000 | 59,000 |
| the longest step, which opens a slot | 18 to 24 ms | 20 to 26 ms |

The floor is about 0.5 µs: two short hashes, and loads from memory that overlap. Three-quarters of the first version's time went into the catalog, as three
dependent cache misses for each draw. So a step now collects up to 64 challenges, and draws them together. Keeping each planned lot in its mark saves one hash of three.
Peers' batches are tallied a word of 64 runs at a time. These were not timed apart on an idle machine.

The benchmark hid one cost. On a real bad day follow-ups wait for epochs, and each kept its slot's marks alive: 55 MB in all. A heap profile of a real run showed it.
