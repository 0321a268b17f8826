# Slowing clients down while an epoch closes

> Clients are slowed down while an epoch closes.

## Problem

An auditor has one core, and anyone may ask it for proofs. Go has no priorities between goroutines, so under a flood each
vote waits behind every request that is ready to run, and closing an epoch takes several votes in a row.

## Options

- **A rate limit for each address.** A proxy or a large client is one address and deserves the whole core, while a flood
  comes from many. Not built.
- **A fixed limit on all requests.** To protect votes it would have to be far below what the core can serve, all epoch
  long, for the sake of a second an hour. Not built.
- **A brake:** 1,000 requests a second around cutoff, and no limit once the verdict is published.

Measured on `auditmesh demo --keep-running` with `GOMAXPROCS=1`, where six auditors are left and five are needed. Two of
them were flooded for 50 s on 1,500 connections each (`experiments/flood`). The figures are the `after_cutoff` field of a
flooded auditor's log, over eight epochs, on a shared AMD EPYC machine:

| | verdict after cutoff | proofs served a second, by the two |
|---|---|---|
| no flood (the two epochs before it, in each run) | 16 to 23 ms | |
| no brake | 91 to 242 ms | 38,100 |
| brake from the first status check after cutoff | 126 to 206 ms | 39,800 |
| **brake from half a second before cutoff** | 19 to 28 ms | 38,700 |

## The wrong guess

The first version did nothing, though its unit test passed. It went on at the next 250 ms check after cutoff, and by then
the close was nearly over. It has to be on before the first seal arrives.

## What it does not do

It was not measured at 300 auditors. Between closes a flood still competes with challenges; here none went unasked, but
this mesh makes few. The brake lifts 10 s after cutoff, so that clients are served normally through a partition.
