package spill

import (
	"bytes"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"

	"golang.org/x/sys/unix"
)

func filled(n int) []byte { return bytes.Repeat([]byte{byte(n)}, n) }

// awaitBytes returns once the finalizers have left so many bytes in files.
func awaitBytes(want uint64) {
	for Bytes() != want {
		runtime.GC()
	}
}

func TestKeptBytesStayWhileAnySliceDoesAndTheirMemoryIsThenReused(t *testing.T) {
	for range 3 {
		arena := New(0, t.TempDir(), func(err error) { t.Error(err) })
		tail := arena.Keep(filled(1000))[999:]
		first := &arena.current[0]
		var readers sync.WaitGroup
		for total := 0; total < 8*chunkBytes || &arena.current[0] == first; {
			size := rand.IntN(200_000) * (1 + 20*(rand.IntN(20)/19))
			kept := arena.Keep(filled(size))
			total += size
			readers.Go(func() { // as the chunk is being replaced
				if runtime.Gosched(); !bytes.Equal(kept, filled(size)) {
					t.Errorf("%d bytes came back changed", size)
				}
			})
		}
		readers.Wait()
		arena.Wait()
		awaitBytes(chunkBytes)
		if tail[0] != filled(1000)[0] {
			t.Fatal("the first chunk changed while a slice of it was left")
		}
		awaitBytes(0)
	}
}

func TestOnlyWhatExceedsTheRoomDependsOnTheDisk(t *testing.T) {
	const size, fit = chunkBytes, 3
	var writes atomic.Int32
	arena := New(fit*size+size/2, filepath.Join(t.TempDir(), "missing"), func(error) { writes.Add(1) })
	for round := range int32(3) {
		var kept [][]byte
		for range fit {
			kept = append(kept, arena.Keep(filled(size)))
		}
		if arena.Wait(); writes.Load() != round {
			t.Fatalf("round %d: bytes went to the disk while there was room", round)
		}
		arena.Keep(filled(size))
		if arena.Wait(); writes.Load() != round+1 {
			t.Fatalf("round %d: bytes stayed in memory beyond the room", round)
		}
		runtime.KeepAlive(kept)
		for arena.room.Load() < fit*size+size/2 {
			runtime.GC()
		}
	}
}

func TestBytesStayInMemoryIfTheDiskFails(t *testing.T) {
	var failures atomic.Int32
	arena := New(0, filepath.Join(t.TempDir(), "missing"), func(error) { failures.Add(1) })
	first := arena.Keep(filled(chunkBytes/2 + 1))
	if arena.Wait(); failures.Load() != 1 || !bytes.Equal(first, filled(len(first))) {
		t.Errorf("%d failures were reported, or the bytes changed", failures.Load())
	}
}

func TestPagesSurviveAFileThatCannotBeMapped(t *testing.T) {
	// As with some file systems, the refusal comes only after the kernel has made room.
	fd, err := unix.Socket(unix.AF_UNIX, unix.SOCK_STREAM, 0)
	if err != nil {
		t.Fatal(err)
	}
	file := os.NewFile(uintptr(fd), "socket")
	defer file.Close()
	own, copied := chunkOf(filled(chunkBytes + 1))
	if mapFile(own.pages(), file) == nil || !bytes.Equal(copied, filled(len(copied))) {
		t.Error("the file was mapped, or the bytes changed")
	}
}

func TestWhatIsRefusedTakesNoRoom(t *testing.T) {
	arena := New(0, filepath.Join(t.TempDir(), "missing"), func(error) { t.Error("a chunk was written") })
	kept := arena.Keep(filled(1000))
	for size := 1; size < 2*chunkBytes; size += chunkBytes / 8 {
		arena.KeepIf(filled(size), func(copied []byte) bool { return !bytes.Equal(copied, filled(size)) })
	}
	if arena.Wait(); !bytes.Equal(kept, filled(1000)) {
		t.Error("what was kept has changed")
	}
}
