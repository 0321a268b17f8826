package mirror

import (
	"sync"

	"github.com/auditmesh/auditmesh/internal/format/bulletin"
	"github.com/auditmesh/auditmesh/internal/format/layout"
	"github.com/auditmesh/auditmesh/internal/system/durable"
)

// posted is the newest bulletin that a mirror has written.
type posted struct {
	sync.Mutex
	bulletin.Serial
}

// Post writes a verified bulletin, unless it has written one as new. It may be called during Sync.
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
