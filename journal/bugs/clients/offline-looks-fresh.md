# With no server or a late verdict, `mirror` and `verdict` could report success

- **Found by** two independent tests of the clients, by models.
- **Showed:** with every auditor down, `verdict --follow` printed its own record as confirmed, and `mirror` exited with 0. `verdict --wait` exited with 0 for a thin, late verdict.
- **Cause:** `--follow` dropped the result of `Latest` and read the record again. `Mirror` ignored `Unconfirmed` and the age, and `--wait` had its own way out.
- **Fix:** `--follow` prints what `Latest` returned, with its warning. `--wait` ends as plain `verdict` does. `mirror` exits with 1 if no server confirms the verdict, and with 3 if the next is late.
- **Cost:** scripts see exit codes 1 and 3 where they saw 0.
- **Test:** `client/mirror_test.go`, `TestAMirrorThatIsCutOffOrLateSaysSo`.
