# Reading settings as they were typed

> A setting is read as it was typed, never through a number.

## Problem

We followed each role's page from a fresh clone, on real processes, and made a newcomer's mistakes on purpose. Nearly every
mistake got a message with its cause. Over 200 generated variants of inventories, records, keys, a genesis and a config
file showed no silent misread. The misreads were in values, which those variants did not try:

| typed | read as | why |
|---|---|---|
| `--capacity 4,5TB`, `--max-bytes 1,5GB` | 45 TB, 15 GB | the size library drops commas |
| `budget: 2500.00` in a config file | `2500`, so rewards were paid in whole units | YAML made it a float, and viper made that text again |
| `payee: 0012` | `10` | likewise, as an octal number |
| `archive found --anew` on a mesh of 10-minute epochs | hourly epochs | the flag's default won over the old genesis |

## Options

| for the file | |
|---|---|
| tell users to quote values | a warning is no fix |
| refuse a value that changes on its way through a number | viper has dropped the text by then |
| **decode each YAML scalar as text, and give it to the flag** | chosen; viper and eight modules that it needs are gone |

A comma in a size is refused and not guessed at, since `4,500GB` has two readings. `--keep` takes days through Prometheus's
duration type, which was already linked in. That type has no fractions.

## Interrupted commands

`import`, `inventory`, `place`, `provider hash`, `mirror` and `get` were each interrupted and killed, and `repair` interrupted. All
finished when run again. A killed `place` left about 215 unlisted copies on each of three providers, beside 2,460 listed ones. It
now signs every ten minutes, which bounds that waste. `prune` still leaves such copies, [since no change ever listed them](pruning.md).

The laboratory's first example, copied onto three cores, failed 3,572 good providers over two epochs. It is sized for 24 cores,
which only the test suite knew. Its page now gives the cores, and the example derives `--slow` from them.
