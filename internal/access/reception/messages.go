// Package reception carries providers' signed requests to the archive's service, and its answers back.
//
// The service holds the archive's key, so it listens to nobody. It polls a [Server], which has
// no key and stores nothing. Providers repeat a request until the archive has answered it.
// docs/reference/requests.md describes the exchange.
package reception

import (
	"net/netip"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/request"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
)

const (
	genesisPath = "/v1/genesis"
	infoPath    = "/v1/info"
	testPath    = "/v1/test"
	requestPath = "/v1/request"
	pollPath    = "/v1/poll"

	maxRequestBytes = 8 << 10
	maxReplyBytes   = 256 << 10
	maxPollBytes    = 64 << 20

	// hold is how long the server keeps a provider waiting for its answer.
	hold = 20 * time.Second
)

// Info is what the server tells anyone.
type Info struct {
	// Seen is the caller's address. It is not signed.
	Seen   netip.Addr                     `json:"seen"`
	Relays request.Signed[request.Relays] `json:"relays"`
}

// Directory is what the server needs from the catalog, to turn strangers away by itself.
type Directory struct {
	Providers   []keys.SignKey `json:"providers"`
	Invitations []keys.SignKey `json:"invitations"`
	// Closed says why each of the other invitations admits nobody.
	Closed map[keys.SignKey]string        `json:"closed"`
	Relays request.Signed[request.Relays] `json:"relays"`
}

// A Poll is the service's call. It is signed, since only the archive may learn where requests come from.
type Poll struct {
	Time time.Time `json:"time"`
	// Digest identifies the directory of change Seq. Directory is nil unless the server has asked for it.
	Seq       uint64     `json:"seq"`
	Digest    mesh.Hash  `json:"digest"`
	Directory *Directory `json:"directory,omitempty"`

	Answers []request.Signed[request.Answer] `json:"answers,omitempty"`
}

// Domain implements request.Message.
func (Poll) Domain() string { return "request/poll" }

// Mail is the reply to a Poll.
type Mail struct {
	Requests       []Received `json:"requests"`
	WantsDirectory bool       `json:"wants_directory"`
}

// Received is a request that waits for an answer.
type Received struct {
	Request request.Signed[request.Request] `json:"request"`
	// From is the sender's address. It is the one thing that the service must take on the server's word.
	From netip.Addr `json:"from"`
}
