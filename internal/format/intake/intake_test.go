package intake

import (
	"archive/tar"
	"archive/zip"
	"bytes"
	"compress/flate"
	"compress/gzip"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/klauspost/compress/zstd"
	"github.com/ulikunitz/xz"
	"github.com/ulikunitz/xz/lzma"
	"golang.org/x/text/encoding/unicode"

	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func keyFile(t testing.TB) []byte {
	path := filepath.Join(t.TempDir(), "key")
	if err := keys.Generate().Save(path); err != nil {
		t.Fatal(err)
	}
	return must(os.ReadFile(path))
}

func gzipped(level int, data []byte) []byte {
	var out bytes.Buffer
	w := must(gzip.NewWriterLevel(&out, level))
	w.Name, w.Comment, w.Extra = "backup.tar", "nightly", []byte("BC\x02\x00ab")
	must(w.Write(data))
	must(0, w.Close())
	return out.Bytes()
}

func tarred(files ...[]byte) []byte {
	var out bytes.Buffer
	w := tar.NewWriter(&out)
	for i, data := range files {
		must(0, w.WriteHeader(&tar.Header{Name: fmt.Sprint(i), Size: int64(len(data))}))
		must(w.Write(data))
	}
	must(0, w.Close())
	return out.Bytes()
}

func zipped(method uint16, files ...[]byte) []byte {
	var out bytes.Buffer
	w := zip.NewWriter(&out)
	for i, data := range files {
		must(must(w.CreateHeader(&zip.FileHeader{Name: fmt.Sprint(i), Method: method})).Write(data))
	}
	must(0, w.Close())
	return out.Bytes()
}

// zippedLZMA returns the data of a zip file's member with method 14.
func zippedLZMA(data []byte) []byte {
	var out bytes.Buffer
	w := must(lzma.NewWriter(&out))
	must(w.Write(data))
	must(0, w.Close())
	const properties, size = 5, 8
	return slices.Concat([]byte{9, 20, properties, 0}, out.Bytes()[:properties], out.Bytes()[properties+size:])
}

func noise(r *rand.Rand, size int) []byte {
	data := make([]byte, size)
	for i := range data {
		data[i] = byte(r.Uint32())
	}
	return data
}

func table(r *rand.Rand, size int) (text []byte) {
	for len(text) < size {
		text = fmt.Appendf(text, "%d,station_%d,sensor_%d,%.3f\n", len(text), r.IntN(500), r.IntN(9), r.Float64())
	}
	return text[:size]
}

// neighbour returns a file with no key, which may look like an archive or be a damaged one.
func neighbour(r *rand.Rand) []byte {
	size := r.IntN(1 << r.IntN(17))
	switch r.IntN(5) {
	case 0:
		return table(r, size)
	case 1:
		whole := gzipped(1, table(r, size))
		return whole[:r.IntN(len(whole))]
	case 2:
		return slices.Concat(formats[r.IntN(len(formats))].signature, []byte{byte(r.IntN(32))}, noise(r, size))
	}
	return noise(r, size)
}

// wrap puts data into one more archive, and says what kind.
func wrap(r *rand.Rand, data []byte) ([]byte, string) {
	switch r.IntN(8) {
	case 0:
		return tarred(neighbour(r), data, neighbour(r)), "tar"
	case 1:
		return gzipped(r.IntN(3), data), "gzip"
	case 2:
		cut := r.IntN(len(data))
		return slices.Concat(gzipped(1, data[:cut]), gzipped(1, data[cut:])), "gzip in two members"
	case 3:
		return zipped(zip.Deflate, neighbour(r), data, neighbour(r)), "zip"
	case 4:
		return zipped(zip.Store, neighbour(r), data), "stored zip"
	case 5:
		cut := r.IntN(len(data))
		return slices.Concat(zstded(data[:cut], zstd.WithWindowSize(1<<16)), zstded(data[cut:], zstd.WithWindowSize(1<<16))), "zstd in two frames"
	case 6:
		return xzed(xz.WriterConfig{DictCap: 1 << 16, BlockSize: int64(1 + len(data)/2)}, data), "xz in two blocks"
	}
	return slices.Concat(neighbour(r), data, neighbour(r)), "concatenation"
}

// pieces gives its data in reads of random length.
type pieces struct {
	io.Reader
	r    *rand.Rand
	most int
}

func (p pieces) Read(b []byte) (int, error) {
	return p.Reader.Read(b[:min(len(b), 1+p.r.IntN(p.most))])
}

func hash(data []byte) error {
	_, err := HashStrictly(bytes.NewReader(data), uint64(len(data)), nil)
	return err
}

func TestAKeyIsFoundInAnyNestingOfArchivesAndNothingElseIs(t *testing.T) {
	key := keyFile(t)
	for seed := range uint64(400) {
		r := rand.New(rand.NewPCG(seed, 0))
		data, want := key, ErrSecretKey
		if seed%3 == 0 {
			data, want = bytes.ReplaceAll(key, []byte("secret"), []byte("public")), nil
		}
		layers := make([]string, r.IntN(6))
		for i := range layers {
			data, layers[i] = wrap(r, data)
		}
		id, err := Hash(pieces{bytes.NewReader(data), r, 4 << r.IntN(18)}, uint64(len(data)), nil)
		if !errors.Is(err, want) || id != content.ID(data) {
			t.Errorf("seed %d, %q: got %v, want %v; the ID is right: %v", seed, layers, err, want, id == content.ID(data))
		}
	}
}

func TestAKeyIsFoundHoweverItWasSavedAndWhereverAReadEnds(t *testing.T) {
	key := keyFile(t)
	packed := gzipped(9, slices.Concat(key, table(rand.New(rand.NewPCG(1, 1)), 900)))
	for name, data := range map[string][]byte{
		"as saved":          key,
		"on one line":       []byte(strings.Join(strings.Fields(string(key)), "")),
		"in capitals":       bytes.ToUpper(key),
		"in UTF-16LE":       must(unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().Bytes(key)),
		"in UTF-16BE":       must(unicode.UTF16(unicode.BigEndian, unicode.IgnoreBOM).NewEncoder().Bytes(key)),
		"quoted in JSON":    must(json.Marshal(string(key))),
		"cut short":         key[:len(key)-20],
		"in gzip":           packed,
		"in gzip cut short": packed[:len(packed)-50],
		"in zip":            zipped(zip.Deflate, bytes.Repeat(key, 2)),
	} {
		for cut := range len(data) {
			in := io.MultiReader(bytes.NewReader(data[:cut]), bytes.NewReader(data[cut:]))
			if _, err := Hash(in, uint64(len(data)), nil); !errors.Is(err, ErrSecretKey) {
				t.Fatalf("%s, with a read that ends at %d: got %v", name, cut, err)
			}
		}
	}
	for _, text := range []string{"", "_", `A key file has "secret_seed": "...".`, string(must(json.Marshal(keys.Generate().Public())))} {
		if err := hash([]byte(text)); err != nil {
			t.Errorf("%q: %v", text, err)
		}
	}
}

func TestABombIsRefusedAndNeverPassed(t *testing.T) {
	deep := keyFile(t)
	for range maxOpen + 1 {
		deep = gzipped(9, slices.Concat(deep, make([]byte, 40<<10)))
	}
	zeros := gzipped(9, tarred(make([]byte, 16<<20)))
	wide := gzipped(9, slices.Concat(bytes.Repeat(zeros, 80), gzipped(9, keyFile(t))))
	if err := hash(deep); !errors.Is(err, ErrUnsearchable) {
		t.Errorf("a deep one: got %v", err)
	}
	s := newSearch(uint64(len(wide)))
	s.budget -= baseBudget - 64<<20 // to save the test's time
	l := &layer{search: s}
	l.write(wide)
	if l.end(); !errors.Is(s.result, ErrUnsearchable) {
		t.Errorf("a wide one: got %v", s.result)
	}
}

func TestAKeyIsFoundInEachKnownMethodOfZipAndAnyOtherIsRefused(t *testing.T) {
	// A key file with a seed of zeros, packed by bzip2.
	bzippedKey := must(hex.DecodeString("425a6839314159265359de208d8400000b1b805000401400008e001c0a20003100000a7a9a6d40fd490b4397748ed84819351f177245385090de208d84"))
	late := slices.Concat(table(rand.New(rand.NewPCG(1, 1)), 2*farIn), keyFile(t))
	var deflatedKey bytes.Buffer
	z := must(flate.NewWriter(&deflatedKey, flate.HuffmanOnly))
	must(z.Write(bytes.Repeat(keyFile(t), 9)))
	must(0, z.Close())
	for _, c := range []struct {
		method uint16
		data   []byte
		want   error
	}{
		{9, deflatedKey.Bytes(), ErrSecretKey}, {12, bzippedKey, ErrSecretKey},
		{93, zstded(keyFile(t)), ErrSecretKey}, {95, xzed(xz.WriterConfig{}, keyFile(t)), ErrSecretKey},
		{14, zippedLZMA(keyFile(t)), ErrSecretKey}, {14, zippedLZMA(table(rand.New(rand.NewPCG(1, 1)), 2<<20)), nil},
		{98, []byte("data in PPMd"), ErrUnknownPacking}, {9, []byte("\xffdata that deflate cannot read"), ErrUnknownPacking},
		{93, zstded(late), ErrSecretKey}, {95, xzed(xz.WriterConfig{}, late), ErrSecretKey},
	} {
		var out bytes.Buffer
		w := zip.NewWriter(&out)
		must(must(w.CreateRaw(&zip.FileHeader{Name: "key", Method: c.method, ReaderVersion: 63})).Write(c.data))
		must(0, w.Close())
		if err := hash(out.Bytes()); !errors.Is(err, c.want) {
			t.Errorf("method %d: got %v", c.method, err)
		}
	}
}

func TestOneLayerOfTheDensestPackingNeedsNoBaseBudget(t *testing.T) {
	data := bytes.Repeat(gzipped(9, tarred(make([]byte, 16<<20))), 3)
	s := newSearch(uint64(len(data)))
	s.budget -= baseBudget
	l := &layer{search: s}
	l.write(data)
	if l.end(); s.result != nil || s.open != 0 || len(l.continued) != 0 {
		t.Errorf("got %v, with %d members open and %d offsets kept", s.result, s.open, len(l.continued))
	}
}

func TestAFileIsReadToItsRealEnd(t *testing.T) {
	sizes := []uint64{0, 1, content.GroupSize, content.GroupSize + 1, 3 << 20}
	for _, actual := range sizes {
		for _, stated := range sizes {
			data := make([]byte, actual)
			id, err := Hash(iotest.DataErrReader(bytes.NewReader(data)), stated, nil)
			wrong, _ := errors.AsType[*SizeError](err)
			if stated == actual && (err != nil || id != content.ID(data)) || stated != actual && (wrong == nil || *wrong != SizeError{stated, actual}) {
				t.Errorf("%d bytes stated as %d: got %s, %v", actual, stated, id, err)
			}
		}
	}
}

func TestAFailedReadIsNotTakenForTheEnd(t *testing.T) {
	for _, stated := range []uint64{2, 4, 6} {
		in := iotest.DataErrReader(io.MultiReader(strings.NewReader("data"), iotest.ErrReader(os.ErrDeadlineExceeded)))
		if _, err := Hash(in, stated, nil); !errors.Is(err, os.ErrDeadlineExceeded) {
			t.Errorf("stated as %d: got %v", stated, err)
		}
	}
}

func FuzzAnyBytesBeforeAKeyDoNotHideIt(f *testing.F) {
	packed := gzipped(9, keyFile(f))
	f.Add(packed[:40])
	f.Add(zipped(zip.Deflate, []byte("text"))[:33])
	for _, text := range packedKeys {
		f.Add(must(hex.DecodeString(text))[:30])
	}
	f.Fuzz(func(t *testing.T, before []byte) {
		if hash(slices.Concat(before, packed)) == nil {
			t.Fatal("the key was passed")
		}
	})
}

func BenchmarkHash(b *testing.B) {
	r := rand.New(rand.NewPCG(1, 1))
	random, text, bases := noise(r, 32<<20), table(r, 32<<20), noise(r, 32<<20)
	for i, b := range bases {
		if bases[i] = "ACGT"[b%4]; i%71 == 70 {
			bases[i] = '\n'
		}
	}
	for _, c := range []struct {
		name string
		data []byte
	}{
		{"small", text[:4<<10]}, {"random", random}, {"text", text},
		{"gzip-of-random", gzipped(6, random)}, {"gzip-of-text", gzipped(6, text)},
		{"fasta", bases}, {"gzip-of-fasta", gzipped(6, bases)}, {"zstd-of-text", zstded(text)}, {"xz-of-text", xzed(xz.WriterConfig{}, text[:8<<20])},
		{"base64-at-70", inBase64(random[:8<<20], 70, "\n")},
		{"zip-of-small", zipped(zip.Deflate, slices.Collect(slices.Chunk(text, 4<<10))...)},
	} {
		b.Run(c.name+"/only-hash", func(b *testing.B) {
			b.SetBytes(int64(len(c.data)))
			for b.Loop() {
				must(content.Hash(bytes.NewReader(c.data), uint64(len(c.data)), nil))
			}
		})
		b.Run(c.name+"/with-search", func(b *testing.B) {
			b.SetBytes(int64(len(c.data)))
			for b.Loop() {
				must(0, hash(c.data))
			}
		})
	}
}
