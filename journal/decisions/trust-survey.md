# Survey: EigenTrust and its variants against collusion

> Survey of EigenTrust and its variants. None withstands a colluding third as published.

The question was which published way of weighing raters keeps a colluding third of 300 auditors from bending a verdict.
None does as published. We took the iteration from one, the idea of derived credibility from another, and the median as
reference from a third, and kept all of them out of pass or fail.

## Sources, and how much of each we read

| method | idea | read |
|---|---|---|
| EigenTrust (Kamvar, Schlosser, Garcia-Molina) | Local trust is satisfactory less unsatisfactory dealings, normalized. Global trust comes from power iteration. | [abstract and opening](https://iw3c2.org/papers/2019-EigenTrust/index.html); pre-trust and its weight from the [go-eigentrust README](https://github.com/Karma3Labs/go-eigentrust) |
| EigenTrust++ (Fan, Liu, Li, Su) | Names weaknesses in EigenTrust's local trust, aggregation and propagation, and counters each, against dishonest feedback. | [abstract and opening](https://studylib.net/doc/14142591/eigentrust---attack-resilient-trust-management----xinxin-fan); excerpts of NEM's Java implementation, which weighs local trust by feedback credibility |
| Trust propagation models (Su et al., 2014) | Compares uniform with conditional propagation, jumps that break cliques, and decay. Finds that propagation without feedback similarity is open to collusion. | [abstract](https://www.hindawi.com/journals/mpe/2014/536717/) |
| PeerTrust (Xiong, Liu, 2004) | Each peer weighs feedback by its similarity to its own, so trust is personal. | [a third party's summary](https://papersflow.ai/research/topics/access-control-and-trust/peertrust-reputation-framework) |
| Survey of decentralized trust (arXiv 1909.11355) | Compares aggregation methods under six threat models. | [abstract](https://ar5iv.labs.arxiv.org/html/1909.11355) |
| Yuma Consensus (Bittensor) | Ratings above the stake-weighted median are clipped to it, then averaged by stake. | [whole page](https://github.com/opentensor/developer-docs/blob/main/docs/yuma-consensus.md) |
| NeoFS reputation | A storage network that runs EigenTrust each epoch, to filter and suspend nodes. It assumes that most nodes rate honestly. | [opening of the specification](https://github.com/nspcc-dev/neofs-spec/blob/master/01-arch/08-reputation.md) |

We could not read the papers in full. Our EigenTrust++ scales each rating by one minus the root mean square difference of
the two auditors' reports, and has no threshold on propagation. The paper's version may do better than the figures below.

## What we measured

`meshlab attacks`, 99 liars of 300, generated reports. The current table is in `docs/scoring.md`.

| | mean | median | EigenTrust | EigenTrust++ | Yuma | shipped |
|---|---|---|---|---|---|---|
| covered providers that drop 12%, failed | 0% | 23% | 0% | 0% | 23% | 99.5% |
| slandered perfect providers, failed | 100% | 0% | 100% | 100% | 100% | 0% |
| liars' weight when they slander 1% of providers | 33% | 33% | 77% | 76% | 33% | 0.3% |
| score lost by a slandered provider | 33% | 0% | 77% | 76% | 33% | 4.7% |

- **EigenTrust amplifies a clique.** Trust that enters never leaves, except by the jump to pre-trust. Its defence is a few
  pre-trusted peers, and a mesh of equals has none.
- **Similarity over all providers is too blunt.** Liars that lie about 1% of providers are 94% similar to honest auditors,
  so credibility hardly slows the flow into the clique. It has to be measured where the lies are.
- **Personal trust** cannot give the one table that everyone signs.
- **Yuma clips only praise.** It is built against validators that favour their own miners. Slander passes through whole.
- **The median is the strongest rival,** and beats us on slander: no score moves at all. But an auditor sees a provider
  ten times, so the median moves in steps of 10%. It lets three in four covered 12% droppers pass, which breaks promise 4.

## What we chose

Pass or fail uses no reputation (`pass-or-fail.md`). Trust weighs scores only. Local trust is derived and never declared
(`trust-measure.md`), and weights can only demote.
