# `drop ../x` dropped another file, in a folder entered through a link

**Found by** an independent test of the archive's commands, by a model.

**How it showed.** `cat ../draft` showed one file, and `drop ../draft` dropped another, with its item.

**Cause.** `filepath.Abs` removes `..` by text, against the shell's `$PWD`. The system takes the parent of where the link leads. `import`, `restore` and every command that takes a path did the same.

**Fix.** `absolute` follows a link where `..` comes after it, and nowhere else.

**Cost.** None.

**Tests.** `TestDotDotMeansWhatItDoesToTheSystem`.

**Not taken.** Resolving the whole path. Names that were imported through a linked home folder would no longer be found.
