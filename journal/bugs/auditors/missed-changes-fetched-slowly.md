# An auditor that had missed changes held up their adoption

**Found by** an independent test under load, by a model. It explains the three late adoptions in [the last records](../../runs/last-records.md).

**How it showed.** One of four auditors was off during 60 imports. It returned, and another was stopped. The next three verdicts lacked 177, 145 and 128 changes. In a split, even one change could miss its verdict.

**Cause.** It drew a new peer for each change, and paused for up to 10 s after each miss. A silent peer cost 10 s more.

**Fix.** Each look asks three peers at once whether they have the next change, and waits for none. The auditor then takes change after change from the quickest that has them.
A first version stayed with the first to answer until the next look. A peer that answered first and then served slowly cost it 10 s each time.

**Not taken.** Asking every peer after a miss would cost 300 auditors 9,000 requests a second, since nearly every look misses. Downloading from all three would fetch a large change three times.

**Cost.** Three small requests every 10 s in place of one, and up to three downloads that are cut off for each new run of changes.

**Test.** `TestAnAuditorFetchesMissedChangesAtOnceWhateverOnePeerDoes`. In virtual time, 60 changes took a minute or more, and now come with the first look.
