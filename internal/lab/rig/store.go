package rig

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strconv"

	"github.com/auditmesh/auditmesh/history/record"
	"github.com/auditmesh/auditmesh/internal/lab/scenario"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/provider/aside"
	"github.com/auditmesh/auditmesh/internal/provider/folderstore"
)

// keptEpochs is for how long "prune" spares a copy after its upload.
const keptEpochs = 3

func (m *Machine) store(provider int) string { return filepath.Join(m.Data, providerName(provider)) }

// tendStores does the acts that delete from this machine's stores, in order.
func (f *farm) tendStores(ctx context.Context) error {
	for _, act := range f.ActsOf(scenario.Erase, scenario.Prune) {
		do := map[scenario.Verb]func(context.Context, *scenario.Act, int) error{scenario.Erase: f.erase, scenario.Prune: f.prune}[act.Do]
		for _, id := range f.ProvidersIn(act.Providers) {
			if f.machineOf(id) == f.Index && f.reach(ctx, act.From) {
				if err := do(ctx, act, id); err != nil {
					return fmt.Errorf("%s: %w", act.Do, err)
				}
			}
		}
	}
	return nil
}

// erase deletes copies behind the daemon's back. It records that first, so that no loss can seem to come early.
func (f *farm) erase(_ context.Context, act *scenario.Act, id int) error {
	items := f.someItems(id, act.Percent)
	f.write(record.Event{Store: &record.Store{Provider: id, Erased: items}})
	for _, item := range items {
		parsed, err := mesh.ParseItemID(item)
		if err != nil {
			return err
		}
		if err := os.RemoveAll(folderstore.CopyPath(f.store(id), parsed)); err != nil {
			return err
		}
	}
	return nil
}

// prune may rightly be refused, as it is when the verdict is late.
func (f *farm) prune(ctx context.Context, _ *scenario.Act, id int) error {
	name := providerName(id)
	output, _ := f.command(ctx, "provider", "prune", name, "--dir", f.store(id), "--key", f.path("%s.key", name),
		"--state", f.store(id)+"-state", "--keep", fmt.Sprint(int((keptEpochs*f.Epoch).Seconds()), "s")).CombinedOutput()
	f.write(record.Event{Fault: &record.Fault{Do: "prune", Note: fmt.Sprintf("%s: %.300s", name, output)}})
	return nil
}

// finish recomputes every epoch, adds up the pay, and records what each store holds.
func (f *farm) finish(ctx context.Context) error {
	if err := f.recompute(ctx); err != nil || ctx.Err() != nil {
		return err
	}
	all := []string{"--from", "1", "--to", strconv.Itoa(f.Run.Epochs), "--budget", strconv.Itoa(f.Run.Epochs * record.EpochBudget)}
	if err := f.call(ctx, &record.Command{Op: "rewards", Args: all}, f.Patience); err != nil {
		return err
	}
	for _, id := range f.Residents() {
		paths, _ := filepath.Glob(filepath.Join(f.store(id), "v1/items/*/*")) // fails only for a bad pattern
		uploads, _ := filepath.Glob(filepath.Join(f.store(id), "v1/items/*", aside.OwnDir, "*"))
		store := &record.Store{Provider: id}
		for _, path := range append(paths, uploads...) {
			if name := filepath.Base(path); name != aside.OwnDir {
				store.Has = append(store.Has, name)
			}
		}
		f.write(record.Event{Store: store})
	}
	return f.done()
}
