package client

import (
	"cmp"
	"os"
	"path/filepath"

	"github.com/auditmesh/auditmesh/internal/system/durable"
	"github.com/auditmesh/auditmesh/internal/system/osfile"
)

// replaceFile needs room for a second copy. Tests replace it.
var replaceFile = durable.WriteFile

// writeRecord replaces a file of under one block that has a checksum. On a full disk it writes
// over the old file, which takes no room. A power cut may then damage the record, but not lower it unseen.
func writeRecord(path string, data []byte) error {
	unreplaced := replaceFile(path, data)
	if unreplaced == nil {
		return nil
	}
	f, err := osfile.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return unreplaced
	}
	if _, err = f.Write(data); err == nil {
		err = cmp.Or(f.Truncate(int64(len(data))), f.Sync(), durable.SyncDir(filepath.Dir(path)))
	}
	return cmp.Or(err, f.Close())
}
