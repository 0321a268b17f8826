package world

import (
	"cmp"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strconv"

	"github.com/auditmesh/auditmesh/internal/challenge"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// portsPerFarm bounds how many groups of auditors providers can tell apart.
const portsPerFarm = 16

// Hosts names the machines of a run. Each role's processes are dealt out over
// its hosts in turn, and one host may have several roles. A host that is listed
// twice gets twice the processes, and so twice the load.
type Hosts struct {
	Auditors  []string `json:"auditors"`
	Providers []string `json:"providers"`
	Clients   []string `json:"clients"`
	// Daemons has the providers that follow verdicts. If it is empty, Providers has those too.
	Daemons []string `json:"daemons,omitzero"`
	// Port is the lowest port used on any host.
	Port int `json:"port"`
	// Allow lists the private networks that the hosts are in.
	Allow []netip.Prefix `json:"allow"`
}

// Address is a port on a host.
type Address struct {
	Host string
	Port int
}

// String returns host:port.
func (a Address) String() string { return net.JoinHostPort(a.Host, strconv.Itoa(a.Port)) }

// Listen returns what to listen on. A machine may not own the address that
// others know it by, so only a loopback address is kept.
func (a Address) Listen() string {
	if ip, err := netip.ParseAddr(a.Host); err != nil || !ip.IsLoopback() {
		a.Host = ""
	}
	return a.String()
}

// Plus returns the address so many ports higher.
func (a Address) Plus(ports int) Address { return Address{a.Host, a.Port + ports} }

// FarmCount returns the number of processes that host providers.
func (w *World) FarmCount() int { return len(w.farmHosts) }

// PlainFarms returns the number of farms that have no daemon. They come first.
func (w *World) PlainFarms() int { return w.Farms * len(w.Hosts.Providers) }

// FarmOf returns the farm that hosts p.
func (w *World) FarmOf(p mesh.ProviderID) int { return w.farms()[p] }

// spread gives each home, the busiest first, to the farm with the fewest
// runs so far. At full scale one large provider draws as many as 200 others.
// Daemons are dealt out in turn, to the last farms.
func (w *World) spread() (farms []int) {
	params, err := w.MeshParams()
	if err != nil {
		panic(err) // the scenario was checked
	}
	runs, order := make([]uint64, w.Providers), make([]int, w.Providers)
	perWeight, below := float64(w.Items*w.Copies+w.Shards())/w.share[w.Providers-1], 0.0
	charter := &mesh.Charter{Params: params, Roster: make([]mesh.Auditor, w.Auditors)}
	for p, upTo := range w.share {
		runs[p], order[p] = challenge.RunsFor(uint64((upTo-below)*perWeight)+1, charter), p
		below = upTo
	}
	slices.SortStableFunc(order, func(a, b int) int { return cmp.Compare(runs[b], runs[a]) })
	farms, load := make([]int, w.Providers), make([]uint64, w.PlainFarms())
	ofHome, daemons := map[mesh.ProviderID]int{}, 0
	for _, p := range order {
		if w.daemons[p] {
			farms[p] = len(load) + daemons%(w.FarmCount()-len(load))
			daemons++
			continue
		}
		home := w.HomeOf(mesh.ProviderID(p)).First
		if _, placed := ofHome[home]; !placed {
			ofHome[home] = slices.Index(load, slices.Min(load))
		}
		farms[p] = ofHome[home]
		load[farms[p]] += runs[p]
	}
	return farms
}

// Farm returns the first of a farm's ports. The one that a request comes to
// tells its providers who is asking; see Door.
func (w *World) Farm(farm int) Address {
	host := w.farmHosts[farm]
	return Address{host, w.Hosts.Port + count(w.farmHosts[:farm], host)*portsPerFarm}
}

func count(hosts []string, host string) (n int) {
	for _, h := range hosts {
		if h == host {
			n++
		}
	}
	return n
}

// ProviderURL returns p's address in the catalog.
func (w *World) ProviderURL(p mesh.ProviderID) string {
	return fmt.Sprintf("http://%v/%d", w.Farm(w.FarmOf(p)), p)
}

// Peer returns where auditor a meets its peers.
func (w *World) Peer(a mesh.AuditorID) Address {
	hosts := w.Hosts.Auditors
	round, at := int(a)/len(hosts), int(a)%len(hosts)
	host := hosts[at]
	farms := max(count(w.farmHosts, host), w.Farms)
	earlier := round*count(hosts, host) + count(hosts[:at], host)
	return Address{host, w.Hosts.Port + farms*portsPerFarm + earlier*3}
}

// HTTP returns where auditor a serves clients.
func (w *World) HTTP(a mesh.AuditorID) Address { return w.Peer(a).Plus(1) }

// Admin returns where auditor a serves metrics.
func (w *World) Admin(a mesh.AuditorID) Address { return w.Peer(a).Plus(2) }

// AuditorURL returns a's address in the roster.
func (w *World) AuditorURL(a mesh.AuditorID) string { return "http://" + w.HTTP(a).String() }

// Machine returns the host of one of a real run's machines.
func (w *World) Machine(index int) string {
	return slices.Concat(w.Hosts.Auditors, w.Hosts.Providers)[index]
}

// CrowdCount returns the number of processes that host clients.
func (w *World) CrowdCount() int {
	return max(w.Clients.Processes, w.processesFor(w.Clients.Count, len(w.Hosts.Clients))) * len(w.Hosts.Clients)
}

// CrowdHost returns the machine of a process that hosts clients.
func (w *World) CrowdHost(crowd int) string { return w.Hosts.Clients[crowd%len(w.Hosts.Clients)] }

// Site returns the site of auditor a in the scenario's network.
func (w *World) Site(a mesh.AuditorID) int { return int(a) % w.Network.Sites }
