# The daemon's page gave commands that failed, named no copies, and wiped its form

**Found** by an independent test in a browser, by a model.

**Causes.**

- The commands lacked `--dir`, `--genesis` or the provider's name, and `set --capacity` lacked its value. The browser test hid that, since it added `--genesis` itself.
  The explorer's command had the word AMOUNT, and did not say that it needs the genesis.
- The daemon gave the page only the numbers of its bad copies.
- The page reloads every minute, or every 3 seconds while a figure is missing.

**Fix.** The page completes each command in the daemon's messages with absolute paths, in one place, since logs and `explain` use the same messages. The explorer links to the genesis.
The page names up to 20 copies of each kind, and gives the command that lists the rest. A script keeps the form's values and focus over a reload.
Not reloading once something is typed was rejected, because the page would then go on saying "Can be reached" of a dead daemon.

**Cost.** The page's content security policy now allows scripts from its own address. While a verdict marks copies lost and somebody looks, the daemon downloads that verdict's findings once.

**Left.** Commands are quoted for POSIX shells, which `cmd.exe` does not accept.

**Tests.** `TestEachAdvisedCommandIsComplete`, `TestThePageNamesBadCopiesAndSaysIfThereAreMore`, and `TestADaemonReportsItsTroubleShowsItsPayAndFreesItsSpace`, which now runs the command unchanged in another folder and reloads in Chromium.
