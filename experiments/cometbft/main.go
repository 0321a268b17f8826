// Command cometbft times embedded CometBFT on the schedule that ../agreement
// follows (journal/decisions/cometbft.md). It is a module of its own for the weight of
// its dependencies.
//
//	go run -C cometbft . -auditors 31
package main

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/cometbft/cometbft/config"
	"github.com/cometbft/cometbft/crypto"
	"github.com/cometbft/cometbft/crypto/ed25519"
	"github.com/cometbft/cometbft/libs/log"
	"github.com/cometbft/cometbft/node"
	"github.com/cometbft/cometbft/p2p"
	"github.com/cometbft/cometbft/privval"
	"github.com/cometbft/cometbft/proxy"
	"github.com/cometbft/cometbft/types"

	"github.com/auditmesh/auditmesh/experiments/internal/rig"
)

var (
	defaults       = config.DefaultConsensusConfig()
	peers          = flag.Int("peers", 10, "connections that each node has, about")
	gossipSleep    = flag.Duration("gossip-sleep", defaults.PeerGossipSleepDuration, "peer_gossip_sleep_duration")
	proposeTimeout = flag.Duration("propose-timeout", defaults.TimeoutPropose, "timeout_propose")
	voteTimeout    = flag.Duration("vote-timeout", defaults.TimeoutPrevote, "timeout_prevote and timeout_precommit")
)

func main() {
	decisions := rig.DecisionFlags()
	flag.Parse()
	rig.Serve(start)
	rig.Check(decisions.Run("comet"))
}

func start(place rig.Place) rig.Auditor {
	dials, degree := neighbours(place)
	cfg := configure(place, dials)
	for _, file := range []string{cfg.PrivValidatorKeyFile(), cfg.PrivValidatorStateFile()} {
		rig.Check(os.MkdirAll(filepath.Dir(file), 0o700))
	}
	a := &auditor{degree: degree, decided: make(chan decision, 1), received: map[p2p.Peer]uint64{}}
	a.node = rig.Must(node.NewNode(cfg,
		privval.NewFilePV(key(place.Seat), cfg.PrivValidatorKeyFile(), cfg.PrivValidatorStateFile()),
		&p2p.NodeKey{PrivKey: key(place.Seat)}, proxy.NewLocalClientCreator(a),
		func() (*types.GenesisDoc, error) { return genesis(place.N) },
		config.DefaultDBProvider, node.DefaultMetricsProvider(cfg.Instrumentation), log.NewNopLogger()))
	rig.Check(a.node.Start())
	return a
}

// configure turns off all that one decision does not need.
func configure(place rig.Place, dials []int) *config.Config {
	cfg := config.DefaultConfig().SetRoot(place.Dir)
	cfg.RPC.ListenAddress, cfg.TxIndex.Indexer, cfg.Storage.DiscardABCIResponses = "", "null", true

	cfg.P2P.ListenAddress, cfg.P2P.PexReactor = "tcp://"+place.Addr(place.Seat), false
	cfg.P2P.AllowDuplicateIP, cfg.P2P.AddrBookStrict, cfg.P2P.MaxNumInboundPeers = true, false, place.N
	cfg.P2P.SendRate, cfg.P2P.RecvRate, cfg.P2P.MaxPacketMsgPayloadSize = 100<<20, 100<<20, 16<<10
	var addrs []string
	for _, seat := range dials {
		addrs = append(addrs, p2p.IDAddressString(p2p.PubKeyToID(key(seat).PubKey()), place.Addr(seat)))
	}
	cfg.P2P.PersistentPeers = strings.Join(addrs, ",")

	// Every node is handed the value, as every auditor has its own offer.
	cfg.Mempool.Broadcast, cfg.Mempool.Recheck = false, false
	c := cfg.Consensus
	c.CreateEmptyBlocks, c.TimeoutCommit, c.PeerGossipSleepDuration = false, 0, *gossipSleep
	c.TimeoutPropose, c.TimeoutPrevote, c.TimeoutPrecommit = *proposeTimeout, *voteTimeout, *voteTimeout
	return cfg
}

func key(seat int) crypto.PrivKey { return ed25519.GenPrivKeyFromSecret(fmt.Append(nil, seat)) }

func genesis(n int) (*types.GenesisDoc, error) {
	doc := &types.GenesisDoc{ChainID: "rival", GenesisTime: time.Unix(1_700_000_000, 0)}
	for seat := range n {
		doc.Validators = append(doc.Validators, types.GenesisValidator{PubKey: key(seat).PubKey(), Power: 1})
	}
	return doc, doc.ValidateAndComplete()
}

// neighbours returns whom a node dials, and how many connections it will have.
// The graph is a few random rings laid over each other, so paths are short.
func neighbours(place rig.Place) (dials []int, degree int) {
	linked, random := map[int]bool{}, rand.New(rand.NewPCG(2, 2))
	for range *peers / 2 {
		ring := random.Perm(place.N)
		for i, seat := range ring {
			if seat == place.Seat {
				linked[ring[(i+1)%place.N]], linked[ring[(i+place.N-1)%place.N]] = true, true
			}
		}
	}
	for seat := range linked {
		if seat < place.Seat {
			dials = append(dials, seat)
		}
	}
	return dials, len(linked)
}
