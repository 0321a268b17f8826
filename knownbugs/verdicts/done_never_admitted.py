#!/usr/bin/env python3
# p0 is given copies to make by itself (`inventory --copying`), makes them, and the archive says `done`. Later p0 loses some of them.
# Right: its daemon owns up in that epoch, and p0 passes on the rest from the next.
from verdicts_lib import *
found(auditors=4, providers=3, items=30, copies=2)
files('more', 300); am('provider', 'hash', 'more', '--dir', 'p0.store', '--name', 'p0', '--inventory', 'more.csv', must=True)
table(1); loud('archive', 'inventory', 'more.csv', '--provider', 'p0', *(() if CONTROL else ('--copying',)), must=True)
row(2); time.sleep(2)
if not CONTROL: loud('archive', 'done', 'p0', '--all', must=True)
row(3); row(4); until(start(5) + .4 * rig.EPOCH)
for i in range(150): os.remove('more/f%d' % i)
say('150 of the 300 new copies are gone'); row(5); failed = 0
for e in (6, 7, 8): failed += row(e)['standing'] != 'passing'
admitted = sum(f['lost'] and not f['confirmers'] for f in table(6, 'findings'))
finish(admitted >= 100 and not failed, '%d of 150 lost copies admitted by the end of the next epoch; p0 fails %d of the 3 epochs after the loss' % (admitted, failed))
