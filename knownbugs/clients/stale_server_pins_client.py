#!/usr/bin/env python3
# The charter has changed 14 times, and auditors are 100 ms away. One of four still serves verdict 1. A new client must reach the newest
# verdict and read a newer item: a stale server costs only time, and clients follow changes however long they were away.
from clients_lib import *
far, stale = [], []
def front(n):
    def answer(r):
        if far: time.sleep(.1)
        return static(r, 'early') if stale and n == 'a0' else forward(r, aport(n) + 1)
    return web(aport(n) + 3, answer)
rig.new_auditor = lambda n, _: am('keys', 'auditor', '--name', n, '--peer', '127.0.0.1:%d' % aport(n), '--url', front(n), '--out', n, must=True)
found(epoch=5)
if not verdict(1): broken('no verdict')
am('mirror', 'early', *ALLOW, must=True); change('later', 1)
for i in range(14):   # adding a client changes the charter, as a parameter or an auditor does
    am('keys', 'client', '--name', 'c%d' % i, '--out', 'c%d' % i, must=True); am('archive', 'add', 'c%d.json' % i, must=True)
    if not verdict(now()): broken('no verdict')
if not verdict(now() + 2): broken('no verdict')
far.append(True)
if not CONTROL: stale.append(True)
at_least, got = status('a1')['final_epoch'], []
for i in range(8):
    began = time.time(); v = js('verdict', '--state', 'new', *ALLOW) or {}; got.append(v.get('epoch', 0))
    say('verdict: epoch', v.get('epoch'), 'confirmed', v.get('confirmed'), 'after %.1f s' % (time.time() - began))
r = loud('get', os.path.abspath('later/f0'), '-o', 'out', '--state', 'new', *ALLOW)
finish(got[-1] >= at_least and r.returncode == 0, 'the mesh was at epoch %d; eight runs gave %s, and get exited with %d' % (at_least, got, r.returncode))
