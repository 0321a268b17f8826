package provider

import (
	"os"
	"slices"
	"testing"

	"github.com/auditmesh/auditmesh/internal/format/content"
)

func TestAReadPastACopysEndMakesItASuspect(t *testing.T) {
	d, data := start(t, nil), randomBytes(1, 5000)
	d.add(data)
	check(t, os.Truncate(d.inStore(content.ItemPath(content.ID(data))), 0))
	if _, err := d.challenge(data, 3); err == nil || !slices.Contains(d.Suspects(), content.ID(data)) {
		t.Errorf("the read gave %v, and the copy waits for the next scan", err)
	}
}
