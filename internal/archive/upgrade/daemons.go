package upgrade

import (
	"cmp"
	"context"
	"fmt"

	"github.com/auditmesh/auditmesh/internal/archive/settings"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
)

// daemonsStep waits until repair can go on with the upgraded daemons alone, since only they get copies after the switch.
var daemonsStep = step{name: "the daemons", check: checkDaemons}

const (
	// leavingShare is the part of all copies that must fit again: a twentieth, about what leaves in a month.
	leavingShare = 20
	// usualCopies stands for the number of copies of an archive that has stored none.
	usualCopies = 3
)

// A fleet sums up the daemons in service.
type fleet struct {
	daemons, upgraded int
	// free is the room of the upgraded ones, up to catalog.MaxTotalBytes.
	free uint64
	// held is what all hold, and mostHeld what the largest does.
	held, mostHeld uint64
}

func (f *fleet) add(p catalog.Provider, held uint64, upgraded bool) {
	f.daemons++
	f.held, f.mostHeld = f.held+held, max(f.mostHeld, held)
	if upgraded {
		capacity := min(cmp.Or(p.Capacity, catalog.MaxTotalBytes), catalog.MaxTotalBytes)
		f.upgraded++
		f.free = min(f.free+capacity-min(held, capacity), catalog.MaxTotalBytes)
	}
}

// shortage says what repair would lack, or returns "". If every daemon has upgraded, the switch takes no room away.
func (f *fleet) shortage(copies int) string {
	// An item that has all its copies on upgraded daemons needs one more to go to.
	if needed := min(copies+1, f.daemons); f.upgraded < needed {
		return fmt.Sprintf("repair needs %d upgraded daemons, and there are %d", needed, f.upgraded)
	}
	if needed := max(f.mostHeld, f.held/leavingShare); f.free < needed && f.upgraded < f.daemons {
		return fmt.Sprintf("repair needs %d free bytes on upgraded daemons, and they have %d", needed, f.free)
	}
	return ""
}

func checkDaemons(ctx context.Context, r *run) error {
	if !r.asksMesh() {
		return nil
	}
	v := r.Archive.Version
	wanted, err := settings.Read(v)
	if err != nil {
		return err
	}
	var daemons []catalog.Provider
	var parties []party
	for _, p := range v.Providers() {
		if p.Kind == catalog.Daemon && !p.Retired {
			daemons, parties = append(daemons, p), append(parties, party{name: p.Name, url: p.URL})
		}
	}
	var all fleet
	for i, asked := range r.ask(ctx, parties) {
		held, err := v.Holdings(daemons[i].ID, catalog.Eventually)
		if err != nil {
			return err
		}
		all.add(daemons[i], held.Bytes, asked.lacks == "")
	}
	missing := notUpgraded(parties)
	if shortage := all.shortage(cmp.Or(wanted.Copies, usualCopies)); shortage != "" && !r.Options.AcceptLittleRoom {
		return fmt.Errorf("%s; have more of these upgraded, or give --accept-little-room: %s", shortage, listed(missing))
	}
	if len(missing) > 0 {
		r.Say("These daemons go on serving, and get no copies or jobs until they upgrade: %s.", listed(missing))
	}
	return nil
}
