package mirror

import (
	"sync"

	"github.com/auditmesh/auditmesh/internal/format/bulletin"
	"github.com/auditmesh/auditmesh/internal/format/layout"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/system/durable"
	"github.com/auditmesh/auditmesh/internal/system/osfile"
)

// posted is the newest bulletin that a mirror has had.
type posted struct {
	sync.Mutex
	bulletin.Serial
}

// Post writes a verified bulletin, unless the mirror has one as new. It may be called during Sync.
func (m *Mirror) Post(b *bulletin.Bulletin) error {
	m.posted.Lock()
	defer m.posted.Unlock()
	if b.Head.Compare(m.posted.Serial) <= 0 {
		return nil
	}
	if err := durable.WriteFile(m.dir.Path(layout.Bulletin), b.Encode()); err != nil {
		return err
	}
	m.posted.Serial = b.Head.Serial
	return nil
}

// storedSerial returns that of the bulletin which an earlier run left, or zero unless that is intact and certified.
func (m *Mirror) storedSerial() bulletin.Serial {
	data, _ := osfile.ReadFile(m.dir.Path(layout.Bulletin)) // then it does not decode
	stored, err := bulletin.Decode(data)
	if err != nil {
		return bulletin.Serial{}
	}
	charter, err := m.dir.Charter(stored.Head.Charter)
	if err != nil || stored.Head.Verify(verdict.NewPanel(m.genesis.ID(), charter.Roster)) != nil {
		return bulletin.Serial{}
	}
	return stored.Head.Serial
}
