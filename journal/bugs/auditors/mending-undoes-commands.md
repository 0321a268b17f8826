# Mending undid moves, trimmed surplus copies, and never used a new provider

**Problem.** A tester, which was a model, showed three faults on the real programs. Each passed without its trigger.

- Two of four providers shared a /24. `move p0 --all` exited with 0, and `repair --follow` then moved all 32 copies back to p0. `retire p0` was refused.
- `place --copies 3 --fewer` released 32 of 128 copies, although it promises to release none.
- All copies were in one /24, and two providers joined elsewhere. After ten epochs of `repair --follow`, none of 32 items had moved.

**Causes.** Mending did not know that an operator had emptied a provider. It added a copy in one run and released the old one in a later run, so it took every crowded surplus for its own unfinished work.
And it wanted a provider that had passed for some time, which one that holds nothing never does.

**Fix.** Mending now lists the new copy and releases the old one in one change, or does neither. So it moves copies only to providers that the verdict has verified, and it reads the other copies before it uploads.
A new provider gets 16 trial copies of items that it could mend. `move` and `release` note their provider in `leaving.json`, and mending avoids it for 7 days.

| choice | options | why |
|---|---|---|
| Telling half-done mending from a surplus | a note of each copy; no half-done state | The note would be `superseded.json` again. The cost is a wasted upload if the verdict turns late before signing. |
| Knowing that a provider is being emptied | it holds nothing; its last release in the catalog; a note | The first misses a move that `--max-bytes` spreads over days. The second also counts drops and lost copies. |

**Left open.** The 16 trial copies stay as a surplus. A provider that keeps some copies after a move can get others back after 7 days.
