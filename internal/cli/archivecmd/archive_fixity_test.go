package archivecmd

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/spf13/cobra"

	"github.com/auditmesh/auditmesh/internal/archive/archivetest"
	"github.com/auditmesh/auditmesh/internal/archive/files"
	"github.com/auditmesh/auditmesh/internal/archive/place"
)

func TestTheFixityReportHasTheFilesOfAnInterruptedImport(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFixture(t, 2)
	for i := range 20 {
		f.Write(fmt.Sprint(i), []byte(fmt.Sprint("file ", i)))
	}
	ctx, interrupt := context.WithCancel(t.Context())
	defer interrupt()
	f.Progress = func(read, _ uint64) {
		if read == 3 {
			interrupt()
		}
	}
	if _, err := files.ImportFolder(ctx, f.Archive, f.Data); !errors.Is(err, context.Canceled) {
		t.Fatalf("the import gave %v", err)
	}
	if _, err := place.PlaceWithNames(t.Context(), f.Archive, 2, f.How); err != nil {
		t.Fatal(err)
	}
	cmd := new(cobra.Command)
	cmd.SetContext(t.Context())
	rows, _, err := (&fixityFlags{archive: new(archiveFlags)}).files(cmd, f.Archive, f.Data)
	if stored := len(strings.Fields(f.Names())); err != nil || stored < 3 || len(rows) != stored {
		t.Errorf("%d files are stored, and the report has %d: %v", stored, len(rows), err)
	}
}
