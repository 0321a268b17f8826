package audit

import (
	"maps"
	"slices"

	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// forgetAhead frees the slots that a clock which was ahead has run, so that they are run again in their time.
// The host drops such a batch unless it has shown it, which it cannot have before a verdict gives that
// epoch's terms. Nothing can be signed twice by a mistake here: the host refuses a slot that it has shown.
func (d *Desk) forgetAhead(present mesh.Epoch, slot mesh.Slot) {
	if d.now == nil {
		return
	}
	ahead := func(o batch.Origin) bool {
		// The present epoch's runs forget those slots only if it is about to be planned again.
		toCome := o.Epoch > present || o.Epoch == present && o.Slot >= slot && d.now.plan.Epoch > present
		return o.Author == d.now.self && toCome && o.Epoch > d.final+adoptionLag
	}
	maps.DeleteFunc(d.signed, func(o batch.Origin, _ *batch.Batch) bool { return ahead(o) })
	d.early = slices.DeleteFunc(d.early, func(b *batch.Batch) bool { return ahead(b.Origin()) })
	maps.DeleteFunc(d.unheard, func(o batch.Origin, _ bool) bool { return d.signed[o] == nil })
}
