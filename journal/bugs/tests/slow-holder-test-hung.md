# The test of a slow holder hung on a busy machine

**Found** by the unit tests under the race detector, beside other work. `TestAHolderThatIsFarSlowerThanTheOthersIsReplaced` was still waiting for its stalled holder after seven minutes.

**Cause,** by reading. The test calls an upload slow after 50 ms, and had one spare provider. A sound holder that was slow by chance took that one, and the stalled holder could then not be replaced.

**Fix.** The test has twelve spares, and stalls whichever provider gets the first upload. It still uses real time, but twelve uploads would have to be slow.
