#!/usr/bin/env python3
# A daemon's store is on btrfs, which turns a rotten block into a read error, as ZFS and a bad sector do. `provider check --full` and `get` both meet it.
# The copy must then be marked lost, so that it is repaired. CONTROL=1 puts the same rot on ext4. Needs root, a loop device and mkfs.btrfs.
from reports_lib import *
FS = 'ext4' if CONTROL else 'btrfs'; need('mkfs.' + FS)
open('disk.img', 'wb').truncate(300 << 20); sh('mkfs.' + FS, '-q', 'disk.img'); mount('p0.store', '-o', 'loop', 'disk.img')
os.makedirs('film'); data = os.urandom(100 << 20); open('film/f', 'wb').write(data)
small = rig.files; rig.files = lambda folder, count: (small(folder, count), os.rename('film/f', folder + '/film'))
found(providers=2, items=5, epoch=10)
item = next(json.loads(l)['id'] for l in sh(AM, 'archive', 'files', '--json').splitlines() if '/data/film' in l)
import mmap
kill('p0'); sh('umount', 'p0.store')
with open('disk.img', 'r+b') as f, mmap.mmap(f.fileno(), 0) as m:
    at = m.find(data[50 << 20:][:64])
    if at < 0: unfit('the block is not in the image')
    m[at] ^= 1
mount('p0.store', '-o', 'loop', 'disk.img'); provider('p0')
if not verdict(1): unfit('no verdict')
if loud('provider', 'check', 'p0', '--full').returncode != 3: unfit('the check did not meet the block')
for _ in range(6): am("get", item, "--offset", 50 << 20, "--length", 4096, "-o", "part", "--state", tempfile.mkdtemp(dir=W))   # each picks a holder at random
first = now(); marked = [item in lost('p0', e) for e in range(first, first + 4)]
say('daemon:', log('p0', 'read failed')[:1]); admitted = bool(log('p0', 'copies are lost')); listed = loud('repair', 'list').returncode
finish(marked[-1], 'the copy is marked lost in %d of 4 verdicts; the daemon %s it; `repair list` exits with %d' % (sum(marked), 'admitted' if admitted else 'never admitted', listed))
