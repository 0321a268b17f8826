# `found --anew` called off scheduled parameters without a word

- **Found by** an independent test of the operator's tools, by a model.
- **Showed:** parameters scheduled for epoch 100 were gone after a founding anew, though epochs continue.
- **Cause:** the genesis must pin the charter in force, which undoes the scheduled change, and nothing signed it again.
- **Fix:** they are signed again after the founding, for the same epoch or the first that can have them, with the founder's settings applied. A founding whose schedule they do not fit is refused.
- **Cost:** none.
- **Test:** `TestScheduledParametersOutlastAFoundingAnew`.
