package settings

import (
	"time"

	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh/wire"
)

// DefaultGiveUp is Policy.GiveUp for an archive that has not set it.
const DefaultGiveUp = 21 * 24 * time.Hour

// giveUpKind has a record of its own, since the policy of an old catalog has no room for it.
var giveUpKind = kind[time.Duration]{
	catalog.NewRecordKind(48, "time until an absent copy is given up", func(d time.Duration, w *wire.Writer) { w.Uint(uint64(d)) }, readDuration),
	readDuration,
}

func readDuration(r *wire.Reader) time.Duration { return time.Duration(r.Uint()) }

func readGiveUp(v *catalog.Version) (time.Duration, error) {
	giveUp, found, err := giveUpKind.find(v, 0)
	if !found {
		return DefaultGiveUp, err
	}
	return giveUp, nil
}
