package transfer

import (
	"sync"
	"time"
)

// silentFor is how long a provider that has missed a call is chosen last, and gets less time for the next.
const silentFor = 2 * time.Minute

// SilentProviders remembers by their URLs the providers that have lately missed a call, so that the steps of
// one command need not each wait for them. It is safe for concurrent use.
type SilentProviders struct{ since sync.Map }

// Note records that a provider has missed a call.
func (s *SilentProviders) Note(url string) { s.since.Store(url, time.Now()) }

// Forget records that a provider has answered.
func (s *SilentProviders) Forget(url string) { s.since.Delete(url) }

// Has reports whether a provider has lately missed a call.
func (s *SilentProviders) Has(url string) bool {
	at, found := s.since.Load(url)
	return found && time.Since(at.(time.Time)) < silentFor
}
