#!/usr/bin/env bash
# Builds CPython for WASI from Debian's source, as python.wasm and python.zip in the given folder.
# It needs Debian 12 with: clang-16 lld-16 llvm-16 wasi-libc libclang-rt-16-dev-wasm32 python3.11 dpkg-dev make
set -euo pipefail
mkdir -p "${1:?give a folder for the runtime}"
out=$(realpath "$1")
replacements=$(dirname "$(realpath "$0")")/python-runtime.c
work=$out.build
mkdir -p "$work"/{lists/partial,cache}
cd "$work"

# A list of sources of its own leaves the machine's unchanged, and needs no root.
if ! compgen -G 'python3.11_*.dsc' >/dev/null; then
	echo 'deb-src [signed-by=/usr/share/keyrings/debian-archive-keyring.gpg] http://deb.debian.org/debian bookworm main' >sources.list
	apt=(apt-get -qq -o "Dir::Etc::sourcelist=$work/sources.list" -o Dir::Etc::sourceparts=- -o "Dir::State::lists=$work/lists" -o "Dir::Cache=$work/cache")
	"${apt[@]}" update
	"${apt[@]}" source --download-only python3.11 zlib
fi
rm -rf python zlib
dpkg-source --no-check -x python3.11_*.dsc python >/dev/null
dpkg-source --no-check -x zlib_*.dsc zlib >/dev/null

export CC="clang-16 --target=wasm32-wasi -nostdlibinc -Qunused-arguments -isystem /usr/include/wasm32-wasi --sysroot=/usr"
export AR=llvm-ar-16 RANLIB=llvm-ranlib-16 PKG_CONFIG_LIBDIR=/nonexistent PKG_CONFIG_PATH= SOURCE_DATE_EPOCH=0

# zlib gives the modules gzip and zipfile, and lets the standard library be compressed.
(cd zlib && $CC -O3 -w -DHAVE_UNISTD_H -c ./*.c && $AR rcs libz.a ./*.o)

$CC -O2 -c "$replacements" -o replacements.o
wraps=$(llvm-nm-16 replacements.o | sed -n 's/.* T __wrap_/-Wl,--wrap=/p' | xargs)

cd python
CONFIG_SITE=Tools/wasm/config.site-wasm32-wasi ZLIB_CFLAGS="-I$work/zlib" ZLIB_LIBS="$work/zlib/libz.a" CPPFLAGS="-I$work/zlib" LDFLAGS="-L$work/zlib" \
	./configure -q --host=wasm32-unknown-wasi --build="$(./config.guess)" --with-build-python=/usr/bin/python3.11 --prefix=/in/.python --disable-test-modules --with-pymalloc
make -s -j"$(nproc)" OPT="-DNDEBUG -fwrapv -O3 -Wno-int-conversion -w" LDFLAGS="$work/replacements.o $wraps" python.wasm pybuilddir.txt
llvm-strip-16 python.wasm -o "$out/python.wasm"

# The library is compiled beforehand, so that no job spends its time on that. Its zip file has no dates.
# Debian's sysconfig looks for the build's settings under another name than the build gives them.
cp "$(cat pybuilddir.txt)"/_sysconfigdata_*.py Lib/_sysconfigdata__wasm32-wasi.py
PYTHONHASHSEED=0 /usr/bin/python3.11 - "$out/python.zip" <<'PYTHON'
import pathlib, py_compile, sys, zipfile

unusable = {"test", "tests", "idlelib", "tkinter", "turtledemo", "lib2to3", "ensurepip", "distutils", "venv", "pydoc_data", "curses", "ctypes"}
with zipfile.ZipFile(sys.argv[1], "w") as library:
    for source in sorted(pathlib.Path("Lib").rglob("*.py")):
        name = source.relative_to("Lib")
        if unusable.isdisjoint(name.parts):
            code = py_compile.compile(source, "one.pyc", str(name), doraise=True, invalidation_mode=py_compile.PycInvalidationMode.UNCHECKED_HASH)
            library.writestr(zipfile.ZipInfo(f"{name}c"), pathlib.Path(code).read_bytes(), zipfile.ZIP_DEFLATED, 9)
PYTHON
chmod 644 "$out/python.wasm"
cd "$out"
rm -rf "$work"
ls -l "$out"
