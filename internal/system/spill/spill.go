// Package spill keeps data that has no room in memory in files, one for each key.
//
// The files are copies of what can be had again, so they are not synced, and last for one
// run. Each has a checksum: a bad disk or a missing file gives an error, never other bytes.
package spill

import (
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"hash/crc32"
	"hash/maphash"
	"os"
	"path/filepath"
	"slices"
	"strconv"

	"github.com/auditmesh/auditmesh/internal/system/osfile"
)

// A Folder has its files in numbered groups, which are deleted whole. In memory it keeps only
// eight bytes of a hash of each key, to tell a lost file from one that was never stored. It is not safe for concurrent use.
type Folder struct {
	dir    string
	seed   maphash.Seed               // secret, since peers choose keys
	groups map[uint64]map[uint64]bool // the hashes of the stored keys
	err    error
}

// New returns an empty Folder in dir, and deletes what an earlier one left there.
func New(dir string) *Folder {
	_ = osfile.RemoveAll(dir) // Put tries again, for its group
	return &Folder{dir: dir, seed: maphash.MakeSeed(), groups: map[uint64]map[uint64]bool{}}
}

// Err returns the first failure to read a file.
func (f *Folder) Err() error { return f.err }

// Put stores data under a key, in place of any before, and reports whether it could.
func (f *Folder) Put(group uint64, key [32]byte, data []byte) bool {
	dir := f.groupDir(group)
	if f.groups[group] == nil {
		if errors.Join(osfile.RemoveAll(dir), os.MkdirAll(dir, 0o700)) != nil {
			return false
		}
		f.groups[group] = map[uint64]bool{}
	}
	draft := filepath.Join(dir, "draft") // so that a failure leaves the earlier data
	data = binary.BigEndian.AppendUint32(slices.Clip(data), checksum(key, data))
	if os.WriteFile(draft, data, 0o600) != nil || osfile.Rename(draft, f.path(group, key)) != nil {
		return false
	}
	f.groups[group][maphash.Comparable(f.seed, key)] = true
	return true
}

// Get returns the data under a key, or nil if there is none or it cannot be read.
func (f *Folder) Get(group uint64, key [32]byte) []byte {
	if !f.groups[group][maphash.Comparable(f.seed, key)] {
		return nil
	}
	data, err := osfile.ReadFile(f.path(group, key))
	if !f.check(err) {
		return nil
	}
	end := len(data) - crc32.Size
	if end < 0 || binary.BigEndian.Uint32(data[end:]) != checksum(key, data[:end]) {
		f.check(fmt.Errorf("%s is damaged", f.path(group, key)))
		return nil
	}
	return data[:end:end]
}

// DropUpTo deletes the groups numbered last or less.
func (f *Folder) DropUpTo(last uint64) {
	for group := range f.groups {
		if group > last {
			continue
		}
		clear(f.groups[group]) // a deletion that fails half way is no loss
		if osfile.RemoveAll(f.groupDir(group)) == nil {
			delete(f.groups, group)
		}
	}
}

func (f *Folder) check(err error) (ok bool) {
	if f.err == nil {
		f.err = err
	}
	return err == nil
}

func (f *Folder) groupDir(group uint64) string {
	return filepath.Join(f.dir, strconv.FormatUint(group, 10))
}

func (f *Folder) path(group uint64, key [32]byte) string {
	return filepath.Join(f.groupDir(group), hex.EncodeToString(key[:]))
}

func checksum(key [32]byte, data []byte) uint32 {
	return crc32.Update(crc32.ChecksumIEEE(key[:]), crc32.IEEETable, data)
}
