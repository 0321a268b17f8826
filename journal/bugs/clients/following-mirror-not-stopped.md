# A following mirror went on in a folder that an auditor had taken

- **Found by** the author of [an earlier fix](mirror-enters-new-auditors-folder.md), a model, from the code.
- **How it showed:** in a test, a mirror that was opened first began its next pass in the auditor's folder. With a shorter `--keep` that deletes the auditor's verdicts.
- **Cause:** it looked for the auditor's mark only when it opened the folder.
- **Fix:** it looks again before each pass, each publication and each tidying, and ends with the same error. Making the auditor refuse the folder would let a mirror keep it from starting.
- **Cost:** a few calls of `stat` for each verdict.
- **Test:** `TestAMirrorThatIsFollowingStopsWhenAnAuditorStartsInItsFolder`.
