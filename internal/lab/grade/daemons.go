package grade

import (
	"fmt"
	"io"

	"github.com/auditmesh/auditmesh/internal/lab/record"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// Daemons is what the providers that follow verdicts did about one epoch.
type Daemons struct {
	// Looks are those that found the epoch's verdict, and those that failed in the epoch.
	Looks record.Latency `json:"looks"`
	// Notices are the rounds in which a daemon asked all auditors to fetch its statement.
	Notices record.Latency `json:"notices"`
}

func (h *history) daemons(epoch mesh.Epoch) *Daemons {
	if len(h.entries[record.Looked]) == 0 {
		return nil
	}
	sum := func(kind string) record.Latency {
		var millis []float64
		failed := 0
		for _, e := range h.entries[kind] {
			if running, _, _ := h.Schedule.At(e.Time); e.Note != "" && running == epoch {
				failed++
			} else if e.Note == "" && e.Epoch == epoch {
				millis = append(millis, e.Took.Seconds()*1000)
			}
		}
		return record.LatencyOf(millis, failed)
	}
	return &Daemons{sum(record.Looked), sum(record.Notified)}
}

func (r *Report) printDaemons(w io.Writer) {
	header := "\nepoch\tdaemons that followed\tfailed looks\ta look: median; 99%\tnotices to all\tfailed\tmedian; 99%\n"
	for _, e := range r.Epochs {
		if d := e.Daemons; d != nil {
			fmt.Fprintf(w, "%s%d\t%d\t%d\t%.0f; %.0f ms\t%d\t%d\t%.0f; %.0f ms\n", header, e.Epoch,
				d.Looks.Done, d.Looks.Failed, d.Looks.P50, d.Looks.P99, d.Notices.Done, d.Notices.Failed, d.Notices.P50, d.Notices.P99)
			header = ""
		}
	}
}

func (r *Report) printDeliveries(w io.Writer) {
	header := "\nchange\tkB\tat one auditor\tat a quorum\tdone\tholders\tuploads\tcut\tfailure\n"
	for _, d := range r.Deliveries {
		fmt.Fprintf(w, "%s%d\t%d\t%s\t%s\t%s\t%d\t%d\t%d\t%s\n", header, d.Change, d.Bytes/1000, seconds(d.First), seconds(d.Quorum), seconds(d.Done), d.Accepted, d.Uploads, d.Cut, d.Failure)
		header = ""
	}
}
