package provider

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"slices"
	"testing"

	"github.com/auditmesh/auditmesh/internal/access/assign"
	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/format/content"
)

// holdingInstead returns daemons, on a folder and on a bucket, whose copy of data has come to have other bytes.
func holdingInstead(t *testing.T, data, other []byte) []*daemon {
	path, onFolder := content.ItemPath(content.ID(data)), start(t, takingAssignments)
	onFolder.add(data)
	check(t, os.WriteFile(onFolder.inStore(path), other, 0o644))
	s3, onBucket := startBucket(t, data)
	s3.set(path, other)
	return []*daemon{onFolder, onBucket}
}

func TestEverySoundGroupOfALostCopyCanBeDownloaded(t *testing.T) {
	const size = 4*content.GroupSize + 1000
	data := randomBytes(1, size)
	for name, other := range map[string][]byte{
		"rotten at its start": append([]byte("rot"), data[3:]...),
		"cut":                 data[:size*2/3],
		"cut to one group":    data[:content.GroupSize],
		"grown":               append(slices.Clone(data), '\n'),
	} {
		for _, d := range holdingInstead(t, data, other) {
			d.settle(data)
			for _, withheld := range []bool{false, true} {
				if withheld {
					d.unproved.add(content.ID(data), size, true)
				}
				for at := 0; at < size; at += content.GroupSize {
					var got bytes.Buffer
					want := data[at:min(at+content.GroupSize, size)]
					sound := bytes.HasPrefix(other[min(at, len(other)):], want)
					_, err := fetcher.Read(t.Context(), &got, d.source, content.ID(data), size, uint64(at), size-uint64(at))
					if bytes.HasPrefix(got.Bytes(), want) != sound {
						t.Errorf("%s, in %v, withheld %v: byte %d is sound: %v, and a read gives %v", name, d.config.Store, withheld, at, sound, err)
					}
					if outcome, err := d.challenge(data, uint64(at)/content.ChunkSize); withheld && !errors.Is(err, fetch.ErrUnnamedDamage) {
						t.Errorf("%s, in %v: a challenge at byte %d gives %v", name, d.config.Store, at, outcome)
					}
				}
			}
		}
	}
}

func TestACopyThatHasGrownIsRepairedFromItself(t *testing.T) {
	for _, size := range []int{100, 100_000} {
		data := randomBytes(1, size)
		d := holdingInstead(t, data, append(slices.Clone(data), '\n'))[0]
		if got := d.assign(assignmentOf(data)); got.State != assign.Done || d.lost(data) != "intact" {
			t.Errorf("%d bytes: %+v", size, got)
		}
	}
}

func TestNoAnswerTellsTheLengthOfWhatHasReplacedACopy(t *testing.T) {
	for _, c := range []struct{ size, shorter, longer int }{{100, 3000, 5000}, {100_000, 3000, 5000}, {100_000, 99_000, 99_500}} {
		data := randomBytes(1, c.size)
		answers := func(length int) (all []string) {
			for _, d := range holdingInstead(t, data, randomBytes(2, length)) {
				d.settle(data)
				for _, method := range []string{http.MethodGet, http.MethodHead} {
					for _, r := range []content.Range{{Length: 1}, {Offset: uint64(c.shorter), Length: 1}, {Length: uint64(c.longer), Grouped: true}} {
						request, err := http.NewRequestWithContext(t.Context(), method, d.source.URL+string(content.AppendRead(nil, content.ID(data), r)), nil)
						check(t, err)
						answer, err := http.DefaultClient.Do(request)
						check(t, err)
						body, _ := io.ReadAll(answer.Body) // it may be cut off
						_ = answer.Body.Close()
						all = append(all, fmt.Sprint(answer.StatusCode, answer.ContentLength, len(body), content.ID(body)))
					}
				}
			}
			return all
		}
		if a, b := answers(c.shorter), answers(c.longer); !slices.Equal(a, b) {
			t.Errorf("%+v: the answers differ:\n%q\n%q", c, a, b)
		}
	}
}
