# New connections prove the link, and an overloaded auditor reads less

This adds to [link](link.md).

## Problem

The link was proven by pings on kept connections, and reads need new ones. A full line or NAT table drops packets without delaying them.
A ping is sent again within 0.2 s and holds, while a read loses a second for each lost handshake. Nothing slowed the plan either.
On a line a sixth too slow, ten auditors failed good providers 40 times of 40, undisputed, and voided no read.

## The design

Probes of a panel of peers are a second condition of each round of pings. While they fail, a throttle skips challenges by a coin.
[Challenges](../../docs/concepts/challenges.md#probes) has the rules. Neither sees what a read met.

| choice | the other option | why |
|---|---|---|
| Probe 24 peers in turn, 10 a second. | Connect to every peer in each round, as a first prototype did. | That is 120 connections a second at 300 auditors, beside 132 reads. It is also a burst, which can overflow a queue by itself. |
| A peer is clean after 6 passes in a row, and half must be clean. | Count single misses: fail at a tenth, or below the link size. | A tenth lets a few liars stop an auditor. The link size sees only a loss over 40%. Requiring a run of passes makes a loss of 11% look like half of the peers, which liars cannot supply (calculated). |
| A refusal takes 24 passes. | Treat it as a late probe. | A read has about five tries against loss and one against a refusal. So 8% of refusals would fail providers and pass the probes (calculated). |
| Fetch 2 KiB. | Only connect. | A queue that is limited in bytes drops large packets first. We did not measure the difference. |
| The peer port, with no TLS. | The HTTP port. | A flood of clients slows that one on purpose, and would break the link. |
| Probe from the `--source` addresses. | Keep them secret from peers. | Otherwise the path that reads take is not tested. [Peers on a VPN](../bugs/auditors/source-cannot-reach-peers.md) needed an exception. |
| Shed only when probes fail. | Shed whenever the link is down. | In a split the line is sound, and reads should go on finding lost copies. |

## What went wrong on the way

All of these were found in simulation.

- **Flapping looked like overload.** Each short cut counted as a relapse, so the throttle recovered ever more slowly, and an old seed of the audit simulation broke its check of recovery.
  A relapse now needs failures that last, with fresh misses. A new cut of the allowance also forgets earlier relapses.
- **Replacing peers hid the trouble.** A newcomer to the panel started with a better record than the peer that it replaced. With 15% of refusals, 1.8% of reads still counted at 300 auditors. It now inherits the debt, and under 1% count.
- **A safe allowance just under the limit** relapsed at once, again and again: reads that counted used 30% of the line. A relapse now also lowers it, which gave 52%.
- **Where the tolerance is half the time to answer,** a miss was too old to matter by the time that it was known, so nothing was shed. A test of a whole mesh found that.
- **The burst after a start.** An auditor that started in mid-slot made up to a second of overdue challenges at once, though none could count. That left a test of make-ups on the edge, and with probes it failed 7 runs of 40, where it had passed 80 of 80. Those challenges are now dropped, and it passed 100 of 100.

## Figures

Simulated, with `go test ./internal/challenge/link -run UsesMuch -v`: an hour on a line with room for 10%, 50% or 83% of the plan.
Reads that count use about 62% of the line with 4 or 10 auditors, and 52% with 300. None of them fails.

Simulated, with `go test ./internal/lab/auditsim -run OwnTrouble -seeds 1000`, under rules 4. Each figure counts one provider in one epoch.

| good | failed, with no slander | failed, beside `f` slanderers | dead | verified as failed |
|---|---|---|---|---|
| 16,360 | 0 | 43 | 1,372 | 1,272 |

The 43 have this cause. A few reads fail before probes show the trouble. The link is withdrawn for them only in open slots, and the simulation's slots last 5 to 10 s.
With most honest passes missing, slander fails the provider, and one honest accuser makes that undisputed. Only scoring can mend that.
Rules 5 do: in 600 seeds under them, none of 9,795 good providers failed, with or without slander. 753 of 839 dead ones were verified as failed.
Seed 175 breaks the check of recovery. The throttle took most of a 50 s epoch to return to the whole plan, and a dead provider was still only disputed in the next. That is open.
A line that has been mended and one that is still full look alike until the auditor reads more, and each such try on a full line voids reads. We tried more often, in the simulation of a slow line above:

| longest doubling, in times to answer | share of the line that counts, 10 auditors | 300 auditors | seed 175 |
|---|---|---|---|
| 24, which we kept | 62% | 52% | breaks |
| 12 | 51% | 37% | breaks |
| 6 | 37% | 19% | holds |
| 2 | 14% | 0% | holds |

In 300 of the older runs, with splits and crashes, good providers had 4,058 verified passes before and 4,045 after.

Measured on real processes, on one busy machine: ten auditors that share a limit, and 20 good providers, for two epochs of 30 s.

| the limit, a sixth too small | good providers failed, of 40: before | after | of the plan counted, in each epoch |
|---|---|---|---|
| a line with a queue of 50 ms | 40 | 0 | 17%, 9% |
| new connections a second | not run at this size | 0 | 0.3%, 24% |

Those epochs end before the throttle has settled. We did not run it for longer on real processes.

## Not solved

A firewall that blocks providers by port and admits peers passes every probe. No test that ignores outcomes can see it.
Scoring already discounts such an auditor, so we only added the diagnosis for `status`. [A later rule](../bugs/providers/firewall-admits-only-peers.md) covers most auditors at once.
One late round still unverifies a one-minute epoch that has no auditor to spare: that needs a change to the batch, as [its entry](../bugs/auditors/one-late-round.md) says.

Seed 941 breaks promise 6 under rules 5. The auditors' NAT tables reject a part of their connections for 18 s, and a liar slanders. Of 1,881 overloaded reads 1,508 count, and three good providers fail undisputed.
An auditor with three peers made only three probes a second. [A later entry](../bugs/auditors/slight-refusals.md) fixes that, and replaces the 24 passes after a refusal.
