package spool

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

// Linux can sync a whole file system, which for many small files is several times as fast as syncing each.

func syncItem(*os.File) error { return nil }

func syncFolders(folders []string) error {
	if len(folders) == 0 {
		return nil
	}
	dir, err := os.Open(folders[0])
	if err != nil {
		return err
	}
	return errors.Join(unix.Syncfs(int(dir.Fd())), dir.Close())
}
