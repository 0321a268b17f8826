# Batches, or gossip of single signed records

> An auditor pushes one signed batch a slot to all, and gossips no single records.

## Problem

Every auditor needs every observation: 17 million in each 30 s slot at full scale. The obvious design signs each one and
gossips it. The product signs one compressed batch a slot, and pushes it to all.

## Options

`go run ./gossip -way WAY -auditors N -runs SIZES` in `experiments/` spreads one slot, with the same outcomes (4% failed) for each way. Each auditor
is a process with `GOMAXPROCS=1`, on plain TCP over loopback, with no disk. All must end with the same tally of failures.

- **`batches`** is `internal/exchange`. It also gathers a receipt, which the others do not.
- **`flood`** passes each new record on to as many as six neighbours.
- **`direct`** sends each record from its author to all, so none arrives twice. No gossip can do better.

The rival is built to win. A record is 72 bytes, of which 64 are the signature. They travel 256 to a frame, repeats are dropped
unchecked, and signatures are verified in batches.

## Results

Median and range of three runs, on a busy AMD EPYC virtual machine. Costs are the mean for an auditor. The large sizes use six auditors, so that each
had about a whole core; the rival's cost follows the mesh's total of observations, whoever makes them.

| auditors | observations in the slot | way | time (s) | processor (s) | received (MB) | peak memory (MB) |
|---|---|---|---|---|---|---|
| 31 | 31,000 | batches | 0.035 (0.034–0.038) | 0.011 | 0.009 | 8 |
| | | flood | 1.5 (1.5–1.8) | 0.67 | 9.9 | 22 |
| 6 | 348,000 | batches | 0.004 (0.004–0.004) | 0.004 | 0.010 | 8 |
| | | flood | 6.7 (6.3–7.8) | 6.8 | 53 | 67 |
| | | direct | 6.6 (6.1–7.0) | 6.9 | 21 | 65 |
| 6 | **1.2 million** | batches | 0.006 (0.006–0.007) | 0.006 | 0.032 | 10 |
| | | flood | 24 (22–27) | 22 | 187 | 191 |
| 6 | 2.4 million | batches | 0.008 (0.007–0.011) | 0.007 | 0.062 | 13 |
| | | flood | over the slot, all three times | | | |
| 300 | 17.4 million | batches | 2.4 (2.4–2.6), all on 32 shared cores | 0.13 | 0.61 | 21 |

## Choice

Batches. The largest slot that single records survived was 1.2 million observations, a fourteenth of full scale, and it took most of
the core that must also make the challenges. There they cost 3,700 times the processor and 5,800 times the bytes.

A record costs about 19 µs, so full scale would need 11 cores an auditor, and 12 GB an epoch with no repeats at all. Sending
directly saves bytes and no processor time: the cost is the signatures, not the gossip.
