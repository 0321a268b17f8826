# Ways to agree on an input set

> Survey of ways to agree on an input set. We take the union of seals.

## Problem

Every auditor must compute the verdict from the same batches. Nobody may leave out a batch that a quorum acknowledged,
and nobody may put in one that cannot be fetched. There are 300 auditors, a few megabytes, and one decision an epoch.
This is a comparison on paper, made from the sources at the end.

## What to agree on

| way | can a proposer drop an acknowledged batch? | why not, or why |
|---|---|---|
| The proposer lists what it holds, as in a block | yes | A block can leave a transaction for the next one. An epoch cannot. |
| Order each batch through a replicated log | it can delay one past cutoff | It also runs agreement all epoch long, for an order that scoring does not use. |
| Asynchronous common subset [4] | it may omit the slowest third of the contributions | It needs no timeouts, but runs a reliable broadcast and a binary agreement for each auditor: 300 of each. |
| A graph of availability certificates [5] | not once it is in the causal history of what is committed | Its separation of spreading data from ordering it is right, and we keep that. Its continuous rounds buy throughput that we do not need. |
| Data attached to votes, which the next proposer includes [6] | no, if a quorum of attachments is required | This is the nearest to our seals. In CometBFT the data reaches the proposer one height later. |
| Batches named by more than `f` seals | yes | A receipt and a quorum of seals may share only 3 honest auditors of 300. |
| **The union of a quorum of seals** | no | One honest seal in common is enough. Voting only for what is on disk keeps out batches that nobody has. |

## How to agree

| protocol | a dead leader costs | fit |
|---|---|---|
| Tendermint [1] | a timeout and a round each; with a third dead, runs of them | Two votes to decide, and a lock as the only state that safety needs. It assumes gossip. |
| HotStuff [3] | a timeout each | Votes go to the leader, so messages are linear in number, but each vote takes two trips. 300 votes cost us only 15 ms. |
| Algorand Agreement [2] | nothing: the best live ticket leads | It decides in two steps under an honest leader and recovers quickly from partitions. Every round first waits for tickets. |
| GossiPBFT [7] | nothing: it has no leader | It decides in three steps when all goes well, and uses VRF tickets to converge. Its values are chains with common prefixes; ours are hashes. |

## Choice

The union of seals, agreed by Tendermint's rules, with Algorand's lottery for proposers and, like GossiPBFT, a start
that needs no leader. [agreement.md](agreement.md) has the measurements.

## Sources

1. Buchman, Kwon and Milosevic, [The latest gossip on BFT consensus](https://arxiv.org/abs/1807.04938). Read as its
   algorithm 1, reproduced in [Malachite's specification](https://github.com/circlefin/malachite/blob/main/specs/consensus/pseudo-code.md).
2. Chen, Gorbunov, Micali and Vlachos, [Algorand Agreement](https://eprint.iacr.org/2018/377) (abstract), and an
   [overview of go-algorand's agreement](https://deepwiki.com/algorand/go-algorand/3.1-byzantine-agreement-protocol).
3. Yin, Malkhi, Reiter, Golan Gueta and Abraham, [HotStuff](https://www.emergentmind.com/papers/1803.05069) (abstract).
4. [Notes on HoneyBadgerBFT](https://jzhao.xyz/thoughts/HoneyBadgerBFT/), the protocol of Miller and others (2016).
5. Danezis, Kokoris Kogias, Sonnino and Spiegelman, [Narwhal and Tusk](https://ar5iv.labs.arxiv.org/html/2105.11827) (abstract).
6. Cosmos SDK, [Vote extensions](https://docs.cosmos.network/sdk/latest/guides/abci/vote-extensions).
7. Filecoin, [FIP-0086: Fast Finality in Filecoin](https://github.com/filecoin-project/FIPs/blob/master/FIPS/fip-0086.md).
