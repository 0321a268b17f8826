# The service's memory mappings piled up

**Found** once in an independent test of limits, by a model. After 4,330 changes the service had 17,460 mappings, of the 65,530 that Linux allows.

**Cause.** Each reading of the folder mapped every pack of the catalog's generation again, up to 8,192 files. Only the garbage collector ended those mappings, and it goes by the heap alone.

**Fix.** A process has one mapping for each file, which all its stores share. It is reused only while the path still has that inode and size, so a rival's or a mended file is mapped anew.
The count is now bounded by the files of the generations that are in use or await collection.

**Cost.** None: one `stat` takes the place of opening and mapping a file. The long run of the service was not repeated.

**Test.** `TestSourcesShareTheMappingOfAFileUntilItIsReplaced`, which fails without the sharing.
