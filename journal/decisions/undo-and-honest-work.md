# What an undo keeps of the work that followed a theft

**Problem.** Other keys work on the archive as the thief has left it. Their records carry the thief's values, and the service carries out the thief's orders. An undo that trusted all of that lost bytes and names, and published a dropped path.

**Options.**

- Go back to change N, and replay other keys' changes. That loses deposits made with the stolen key, and no provider can be taken out of the catalog. A replay can also be empty: the thief unpublishes a path, the operator drops it, and nothing says that it must stay unpublished.
- List again every copy that any key released since N. That is simplest. But the undo of a depositor's key would then list a week of lost copies at honest providers, and end their retirements.
- List again what was released in the last seven days. A change has no time, so that needs old verdicts, which the undo otherwise never reads.
- **Chosen:** take from each edit by another key only what it changed, and undo a release only if a stolen change before it could explain it. An edit of the item can, and so can any edit of a provider or a setting.

The result is then closed: each name has its item, and no path is published that another key dropped. Where the operator's wish cannot be known, the undo keeps the bytes, publishes nothing, and exits with 3.

**Evidence.** No option but the last was built. A seeded test runs imports, drops, publishing and the real planner between thefts and the undo. It passed with 60 seeds, and CI runs 12.
