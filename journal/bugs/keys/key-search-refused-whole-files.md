# The key search refused whole files

Two bounds against decompression bombs were set for deflate, and kept when zstd and xz were added. Both refused files that an earlier
release had imported, and `place` then refused to upload them.

- The budget allowed 1,100 bytes for each byte of the file, just over what deflate can pack. Zstd packs 32,768, as in the image of an
  empty disk. The budget now follows the densest of the three formats. Bzip2 can pack millions into one, and stays a stated limit.
- Each layer got at most half of the free memory for its window, so `zstd --long` inside any other zstd got 64 MiB of the 128 that it
  needs. A layer now gets what it asks for, up to 128 MiB, while that is free. The total is unchanged.

`import` peaked at 2 GiB on many such files. That is this memory once for each core, which the manual now states.
