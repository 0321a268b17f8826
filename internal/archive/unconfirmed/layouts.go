package unconfirmed

import (
	"bufio"
	"errors"
	"io"
	"os"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/format/stripe"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// readFile has a Mark for each layout that the folder has read. It is a cache: a lost mark costs one more read.
const readFile = "layouts-read.cache"

// A Mark stands for one layout of one item.
type Mark [16]byte

// MarkOf returns a layout's mark.
func MarkOf(item mesh.ItemID, l stripe.Layout) Mark {
	sum := mesh.Sum("archive/layout-read", item[:], l.Encode())
	return Mark(sum[:])
}

// NoteRead remembers that some layouts have given their items.
func NoteRead(a *archive.Archive, marks []Mark) error {
	if len(marks) == 0 {
		return nil
	}
	file, err := os.OpenFile(a.Path(readFile), os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	info, err := file.Stat()
	if err == nil {
		const size = int64(len(Mark{}))
		data := make([]byte, (size-info.Size()%size)%size) // completes a mark that a crash has cut short
		for _, m := range marks {
			data = append(data, m[:]...)
		}
		_, err = file.Write(data)
	}
	return errors.Join(err, file.Close())
}

// EachRead visits the marks that have been noted.
func EachRead(a *archive.Archive, visit func(Mark)) error {
	file, err := os.Open(a.Path(readFile))
	if err != nil {
		return archive.IgnoreAbsent(err)
	}
	defer file.Close()
	var m Mark
	for from := bufio.NewReaderSize(file, 1<<16); ; visit(m) {
		if _, err := io.ReadFull(from, m[:]); errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
			return nil
		} else if err != nil {
			return err
		}
	}
}
