# The daemon confirmed a file that it had never verified

- **Found by** an independent test of the daemon on real processes, by a model.
- **Showed:** a backup was unpacked over a running store during a transfer. `place` exited with 0, and the stored file had 3 of 12 MB.
- **Cause:** the daemon hashed the stream and synced the open file, but renamed whatever had that file's name. `tar` had put the backup's older draft there. `cp` overwrites in place instead, and the daemon's next write then left a hole in a file of the right size.
- **Fix:** a draft is opened for appending, so one that was cut short ends with the wrong size and is refused. The name is compared with the open file before the rename, and the size after it. If either differs, the open file is copied in, so no transfer is wasted. The draft of a fetch is locked against a daemon that is still stopping.
- **Cost:** a few more `stat` calls for each file.
- **Test:** `TestARestoreDuringATransferGetsNoStubConfirmed`, `TestTwoDaemonsNeverShareADraft`.
- **Options that lost:** comparing only the name misses `cp`. `os.SameFile` after the rename failed every upload under Wine, which gives a renamed open file another volume number. Reading the draft back would catch both, but delays the answer by the time of a whole read, and senders give up on an upload that stalls.
