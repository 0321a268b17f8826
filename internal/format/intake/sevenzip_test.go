package intake

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/ulikunitz/xz/lzma"
)

// search7z searches the start of a long 7z file, with only the least window free.
func search7z(start []byte) *search {
	fields := append(binary.LittleEndian.AppendUint64(nil, 1<<30), make([]byte, 12)...)
	header := binary.LittleEndian.AppendUint32([]byte(sevenZipSignature+"\x00\x04"), crc32.ChecksumIEEE(fields))
	l := &layer{search: newSearch(0)}
	l.windows = windowMemory
	l.write(slices.Concat(header, fields, start))
	l.end()
	return l.search
}

func TestStoredZerosInA7zFileAreNotTakenForLZMA(t *testing.T) {
	if s := search7z(make([]byte, 100_000)); s.result != nil || baseBudget-s.budget > 1000 {
		t.Errorf("got %v after %d bytes of work", s.result, baseBudget-s.budget)
	}
}

func TestA7zFileThatIsCutShortIsRefusedOnlyIfItNeedsALargerWindow(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 1))
	repeated := noise(r, 4<<10)
	for want, again := range map[error][]byte{nil: nil, ErrUnsearchable: repeated} {
		var packed bytes.Buffer
		w := must(lzma.NewWriter2(&packed))
		must(w.Write(slices.Concat(repeated, make([]byte, minWindow+64<<10), again, noise(r, 100<<10))))
		must(0, w.Close())
		if got := search7z(packed.Bytes()[:packed.Len()-1000]).result; !errors.Is(got, want) {
			t.Errorf("got %v, want %v", got, want)
		}
	}
}
