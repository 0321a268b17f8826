package provider

import (
	"bytes"
	"errors"
	"io"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/system/bubble"
)

func TestADownloadIsVerifiedUnlessAllOfItLatelyWas(t *testing.T) {
	const size = 3*soundPart + 100
	data := randomBytes(1, size)
	id, item := content.InMemory(data)
	bubble.Test(t, func(t *testing.T) {
		var sound soundParts
		stamp := fileStamp{1, time.Now().UnixNano()}
		read := func(start, end uint64) error {
			item.Data = stampedData{bytes.NewReader(data), stamp}
			return sound.writeSlice(io.Discard, item, id, content.Range{Offset: start, Length: end - start, Grouped: true})
		}
		expect := func(what string, start, end uint64, verified bool) {
			t.Helper()
			data[start] ^= 1
			if err := read(start, end); errors.Is(err, content.ErrMismatch) != verified {
				t.Errorf("%s: a read of damaged bytes gave %v", what, err)
			}
			data[start] ^= 1
		}
		check(t, read(0, size))
		time.Sleep(settledAfter)
		expect("read while the file was new", 0, size, true)
		expect("found damaged", 0, size, true)
		check(t, read(100, size))
		expect("read in part", 100, soundPart, true)
		expect("partly read", 0, size, true)
		expect("read", soundPart+5, size, false)
		stamp.changed--
		expect("changed", soundPart, size, true)
		stamp.changed++
		time.Sleep(soundFor)
		expect("read long ago", soundPart, size, true)
	})
}

func TestADownloadsStampChangesWithItsFile(t *testing.T) {
	d, data := start(t, nil), randomBytes(1, 100_000)
	id := d.add(data).ID
	stamp := func() fileStamp {
		item, release, err := d.folder.open(t.Context(), id, content.Range{Length: 100_000})
		check(t, err)
		defer release()
		return item.Data.(stampedData).stamp
	}
	for before, limit := stamp(), time.Now().Add(time.Minute); stamp() == before; { // the clock must tick
		if d.overwrite(content.ItemPath(id), 0); time.Now().After(limit) {
			t.Fatal("writing leaves the stamp as it was")
		}
	}
}
