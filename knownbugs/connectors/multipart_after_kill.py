#!/usr/bin/env python3
# A daemon is killed (SIG=TERM stops it cleanly, which is right) while it writes a 100 MB upload to its bucket. It is started, and `place` is run, again. No unfinished multipart upload
# may stay: it is billed, and no listing of objects shows it. CONTROL=1 does not interrupt.
import sys; sys.path.insert(0, __import__('os').path.dirname(__file__) + '/../providers')
from providers_lib import *
seaweed(); parts = []; calls = []
def slow(r, forward):
    calls.append((r.command, r.path))
    got = forward()
    if 'partNumber' in r.path: parts.append(r.path); time.sleep(8 if len(parts) < 8 else 0)
    return got
front(slow); serve = alone('p0', '--bucket', 'http://127.0.0.1:%d/items' % FRONT, '--region', 'us-east-1')
sized('data', 1, 100 << 20); am('archive', 'import', 'data', must=True); spawn('place', 'archive', 'place', '--copies', 1, *ALLOW)
while up('place') and len(parts) < 3: time.sleep(.01)
if not up('place'): broken('no multipart upload: ' + open('place.log').read())
if not CONTROL: procs['p0'].send_signal(getattr(signal, 'SIG' + os.environ.get('SIG', 'KILL'))); say('the daemon ended with', procs['p0'].wait()); serve()
procs['place'].wait(); time.sleep(5); loud('archive', 'place', '--copies', 1, *ALLOW); time.sleep(5)
left = re.findall(r'<Key>(.*?)</Key>.*?<UploadId>(.*?)</UploadId>', ask(S3, 'GET', '/items?uploads')[1].decode(), re.S)
size = sum(int(s) for k, u in left for s in re.findall(r'<Size>(\d+)', ask(S3, 'GET', '/items/%s?uploadId=%s' % (k, u))[1].decode()))
say('aborts sent:', sum(c == 'DELETE' for c, _ in calls))
finish(not left, '%d unfinished multipart uploads stay in the bucket, with %d bytes' % (len(left), size))
