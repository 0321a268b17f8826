package record

import (
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// Writer appends to a record. It is safe for concurrent use.
type Writer struct {
	boot time.Time

	mu      sync.Mutex
	file    *os.File
	written map[string]bool
}

// Create starts a new file in dir, beside those of earlier lives of the recorder.
func Create(dir string) (*Writer, error) {
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return nil, err
	}
	earlier, err := Load(dir)
	if err != nil {
		return nil, err
	}
	w := &Writer{written: map[string]bool{}}
	for _, e := range earlier {
		if e.Served != nil {
			w.written[e.Served.Digest] = true
		}
	}
	if w.boot, err = bootTime(dir); err != nil {
		return nil, err
	}
	w.file, err = os.Create(filepath.Join(dir, fmt.Sprintf("%d.history", w.Now().UnixNano())))
	return w, err
}

// bootTime returns when the kernel's steady clock was zero. It is worked out
// once a boot, so that restarting under a wrong wall clock changes nothing.
func bootTime(dir string) (boot time.Time, err error) {
	id, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	if err != nil {
		return boot, err
	}
	path := filepath.Join(dir, "boot-"+strings.TrimSpace(string(id)))
	if saved, err := os.ReadFile(path); err == nil {
		return boot, boot.UnmarshalText(saved)
	}
	boot = time.Now().UTC().Add(-sinceBoot())
	return boot, os.WriteFile(path, []byte(boot.Format(time.RFC3339Nano)), 0o644)
}

func sinceBoot() time.Duration {
	var t unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_MONOTONIC, &t) // fails only for an unknown clock
	return time.Duration(t.Nano())
}

// Now returns the true time, whatever has been done to the wall clock.
func (w *Writer) Now() time.Time { return w.boot.Add(sinceBoot()) }

// Digest returns the name by which the record refers to some bytes.
func Digest(data []byte) string {
	sum := sha256.Sum256(data)
	return hex.EncodeToString(sum[:])
}

// Write appends an event, at the present time unless it has one. A record with
// holes could hide a broken promise, so a failed write ends the process.
func (w *Writer) Write(e Event) {
	if e.Time.IsZero() {
		e.Time = w.Now()
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if s := e.Served; s != nil && s.Data != nil {
		if s.Digest = Digest(s.Data); w.written[s.Digest] {
			s.Data = nil
		}
		w.written[s.Digest] = true
	}
	if err := json.NewEncoder(w.file).Encode(e); err != nil {
		log.Fatalf("writing the record: %v", err)
	}
}
