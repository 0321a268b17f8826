package record

import (
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// Load reads every record (*.history, or *.history.gz) under a folder, in order of time.
func Load(dir string) ([]Event, error) {
	events, err := LoadAll[Event](dir, "*.history")
	return inOrder(events), err
}

func inOrder(events []Event) []Event {
	slices.SortStableFunc(events, func(a, b Event) int { return a.Time.Compare(b.Time) })
	return events
}

// LoadAll reads the lines of every file under a folder whose name, less any ".gz", fits a pattern.
func LoadAll[T any](dir, pattern string) (events []T, err error) {
	err = filepath.WalkDir(dir, func(path string, _ fs.DirEntry, err error) error {
		if fits, _ := filepath.Match(pattern, strings.TrimSuffix(filepath.Base(path), ".gz")); err != nil || !fits {
			return err
		}
		more, err := LoadFile[T](path)
		if err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
		events = append(events, more...)
		return nil
	})
	return events, err
}

// LoadFile reads the lines of one file, which may be compressed.
func LoadFile[T any](path string) (events []T, err error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	var lines io.Reader = file
	if strings.HasSuffix(path, ".gz") {
		if lines, err = gzip.NewReader(file); err != nil {
			return nil, err
		}
	}
	for decoder := json.NewDecoder(lines); ; {
		var e T
		// A recorder that was killed may leave half a line. Its successor starts a new file.
		if err := decoder.Decode(&e); errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
			return events, nil
		} else if err != nil {
			return nil, err
		}
		events = append(events, e)
	}
}
