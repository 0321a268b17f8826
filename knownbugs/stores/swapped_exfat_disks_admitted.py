#!/usr/bin/env python3
# Two exFAT disks (FUSE driver) are hashed at usb0 and usb1, and after a reboot come up in each other's places. All copies are intact.
# L5, L1, P4: none may be called missing or admitted lost. CONTROL=1 leaves both unmounted instead. Needs root, mkfs.exfat and mount.exfat-fuse.
import sys; sys.path.insert(0, __import__('os').path.dirname(__file__) + '/../providers')
from providers_lib import *
devices = []
def attach(i):
    open('disk%d.img' % i, 'wb').truncate(32 << 20); subprocess.run(['mkfs.exfat', 'disk%d.img' % i], stdout=subprocess.DEVNULL, check=True)
    devices.append(subprocess.check_output(['losetup', '--find', '--show', 'disk%d.img' % i], text=True).strip())
atexit.register(lambda: [subprocess.run(['losetup', '-d', d]) for d in devices])
def plug(i, point):
    os.makedirs(point, exist_ok=True); program('usb%d' % i, 'mount.exfat-fuse', '-d', devices[i], point); points.add(point)
    for _ in range(200):
        if os.path.ismount(point): return
        time.sleep(.05)
    broken('exFAT did not mount')
found(providers=2, items=6, copies=2, epoch=8); films = set()
for i in (0, 1):
    attach(i); plug(i, 'usb%d' % i)
    for j in range(10): open('usb%d/film%d-%d' % (i, i, j), 'wb').write(os.urandom(50000))
    am('provider', 'hash', 'usb%d' % i, '--dir', 'p0.store', '--name', 'p0', '--inventory', 'i%d.csv' % i, must=True); am('archive', 'inventory', 'i%d.csv' % i, must=True)
    films |= {r['hash'] for r in csv.DictReader(open('i%d.csv' % i))}
say('stamps noted for the two disks:', {open(f).read() for f in glob.glob('p0.store/v1/sources/*/*')})
if not verdict(3) or statuses('p0', films) != {200: 20}: broken('not served')
kill('p0')
for i in (0, 1): unmount('usb%d' % i); procs['usb%d' % i].wait(20)
if not CONTROL: plug(0, 'usb1'); plug(1, 'usb0')
provider('p0'); answers = statuses('p0', films); marked = lost('p0', now() + 1) & films; admitted = sum(json.loads(l)['copies'] for l in log('p0', 'copies are lost'))
finish(not (answers.get(404) or admitted), 'of 20 intact copies: reads %s; admitted lost %d; marked lost %d' % (answers, admitted, len(marked)))
