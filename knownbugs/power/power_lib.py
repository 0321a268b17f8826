# A real mesh in which every party has its own network namespace, behind one router that can drop packets.
# Run it inside `unshare --net --mount`: it enters one by itself if RECORD_INSIDE is not set.
import atexit, csv, glob, io, json, os, random, re, shutil, signal, socket, subprocess, sys, tempfile, threading, time, urllib.request
if not os.environ.get('RECORD_INSIDE'):
    os.environ['RECORD_INSIDE'] = '1'; os.execvp('unshare', ['unshare', '--net', '--mount', sys.executable] + sys.argv)
CHECKOUT = os.getcwd(); AM = os.path.abspath(os.environ.get('AM', 'bin/auditmesh')); CONTROL = bool(os.environ.get('CONTROL'))
W = os.path.abspath(os.environ.get('KEEP') or tempfile.mkdtemp(prefix='case-')); os.makedirs(W, exist_ok=True); os.chdir(W)
WORDCOUNT = (glob.glob(CHECKOUT + '/internal/**/wordcount.wasm', recursive=True) or [None])[0]
ENV = dict(os.environ, XDG_STATE_HOME=W + '/xdg', XDG_CACHE_HOME=W + '/cache', HOME=W); ALLOW = ('--allow', '10.9.0.0/16'); T0 = time.time()
frozen, disks = set(), set(); HERE = os.path.dirname(os.path.abspath(os.path.join(CHECKOUT, __file__)))
procs, spaces, ip, running, M = {}, {}, {}, set(), {}
def say(*a): print('[%6.1f]' % (time.time() - T0), *a, flush=True)
def give_up(*why): print('set-up failed:', *why, flush=True); cleanup(); os._exit(2)
def finish(ok, figure): print(figure, flush=True); cleanup(); os._exit(0 if ok else 1)
def cleanup():
    for d in list(frozen): thaw(d)
    for p in [*procs.values(), *running, *spaces.values()]:
        if p.poll() is None: p.kill(); p.wait()
    for d in list(disks): subprocess.run('%s umount -l %s; rm %s.img; %s' % ('cp -a %s %s.kept;' % (d, d) if os.environ.get('KEEP') else '', d, d, 'rmdir %s; mv %s.kept %s' % (d, d, d) if os.environ.get('KEEP') else ''), shell=True); disks.discard(d)
    if not os.environ.get('KEEP'): shutil.rmtree(W, ignore_errors=True)
atexit.register(cleanup); signal.signal(signal.SIGTERM, lambda *_: give_up('terminated'))
def sh(command, text=None):
    r = subprocess.run(command, shell=True, input=text, capture_output=True, text=True)
    if r.returncode: give_up(command, r.stderr)
# The network. This process is the router, and reaches everybody.
sh('ip link set lo up; ip addr add 10.9.255.1/32 dev lo; echo 1 > /proc/sys/net/ipv4/ip_forward')
def inside(n): return ['nsenter', '--net=/proc/%d/ns/net' % spaces[n].pid] if n else []
def machine(n):
    k = len(spaces) + 1; spaces[n] = p = subprocess.Popen(['unshare', '--net', 'sleep', '7200']); ip[n] = '10.9.%d.2' % k
    while os.readlink('/proc/%d/ns/net' % p.pid) == os.readlink('/proc/self/ns/net'): time.sleep(.005)
    sh('ip link add v%s type veth peer name eth0 netns %d && ip addr add 10.9.%d.1/24 dev v%s && ip link set v%s up' % (n, p.pid, k, n, n))
    sh(' '.join(inside(n)) + ' ip -batch -', 'link set lo up\naddr add %s/24 dev eth0\nlink set eth0 up\nroute add default via 10.9.%d.1\n' % (ip[n], k))
rules, rules_lock = {}, threading.Lock()
def firewall(name, *lines):   # sets, or with no lines removes, one named group of the router's rules
    with rules_lock:
        rules[name] = lines
        sh('nft -f -', 'table ip t\ndelete table ip t\ntable ip t {\nchain f {\ntype filter hook forward priority 0\n%s\n}\n}\n' % '\n'.join(l for g in rules.values() for l in g))
def among(names): return '{ %s }' % ', '.join(ip[n] for n in names)
def apart(x, y): return ['ip saddr %s ip daddr %s drop' % (among(a), among(b)) for a, b in ((x, y), (y, x))] if x and y else []
# Commands.
def am(*a, at=None, must=False, timeout=60, stop=None):   # stop=(seconds, signal) interrupts it
    p = subprocess.Popen([*inside(at), AM, *map(str, a)], stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True, errors='replace', env=ENV); running.add(p); stopped = False
    try:
        try: out, err = p.communicate(timeout=stop[0] if stop else timeout)
        except subprocess.TimeoutExpired:
            if not stop: raise
            stopped = True; p.send_signal(stop[1]); out, err = p.communicate(timeout=timeout)
        r = subprocess.CompletedProcess(a, p.returncode, out, err)
    except subprocess.TimeoutExpired: p.kill(); out, err = p.communicate(); r = subprocess.CompletedProcess(a, 124, out, err)
    running.discard(p); r.stopped = stopped
    if must and r.returncode: give_up(a, r.stdout, r.stderr)
    return r
