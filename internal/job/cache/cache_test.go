package cache

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/system/bubble"
)

type input struct {
	id   mesh.ItemID
	data []byte
}

func newInput(seed byte, size int) input {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(data)
	return input{content.ID(data), data}
}

var errCut = errors.New("cut off")

// fill adds at most so many bytes.
func (in input) fill(c *Cache, most int) error {
	return c.Fill(in.id, uint64(len(in.data)), func(w io.Writer, offset uint64) error {
		rest := in.data[offset:]
		_, err := w.Write(rest[:min(most, len(rest))])
		return errors.Join(err, errCut)
	})
}

func (in input) read(c *Cache) (data []byte, err error) {
	r, release, err := c.Checked(in.id, uint64(len(in.data)))
	if err == nil {
		defer release()
		data, _ = io.ReadAll(io.NewSectionReader(r, 0, 1<<30))
	}
	return data, err
}

func (in input) get(c *Cache) *httptest.ResponseRecorder {
	w := httptest.NewRecorder()
	c.ServeHTTP(w, httptest.NewRequest(http.MethodGet, Path+"/"+content.ItemPath(in.id), nil))
	return w
}

func TestTheCacheKeepsItsLimitAndGivesOnlyRightBytes(t *testing.T) {
	const limit = 100_000
	for seed := range uint64(10) {
		draw, dir := rand.New(rand.NewPCG(seed, 0)), t.TempDir()
		open := func() *Cache { return Open(dir, func() uint64 { return limit }) }
		c, uses := open(), 0
		var inputs []input
		for i := range 6 {
			inputs = append(inputs, newInput(byte(i), i*12_000))
		}
		for range 300 {
			switch in := inputs[draw.IntN(len(inputs))]; draw.IntN(10) {
			case 0:
				c = open()
			case 1: // the disk damages it
				if file, err := os.OpenFile(c.path(in.id), os.O_WRONLY, 0); err == nil {
					if info, _ := file.Stat(); info.Size() > 0 {
						_, _ = file.WriteAt([]byte{^in.data[0]}, 0)
					}
					_ = file.Close()
				}
			case 2, 3, 4:
				if data, err := in.read(c); err == nil && !bytes.Equal(data, in.data) {
					t.Fatalf("seed %d: an input came back changed", seed)
				} else if err == nil {
					uses++
				}
			default:
				_ = in.fill(c, draw.IntN(40_000))
			}
			var onDisk uint64
			for _, in := range inputs {
				if info, err := os.Stat(c.path(in.id)); err == nil {
					onDisk += uint64(info.Size())
				}
			}
			if onDisk > limit || onDisk != c.bytes {
				t.Fatalf("seed %d: %d bytes are on disk, and the cache counts %d", seed, onDisk, c.bytes)
			}
		}
		if uses == 0 {
			t.Errorf("seed %d: no input was ever whole", seed)
		}
	}
}

func TestAnInputResumesAfterARestartAndIsServedOnlyWhole(t *testing.T) {
	dir, in := t.TempDir(), newInput(1, 50_000)
	open := func() *Cache { return Open(dir, func() uint64 { return 1 << 20 }) }
	if err := in.fill(open(), 30_000); !errors.Is(err, errCut) || in.get(open()).Code != http.StatusNotFound {
		t.Fatalf("a part gave %v, or is served", err)
	}
	if err := in.fill(open(), 20_000); err != nil || !bytes.Equal(in.get(open()).Body.Bytes(), in.data) {
		t.Fatalf("the rest gave %v, or the input is not served", err)
	}
	open().Expire(time.Now().Add(time.Second))
	if left, _ := os.ReadDir(dir); len(left) > 0 {
		t.Errorf("after its time, %v is left", left)
	}
}

func TestTheCacheLeavesAsMuchOfASmallDiskFreeAsItTakes(t *testing.T) {
	c, room := Open(t.TempDir(), func() uint64 { return 1 << 30 }), uint64(100_000)
	c.free = func(string) (uint64, error) { return room - min(room, c.bytes), nil }
	for seed := range byte(10) {
		if err := newInput(seed, 20_000).fill(c, 20_000); err != nil || c.bytes > room/2 {
			t.Fatalf("input %d gave %v, and the cache has %d bytes", seed, err, c.bytes)
		}
	}
	room = 40_000 // other files have filled the disk
	if c.Expire(time.Time{}); c.bytes != 20_000 {
		t.Errorf("on a full disk the cache keeps %d bytes", c.bytes)
	}
	if err := newInput(10, 30_000).fill(c, 30_000); !errors.Is(err, ErrFull) {
		t.Errorf("an input of over half the room gave %v", err)
	}
}

func TestReadersShareOneRate(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, in := Open(t.TempDir(), func() uint64 { return 1 << 30 }), newInput(1, sendRate/2)
		if err := in.fill(c, len(in.data)); err != nil {
			t.Fatal(err)
		}
		began, done := time.Now(), make(chan int)
		for range 4 {
			go func() { done <- in.get(c).Body.Len() }()
		}
		if sent, took := <-done+<-done+<-done+<-done, time.Since(began); sent != 2*sendRate || took.Round(time.Second/10) != 2*time.Second {
			t.Errorf("%d bytes took %v", sent, took)
		}
	})
}
