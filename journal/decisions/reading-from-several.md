# Reading from several holders

> A read uses several holders, and races one that is slow.

## The problem

A read went to one holder, the lowest ID among equal scores, and stayed there while it gave 16 KiB every 5 s. A holder at 250 kB/s kept a read
that another could finish in 0.3 s. No verdict can show this, since challenges are tiny. `get` also refused intact items whose holders had failed, or were
new, and `repair` had a second loop of its own over holders.

## Options

| option | trouble |
|---|---|
| leave a holder below a fixed rate | no rate suits both a home line and a data centre; a slow client blames everyone |
| stripe evenly | the slowest holder sets the pace |
| an idle holder takes a piece over | with a first byte after 600 ms, as with TLS over a long path, each holder is cut off before it answers |
| **pieces by measured rate, and an idle holder races for one that waits** | a race fetches some bytes twice |

Only the last was built; the others were ruled out by argument. A race ends when the newcomer gets ahead, or a second after its first byte, and each holder
races for a piece once. That bounds the waste when the client's own line is the limit. Slowness is only ever relative to another holder of the same item.

The plan reads no clock, so its tests run in virtual time. There, three holders at 1 MiB/s deliver 48 MiB in under 18 s and send under 52 MiB; with the first at
250 kB/s and the second at 160 MiB/s it takes under 0.7 s. A wrong guess: a slow holder first shared a tier with those remembered from earlier reads, and so got a
second piece, which cost 0.2 s more.

Holders that do not pass never race. They are asked only for a byte that all the others have failed, so the verdict still decides where load goes.

Breaking only exact ties at random would send all of an item's work elsewhere after one dropped challenge. Each score gets a random margin of up to 1% instead.

Where the processor is the limit, this costs a little: 400 MiB over loopback, on three busy cores shared with the daemons, took 0.73 to 0.81 s against 0.54 to 0.70 s from one holder.
Buffers have since been reused and the writer woken less often; that was not timed again.

## Restoring small files

A script that ran `get` for each of 4,647 files took 70 s. `restore` is one process, takes holders from the archive's own catalog and standings from one
table instead of a proof for each file, and fetches 64 small files at once. For 4,600 files of about 75 MB, with six daemons and four auditors on the same four cores,
nine runs took 1.6 to 2.3 s (`go test -tags e2e ./bench -run TestRestore -v`). Each file is synced before it gets its name. A file that is already there is hashed
rather than trusted by its size and time, which takes 0.3 s for them all.

That benchmark also found uploads that were stored and then reported as failed, about one in 3,000. `net/http` counts a connection as idle before it hands over an answer
with no body, and with only eight idle connections allowed it was evicted in between. The limit now follows the number of uploads at once.
