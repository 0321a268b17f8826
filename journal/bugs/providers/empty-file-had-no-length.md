# A bucket refused the empty file

- **Found by** an independent test of upgrades, by a model, with `rclone serve s3` over plain HTTP.
- **Showed:** the bucket answered 411, and each `place` exited with 1.
- **Cause:** over plain HTTP minio-go signs an upload as a stream, and sends an empty one with no `Content-Length`.
- **Fix:** an empty upload has an unsigned payload, as all have over HTTPS. rclone 1.73.3 then stored it.
- **Test:** `TestTheUploadOfAnEmptyFileStatesItsLength`.
