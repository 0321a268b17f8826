package original

import (
	"errors"
	"io/fs"

	"github.com/auditmesh/auditmesh/internal/system/osfile"
)

// Arrival says how an ordinary file came to be beside one that Write made.
type Arrival int

// The ways in which a file can have arrived.
const (
	Before     Arrival = iota // or either file is absent, or has no time of birth
	After                     // it was written or copied later
	CopiedBack                // it came later, with a time of change from before its own birth
)

// Arrived compares the file at path with the one at original.
func Arrived(path, original string) (Arrival, error) {
	since, _, err := times(original)
	born, changed, unread := times(path)
	switch err = errors.Join(err, unread); {
	case errors.Is(err, fs.ErrNotExist):
		return Before, nil
	case err != nil || since == 0 || born <= since:
		return Before, err
	case changed < born:
		return CopiedBack, nil
	}
	return After, nil
}

func times(path string) (born, changed uint64, err error) {
	f, err := osfile.Open(path)
	if err != nil {
		return 0, 0, err
	}
	defer f.Close()
	info, err := f.Stat()
	if err != nil {
		return 0, 0, err
	}
	return birth(f), uint64(info.ModTime().UnixNano()), nil
}
