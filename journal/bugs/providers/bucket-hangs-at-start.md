# A daemon neither listened nor logged while its bucket hung

- **Found by** an independent test on real processes, by a model, which saw it once.
- **Showed:** with a mock bucket that never answers, a daemon had no port and an empty log after 40 s.
- **Cause:** opening a bucket checks it, with no time limit but those of the S3 library.
- **Fix:** after 5 s the daemon warns and starts, as it would go on running if the bucket hung later. A bucket that refuses at once still stops it.
- **Cost:** a wrong name or key that takes over 5 s to show gives a daemon that is not ready, in place of an exit.
- **Test:** `TestADaemonStartsWithAWarningWhileItsBucketHangs`.
