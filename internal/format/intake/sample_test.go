package intake

import (
	"archive/zip"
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
	"github.com/auditmesh/auditmesh/internal/system/knownbug"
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

func TestOnlyTheStartOfCompressedDataIsUnpackedAndItIsNeverRefused(t *testing.T) {
	text := table(rand.New(rand.NewPCG(1, 1)), 3<<20)
	for name, compress := range compressors {
		s := newSearch(0)
		s.windows = windowMemory // a container would be refused for the window that it needs
		l := &layer{search: s}
		for piece := range slices.Chunk(compress(slices.Concat(text, text[:64<<10])), 32<<10) {
			l.write(piece)
		}
		l.end()
		if spent := baseBudget - s.budget; s.result != nil || spent > 3*dataSample {
			t.Errorf("%s: got %v after %d bytes of work", name, s.result, spent)
		}
	}
}

func TestAKeyIsFoundAtTheEndOfALargeContainer(t *testing.T) {
	text, key := table(rand.New(rand.NewPCG(1, 1)), 3*dataSample), keyFile(t)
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

// Reading every file again would take days for a large archive. See journal/bugs/keys/earlier-search-not-repeated.md.
//
// Known issue (harm): `import` does not report a secret that an earlier release missed, and may have published, in an unchanged file of over 1 MiB that begins as neither a container nor compressed data.
// That can be a respaced recovery phrase, a group's key or an invitation in a long log or mailbox.
// To avoid it: `touch` such files, and import them again.
func TestKnownBugALargePlainFileThatAnEarlierSearchPassedIsNotSearchedAgain(t *testing.T) {
	log := slices.Concat(table(rand.New(rand.NewPCG(1, 1)), 2<<20), []byte(strings.ReplaceAll(keys.NewPhrase().Text(), "-", "\u00a0")))
	if err := hash(log); !errors.Is(err, ErrSecretKey) {
		t.Fatalf("once it is read: %v", err)
	}
	knownbug.Expect(t, !IsWorthSearchingAgain(log[:StartBytes], uint64(len(log))), "the file is not read again")
}
