# A client waits at seven auditors, from before the cutoff

## Problem

On separate machines, 99% of clients had a verdict 0.3 to 0.5 s after the median auditor when calm. [With 10,000 clients](../runs/crowd-and-power-cut.md) it was 2.4 s, and 6.5 s on a bad day. The limit is one message, 0.1 s.

We had blamed a second round trip for the row. That was wrong: the row's proof has [come with the head](last-hop.md) for some time. `internal/lab/lasthop` showed three other causes.

- **A client waited at one auditor.** It asked a second 1.1 s after the cutoff, and six after 2.2 s, or later still if its process was short of processor time. Each new request needed a connection first, so it took 0.4 s. A third of the clients began at a faulty auditor.
- **That one request is renewed every 25 s,** at another auditor. A client that was between two when the verdict came lost up to 0.4 s.
- **A liar could answer first, without the proof.** It was then ranked best, and was asked for the proof.

## Design

At a random time 3 to 9 s before the cutoff, a client opens six more waits, at auditors that it draws at random. It does not take its best-ranked ones, since liars can earn those ranks. On a small roster it has `f`+1 waits in all.
It takes the first head that verifies, and checks one certificate, however many servers send that head.
If the proof with that head is missing or false, it takes the next answer's, and also asks for one in case none has it.

A further wait that fails early is not replaced. The faulty auditors are at most a third in all, so the odds stay the same, and an auditor that is too full to hold the waits meets no storm.

Auditors are unchanged, so old and new programs work together either way round.

## Measured

    go test ./internal/lab/lasthop -v -auditors 300 -clients 1000

This is virtual time, with 100 ms one way and a round trip to connect. Clients, HTTP, certificates and proofs are real, and computing takes no time. Honest auditors have the verdict within about 20 ms of each other.
One in twenty is up to 1 s later, and on a bad day one in ten is up to 8 s later. Those are assumptions. Each cell is one run: seconds from the median honest auditor until 99% of clients have verified the root and a row.

| | one wait, as before | three | five | seven, using only the first answer's proof | **seven** | its last client |
|---|---|---|---|---|---|---|
| calm | 0.80 | 0.12 | 0.10 | 0.10 | **0.10** | 0.11 |
| 99 auditors go silent 2 s before the cutoff | 1.60 | 6.16 | 2.45 | 0.11 | **0.11** | 0.15 |
| 99 are silent, withhold, trickle, forge or omit the proof | 2.65 | 4.21 | 0.84 | 1.64 | **0.12** | 1.32 |
| the same, with the verdict 8 s after the cutoff | 1.44 | | | | **0.12** | 1.24 |
| 99 answer first and omit the proof | 1.64 | 1.24 | 0.17 | 1.64 | **0.11** | 1.24 |

The runs with three and five also had no more than that once the verdict was overdue, which is why some are worse than before. A client whose auditors are all silent waits until a request expires, 3 to 10 s after the cutoff.
More waits made the omitted proof worse at first, since nine clients in ten then meet a liar that is quicker than the rest: the median rose from 0.11 to 0.64 s.

With real processes and no delay, 5 of 16 auditors were frozen 2 s before a cutoff. Of 100 clients, 99 had the verdict 0.50 s after `meshlab`'s "final" at `df57152e`, and 0.10 s after it now.
That is one run each on a crowded machine, where the calm epochs' gaps were 0.09 to 0.20 s with either program.

## Cost

For each verdict a client opens six more connections and gets up to six more answers. With 10,000 clients and 300 auditors, an auditor holds 233 waits in place of 33, for a few seconds.
It answers them in about 20 ms of processor time, at 85 µs each in a profile, and sends about 0.5 MB. On a line of 20 Mbit/s that takes 0.2 s. All those figures are calculated from one request.
The default 1,024 places are full at 44,000 such clients. Beyond that, the oldest waits are closed, and clients have fewer each.

The auditor that answered a client first also gets its look-ups for the next 25 s. So the quickest auditor can get up to seven times its share of those.

## What is left

A client needs about 1.4 ms for the certificate, which is one aggregate signature, and about 1 ms and two syncs to record the verdict. One client does not notice that.
But 500 in one process on four cores had the verdict after 0.47 s at the median and 0.54 s at 99% (`-clients 500 -real`, one run on a crowded machine). A laboratory that packs clients so tightly measures its own cores.

| option not taken | why |
|---|---|
| Announce the head before it is synced | It would save three syncs. On separate machines the disk took 0.01 s of that phase, and an auditor with a slow disk is now outrun by the six others. |
| Let an auditor serve a certificate whose verdict it has not computed | It has no proof to attach, and a slow auditor is outrun in the same way. |
| Record the verdict with one sync, or after it is returned | A client must not go back after a crash. See [the earlier attempt](last-hop.md#what-is-left-on-the-path). |
| Ask only some of the seven for the proof | It would halve the bytes, and bring back the odds of three waits. |
| Hold all seven throughout the epoch | That is seven times the requests for an hour, for the sake of a few seconds. |
