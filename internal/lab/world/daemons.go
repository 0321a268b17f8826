package world

import (
	"slices"

	"github.com/auditmesh/auditmesh/internal/lab/scenario"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// connectionsInProcess is how many connections to auditors the daemons or clients of one process may need
// at once. Each may have one to every auditor, and a process has 20,000 descriptors.
const connectionsInProcess = 12_000

// chooseDaemons takes the providers that state losses, and then the first that behave well.
func (w *World) chooseDaemons() {
	w.daemons = make([]bool, w.Providers)
	choose := func(p mesh.ProviderID) { w.daemons[p], w.daemonCount = true, w.daemonCount+1 }
	for p := range mesh.ProviderID(w.Providers) {
		if w.Does(p, scenario.Unserved) {
			choose(p)
		}
	}
	for p := range mesh.ProviderID(w.Founders) {
		if _, sharesLine := w.homes[p]; w.daemonCount < w.Daemons.Count && len(w.Conduct(p)) == 0 && !sharesLine {
			choose(p)
		}
	}
}

// IsDaemon reports whether provider p follows verdicts and checks its copies.
func (w *World) IsDaemon(p mesh.ProviderID) bool { return w.daemons[p] }

// placeFarms lists the host of each farm. Those that have only daemons come last.
func (w *World) placeFarms() {
	hosts := w.Hosts.Daemons
	if len(hosts) == 0 {
		hosts = w.Hosts.Providers
	}
	w.farmHosts = slices.Concat(slices.Repeat(w.Hosts.Providers, w.Farms), slices.Repeat(hosts, w.processesFor(w.daemonCount, len(hosts))))
}

// processesFor returns how many processes each of some hosts needs, so that so many daemons or clients have descriptors enough.
func (w *World) processesFor(followers, hosts int) int {
	inAll := max(connectionsInProcess/w.Auditors*hosts, 1)
	return (followers + inAll - 1) / inAll
}
