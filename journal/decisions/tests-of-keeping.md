# The pause is the test of keeping, and the keyed hash only helps

## The problem

A provider that stored nothing, and passed each challenge on to another holder, stayed listed at full pay. With three such holders of four, the verdict showed four good copies, and one dead disk lost all 24 items.
The target was to find such a provider within three hours, and to convict under one honest volunteer in 40,000 a year.

## The options

| test | idea | result |
|---|---|---|
| linear sum | All holders fold their shards with one random vector, and the answers must form a codeword. | Lost, as a prototype (`experiments/folds`). It runs at 19,000 MB/s, but one test makes 70 disks read, and with the library's decoder 21 colluders had 18 honest holders blamed in every run. |
| keyed hash | One holder hashes a shard under a new key before a deadline. | Shipped, as a minor test. |
| pause | The other holders serve nothing while one must serve random KiB. | Shipped, as the main test. |

The first plan was the keyed hash alone, because it changes nothing for auditors and clients. It needs eight days to convict, since a busy disk looks like a borrower.

## Measurements

**Simulated disks and time, real tester and daemons.** One shard of 256 MiB, with 2,000 pauses of 32 chunks and 20 keyed hashes for each row. The models of honest trouble are assumptions.

    go test ./internal/provider/inspected -run Rates -v -pauses 2000 -hashes 20

| provider | pause | keyed hash |
|---|---|---|
| a hard disk, also on a 600 ms line | all pass | all pass |
| a busy disk: seeks of 200 ms, 8 MB/s | all pass | **all slow** |
| a very busy disk: 800 ms, 2 MB/s | 98.7% slow, 1.3% absent | all slow |
| frozen for 5% of the time, in spells of 3 s | 0.8% absent | all pass |
| the same, in spells of 20 s | 3.4% absent, 0.35% slow, 0.05% went dark | all pass |
| refuses 2% of reads; ignores 2% | 0.05% absent; 0.25% slow | all pass |
| ignores 8% of reads | 6.2% slow, 0.6% absent, **0.2% borrowed** | 1 refused |
| borrows all or half, with 1 Gbit/s | all borrowed | all slow |
| borrows all, with 10 Gbit/s | all borrowed | **all pass** |
| borrows a tenth; 1% | 97% borrowed; 27% | **all pass** |
| lacks 1%; and is silent there | 28% holes; 25% holes and 1% slow | all fail, since this daemon does not lie about its digests |
| reads a mirror at 20 Mbit/s | **all pass** | all slow |
| reads a mirror at 100 Mbit/s | **all pass** | **all pass** |

**Real sockets and time, with shaped lines** (`experiments/keeping`). The 24 holders of a stripe that needs 8, with shards of 64 MiB. Each had 12 pauses, 2 keyed hashes and 3 long reads through a witness.

| provider | pause | keyed hash | long read |
|---|---|---|---|
| 14 honest ones on cable, DSL, satellite and a full uplink | all pass | all pass | all pass |
| honest, with a disk of 3 MB/s, or seeks of 300 ms | all pass | **all slow** | all pass |
| borrows all; a tenth | all borrowed | slow | pass |
| borrows half | 4 borrowed, 8 slow | slow | pass |
| borrows all, and is silent when tested | all missing | refused | pass |
| lacks 1% | 3 holes | slow | refused |
| reads a mirror at 16 Mbit/s | all pass | slow | pass |
| reads a mirror at 200 Mbit/s | all pass | not measured: the mock asked its mirror for the list of digests too | pass |
| trickles downloads | all pass | pass | slow |

The keyed hash gives a borrower and a busy disk the same outcome, and the pause does not. The hash stays because it alone says anything about a slow mirror.

**Costs,** on one core of a Xeon: the keyed hash runs at 1,600 MB/s, and a forged order takes 59 µs to refuse. A pause of 32 chunks costs a provider about 70 kB (calculated).

## Choices within the pause

- **The whole item pauses, and not only the tested chunks.** Naming the chunks in the order would tell them to a borrower's friend.
- **One pause tests all holders of a stripe.** Each read has a signature for that daemon and that range. Testing one holder at a time would take 80 times the orders and the time paused (calculated). A pass for the whole test would let a relay borrow from its tenants.
- **The reads are ordinary ones.** One request for all chunks would be cheaper, but would need its own racing through relays, and could not test a daemon of an earlier release.
- **Chunks and not blocks.** A hole of 1% is met by the number of places read. A long read of 4 MiB meets a single hole of that share in a shard in 2.6% of tests, and 32 KiB meet it in 27% (both calculated).
- **A failed chunk is asked again beside a new one.** A stall fails both, and a hole only one.

## Wrong guesses

| guess | what showed it | the change, and what it gained alone |
|---|---|---|
| Auditors can honor a fixed number of orders, and count further reads as silent. | An honest daemon that obeyed every valid order failed three verdicts in a row, with epochs of 8 s. | A valid order now always excuses. A provider with too many loses its passes too. No silence was counted after that. |
| Then the daemon's caps over time are enough. | With all 16 of its items paused at once, a daemon had 3 counted challenges of 112 in one epoch, and no pay. | It pauses at most a quarter at once. The least in 21 epochs was 83. |
| A read that timed out beside a served one was withheld. | The very busy disk was a borrower in 10 tests of 2,000. Waiting longer for the first read did not help. | A timeout counts only beside a quick answer: 0 of 4,000. |
| One read shows whether a provider is awake. | One that ignores 2% of reads was absent in 2.3% of tests. | A second read after half of the time: under 0.1%. |
| A slow round means a slow disk. | A line with round trips of 1.55 s served 12 chunks of 32. | A request that needs no disk times the line, and that is taken off: 32 of 32. |
| An order can take the way that answers a health check. | One relay of two that sat on orders kept its tenant from pausing. | Orders race along all ways. |
| A long read of 1 MiB looks like a client's. | Every test was the first request of a connection, and stripe readers ask for other offsets. | One test in eight is longer, and shards are read in the stripe reader's runs. |
| The outcomes tell cheats from honest providers. | A cheat can choose its failure, and chooses to look slow or absent. | Nothing here. [The rule](inspection-rule.md) compares them with the auditors' verdict. |

## What it costs elsewhere

The archive's key can now stop reads, for a tenth of the time for each item. A client that meets a pause waits up to 20 s.
Auditors excuse failures that they are shown an order for, and keep passes of the same time. That bends promise 4 for a provider with very few items: see the [limits](../../docs/reference/provider-protocol.md#inspections).
