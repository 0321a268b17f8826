package provider

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/provider/hashing"
	"github.com/auditmesh/auditmesh/internal/provider/storage"
)

// A stock server follows a link, and verifies nothing.
func TestHashingLeavesNoLinkToAFileThatNowHoldsAKeyOrToAMembersFiles(t *testing.T) {
	d, notes, settings := start(t, nil), randomBytes(1, 200), []byte("webhook: https://example.org/secret")
	dir := d.folder.String()
	writeFiles(t, dir, map[string][]byte{"notes": notes})
	d.hash(dir, hashing.Totals{Files: 1, Items: 1, Bytes: 200, BytesHashed: 200})
	writeFiles(t, dir, map[string][]byte{"member/settings.yaml": settings, "member/provider.key": nil})
	check(t, d.folder.Link(t.Context(), content.ID(settings), storage.Original{Name: d.inStore("member/settings.yaml")})) // as an earlier release did
	check(t, os.Remove(filepath.Join(dir, "notes")))
	check(t, client.Save(filepath.Join(dir, "notes")))
	config := d.hashConfig(dir)
	config.Failed = func(string, error) {}
	if got, err := hashing.Run(t.Context(), config); err != nil || got != (hashing.Totals{SecretKeys: 1}) {
		t.Errorf("got %+v, %v", got, err)
	}
	for _, data := range [][]byte{notes, settings} {
		if _, err := os.Lstat(d.inStore(content.ItemPath(content.ID(data)))); err == nil {
			t.Errorf("the link for the item of %d bytes is still there", len(data))
		}
	}
}

func TestAnOperatorsOwnFolderNamedMemberIsHashed(t *testing.T) {
	d, data := start(t, nil), randomBytes(1, 200)
	writeFiles(t, d.folder.String(), map[string][]byte{"member/portrait": data})
	if d.hash(d.folder.String(), hashing.Totals{Files: 1, Items: 1, Bytes: 200, BytesHashed: 200}); !d.passesChallenge(data) {
		t.Error("its file is not served")
	}
}
