# `ls` joined the pages of two verdicts

**Found by** an independent test of the gateway, by a model.

**How it showed.** A subfolder was renamed during `ls -r`. It printed 1,500 of 3,000 files, and exited with 0.

**Cause.** Each page went by the latest verdict. So did the gateway's folder page, and its two questions whether a path is a file or a folder.

**Fix.** `ListOptions.Epoch` keeps a listing at one verdict, whose packs are read from their last holders if they are dropped. The gateway gives 404 only if no verdict came between its questions. Pages over S3 are separate requests, and stay as documented.

**Cost.** A 404 looks its path up twice.

**Tests.** `TestAListingGoesByOneVerdict` and `TestEveryAnswerIsWholeAndOfOneVersionWhileFilesAreReplacedDroppedAndRenamed`.
