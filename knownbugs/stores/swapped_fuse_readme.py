#!/usr/bin/env python3
# Two FUSE disks (bindfs here; exFAT or NTFS through FUSE) are hashed at disk0 and disk1. Each has the same README.txt beside its films. They come up in each other's places.
# No intact copy may be admitted lost. CONTROL=1 gives each a different README.txt.
import sys; sys.path.insert(0, __import__('os').path.dirname(__file__) + '/../providers')
from providers_lib import *
def admitted(): return sum(json.loads(l)['copies'] for l in log('p0', 'copies are lost'))
found(providers=2, items=6, copies=2, epoch=8); films = set()
def fuse(disk, point): os.makedirs(disk, exist_ok=True); os.makedirs(point, exist_ok=True); sh('bindfs', disk, point); points.add(point)
for i in (0, 1):
    fuse('device%d' % i, 'disk%d' % i); open('disk%d/README.txt' % i, 'w').write('Property of the film archive. %s\n' % (i if CONTROL else ''))
    for j in range(10): open('disk%d/film%d-%d' % (i, i, j), 'wb').write(os.urandom(50000))
    am('provider', 'hash', 'disk%d' % i, '--dir', 'p0.store', '--name', 'p0', '--inventory', 'i%d.csv' % i, must=True); am('archive', 'inventory', 'i%d.csv' % i, must=True)
    films |= {r['hash'] for r in csv.DictReader(open('i%d.csv' % i)) if r['size'] == '50000'}
if not verdict(3) or statuses('p0', films) != {200: 20}: broken('not served')
kill('p0'); unmount('disk0'); unmount('disk1'); fuse('device0', 'disk1'); fuse('device1', 'disk0')
provider('p0'); answers = statuses('p0', films); marked = lost('p0', now() + 1) & films
finish(not (answers.get(404) or admitted()), 'of 20 intact copies: reads %s; admitted lost %d; marked lost %d' % (answers, admitted(), len(marked)))
