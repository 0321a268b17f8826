# Anyone could learn the length of the file that had replaced a hashed one

- **Found by** a review of the project's own notes, by a model.
- **Showed:** the slice's header, its `Content-Length` and the text of a 416 gave it, for a file of up to 16 KiB in a folder and for any object in a bucket.
- **Cause:** the file's length was taken for the item's before anything had been verified.
- **Fix:** a length is used only if the tree file states it, or if the file is small and hashes to the ID. A bucket now reads the tree file's header too, in the same request.
- **Cost:** an item of up to 16 KiB is hashed once more for each read that is not answered from memory. A challenge of a damaged one gets 410 in place of filler.
- **Test:** `TestNoAnswerTellsTheLengthOfWhatHasReplacedACopy`.
