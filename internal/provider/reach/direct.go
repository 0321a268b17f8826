package reach

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"time"

	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/access/reception"
	"github.com/auditmesh/auditmesh/internal/format/relayed"
	"github.com/auditmesh/auditmesh/internal/provider/portmap"
)

// askLimit is the time for one of Config's functions, and removeLimit for removing the mapping.
const askLimit, removeLimit = 30 * time.Second, 2 * time.Second

var errNotPublic = errors.New("it is no public IPv4 address")

// directWay finds the address at which the daemon's own port can be reached.
type directWay struct {
	*Listener
	host    string // "" if there is none
	lacking error  // why there is none

	mapping        portmap.Mapping
	candidates     []netip.AddrPort // as of the last test
	looked, tested time.Time
	hadRelays      bool
	// denied is since when the archive has denied that host works, and no caller has shown that it does. It is zero if host passed its test.
	denied time.Time
}

func newDirectWay(l *Listener, listed string) *directWay {
	own, _ := netip.ParseAddrPort(l.Addr().String())
	d := &directWay{Listener: l, host: listed, mapping: portmap.Mapping{Inside: own.Port(), Outside: own.Port()}}
	key := l.config.Secret.Public().Sign
	d.mapping.Seed = binary.BigEndian.Uint64(key[:])
	if outside, err := netip.ParseAddrPort(listed); err == nil {
		d.mapping.Outside = outside.Port()
	}
	return d
}

// tend renews the mapping when that is due. It tests the way again if there is a
// sign of change, and otherwise seldom, since one archive tests for all providers.
func (d *directWay) tend(hasRelays bool) {
	pause, stranded := d.config.Patience, !d.passes() && !hasRelays
	if stranded {
		pause = d.config.checkPause()
	}
	lostRelays := d.hadRelays && !hasRelays
	if d.hadRelays = hasRelays; time.Since(d.looked) < pause && !lostRelays {
		return
	}
	d.looked = time.Now()
	candidates, unmapped := d.mapPort()
	mapped := slices.Clone(candidates)
	due := stranded || time.Since(d.tested) >= d.config.calmPause()
	if d.config.PublicIP != nil && d.config.Test != nil {
		seen, err := d.seenAt(due || d.redialled.Swap(false) || !hasRelays)
		if err != nil { // no test can be had either, and a failed one would prove nothing
			d.lacking, d.tested = err, time.Time{}
			d.called.Store(true) // the line may be down, so the lack of callers proves nothing either
			return
		}
		candidates = append(candidates, seen)
	}
	if due || !slices.Equal(candidates, d.candidates) {
		d.candidates, d.tested = candidates, time.Now()
		logged := d.lacking != nil
		d.take(d.firstWorking(mapped, unmapped))
		if d.lacking != nil && !logged && d.ctx.Err() == nil {
			d.config.Log.Info("the daemon's own port cannot be reached", "reason", d.lacking)
		}
	}
}

// take makes the result of a test the way. The test is the reception's word, so the
// present way is given up only if nobody from outside calls at the port for denialTime.
func (d *directWay) take(host string, lacking error) {
	d.lacking = lacking
	switch called := d.called.Swap(false); {
	case lacking == nil || d.host == "":
		d.host, d.denied = host, time.Time{}
	case host != "" && d.denied.IsZero(): // it could not be tested
	case called || d.denied.IsZero():
		d.denied, d.tested = time.Now(), time.Time{}
	case host != "" || time.Since(d.denied) < d.config.denialTime():
		d.tested = time.Time{}
	default:
		d.host, d.denied = "", time.Time{}
	}
}

// passes reports whether there is a way, and its last test did not fail.
func (d *directWay) passes() bool { return d.host != "" && d.denied.IsZero() }

func (d *directWay) mapPort() ([]netip.AddrPort, error) {
	if !d.config.MapPort {
		return nil, nil
	}
	outside, err := d.mapping.Renew(d.ctx)
	if err != nil {
		return nil, fmt.Errorf("the router forwards no port: %w", err)
	}
	return []netip.AddrPort{outside}, nil
}

// seenAt returns the daemon's port at its public address. Unless told to ask, it repeats the last answer.
func (d *directWay) seenAt(ask bool) (netip.AddrPort, error) {
	if !ask {
		return d.candidates[len(d.candidates)-1], nil
	}
	ctx, cancel := context.WithTimeout(d.ctx, askLimit)
	defer cancel()
	ip, err := d.config.PublicIP(ctx)
	return netip.AddrPortFrom(ip.Unmap(), d.mapping.Inside), err
}

// firstWorking returns the first candidate that passes its test and is this machine's, or else adds their errors to reasons.
// A candidate that could not be tested, or may be somebody else's, leaves the way as it is.
func (d *directWay) firstWorking(mapped []netip.AddrPort, reasons error) (host string, _ error) {
	for _, candidate := range slices.Compact(slices.Clone(d.candidates)) {
		err := d.test(candidate)
		if err == nil {
			if err = d.confirm(candidate, mapped); err == nil {
				return candidate.String(), nil
			}
		}
		if !errors.Is(err, errNotPublic) && !reception.Unreached(err) {
			host, d.tested = d.host, time.Time{}
		}
		reasons = errors.Join(reasons, fmt.Errorf("%v: %w", candidate, err))
	}
	return host, reasons
}

// confirm returns nil if a candidate is the present way, or if its address is the router's, an interface's, or the one that others see.
func (d *directWay) confirm(candidate netip.AddrPort, mapped []netip.AddrPort) error {
	own, _ := net.InterfaceAddrs() // without them, others are asked
	ofInterface := func(a net.Addr) bool {
		network, _ := netip.ParsePrefix(a.String())
		return network.Addr() == candidate.Addr()
	}
	ofRouter := func(outside netip.AddrPort) bool { return outside.Addr() == candidate.Addr() }
	if d.config.Confirm == nil || candidate.String() == d.host || slices.ContainsFunc(mapped, ofRouter) || slices.ContainsFunc(own, ofInterface) {
		return nil
	}
	ctx, cancel := context.WithTimeout(d.ctx, askLimit)
	defer cancel()
	return d.config.Confirm(ctx, candidate.Addr())
}

func (d *directWay) test(candidate netip.AddrPort) error {
	if !candidate.Addr().Is4() || !fetch.Permitted(candidate.Addr(), d.config.Allow) {
		return errNotPublic
	}
	if d.config.Test == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(d.ctx, askLimit)
	defer cancel()
	return d.config.Test(ctx, relayed.Address{Key: d.config.Secret.Public().Sign, Direct: candidate.String()}.String())
}

func (d *directWay) close() {
	ctx, cancel := context.WithTimeout(context.Background(), removeLimit)
	defer cancel()
	if err := d.mapping.Remove(ctx); err != nil {
		d.config.Log.Warn("cannot remove the router's mapping", "error", err)
	}
}
