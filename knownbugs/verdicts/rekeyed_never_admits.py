#!/usr/bin/env python3
# p0's operator makes new keys and restarts the daemon, and the archive runs `update`. Two epochs after that is in force, p0 loses some copies.
# Right: the daemon owns up to them. CONTROL=1 restarts the daemon once more, after the verdict that adopts the key.
from verdicts_lib import *
found(auditors=4, providers=3, items=150, copies=2); table(1)
kill('p0'); os.remove('p0.key'); os.remove('p0.json'); new_provider('p0'); provider('p0'); time.sleep(2); loud('archive', 'update', 'p0.json', must=True); row(2)
if CONTROL: kill('p0'); provider('p0')
row(5); gone = list(sizes('p0'))[:40]
for i in gone: os.remove(path('p0', i))
row(6); row(7); admitted = sum(f['lost'] and not f['confirmers'] for f in table(7, 'findings'))
finish(admitted >= 20, '%d of 40 lost copies admitted after two epochs' % admitted)
