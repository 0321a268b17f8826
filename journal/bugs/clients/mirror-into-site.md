# `mirror` deleted a folder named `staged` in its target

- **Found by** an independent test of faults reported against similar systems, by a model.
- **Showed:** pointed at a web root, it destroyed `staged/draft.html`, with exit 0.
- **Cause:** a mirror took its working names for its own in any folder. `explorer`, `v1` and `catalog` had the same fault.
- **Fix:** a folder that is no mirror yet is refused if one of those names holds something else.
- **Cost:** none.
- **Test:** `TestAMirrorDestroysNothingOfTheSiteAroundIt`.
- **Options that lost:** requiring an empty folder would refuse web roots and fresh file systems, which work.
