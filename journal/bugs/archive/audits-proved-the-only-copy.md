# Twelve epochs of audits let `release` give up the last good copy

- **Found by** an independent test on real processes, by a model.
- **Showed:** two daemons held 1,800 items, about 200 MB. At one of them, some copies of 1 MB had one bad byte. `archive release` of the good copies was refused at first, 20 times of 20.
  After 12 epochs it succeeded for 2 of 10 and, in a second run, 2 of 30. `get` then failed. Draws by bytes find most damage at so small a provider. At one of 1 TB they find almost none (calculated).
- **Cause:** [proof by audits](../../decisions/proof-by-audits.md) was argued for copies that are missing, which any one sample shows. Ten samples seldom meet damage inside a copy.
  It replaced the whole read in every command, also in `release`, which may leave one copy.
- **Fix:** those audits count only if the item keeps at least two proved copies. An only copy is proved as before.
- **Cost:** in an archive that wants one copy, a leaver waits a week again. Others wait no longer.
- **Test:** `TestAuditsDoNotProveTheOnlyCopyThatAReleaseLeaves`.
- **Option that lost:** always reading in `release`. `release --all` would download a provider's whole store, even if each item had three other copies.
- **Left:** a copy that an established provider has held for 7 days is still not read, and that also rests on samples. A daemon that prunes reads another copy whole first, so the released bytes stay on its disk.
