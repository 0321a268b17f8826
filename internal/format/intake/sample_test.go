package intake

import (
	"archive/zip"
	"encoding/hex"
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/pierrec/lz4/v4"
	"github.com/ulikunitz/xz"
	"golang.org/x/text/encoding/unicode"

	"github.com/auditmesh/auditmesh/internal/mesh/keys"
)

var compressors = map[string]func([]byte) []byte{
	"gzip": func(data []byte) []byte { return gzipped(1, data) },
	"zstd": func(data []byte) []byte { return zstded(data) },
	"xz":   func(data []byte) []byte { return xzed(xz.WriterConfig{}, data) },
	"lz4":  func(data []byte) []byte { return lz4ed(data, lz4.BlockSizeOption(lz4.Block64Kb)) },
	"bgzip": func(data []byte) (blocks []byte) {
		for block := range slices.Chunk(data, 60<<10) {
			blocks = append(blocks, gzipped(1, block)...)
		}
		return blocks
	},
}

// farIn is well past the first output of any decoder.
const farIn = 256 << 10

func TestAKeyIsFoundAtTheEndOfCompressedData(t *testing.T) {
	text := table(rand.New(rand.NewPCG(1, 1)), 3*farIn)
	for name, compress := range compressors {
		if with, without := hash(compress(slices.Concat(text, keyFile(t)))), hash(compress(text)); !errors.Is(with, ErrSecretKey) || without != nil {
			t.Errorf("%s: got %v with the key, and %v without", name, with, without)
		}
	}
	if err := hash(must(hex.DecodeString(lateKeyInBzip2))); !errors.Is(err, ErrSecretKey) {
		t.Errorf("bzip2: got %v", err)
	}
}

func TestTheUserCanVouchForCompressedDataThatIsBeyondTheBoundsButNotForAContainer(t *testing.T) {
	text := table(rand.New(rand.NewPCG(1, 1)), 3<<20)
	text = slices.Concat(text, text[:64<<10])
	for want, data := range map[error][]byte{ErrUnknownPacking: text, ErrUnsearchable: tarred(text)} {
		s := newSearch(0)
		s.windows = windowMemory
		l := &layer{search: s}
		l.write(zstded(data))
		if l.end(); !errors.Is(s.outcome(), want) {
			t.Errorf("got %v, want %v", s.outcome(), want)
		}
	}
}

func TestAKeyIsFoundAtTheEndOfALargeContainer(t *testing.T) {
	text, key := table(rand.New(rand.NewPCG(1, 1)), 3*farIn), keyFile(t)
	containers := map[string][]byte{
		"tar":                    tarred(text, key),
		"tar after packed data":  tarred(gzipped(1, text), gzipped(9, slices.Concat(key, key))),
		"zip":                    zipped(zip.Deflate, slices.Concat(text, key)),
		"cpio":                   slices.Concat([]byte("070701"), text, key),
		"tar, compressed before": gzipped(0, tarred(text, key)),
	}
	for name, compress := range compressors {
		for kind, container := range containers {
			if err := hash(compress(container)); !errors.Is(err, ErrSecretKey) {
				t.Errorf("%s in %s: got %v", kind, name, err)
			}
		}
	}
}

// A backup of a home folder has both a wrapped key and the secret that opens it.
func TestAWrappedKeyTheWrappingSecretAndThePhraseAreEachFound(t *testing.T) {
	path := filepath.Join(t.TempDir(), "archive.key")
	must(0, keys.Generate().SaveWrapped(path))
	phrase := keys.NewPhrase().Text()
	for name, secret := range map[string][]byte{
		"wrapped key":          must(os.ReadFile(path)),
		"wrapping secret":      must(os.ReadFile(must(keys.WrappingPath()))),
		"phrase":               []byte("Do not lose this: " + phrase + "."),
		"phrase typed by hand": []byte(strings.ToUpper(strings.ReplaceAll(phrase, "-", " \n"))),
		"phrase in UTF-16":     must(unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().Bytes([]byte(phrase))),
	} {
		if err := hash(gzipped(9, tarred([]byte("notes"), secret))); !errors.Is(err, ErrSecretKey) {
			t.Errorf("%s: got %v", name, err)
		}
	}
	if err := hash([]byte("A phrase looks like auditmesh_root-xxxxx-xxxxx-xxxxx-xxxxx-xxxxx-xxxxx-xxxxx.")); err != nil {
		t.Errorf("an example of a phrase: %v", err)
	}
}
