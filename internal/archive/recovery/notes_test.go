package recovery_test

import (
	"errors"
	"os"
	"strings"
	"testing"

	"github.com/auditmesh/auditmesh/internal/archive/archivetest"
	"github.com/auditmesh/auditmesh/internal/archive/deliver"
	"github.com/auditmesh/auditmesh/internal/archive/guard"
	"github.com/auditmesh/auditmesh/internal/archive/inspector"
	"github.com/auditmesh/auditmesh/internal/archive/names"
	"github.com/auditmesh/auditmesh/internal/archive/recovery"
	"github.com/auditmesh/auditmesh/internal/archive/status"
)

func TestRecoverSetsDamagedNotesAsideAndKeepsSoundOnes(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFounded(t)
	f.ImportFiles(3)
	placeTwoCopies(f)
	must(deliver.Submit(t.Context(), f.Archive))
	check(t, f.Close())
	mend := func() (warned string) {
		a := must(recovery.Adopt(t.Context(), f.Dir, "", f.Genesis))
		a.Warn = func(text string) { warned += text }
		must(recovery.Recover(t.Context(), a, recovery.Recovery{Fetcher: f.How.Fetcher}))
		return warned
	}
	for _, c := range []struct{ name, damage string }{
		{"private-folders.json", ""},
		{"private-folders.json", `[{"Mark":"L2E!","Group":"trial"}]`},
		{"service.json", ""},
		{"inspections.json", "\x00\x00"},
	} {
		check(t, os.WriteFile(f.Path(c.name), []byte(c.damage), 0o600))
		warned := mend()
		_, errGuard := names.GuardOf(f.Archive)
		_, errService := status.ReadService(f.Archive)
		_, errInspections := inspector.ReadNotes(f.Archive)
		kept, errKept := os.ReadFile(f.Path(c.name + ".damaged"))
		if err := errors.Join(errGuard, errService, errInspections, errKept); err != nil || string(kept) != c.damage || !strings.Contains(warned, c.name) {
			t.Errorf("with %q in %s, it warns %q: %v", c.damage, c.name, warned, err)
		}
	}
	private := t.TempDir()
	check(t, errors.Join(guard.Note(f.Dir, "trial", private), new(status.Service).Write(f.Archive)))
	warned := mend()
	if _, group := must(names.GuardOf(f.Archive)).Around(private); group != "trial" || must(status.ReadService(f.Archive)) == nil || warned != "" {
		t.Errorf("with sound notes, the group is %q, and it warns %q", group, warned)
	}
}
