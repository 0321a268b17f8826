# Liars could grow an auditor's memory with each round

- **Found by** the project's own [arithmetic](../../decisions/bounded-memory.md). The attack had never been built.
- **Showed:** in a test of the exchange, a liar offers one valid value after another. Each names new versions of its batches, and leaves out the proof of its fork. With nothing mapped, as off Linux, the heap grew by each value's 1.4 MB. On Linux the decoded batches and the listings grew: 7 MB a value at full scale, by arithmetic.
- **Cause:** an auditor serves every value that it has held until the epoch is final, so shedding spared them all.
- **Fix:** shedding moves their proposals, listings and batches to files named by their hashes. The folder is the index, so a value leaves only its own hash in memory. A file is read for one answer or one set, and is not cached, so requests cannot push out a proposal that is being fetched. A start moves the values of a long log there as it reads it. The log and the messages are unchanged.
- **Cost:** nothing until a shedding, which takes 43 MB of proposals at 300 auditors. Each then writes up to about 1,000 unsynced files for each value, on the protocol's goroutine. A new proposal fetches again the parts that have moved.
- **Left:** each value still takes one entry of a map, [one more for each of its files](deleted-overflow-file.md), and its bytes on disk twice, until the epoch is final. Shedding now also counts the memory of small batches, and of listings' prints.
- **Tests:** `TestValidValuesOfLiarsDoNotGrowMemoryWithoutBound` and the others in `internal/exchange/overflow_test.go`. They call `Seek` themselves, as the agreement would in successive rounds. The attack has not run on real processes.

| option that lost | why |
|---|---|
| refuse a value that leaves out a known fork | An honest proposer may lack the proof, and its value may be locked. |
| forget the values of old rounds | Auditors vote for a value because others have said that they hold it. |
| keep a handle in memory for each part | About 150 kB a value by arithmetic, which is still no bound. |