def loud(*a, **k):
    r = am(*a, **k); say('$', *[str(x)[:20] for x in a[:7]], '-> exit', r.returncode, '|', ' / '.join((r.stdout + r.stderr).strip().splitlines())[:500]); return r
def js(*a, **k):
    try: return json.loads(am(*a, '--json', **k).stdout)
    except ValueError: return None
def spawn(name, *a, at=None): procs[name] = subprocess.Popen([*inside(at or name), AM, *map(str, a)], env=ENV, stdout=open(name + '.out', 'a'), stderr=open(name + '.log', 'a'))
def kill(*names, how=signal.SIGKILL):
    for n in names: procs[n].send_signal(how)
    for n in names: procs[n].wait()
def tell(how, *names): [procs[n].send_signal(how) for n in names]
def up(n): return n in procs and procs[n].poll() is None
def listening(n, port):
    for _ in range(200):
        try: socket.create_connection((ip[n], port), 1).close(); return
        except OSError: time.sleep(.03)
def http(n, path, timeout=2, port=7401):
    try:
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open('http://%s:%d/%s' % (ip[n], port, path), timeout=timeout) as r: return r.status, r.read()
    except urllib.error.HTTPError as e: return e.code, b''
    except Exception: return 0, b''
def aurl(n): return 'http://%s:7401' % ip[n]
def auditor_keys(n): am('keys', 'auditor', '--name', n, '--peer', ip[n] + ':7400', '--url', aurl(n), '--out', n, must=True)
def new_auditor(n): machine(n); auditor_keys(n)
def new_provider(n): machine(n); am('keys', 'provider', '--name', n, '--url', 'http://%s:7500' % ip[n], '--runs-jobs', '--out', n, must=True)
extra, port = {}, {}
def auditor(n): spawn(n, 'auditor', '--genesis', 'genesis.json', '--key', n + '.key', '--data-dir', n + '.data', *ALLOW, *extra.get(n, ()))
def provider(n, *how):
    spawn(n, 'provider', 'serve', '--dir', n + '.store', '--key', n + '.key', '--min-free', '1MB', '--listen', ':%d' % port.get(n, 7500), *(how or ('--genesis', 'genesis.json', '--jobs', 1, *ALLOW)))
    listening(n, port.get(n, 7500))
