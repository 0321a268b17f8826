# How a client picks among servers that it cannot trust

> A client asks servers until one has the epoch that its clock calls for.

## Problem

Signatures stop a server from giving a wrong answer. They do not stop it from giving an old one, or a slow one, or none,
and a third of the servers may do so on purpose.

## Old answers

A stale verdict is valid, so a client cannot tell from the answer that a newer one exists. The options:

| | requests while the mesh is healthy | can one liar hold the client back? |
|---|---|---|
| take the first valid answer | 1 | yes, for good |
| always ask `f + 1` | 100 | no |
| **ask until one has the epoch that the clock calls for; else hear `f + 1`, or give up after 2 s** | 1 | no |

The schedule is in the genesis, so the client knows which epoch is due. Its clock decides only how hard it looks, never
what it accepts. A clock that is behind by an epoch lets a liar keep it an epoch behind.

Waiting for the next verdict had the same hole in another form: a liar could answer every wait at once with the epoch
after the client's, and keep it days behind while it seemed to make progress. A wait that ends behind the clock is now
followed by the search above.

## Slow answers

Small requests start at one server, and double the number in flight for every 0.4 s of silence: 15 silent servers cost
1.6 s. Downloads first had at most three in flight, each dropped only if it sent under 64 KiB in 10 s. Reading that
again showed that three liars sending just over the limit could block a download for days, and that answering small
requests well would have put them at the front. A fixed deadline would fail users on slow links. So each server now gets a
turn of 30 s while others wait, and turns double each round. On a virtual clock, six that drip cost under 2 minutes, and a
download that needs five turns ends within three times its own duration.

The same reading found that a liar could send 1 GiB as a table. The header now comes first and is checked against the
root, and its row counts bound the rest.

The catalog comes from one server at a time, and its turns at first doubled too. So a handful of drips in a row earned the next
a turn of minutes, in which a drip could finish. With a third lying that is about one order in 729, and the test hid it
by taking the better of two orders. Doubling less often would have multiplied the waste on a slow link, which starts again
after each turn. So the turn now stays at 5 s, each byte earns more time, and it is the rate demanded that halves, after every
second server. Thirteen drips in a row cost 31 s where one drip would take 492 s. A slow link wastes at most 20 turns. The
test takes one order, and adds that run of thirteen.

Those turns counted only bytes, and a long chain costs round trips: two for each change, since its headers are first walked
back from the trusted root. Each turn ran out during that walk, and the next began it again. An auditor that had lost a catalog of
200 small changes, 50 ms from its peers, was not auditing after 90 s. Now each change earns time too, and small ones are fetched
eight at once and kept for the way forward. That auditor is back in 2.3 to 2.7 s. In virtual time, 300 changes at 200 ms took
225 s, and take 8. Importing forward with no walk would be simpler, but an archive key that signed two chains could then put the
wrong one on disk. A first server that hangs still costs its 5 s.

## Following the roster

Checking every verdict since the last one seen would cost a sleeping client 8,760 certificates a year. Instead each
header says since when its charter is in force, so the client can jump to the verdict before that, and so on back to one
it knows: one certificate for each change. The walk back is unverified and only finds the path, which is then checked
forwards. Those heads are under a kilobyte, and servers keep them for good.

The cost is the usual one for light clients: a quorum of a roster that has left could still sign a false future for a
client that never saw it leave. Having the archive countersign would close that, but would make it a party to every
client's safety, and it is not done.

## Never backwards

The highest head is written and synced under a file lock before any caller sees it. Two details were easy to miss.
A process may find a record that another renamed into place and died before syncing, so a reader syncs the folder too
before it uses a record that it did not write. And a damaged record is an error that says what to do, since starting
afresh in silence is exactly going backwards.

The record holds the charter as well. Without it, a client restarted after every founding auditor had gone would have had
nobody to ask.
