import filecmp, gzip, importlib, linecache, os, pathlib, shutil, sys, tarfile, tempfile, time, zipfile

if sys.platform != "wasi":
    os.umask(0o022)
given, work = pathlib.Path(__file__).parent, pathlib.Path(tempfile.mkdtemp()).resolve()
print(filecmp.cmp(given / "reference", given / "variant"), os.listdir(given / "samples"), os.listdir(given / "samples/none"))
os.makedirs(work / "tree/deep")
os.chdir(f"{work}/tree/./deep/..")
print(os.getcwd().removeprefix(str(work)))


def write(name, text):
    if sys.platform != "wasi":
        time.sleep(0.02)  # a kernel's clock is coarse
    pathlib.Path(name).write_text(text)


write("a", "1\n")
write("b", "1\n")
print(filecmp.cmp("a", "b", shallow=False), linecache.getlines("b"))
write("b", "2\n")
linecache.checkcache()
print(filecmp.cmp("a", "b", shallow=False), filecmp.cmp("a", "b"), linecache.getlines("b"), os.path.getmtime("a") < os.path.getmtime("b") <= time.time())
shutil.copy2("a", "deep/c")
os.utime("b", (1e9, 1e9))
print(os.path.getmtime("a") == os.path.getmtime("deep/c"), os.path.getmtime("b"), os.path.getmtime(given / "reference") < os.path.getmtime("a"))
pathlib.Path("b").touch()
print(os.path.getmtime("a") < os.path.getmtime("b"), os.access("b", os.W_OK))

with zipfile.ZipFile(shutil.make_archive(str(work / "all"), "zip"), "a") as archive:
    archive.writestr("text", "more")
    print(sorted((i.filename, oct(i.external_attr >> 16), i.file_size) for i in archive.infolist()))
with tarfile.open(shutil.make_archive(str(work / "all"), "gztar")) as archive:
    print([(m.name, oct(m.mode), m.size) for m in archive])
print(gzip.decompress(gzip.compress(b"same")))

sys.path.insert(0, os.getcwd())
for name in "first", "second":
    write(name + ".py", "print(__name__)")
    importlib.import_module(name)
