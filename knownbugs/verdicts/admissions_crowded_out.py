#!/usr/bin/env python3
# p2 admits one and the same copy of its own again and again, for the next epoch, until the auditors take no more. Then p0 loses a third of its copies.
# Right: p0's daemon still gets its admission into the verdict, and p0 passes on the rest from the next epoch.
from verdicts_lib import *
import http.client
found(auditors=4, providers=3, items=450, copies=2)
table(1); mesh = bytes.fromhex(status('a0')['genesis'])
sign, own, item = signer('p2.key'), row(1, 'p2')['id'], bytes.fromhex(min(sizes('p2').items(), key=lambda s: s[1])[0])
def fill(e):
    taken = 0
    for n in rig.A:
        c = http.client.HTTPConnection('127.0.0.1', aport(n) + 1)
        for k in range(1 if CONTROL else 1100):   # each names another catalog version, and so is another admission
            body = uint(own) + uint(e) + uint(k) + uint(1) + item
            c.request('POST', '/v1/admissions', body + sign(hashlib.sha256(b'auditmesh/admission\0' + mesh + body).digest()))
            answer = c.getresponse(); answer.read()
            if answer.status != 204: break
            taken += 1
    say('the auditors take', taken, 'admissions of that copy for epoch', e)
threading.Thread(target=lambda: [(until(start(e - 1) + .3 * rig.EPOCH), fill(e)) for e in range(3, 8)], daemon=True).start()
mine = sizes('p0'); gone = list(mine)[:len(mine) // 3]; until(start(3) + .4 * rig.EPOCH)
for i in gone: os.remove(path('p0', i))
say('p0 has lost', len(gone), 'copies'); row(3); failed = 0
for e in (4, 5, 6): failed += row(e)['standing'] != 'passing'; row(e, 'p2')
admitted = sum(f['lost'] and not f['confirmers'] and f['item'] in gone and f['provider'] in ('p0', 0) for f in table(6, 'findings'))
say(*[l for l in open('p0.log') if 'own up' in l][-1:])
finish(admitted >= len(gone) // 2 and not failed, '%d of %d lost copies admitted after four epochs; p0 fails %d of the 3 epochs after the loss' % (admitted, len(gone), failed))
