package trial

import (
	"github.com/auditmesh/auditmesh/internal/format/bulletin"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/wire"
)

const (
	messageVersion = 1
	// maxAlarms bounds a message. It allows for a patrol of 400,000 providers that all fail.
	maxAlarms = 256
	// MessagesPerAnswer is how many messages an auditor sends in one time to answer, at most.
	MessagesPerAnswer = 20
)

// Kind is how an auditor came to send an alarm.
type Kind uint8

const (
	// Notice is for what the sender has seen in a challenge.
	Notice Kind = iota
	// Echo is for what it has seen in a trial.
	Echo
	// Denial says that its latest read showed the opposite of the reason.
	Denial
)

// Alarm asks the other auditors to read a provider. It is not signed or passed on, since it
// proves nothing: the connection shows who sent it.
type Alarm struct {
	Provider mesh.ProviderID
	// Reason is what the sender has seen. Answering also stands for the return of a suspended provider.
	Reason bulletin.Reason
	Kind   Kind
}

// Encode returns the message for one step's alarms.
func Encode(alarms []Alarm) []byte {
	var w wire.Writer
	w.Uint(messageVersion)
	w.Count(len(alarms))
	for _, a := range alarms {
		w.Uint(uint64(a.Provider))
		w.Uint(uint64(a.Reason))
		w.Uint(uint64(a.Kind))
	}
	return w.Buf
}

// Decode is the inverse of Encode.
func Decode(message []byte) ([]Alarm, error) {
	r := wire.NewReader("alarms", message)
	r.Version(messageVersion)
	alarms := wire.ReadList(r, maxAlarms, func(r *wire.Reader) Alarm {
		return Alarm{mesh.ProviderID(r.Uint32()), bulletin.Reason(r.UintUpTo(uint64(bulletin.Answering))), Kind(r.UintUpTo(uint64(Denial)))}
	})
	return alarms, r.Close()
}