def words(size, rnd=random): return re.sub(rb'[0]', b' ', rnd.randbytes(size // 2 + 1).hex().encode())[:size]
def files(folder, count, size=20000):
    os.makedirs(folder)
    for i in range(count): open('%s/f%d' % (folder, i), 'wb').write(words(size + i))
A, P = [], []
def found(auditors=4, providers=4, items=20, copies=2, epoch=10, params=(), fill=None):
    M['epoch'] = epoch = int(os.environ.get('EPOCH', epoch))   # 50 or more: not a test mesh, and every default
    A.extend('a%d' % i for i in range(auditors)); P.extend('p%d' % i for i in range(providers))
    [new_auditor(n) for n in A]; [new_provider(n) for n in P]; am('keys', 'client', '--name', 'lab', must=True)
    am('archive', 'init', *[n + '.json' for n in A + P], 'client.json', must=True); key = js('archive', 'show')['charter']['archive']
    for n in P: provider(n, '--archive-key', key)
    fill() if fill else files('data', items)
    am('archive', 'import', 'data', must=True); am('archive', 'place', '--copies', copies, *ALLOW, must=True)
    test = () if epoch >= 50 else ('--test', '--param', 'min_runs=28')
    am('archive', 'found', '--name', 'm', '--epoch', '%ds' % epoch, '--start', '6s', *test, *[x for p in params for x in ('--param', p)], must=True)
    shutil.copy('archive/genesis.json', '.'); M.update(json.load(open('genesis.json'))['schedule'])
    [auditor(n) for n in A]; kill(*P); [provider(n) for n in P]; [listening(n, 7401) for n in A]
    am('archive', 'submit', must=True); say('founded:', auditors, 'auditors,', providers, 'providers,', epoch, 's epochs')
def start(e): return M['start_unix_ms'] / 1000 + (e - 1) * M['epoch']
def cutoff(e): return start(e + 1) + M['grace_ms'] / 1000
def now(): return int((time.time() - start(1)) // M['epoch']) + 1
def until(t): time.sleep(max(0, t - time.time()))
def status(n):
    code, body = http(n, 'v1/status'); return json.loads(body) if code == 200 else {}
def latest(): return (js('verdict', *ALLOW, timeout=15) or {}).get('epoch', 0)
def verdict(e, patience=30):
    until(cutoff(e)); end = time.time() + patience
    while latest() < e:
        if time.time() > end: return False
        time.sleep(.3)
    return True
def need(e, patience=30): verdict(e, patience) or give_up('no verdict for epoch', e)
def holders():
    h = {}
    for r in csv.DictReader(io.StringIO(am('archive', 'export').stdout)): h.setdefault(r['hash'], []).append(r['provider'])
    return h
def path_of(n, i): return '%s.store/v1/items/%s/%s' % (n, i[:2], i)
def rows(e, what='providers'):
    r = am('export', what, '--epoch', e, '-o', 'rows.jsonl', *ALLOW)
    return [json.loads(l) for l in open('rows.jsonl')] if r.returncode == 0 else give_up('export', r.stderr)
def row(e, n): return next(r for r in rows(e) if r['name'] == n)
def brief(r): return '%s: %s%s%s, %d reporters, %d accusers, %d challenges, %d silences, %d bad, %d lost, failed_epochs %d, score %d, share %.1f%%, held %.1f%%' % (
    r['name'], r['standing'], ' disputed' * r['disputed'], ' unverified' * r['unverified'], r['reporters'], r['accusers'], r['challenges'], r['silences'], r['bad_data'], r['lost'], r['failed_epochs'], r['score'], r['share'] / 1e10, r['held'] / 1e10)

# Added by t1: disks of one's own that can hang or lose power, and a wall clock for one process.
import fcntl, struct
def wait(test, seconds, step=.05):
    end = time.time() + seconds
    while not (got := test()) and time.time() < end: time.sleep(step)
    return got
def own_disk(d): sh('truncate -s 400M {0}.img; mkfs.ext4 -q -F -b 4096 {0}.img; mkdir -p {0}; mount -o loop {0}.img {0}; rmdir {0}/lost+found'.format(d)); disks.add(d)
def on_disk(d, request, arg):   # only ever on a loop image that this script mounted
    fd = os.open(d, os.O_RDONLY)
    try: assert d in disks and os.major(os.fstat(fd).st_dev) == 7 and os.fstat(fd).st_dev != os.stat(W).st_dev; fcntl.ioctl(fd, request, struct.pack('I', arg))
    finally: os.close(fd)
def freeze(d): frozen.add(d); on_disk(d, 0xC0045877, 0)
def thaw(d):
    if d in frozen: frozen.discard(d); on_disk(d, 0xC0045878, 0)
def cut_power(d): on_disk(d, 0x8004587D, 2)   # EXT4_IOC_SHUTDOWN, with nothing flushed
def remount(d):
    if not wait(lambda: not subprocess.run(['umount', d], capture_output=True).returncode, 20): give_up('umount', d)
    sh('mount -o loop {0}.img {0}'.format(d))
def set_clock(pid, seconds):
    """Puts the wall clock of one x86-64 process ahead by whole seconds. Go reads the time through the vDSO, which
    faketime cannot reach, so that process's private copy of clock_gettime is replaced. The program is unchanged."""
    os.kill(pid, signal.SIGSTOP)
    try:
        wait(lambda: all(open(t).read().rsplit(') ', 1)[1][0] in 'Tt' for t in glob.glob('/proc/%d/task/*/stat' % pid)), 2, .001)
        lo, hi = [int(x, 16) for x in next(l for l in open('/proc/%d/maps' % pid) if '[vdso]' in l).split()[0].split('-')]
        with open('/proc/%d/mem' % pid, 'r+b', 0) as m:
            m.seek(lo); elf = m.read(hi - lo)
            table, count = struct.unpack_from('<Q', elf, 40)[0], struct.unpack_from('<H', elf, 60)[0]
            sections = [struct.unpack_from('<IIQQQQII', elf, table + 64 * i) for i in range(count)]
            symbols = next(s for s in sections if s[1] == 11); names = sections[symbols[6]][4]
            entry = next(v for name, _, _, _, v, _ in struct.iter_unpack('<IBBHQQ', elf[symbols[4]:symbols[4] + symbols[5]])
                         if elf[names + name:].startswith(b'__vdso_clock_gettime\0'))
            spare = len(elf) - 32
            m.seek(lo + spare); m.write(bytes.fromhex('b8e40000000f0585ff750d48b9') + struct.pack('<q', seconds) + bytes.fromhex('48010ec3'))
            m.seek(lo + entry); m.write(b'\xe9' + struct.pack('<i', spare - entry - 5))
    finally: os.kill(pid, signal.SIGCONT)
