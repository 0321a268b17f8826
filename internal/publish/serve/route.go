package serve

import (
	"net/http"

	"github.com/auditmesh/auditmesh/internal/format/bulletin"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/proof"
)

// wholeUnder is, for each kind of question, the length under which a route has the whole bulletin. For a read, a proof
// about three holders is about as long. A record leads to several reads, whose holders the server does not know.
var wholeUnder = map[proof.Kind]int{proof.Read: 1 << 10, proof.Record: 32 << 10}

// serveRoute answers the question in the request's query under the latest verdict, and adds the news on its holders.
func (d folder) serveRoute(store *catalog.Store) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		question, err := proof.ParseQuestion(r.URL.RawQuery)
		if err != nil || wholeUnder[question.Kind] == 0 {
			refuse(w, http.StatusBadRequest, "ask for read=ITEM or record=KEY")
			return
		}
		latest := d.Announcement()
		if latest.Head == nil {
			refuse(w, http.StatusNotFound, noVerdict)
			return
		}
		buf, out := proofBuffers.Get().(*proofBuffer), proofBuffers.Get().(*proofBuffer)
		defer proofBuffers.Put(buf)
		defer proofBuffers.Put(out)
		data, holders, err := d.ProveWithHolders(buf[:0], latest.Head.Epoch, question, store)
		route := proof.Route{Head: latest.Encoded, Proof: data}
		if newest := d.Bulletins.Newest(); len(newest.Encoded) < wholeUnder[question.Kind] {
			route.Bulletin = newest.Encoded
		} else if err == nil {
			route.Suspensions, err = newest.Bulletin.Prove(holders[:min(len(holders), bulletin.MaxAsked)])
		}
		if err != nil {
			refuseProof(w, err)
			return
		}
		send(w, briefly, route.Append(out[:0]))
	}
}
