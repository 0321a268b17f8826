package intake

import (
	"bytes"
	"encoding/hex"
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/klauspost/compress/zstd"
	"github.com/pierrec/lz4/v4"
	"github.com/ulikunitz/xz"
)

func zstded(data []byte, options ...zstd.EOption) []byte {
	var out bytes.Buffer
	w := must(zstd.NewWriter(&out, append(options, zstd.WithEncoderConcurrency(1), zstd.WithLowerEncoderMem(true))...))
	must(w.Write(data))
	must(0, w.Close())
	return out.Bytes()
}

func xzed(config xz.WriterConfig, data []byte) []byte {
	var out bytes.Buffer
	w := must(config.NewWriter(&out))
	must(w.Write(data))
	must(0, w.Close())
	return out.Bytes()
}

func lz4ed(data []byte, options ...lz4.Option) []byte {
	var out bytes.Buffer
	w := lz4.NewWriter(&out)
	must(0, w.Apply(options...))
	must(w.Write(data))
	must(0, w.Close())
	return out.Bytes()
}

// packedKeys has a key file with a seed of zeros, as the usual programs pack it.
var packedKeys = map[string]string{
	"bzip2":                       "425a6839314159265359de208d8400000b1b805000401400008e001c0a20003100000a7a9a6d40fd490b4397748ed84819351f177245385090de208d84",
	"bzip2 in two streams":        "425a68393141592653597147503e00000abb8008005000401000008e001c08200022008c8fd4201a00898e92bc43c833051468bb9229c284838a3a81f0425a6839314159265359cb007314000002988012004000000220002121a0cd34b8178bb9229c28486580398a00",
	"xz -9":                       "fd377a585a000004e6d6b446020021011c00000010cf58cce00052001b5d003d888a6693c917a77a45fe6544fc4bfbb9f154a44f8621323e0c000000cde61fc4eba02bf0000137535115e3421fb6f37d010000000004595a",
	"xz --x86 in blocks":          "fd377a585a0000016922de3603c12032040021011600000031f55e23e0003100185d003d888a6693c917a77a45fe6544fc4bfbb9f154a41b92500000eb88a7a703c11121040021011600000083622231e0002000095d00186e14223e800000000000000099b231020002343225210000c613d4183e300d8b020000000001595a",
	"lz4":                         "04224d186440a71d000000ff037b227365637265745f73656564223a20223001002950303030227d00000000301b2bb1",
	"7z":                          "377abcaf271c0004d0414c6f6e0000000000000020000000000000009c4b7e83e0007000245d00341949ee8de9573ac70b473c34a9d5ac0420154976ae9f0884034545ca7aa1cdeb692b20000000813307ae0fd0c44b3c9f3f4741040f710d0e8bd29deb5c4ccd40a6bd3006c8a209f22b56041bfd5d59291feda91f192f314030e9318338c97b0b0feeb013610017062c01094200070b01000123030101055d001000000c460a01ff318e730000",
	"7z -ms=off":                  "377abcaf271c00041ba8f727780000000000000020000000000000001705f8c2e0001d000d5d00341949ee8de9573ac7090c800000e00052001b5d003d888a6693c917a77a45fe6544fc4bfbb9f154a44f8621323e0c00000000813307ae3199a6870480f21a96633a0074a5d065af7b125f04efd518914aa3ecdfa6c3e02c3c1977e59565f35a1d1725f296a7a7853a4bb6707ef21a000017063801094000070b01000123030101055d001000000c460a0198169b630000",
	"7z -m0=lzma":                 "377abcaf271c000408ca711269000000000000002000000000000000c5b0f20500341949ee8de9573ac70b473c34a9d5ac0420154976ae9f0884034545ca7aa1cdeb692b200000813307ae0fd05a5b7c9f3f47415cf6671c1605588688ded9c885e74975146edcd673f43eb64f8611d05c3535a96520d53548c0bad9cbd604f6c6645a855507c8000017062501094400070b01000123030101055d001000000c460a01a06224ba0000",
	"xz --delta":                  "fd377a585a000004e6d6b44602010301012101161c477856e00052001d5d003d889b0437bc374479c6a5a55bbed99f93dd7fad491cce6bd7f65dc14000000000cde61fc4eba02bf000013953df3860dc1fb6f37d010000000004595a",
	"zstd --long=31":              "28b52ffd04a8d50000a07b227365637265745f73656564223a202230227d0100288130581e8ae4",
	"zstd with a skippable frame": "28b52ffd0458c50000907b227365637265745f73656564223a2022300100141006abcef70f502a4d18040000000102030428b52ffd0058550000203030227d01004a8005",
}

