# Choosing the number of copies and the patience

**Problem.** The defaults were three copies and three epochs of patience, for every item alike. Nobody knew what they lost or cost with volunteers who leave, fail and sleep. The targets for 12 million items were under 0.2 lost a year, and under 25% of the bytes copied a month.

**Method.** Package `year` runs the real `health.Judge`, `plan.Item` and `plan.Chooser` through 8,760 simulated hours. Its comments and [service.md](../../docs/operating/service.md#what-the-settings-risk) list what the model assumes.
Each row is one run of `BenchmarkAYear` with seed 1, 200,000 items and 4,000 providers, scaled to 12 million items. No run had 12 million.

No item was in fact lost in any run. The figure is an expectation: for each item and hour, the chance that all its remaining holders leave in the next. Where losses are common, a test holds it to within 20% of the count.
Most of it comes from the hours in which one copy exists, so it is rough, and more often too low than too high, when there were few such close calls.

| copies | patience with two others; with three | lost a year | close calls | copied a month | busiest hour | copies at the end |
|---|---|---|---|---|---|---|
| 3 | 3 h | 0.04 | 3 | 12.8% | 7.6% | 4.62 |
| 3 | 12 h | 0.83 | 134 | 10.1% | 1.8% | 4.04 |
| 4 | 3 h; 3 h | 0.00001 | 0 | 11.4% | 7.1% | 5.75 |
| 4 | 3 h; 24 h | 0.0007 | 0 | 8.4% | 0.4% | 4.89 |
| **4** | **3 h; 72 h** | **0.007** | 1 | **7.9%** | 0.4% | **4.74** |
| 4 | 3 h; 168 h | 0.02 | 4 | 7.7% | 0.4% | 4.69 |
| 4 | 12 h; 72 h | 0.06 | 12 | 6.7% | 0.5% | 4.40 |
| 4 | 72 h; 72 h | 0.21 | 32 | 6.6% | 0.5% | 4.38 |
| 5 | 3 h; 72 h | 0.00006 | 0 | 6.3% | 0.1% | 5.33 |

Traffic is a share of what the wanted copies take. The chosen row with 1.2 million items and 40,000 providers gave 0.007 lost from 7 close calls, 7.6% and 4.74 copies.

| the chosen row, but | lost a year | copied a month | busiest hour | copies at the end | hours unreadable |
|---|---|---|---|---|---|
| as it is | 0.007 | 7.9% | 0.4% | 4.74 | 0.0023 |
| every extra copy is trimmed | 0.014 | 15.2% | 0.4% | 4.07 | 0.0033 |
| sleeping hours are ignored in placement | 0.007 | 8.2% | 1.1% | 4.81 | 0.0032 |
| there are no bulletins | 0.007 | 7.9% | 0.4% | 4.74 | 0.0024 |
| 10% leave a month | 0.10 | 13.1% | 0.4% | 4.57 | 0.0029 |

These runs predate one small change: a copy that had been replaced still counted as an outage in the rule for an item's last copy. The manual's table was run after it.

**Choice.** Four copies, with 3 and 72 epochs. It meets both targets even if twice as many volunteers leave as assumed. 12 and 72 would save a third of a copy, but has only a threefold margin on assumed figures.

**Wrong guesses.**

- Three copies were expected to be cheaper. With quick repair they take nearly the same space as four, and more bytes of traffic, because every sleeper's night starts a repair.
- Bulletins were expected to save items. In this model they change almost nothing, since they only gain an hour. They would matter if holders left together, which the model leaves out.
- The model flatters quick repair: nothing queues, and the service never stops.
