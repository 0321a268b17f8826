package auditor

import (
	"errors"
	"slices"
	"testing"

	"github.com/auditmesh/auditmesh/internal/agree/replica"
	"github.com/auditmesh/auditmesh/internal/auditor/store"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/wire"
)

func TestALogFileWithAVoidedRecordFarAheadIsDeleted(t *testing.T) {
	const ahead, kindVoided = 1_000_000, 25
	virtual(t, func(t *testing.T) {
		c := running(t, nil)
		last := c.progress(0, 1, 2, 3)
		c.stop(0)
		w := wire.Writer{Buf: replica.Packet{Message: replica.Forgot{}}.Encode()[:1]} // the version
		w.Uint(kindVoided)
		w.Uint(ahead)
		w.Uint(mesh.MaxSlots)
		must(replica.Decode(w.Buf))
		log, _, err := store.Open(c.dataDir(0, RecordsDir))
		must(0, err)
		must(0, errors.Join(log.Commit([]store.Record{{Epoch: ahead, Data: w.Buf}}, 0), log.Close()))
		c.start(0)
		c.await(0, Final, last+4)
		c.stop(0)
		log, replay, err := store.Open(c.dataDir(0, RecordsDir)) // files are renumbered, so their names show nothing
		must(0, err)
		defer log.Close()
		if slices.ContainsFunc(replay.Records, func(r store.Record) bool { return r.Epoch == ahead }) {
			t.Error("the record is still there")
		}
	})
}
