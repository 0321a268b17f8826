# The service forgot what the archive wanted

Three faults, each shown on real processes. In each, a step that suited a command with a person at it was wrong for a service that runs alone.

## An inventory stopped all repair

`inventory` discarded a number of copies that nobody had stated, and every upgraded archive has such a number. The next repair inferred it again.
With 12 files at three copies, an inventory of 40 new items left it unknown. The service then repaired nothing, not even last copies, and would not start again.
`repair status` said that one copy was wanted and nothing needed repair. The extra copies that absences leave could also raise the number.

An inventory now only raises the number, and only if it gave most items more holders itself. That costs two scans of the catalog, until someone states the number.
If it gives only some items more holders, the number stays, and `inventory` warns. Before, repair refused to run in that case.

## A drain released copies that a folder wanted

The numbers of folders are in the names. While the catalog listed a snapshot that the service could not read, it went by the archive's number, and only trimming waited.
So a recorded move released copies of a folder with four, and made none. An import in another folder whose names reached no provider was enough.

Now the planner releases nothing until it can read the names. Going by the last numbers that it had read would be a guess, since the unread snapshot may raise one.
Still open: meanwhile it adds copies only up to the archive's number.

## A change was set aside, and `submit` exited with 0

A person signed with `--no-submit`, another folder signed, and the service caught up. Only its log told of the loss. It now leaves `set-aside.json`, and the next `archive submit` fails once.
The service could have refused to catch up, but then repair would wait for a person. The note does not tell the service's own changes from a person's.

[bug-planner-waits.md](planner-waits.md) has the later work on what was left open.
