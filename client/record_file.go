package client

import (
	"cmp"
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/auditmesh/auditmesh/internal/system/durable"
	"github.com/auditmesh/auditmesh/internal/system/osfile"
)

// replaceFile needs room for a second copy. Tests replace it.
var replaceFile = durable.WriteFile

// recordBytes is one block of a disk, which is more than any record takes.
const recordBytes = 4 << 10

func reservePath(path string) string { return path + ".reserved" }

// reserveRecord sets room aside for a record that has yet to be written, in case the disk
// fills before then. It may fail, since writeRecord reports what matters.
func reserveRecord(path string) {
	for _, existing := range []string{path, reservePath(path)} {
		if _, err := os.Lstat(existing); err == nil {
			return
		}
	}
	_ = replaceFile(reservePath(path), make([]byte, recordBytes))
}

// writeRecord replaces a file of under one block. On a full disk it writes over the old file, or the room reserved
// for the first one, which takes no more room. A power cut may then damage an old record, but not lower it unseen.
func writeRecord(path string, data []byte) error {
	reserved := reservePath(path)
	unreplaced := replaceFile(path, data)
	if unreplaced == nil {
		_ = osfile.Remove(reserved) // there is none after the first write
		return nil
	}
	err := overwrite(path, data)
	if errors.Is(err, fs.ErrNotExist) {
		if err = overwrite(reserved, data); err == nil {
			err = osfile.Rename(reserved, path)
		}
	}
	if err != nil {
		return unreplaced
	}
	return durable.SyncDir(filepath.Dir(path))
}

func overwrite(path string, data []byte) error {
	f, err := osfile.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	if _, err = f.Write(data); err == nil {
		err = cmp.Or(f.Truncate(int64(len(data))), f.Sync())
	}
	return cmp.Or(err, f.Close())
}
