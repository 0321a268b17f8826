package mirror

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/auditmesh/auditmesh/internal/format/layout"
	"github.com/auditmesh/auditmesh/internal/system/durable"
	"github.com/auditmesh/auditmesh/internal/system/osfile"
)

// mendCatalog replaces damaged changes, and then the damaged files that were built from them.
func (p *pass) mendCatalog(ctx context.Context) error {
	for seq := p.store.Head().Seq; seq > 0; seq-- {
		name := layout.Change(seq)
		if p.scrub.passes(name, func() error { return p.store.CheckChange(ctx, seq) }) {
			continue
		}
		if err := p.pool.MendChange(ctx, p.store, seq); err != nil { // the older ones cannot be checked without it
			return p.putOff(fmt.Errorf("replacing the damaged change %d: %w", seq, err))
		}
		p.scrub.note(name, true)
		p.Mended++
	}
	if !p.scrub.turn(layout.Trees) {
		return nil
	}
	mended, err := p.store.MendVersions(ctx)
	if p.Mended += mended; err == nil {
		p.scrub.note(layout.Trees, true)
	}
	return err
}

// fitCatalog publishes the versions that the kept verdicts need, and no older ones.
func (m *Mirror) fitCatalog(ctx context.Context) error {
	oldest := m.dir.OldestCatalog()
	if oldest == 0 {
		return nil
	}
	return errors.Join(m.store.Prune(oldest), m.store.Rebuild(ctx, oldest), m.linkCatalog())
}

// linkCatalog makes the published changes and tree files match the store's.
func (m *Mirror) linkCatalog() error {
	for name, locate := range map[string]func(uint64) (string, error){layout.Changes: m.store.ChangeFile, layout.Trees: m.store.TreeFile} {
		dir := m.dir.Path(name)
		if err := durable.MkdirAll(dir); err != nil {
			return err
		}
		for seq := m.store.Head().Seq; seq > 0; seq-- {
			target, err := locate(seq)
			if err != nil {
				return err
			}
			if err := relink(target, filepath.Join(dir, fmt.Sprint(seq))); err != nil {
				return err
			}
		}
		if err := durable.SyncDir(dir); err != nil {
			return err
		}
	}
	return nil
}

// relink makes link another name of target, in one step, or removes it if there is no target.
func relink(target, link string) error {
	want, err := os.Stat(target)
	if errors.Is(err, fs.ErrNotExist) {
		return osfile.RemoveAll(link)
	} else if err != nil {
		return err
	}
	if got, err := os.Stat(link); err == nil && os.SameFile(got, want) {
		return nil
	}
	draft := filepath.Join(filepath.Dir(link), ".linking")
	if err := osfile.RemoveAll(draft); err != nil {
		return err
	}
	if err := os.Link(target, draft); err != nil {
		return err
	}
	return osfile.Rename(draft, link)
}
