# A verdict is sorted maps in one file

> A verdict is sorted Merkle maps in one file.

## Problem

A client must be able to check one row, or that a row is absent, or that an item has *no* lost copy, against one signed
root. The same must work from a static web server, which can only send byte ranges. Building the table lies between
cutoff and the client, and 2,160 tables are kept.

## The shape

Each section is a sorted map under a tree of the shape in
[RFC 6962, section 2.1](https://rfcinfo.com/rfc-6962/2-1-merkle-hash-trees), and the header commits to each row count.
With the count fixed, two rows at adjacent indexes prove that nothing lies between them. So one proof format gives
presence, absence and "these are all the rows with this prefix". Input sets reuse it.

Two other shapes were set aside on paper, and not built:

- A tree indexed by provider ID proves rows more simply, but not names or lost copies, which would need a second format.
- A trie keyed by hash, as the catalog has, updates cheaply. That buys nothing here, since nearly every row changes in
  every epoch, and it loses prefix scans.

## How much of the tree to store

The first estimate for an item with three holders was 5.4 KB, against a budget of 4 KB: a catalog proof, three rows, and
three proofs that a copy is not lost. Two changes fixed that. Lost copies are keyed by item first, so one range proof
covers every holder. And rows proved together share their upper hashes.

Only the tree above each *page* of rows is stored, and a prover rehashes the page. One proof among 40,000 rows of 70
bytes, on one core of a loaded AMD EPYC (median of 3; `BenchmarkProve40000` with `pageLevel` changed, over a mapped file
and over `pread`):

| rows a page | stored index | mapped | `pread` |
|---|---|---|---|
| 1 | 2,720 KB | 5.3 µs | 50 µs |
| 4 | 680 KB | 6.0 µs | 41 µs |
| **16** | 170 KB | 14 µs | 38 µs |
| 64 | 43 KB | 25 µs | 57 µs |

Sixteen was chosen before measuring, on a guess of 4 µs to rehash a page; it costs about 9. Pages of 4 are a close rival.
They would save 8 µs of the 48 that a row costs over HTTP, and add 1 MB to every 6 MB table that is written, downloaded and
kept. That would not bring items to their target either (see [serving-proofs.md](serving-proofs.md)), so 16 stayed.

## Figures

`go test ./internal/format/verdict -run xxx -bench Table40000 -cpu 1`, same machine, 40,000 providers:

| | |
|---|---|
| build and hash, first verdict | 44 ms |
| the same when no name has changed, so that section is reused | 20 ms |
| encode; decode and check every byte | 1.8 ms; 25 ms |
| file | 6.2 MB; 9.0 MB with 30,000 copies in doubt |
| certificate of 300 auditors; head | at most 125 bytes; about 650 |

Rows carry the provider's name, URL and key, which is about half of the file. In return one proof is enough to route a
read. Proving addresses from the catalog instead would add a path for each holder, and break the 4 KB.

## What the input root leaves out

It first covered the two headers that prove a fork. A forker can sign any number of pairs, so auditors with the same
batches would have had different roots, and agreement would have had many values to choose from where there should be
one. Ed25519 signatures are likewise not unique to a message if the signer is hostile. The root now covers only batch
IDs and sealed hashes. The price is that two honest servers' input files can differ in bytes, and that `verify` must
check signatures itself, since a mirror could damage one without changing the root. A test does just that.

It also first named the adopted change by number. An archive key that signed two changes with one number would then
have split the verdict, so it names the hash too.
