# Rebuilding stripes

**Problem.** A rebuild reads 32 shards however many it makes, and a fifth of the volunteers sleep. Rebuilding each shard as it goes missing would read the whole archive several times a month.

The figures are from the year model with the real planner, with 22,400 stripes on 4,000 providers, one run each. "Dark" is the share that is unreadable in the year's worst hour if 30% of the homes go dark besides.

| design | space | read a month | dark |
|---|---|---|---|
| **32-of-80, rebuilt at 64, a shard counts for 72 epochs** | **2.26** | **25%** | **0.70%** |
| without the cap on holders that sleep at one hour | 2.26 | 25% | 1.5% |
| a shard counts for 24 epochs | 2.28 | 27% | 0.46% |
| the first, and 15% leave in one week | 2.26 | 29% | 4.1% |
| 32-of-84, rebuilt at 67, with the same exodus | 2.37 | 28% | 2.0% |

The cap on sleepers halves the worst hour. 24 epochs are a little better still, but a dark day would then start rebuilds all over the archive.

**A miss.** The aim was under 1% in the worst hour of a year that has an exodus. No code that was tried within 2.4 times the data meets that: for three days the leavers still count, and the backlog then takes days more. Nothing is lost in those runs.

A second search tried higher thresholds and wider codes, all with that exodus. Several figures are of different seeds.

| code, threshold | space | read a month | dark |
|---|---|---|---|
| 32-of-80 at 64 | 2.26 | 29% | 4.1; 5.4% |
| the same with a hundred times the line; with 24 epochs | 2.26; 2.28 | 30; 31% | 2.7; 2.1% |
| at 68; at 72 | 2.32; 2.38 | 39; 59% | 2.3; 1.2% |
| at 72, with a hundred times the line; with 24 epochs | 2.39; 2.41 | 67; 69% | 0.39; 0.78% |
| 32-of-82 at 70 | 2.39 | 40% | 1.2; 1.8% |
| the same with 36 epochs | 2.40 | 42% | 0.82% |
| 64-of-160 at 134; at 140 | 2.30; 2.34 | 35; 46% | 0.90; 0.39% |
| **64-of-168 at 134, which is its usual threshold** | **2.36** | **28%** | **0.77; 0.92; 0.51%** |

With K of 32 the planner reaches 1% only at the very limit of space, before trees and dropped bytes, or with more line than the archive has. A wider code does it with no change to the program: 640 MB of 64-of-168 went to 210 daemons and back at 108 MB/s a core.
It is not the default, since it doubles a read's connections and a proof's size, and a full stripe needs 58 GiB while it is written. Reads from home lines should be measured first.

## Choices

- **No urgent lane.** Whole copies get a new one as soon as an item is down to its last. For stripes such a rule would fire for the 0.5% that a dark day takes below 32, when they cannot be read anyway.
- **Caps, not preferences.** The chooser for copies avoids any shared relay or hour of sleep. With 80 holders that would leave sleepers and relayed providers almost nothing, and would compare all 40,000 providers for each shard. Each group now gets up to 12.
- **Moves are copies.** A move from provider to provider costs one shard, and the archive's read of it one more. A rebuild costs 32.
- **Lost shards are released before they are replaced,** while the stripe is healthy. Otherwise a provider that has left would stay listed, and be challenged, for the four months until its last stripe is rebuilt.
- **Missing shards at holders that are up are read first.** After an undo every shard that the stolen key listed is in doubt, and all 80 would have been rebuilt elsewhere.
- **Workers spool.** Streaming 16 uploads straight from the decoder would need no disk, but would go at the pace of the slowest, and read the stripe again for each that fails. It was not built.

## What went wrong

- A new stripe that fell to between 65 and 71 shards was neither settled nor due for a rebuild, so a takedown behind it could wait for months. The test for a release now leaves a note, and such a stripe is rebuilt early.
- Only an item's best layout could stand in for an old stripe. Each join of short stripes made a new best, so a takedown waited for as long as deposits came. Now any better layout that has settled will do. Holding back the joins would not have helped against a second takedown.
- Each home's best copy was the one that counted. After an undo every shard had two holders, the same shards were counted twice, and a whole stripe showed half of its shards. It is a matching of homes to shards now.
- At first no shard ever got a second holder. A provider with a new disk then had nothing to be audited for, and could never pass again. It now takes over a few shards.
- Shards that their daemons disowned counted for 72 epochs, as sleepers' do. With one flipped bit in each of eight shards, a real mesh left an unserved stripe alone, though its sound rows would have done. They now stop counting once the stripe has few others.
- The service stood by for any other folder that signed. A depositor that placed a file in each epoch kept a stripe at 5 of 8 shards for 20 epochs. A rebuild also takes minutes, and any such change made its signing fail. The service now catches up before each change, and stands by only for a folder that repairs.
