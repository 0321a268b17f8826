package auditor

import (
	"errors"
	"log/slog"
	"net/netip"
	"time"

	"github.com/auditmesh/auditmesh/internal/auditor/store"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
	"github.com/auditmesh/auditmesh/internal/publish"
)

// Defaults for the zero values of Config.
const (
	DefaultKeep       = publish.DefaultKeep
	DefaultMaxClients = 1024
)

// Folders inside Config.DataDir.
const (
	RecordsDir  = "records"  // what the auditor has acknowledged, voted and signed
	CatalogDir  = "catalog"  // a catalog.Store
	PublicDir   = "public"   // verdicts and their inputs, in the published layout
	ModulesDir  = "modules"  // job modules by hash
	ReceiptsDir = "receipts" // receipts for the auditor's own batches
)

// The stamp and the certificates, also inside Config.DataDir.
const (
	stampFile       = "stamp"
	stampTrace      = RecordsDir + "/stamped"
	stampCanary     = RecordsDir + "/" + store.Spared
	certificatesDir = "certificates"
)

// Config is one operator's choices. Genesis, Secret and DataDir are required.
type Config struct {
	Genesis *mesh.Genesis
	Secret  *keys.Secret
	// Former is the key that Secret replaces. With both, the auditor misses no
	// epoch while the roster changes over.
	Former *keys.Secret
	// DataDir holds all state. Only one auditor at a time may use it.
	DataDir string
	// TrialRates, if not nil, reads from a catalog the most trial reads a second that providers have room for.
	TrialRates func(*catalog.Version) (map[mesh.ProviderID]uint32, error)

	// PeerListen and HTTPListen are host:port for other auditors and for clients.
	PeerListen, HTTPListen string
	// AdminListen serves metrics. Empty means nowhere.
	AdminListen string
	// Bootstrap lists base URLs of auditors or mirrors to catch up from, besides
	// the roster's. None is trusted.
	Bootstrap []string

	// Allow lists loopback and private networks that providers and other
	// auditors may be in.
	Allow []netip.Prefix
	// Sources are local addresses to challenge from.
	Sources []netip.Addr

	// Keep is how long verdicts and their inputs are served.
	Keep time.Duration
	// MaxClients bounds open client connections, and so their memory: see crowd.ListenHTTP.
	MaxClients int
	// Heartbeat is how often peers are sent a sign of life. Zero suits it to the schedule.
	Heartbeat time.Duration

	// Log defaults to slog.Default().
	Log *slog.Logger
}

func (c *Config) secrets() []*keys.Secret {
	if c.Former == nil {
		return []*keys.Secret{c.Secret}
	}
	return []*keys.Secret{c.Secret, c.Former}
}

func (c *Config) signKeys() (public []keys.SignKey) {
	for _, secret := range c.secrets() {
		public = append(public, secret.Public().Sign)
	}
	return public
}

// heartbeatsPerEpoch gives an hourly mesh one every 30 s, unless the time to answer needs more.
const heartbeatsPerEpoch = 120

func (c *Config) complete() error {
	if c.Genesis == nil || c.Secret == nil || c.DataDir == "" {
		return errors.New("an auditor needs a genesis, a key and a data folder")
	}
	if c.Keep < 0 || c.MaxClients < 0 || c.Heartbeat < 0 {
		return errors.New("the time to keep history, the client limit and the heartbeat cannot be negative")
	}
	for _, url := range c.Bootstrap {
		if err := mesh.CheckURL(url); err != nil {
			return err
		}
	}
	if c.Keep == 0 {
		c.Keep = DefaultKeep
	}
	if c.MaxClients == 0 {
		c.MaxClients = DefaultMaxClients
	}
	if c.Heartbeat == 0 {
		// Pings carry the heartbeats while the auditor is auditing, so they cost no packets then.
		charter := c.Genesis.Charter
		c.Heartbeat = min(max(c.Genesis.Schedule.EpochLength()/heartbeatsPerEpoch, time.Second, mesh.BroadcastGap(len(charter.Roster))), charter.Params.AnswerTime()/2)
	}
	if c.Log == nil {
		c.Log = slog.Default()
	}
	return nil
}
