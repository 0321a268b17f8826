package sim

import (
	"time"

	"github.com/auditmesh/auditmesh/internal/agree/replica"
	"github.com/auditmesh/auditmesh/internal/exchange"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// adversaries turn an honest process into a liar. A liar still runs a real
// machine, and bends what goes in and out. It never crashes, and it goes on
// lying in the calm.
var adversaries = map[string]func(*process){
	"censor":     censor,
	"flooder":    flooder,
	"forger":     forger,
	"hoarder":    hoarder,
	"mute":       mute,
	"phantom":    phantom,
	"staller":    staller,
	"twins":      twins,
	"withholder": withholder,
}

// conduct is where an adversary takes hold of a process.
type conduct struct {
	// say sends one of the machine's messages.
	say func(to mesh.AuditorID, packet replica.Packet, data []byte)
	// hear sees a message first, and reports whether the machine should too.
	hear func(from mesh.AuditorID, data []byte) bool
	// submit takes a batch that the process has just signed.
	submit func(*batch.Batch)
	// shuns reports whether there is no connection to another process.
	shuns func(*process) bool
}

func honesty(p *process) conduct {
	return conduct{
		say:    func(to mesh.AuditorID, _ replica.Packet, data []byte) { p.w.post(p, to, data) },
		hear:   func(mesh.AuditorID, []byte) bool { return true },
		submit: p.hand,
		shuns:  func(*process) bool { return false },
	}
}

// tell sends a message that the machine did not write.
func (p *process) tell(to mesh.AuditorID, e mesh.Epoch, msg exchange.Message) {
	p.w.post(p, to, replica.Packet{Epoch: e, Message: msg}.Encode())
}

// submitAtCutoff releases each epoch's last batch just as auditors seal. Some
// seals then name it and some do not, which spoils the first round of agreement.
func (p *process) submitAtCutoff(b *batch.Batch) {
	var wait time.Duration
	if b.Slot == slots-1 {
		wait = cutoff(b.Epoch) - p.w.now + p.w.between(-2*maxLatency, 0)
	}
	p.later(wait, func() { p.hand(b) })
}
