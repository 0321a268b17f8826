# Liars kept a client on the last verdict, if its clock was slow or a cutoff had just passed

**Found by** an independent test of suspected faults, by a model.

**How it showed.** With its clock an epoch slow and one stale auditor of four, `verdict` gave the old one in 9 of 30 runs. In the 10 s after a cutoff, two of seven misled about one read in fifteen.

**Cause.** To spare the auditors, a client believed one answer that its clock called due, and two answers just after a cutoff.

**Fix.** It always hears more than `f`. Once it has the verdict that its clock calls for, the others get 2 s, so that a client which can reach only a mirror is not held up for long.
Auditors that catch up, and `Next`, still take one such answer, since they look again at once.

At first any one auditor's answer began those 2 s, so a liar still misled a client with a slow clock whose honest auditors were further away. Now only a server that the user named does, or more than `f` answers.

**Cost.** Each look for the latest verdict asks `f + 1` auditors in place of one or two: 100 small requests with 300 auditors. A daemon looks once a slot, and so does a client that reads, or once a second while a verdict is due.
With `--server`, and auditors that are silent, a command takes 2 s longer unless it has `--only`. Without it, a client that can reach `f` auditors or fewer waits 10 s for the rest.

**Tests.** `TestLiarsCannotKeepAReadOnTheLastVerdict` and `TestALiarCannotKeepAFarClientWithASlowClockOnTheLastVerdict` in `client`.
