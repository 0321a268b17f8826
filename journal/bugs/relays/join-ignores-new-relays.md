# `join` failed until the next verdict after the archive had replaced its relays

- **Found by** an independent test of the clients, by a model. It was a regression of the [fix for replayed lists](reception-lists-proxy.md).
- **How it showed:** a volunteer behind NAT tried only the closed relay, and was told to ask the archive for relays.
- **Cause:** the signed list has no date, so the daemon guessed that it was old whenever a verdict had relays, and new otherwise. The second guess also let a list be replayed once all relays were withdrawn.
- **Fix:** a list that differs from the verdict's counts only if the archive's signed changes since that verdict, as the auditors hold them, edit every entry in which they differ.
- **Cost:** while the two differ, each search for relays downloads those changes, and needs a quorum of auditors.
- **Test:** `TestAnOldListOfRelaysCannotBeReplayed`, which again asks that a newer list counts.
- **Options that lost:** released daemons refuse a date in the list, and released receptions a second list. Trying the reception's relays when the verdict's are closed lets a replay through.
