# Dropped files were still uploaded, and leavers still filled

**Found** by independent tests of names and of the record of requests, by models. After `drop --recursive` had exited, the service uploaded the other 5,961 of 6,000 files. A running `place` also went on filling a provider whose `leave` had been granted.

**Cause.** Tasks were planned from one version of the catalog, and met later changes only at signing.

**Fix.** A task looks at the folder's newest version before it starts, when it gets its turn at a target, before each piece that it sends, and each time that it asks how far a fetch is. It stops, and calls off the fetch, if the item is dropped.
An item whose holders have changed is planned again in the next pass.

**Cost.** One `stat` for each look, and a reload after each change.

**What is left.** Bytes in the socket's buffer still arrive. A fetch between two providers goes on for up to 8 seconds, or to its end if the command that ordered it was killed. A drop in another folder counts once this folder has fetched it.

**Tests.** `TestNoUploadBeginsAfterItsItemIsDropped`, `TestAnUploadStopsWhenItsItemIsDropped`, `TestAFetchIsCalledOffWhenItsItemIsDropped` and `TestAProviderThatAsksToLeaveDuringAPlaceGetsNoMoreCopies`. All fail on 1cde446b.
