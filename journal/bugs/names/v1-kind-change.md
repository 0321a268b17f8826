# After an upgrade from the first version, `restore` left out the newest files in silence

**Found by** an independent test of the upgrade and the operator's procedures, by a model.

**How it showed.** A file had become a folder, or the reverse, under the first version. `restore` gave the older of the two and exited with 0. The second version reported the clash.

**Cause.** Lines of version 1 have no order, and the new rules for clashes broke the tie anyway, in opposite ways.

**Fix.** Two such lines both stay current, and only a link hides what lies under it. `restore` reports the clash again, until one of the two is dropped or imported anew.

**Cost.** None.

**Tests.** `TestAFileAndAFolderOfVersion1HideNeitherTheOther`.

**Tried.** Ordering them by time of modification was not taken: a file that is moved into place keeps an old one.