func TestAKeyIsFoundInBzip2XZAndZstdWhereverAReadEnds(t *testing.T) {
	for name, text := range packedKeys {
		data := must(hex.DecodeString(text))
		for cut := range len(data) {
			in := io.MultiReader(bytes.NewReader(data[:cut]), bytes.NewReader(data[cut:]))
			if _, err := Hash(in, uint64(len(data)), nil); !errors.Is(err, ErrSecretKey) {
				t.Errorf("%s, with a read that ends at %d: got %v", name, cut, err)
				break
			}
		}
	}
}

func TestConsecutiveStreamsAreUnpackedOnce(t *testing.T) {
	for name, stream := range map[string][]byte{
		"bzip2": must(hex.DecodeString("425a6839314159265359cb28d32d0000008180020004402000219819832c2ee48a70a1219651a65a")),
		"xz":    xzed(xz.WriterConfig{DictCap: 4096}, []byte("text")),
		"zstd":  zstded([]byte("text")),
		"lz4":   lz4ed([]byte("word")),
	} {
		const count = 3 * maxOpen
		data := bytes.Repeat(stream, count)
		for _, step := range []int{1, 7, len(data)} {
			s := newSearch(0)
			l := &layer{search: s}
			for piece := range slices.Chunk(data, step) {
				l.write(piece)
			}
			l.end()
			if spent := baseBudget - s.budget; s.result != nil || s.windows != 0 || spent > uint64(len(data)+count*len("text")) {
				t.Errorf("%s in reads of %d: got %v after %d bytes of work, with %d bytes of windows left", name, step, s.result, spent, s.windows)
			}
		}
	}
}

func TestAContainerThatNeedsALargerWindowThanIsFreeIsRefusedAndNeverPassed(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 1))
	repeated := noise(r, 64<<10)
	near := slices.Concat(repeated, make([]byte, minWindow+64<<10))
	far := slices.Concat(near, repeated)
	for name, pack := range map[string]func([]byte) []byte{
		"xz":   func(data []byte) []byte { return xzed(xz.WriterConfig{}, data) },
		"zstd": func(data []byte) []byte { return zstded(data, zstd.WithEncoderLevel(zstd.SpeedBetterCompression)) },
	} {
		for _, c := range []struct {
			data  []byte
			taken uint64 // of windowMemory
			want  error
		}{{far, 0, nil}, {near, windowMemory, nil}, {far, windowMemory, ErrUnsearchable}} {
			s := newSearch(0)
			s.windows = c.taken
			l := &layer{search: s}
			l.write(pack(tarred(c.data)))
			if l.end(); !errors.Is(s.result, c.want) {
				t.Errorf("%s of %d bytes, with %d taken: got %v, want %v", name, len(c.data), c.taken, s.result, c.want)
			}
		}
	}
}

func TestASignatureThatOccursByChanceRefusesNothing(t *testing.T) {
	r := rand.New(rand.NewPCG(2, 2))
	after := noise(r, 2<<20)
	for i := range 3000 {
		data := slices.Concat(after[:1], formats[i%len(formats)].signature, after[r.IntN(len(after)-256<<10):][:256<<10])
		if err := hash(data); err != nil {
			t.Fatalf("%x: %v", data[:32], err)
		}
	}
}

func TestAKeyIsFoundAcrossTwoBlocksOfLZ4(t *testing.T) {
	data := slices.Concat(make([]byte, 128<<10-60), keyFile(t), make([]byte, 1000))
	packed := lz4ed(data, lz4.BlockSizeOption(lz4.Block64Kb), lz4.BlockChecksumOption(true), lz4.SizeOption(uint64(len(data))))
	if err := hash(packed); !errors.Is(err, ErrSecretKey) {
		t.Errorf("got %v", err)
	}
}

func TestAnEncrypted7zFileIsNotRefused(t *testing.T) {
	r := rand.New(rand.NewPCG(4, 4))
	for first := range 256 {
		if err := hash(sevenZip("\x04"+methodAES, append([]byte{byte(first)}, noise(r, 70_000)...), 70_000)); err != nil {
			t.Errorf("if its data begins with %d: %v", first, err)
		}
	}
}
