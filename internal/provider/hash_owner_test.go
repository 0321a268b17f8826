package provider

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

func TestHashingPublishesNoSecretKey(t *testing.T) {
	d, dir := start(t, nil), t.TempDir()
	path, err := realPath(dir)
	path = filepath.Join(path, "holiday.jpg")
	check(t, errors.Join(err, own.Save(path)))
	key, err := os.ReadFile(path)
	check(t, err)
	writeFiles(t, dir, map[string][]byte{"film": randomBytes(1, 100)})

	// An earlier release has linked it, and recorded that in the progress file.
	config := d.hashConfig(dir)
	config.Failed = func(string, error) {}
	o, err := describe(path, func() (os.FileInfo, error) { return os.Stat(path) })
	earlier := mesh.Sum("hashed original", fmt.Appendf(nil, "%q %d %q", o.name, o.size, o.stamp))
	d.add([]byte("an upload"))
	check(t, errors.Join(err, d.folder.link(t.Context(), content.ID(key), o),
		os.WriteFile(config.ProgressFile, append([]byte(progressTag), encodeRecord(progressKey(earlier[:]), content.ID(key))...), 0o600)))

	for range 2 {
		if got, err := Hash(t.Context(), config); err != nil || got.Items != 1 || got.SecretKeys != 1 || got.Failed != 0 || d.serves(key) == mesh.Pass {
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
		_, err := Hash(t.Context(), d.hashConfig(dir))
		now, _ := os.ReadFile(filepath.Join(dir, "progress"))
		if (err == nil) != ours || bytes.Equal(now, []byte(text)) == ours {
			t.Errorf("%q became %q: %v", text, now, err)
		}
	}
}
