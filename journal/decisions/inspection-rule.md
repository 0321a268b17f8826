# From a test's outcome to a penalty

## The problem

Three of an item's four holders stored nothing and forwarded each challenge to the fourth. The verdict showed four good copies, and one dead disk lost all 24 items. Providers that refused every download were paid in full too.
The single tests that see this fail for honest providers as well, and those failures come in spells: a night's sleep, an afternoon of stalls, an evening with a full uplink.
The target was to unlist a cheat in three hours at 99%, and to convict under one honest provider in 40,000 a year.

## What was built

- **A CUSUM score for each of four questions**, with rare screening and a trial every 30 s while a score is above 0.
- **The verdict as the control.** Rule 2 fails a provider that is down for over 5.8% of an epoch, or 10.6% if a third of the auditors cover for it. So a failure counts only once its epoch's verdict has passed the provider. However long a spell is, what counts of it is at most a tenth of the tests.
- **Two penalties.** What a line or a route can cause gives a stop, which ends by itself. Only the rest convicts at once.
- **The penalty lies over the row.** The last stage of scoring replaces the standing and keeps the auditors' own in the row, and the next verdict starts from that. So no earlier stage changed, and a pardon is exact.
- **The adopting verdict shows it.** Waiting for the change to come into force would have used two of the three hours.
- **A penalty names the change that made it,** so auditors count a key's convictions from the change alone. Counting every record that has a conviction would have let a convict use up the day's limit by changing its address.

## Options that lost

| option | why |
|---|---|
| a test every 4 hours, and a slow score | 8 days to convict a borrower, and it still convicted 60% of those whose disks are busy for 4 hours a day (simulated with the keyed hash) |
| bulletins as the control | A provider that drops a few reads can stay suspended and be paid. Not built. |
| convicting a refuser at once | A full uplink, or anybody's flood of downloads, gives the same outcomes while challenges pass. In the model an ordinary volunteer meets about two such spells a year, broken routes included. Each would have been a conviction. |
| convicting at once and pardoning automatically | The pardon repays, so a cheat is paid for each round of cheating. Not built. |
| a keyed hash as evidence | A disk under 10 MB/s fails it for ever. It is only shown to a person. |
| excusing a copy that the verdict then lists as unavailable, once a day | A borrower that disowned each tested copy lasted 3 h 35 min at the median, and none was caught in three hours. Without the excuse: 1 h 51 min. An unplugged disk now risks a short stop. |

## What each change gained

Simulated, with 10 to 20 honest providers of each kind and 4,000 cheats. The rows of the second step were changed together, so their gains are not separate.

| step | result |
|---|---|
| first rule | Holes of 1% were caught in time in 98.5% of cases. An uplink that is full for 3 hours a day was listed for 98.5% of the time, and an ordinary volunteer sent 9.7 GB a month. |
| a hole weighs 30, not 23 | 99.2% |
| a download fails under 4 kB/s, not 8; a stop has no least length; the model lets the service avoid witnesses that always lie | 99.95% listed, and 8.0 GB. The model's slowest spell is 5 kB/s, so the first of these moved the line past it. A line that is slower than 4 kB/s is still stopped while that lasts. |

## Wrong guesses

- The reads that check the service's own network first left out providers on trial. With half of the providers cut off from the service, those were all on trial, the check passed, and all were stopped. Silence is now checked against any provider that auditors pass.
- The service checked its own line by a download only after a slow failure. Behind a proxy that cut long answers off at once, 10 of 11 honest providers were stopped. It now checks after every failed download, and counts no failure of a test that most providers fail. That check first asked three providers and took any success, so one provider behind a relay, which the proxy spared, still let three be stopped. It now asks one, and keeps the share that fail.
- A stopped provider was tested by the service only once an hour, so it stayed stopped for up to two hours after it had mended.
- Pauses were skipped where a stock server held a copy, since a borrower could use that. Two real borrowers that used a daemon were then never tested. The service now pauses whoever can pause.
- In a mesh of five providers, screenings used up the daemons' allowance for pauses, and two borrowers were not convicted in 16 epochs. With three-quarters of it kept for trials, both were within 12.
- A pause spent its holders' allowance even if its subject did not answer, and no order went out. On stripes of 2 of 8, a borrower that ignored the service was tested too seldom to be stopped in 40 screenings. Such a pause is now refunded. That did not mend the run: 26 of its 48 providers cheat, and a pause there is eight times as long against the gap as by default, so trials still wait for holders. Five cheats were not caught in 40 gaps, and the plain borrower took 17. [The cause](scarce-pauses.md) was found later.
- "I lack that copy" first weighed as silence does. By calculation a provider could then borrow a third of its items for good. It now weighs as a clear failure, towards a stop.
- A slow pause with any chunk served counted as a pass. A real daemon behind a front that kept a tenth of each item refused what it lacked, served one chunk and stalled, and was paid in full. A skipped chunk, or under three served, is now a failure.
- The pace gives a trial away. A front that refused each download unless another had come within two minutes failed every screening and passed every trial. Screenings now have a score of their own.
- Every stop ended as soon as the provider passed. A front that served only while it was stopped kept 32% of its pay, and spent four of the day's 15 stops in five minutes. Repeated stops now last longer.

## Scale

For 40,000 providers, on a busy machine: taking up a catalog and verdict takes 30 ms, looking for due tests 2 ms a second, planning a pause 20 to 50 µs, and saving 16 MB of notes 0.25 s every half minute (`BenchmarkFullScale`).
No run had that many real daemons.
