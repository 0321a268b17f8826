package record

import (
	"testing"

	"github.com/prometheus/procfs"
)

func TestAFullQueueOfHalfOpenConnectionsIsAnOverflow(t *testing.T) {
	if got := overflows(procfs.TcpExt{}); got != 0 {
		t.Errorf("a system with no counters has %d overflows", got)
	}
	if got := overflows(procfs.TcpExt{ListenOverflows: new(1.0), TCPReqQFullDoCookies: new(10.0), TCPReqQFullDrop: new(100.0)}); got != 111 {
		t.Errorf("counted %d overflows, want 111", got)
	}
}
