package replica

import (
	"bytes"

	"github.com/auditmesh/auditmesh/internal/exchange"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// Loader returns a function that takes each record of a log as it is read, and returns what to keep of
// it for New, or nil. After the first room bytes it moves the parts of values, of which liars can supply
// any number, to the overflow. Config.Overflow must be the same one.
func Loader(meshID mesh.Hash, overflow exchange.Overflow, room int) func(data []byte) []byte {
	return func(data []byte) []byte {
		if room -= len(data); room >= 0 {
			return data
		}
		p, _ := Decode(data) // New notices what does not decode
		switch rest := exchange.MoveOut(overflow, meshID, p.Epoch, p.Message).(type) {
		case nil:
			if p.Message != nil {
				return nil
			}
		case *exchange.Proposal:
			return Packet{p.Epoch, rest}.Encode()
		}
		return bytes.Clone(data) // or it would keep its whole file in memory
	}
}
