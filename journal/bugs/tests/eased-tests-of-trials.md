# Four tests of trials had been eased

**Found** by a review of the history, by a model. Each asks again what it did at first. Figures are simulated, with 300 auditors.

| test | had become | what the product needed |
|---|---|---|
| `TestOneLiarOverloadsAVeryThinProviderOnlyOnce` | The simulator left out challenges that failed with no trial read in the queue. | Nothing further. It passes with all of them counted. |
| a return ends a finding in 7 s | 61 s | A daemon's return is read at its home's cap of 50 a second again. If late reads stop that trial, it goes on slowly. |
| a home is left alone for its gap after each read | A confirmed alarm could cut the gap short. | That exception is deleted, so the stated cap on a home holds. |
| a true alarm is read within 1 s, after a burst of false ones | 6 s | It took 3.9 s, because every false sample went before any confirmed alarm. The two kinds now take turns. |

The last test fixes the auditor's place in the order. An auditor with another place waits up to 3 s for its turn, with or without false alarms.

**Cost.** Four machines of one home that die together are suspended after 26 s at the median, where it was 17, and after 36 s at 99%, where it was 24. A single one still takes 16 s.
Under slander, a daemon on 1 Mbit/s or more is listed again after 9 s, where it was 53. One with room for 15 reads a second takes 79 s.
If that one refuses excess reads and has stated no rate, its return costs it about one challenge, where it cost none.
