package provider

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/provider/folderstore"
	"github.com/auditmesh/auditmesh/internal/provider/hashing"
	"github.com/auditmesh/auditmesh/internal/provider/storage"
)

func TestHashingPublishesNoSecretKey(t *testing.T) {
	d, dir := start(t, nil), t.TempDir()
	path, err := folderstore.RealPath(dir)
	path = filepath.Join(path, "holiday.jpg")
	check(t, errors.Join(err, own.Save(path)))
	key, err := os.ReadFile(path)
	check(t, err)
	writeFiles(t, dir, map[string][]byte{"film": randomBytes(1, 100)})

	// An earlier release has linked it, and recorded that in the progress file.
	config := d.hashConfig(dir)
	config.Failed = func(string, error) {}
	var o storage.Original
	for found, err := range d.folder.Existing(t.Context(), dir) {
		check(t, err)
		if found.Name == path {
			o = found
		}
	}
	if o.Name == "" {
		t.Fatal("the key's file is not listed")
	}
	earlier := mesh.Sum("hashed original", fmt.Appendf(nil, "%q %d %q", o.Name, o.Size, o.Stamp))
	id := content.ID(key)
	record := slices.Concat(earlier[:16], id[:])
	record = binary.BigEndian.AppendUint32(record, crc32.ChecksumIEEE(record))
	d.add([]byte("an upload"))
	check(t, errors.Join(d.folder.Link(t.Context(), content.ID(key), o),
		os.WriteFile(config.ProgressFile, append([]byte("auditmesh progress 2\n"), record...), 0o600)))

	for range 2 {
		if got, err := hashing.Run(t.Context(), config); err != nil || got.Items != 1 || got.SecretKeys != 1 || got.Failed != 0 || d.serves(key) == mesh.Pass {
			t.Errorf("in a folder: %+v, %v, and a read gives %v", got, err, d.serves(key))
		}
	}
	s3, d := startBucket(t, randomBytes(1, 100))
	s3.set("films/key", key)
	s3.set(content.Path("links", content.ID(key)), []byte("films/key"))
	if got, err := d.hashBucket("films/"); err != nil || got.Items != 7 || got.SecretKeys != 1 || d.serves(key) == mesh.Pass {
		t.Errorf("in a bucket: %+v, %v, and a read gives %v", got, err, d.serves(key))
	}
}

func TestOnlyAProgressFileIsReplacedByOne(t *testing.T) {
	bbolt := append(make([]byte, 16), "\xed\xda\x0c\xed\x02\x00\x00\x00"...)
	for text, ours := range map[string]bool{"chapter 3 is half done, chapter 4 not begun\n": false, "7": false, string(bbolt): true, "": true} {
		d, dir := start(t, nil), t.TempDir()
		writeFiles(t, dir, map[string][]byte{"progress": []byte(text)})
		_, err := hashing.Run(t.Context(), d.hashConfig(dir))
		now, _ := os.ReadFile(filepath.Join(dir, "progress"))
		if (err == nil) != ours || bytes.Equal(now, []byte(text)) == ours {
			t.Errorf("%q became %q: %v", text, now, err)
		}
	}
}
