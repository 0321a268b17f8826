//go:build !linux

package spool

import (
	"errors"
	"os"

	"github.com/auditmesh/auditmesh/internal/system/durable"
)

func syncItem(file *os.File) error { return file.Sync() }

func syncFolders(folders []string) (err error) {
	for _, folder := range folders {
		err = errors.Join(err, durable.SyncDir(folder))
	}
	return err
}
