#!/usr/bin/env python3
# p0 loses 90% of its copies, and the verdict lists them. Then the archive places new files, as many bytes as p0 lost.
# Right: p0 is paid only for bytes that were audited and are not lost, which the new ones are two epochs after their adoption.
from verdicts_lib import *
found(auditors=4, providers=3, items=90, copies=2)
table(1); mine = sizes('p0'); gone = list(mine)[:len(mine) * 9 // 10]; left = sum(mine.values()) - sum(mine[i] for i in gone)
for i in gone: os.remove(path('p0', i))
if row(2)['lost'] != len(gone): unfit('p0 did not own up in time')
row(3)
if not CONTROL: files('more', 90); am('archive', 'import', 'more', must=True); loud('archive', 'place', '--copies', 2, *ALLOW, must=True)
if now() != 4: unfit('too slow')
most = max(row(e)['passing_bytes'] for e in (4, 5)); row(6)
say('pay for epoch 3: %.2f; for epoch 4: %.2f' % (paid(3, 3), paid(4, 4)))
finish(most <= left, 'p0 is paid for %d bytes, and %d were audited and not lost' % (most, left))
