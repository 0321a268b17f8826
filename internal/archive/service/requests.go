package service

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/auditmesh/auditmesh/internal/access/reception"
	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/enroll"
	"github.com/auditmesh/auditmesh/internal/archive/settings"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/relayed"
	"github.com/auditmesh/auditmesh/internal/format/request"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
	"github.com/auditmesh/auditmesh/internal/system/wait"
)

const (
	// After changesAtOnce changes for requests, the service signs one every signEvery, for all that have come meanwhile.
	changesAtOnce = 20
	// requestPause lies between two polls. Each that brings requests costs a call to every auditor.
	requestPause = 2 * time.Second
	dialsAtOnce  = 128
)

// A requestLoop fetches providers' requests from the reception, and answers them.
type requestLoop struct {
	*Service
	meshID  mesh.Hash
	changes *rate.Limiter
	// due says since when each request has been left to another folder.
	due map[mesh.Hash]time.Time

	// These are from the catalog at the last look.
	catalog   mesh.CatalogRef
	reception reception.Client
	directory *reception.Directory
	digest    mesh.Hash
}

func (s *Service) newRequestLoop() *requestLoop {
	return &requestLoop{Service: s, changes: rate.NewLimiter(rate.Every(s.within(0.25, signEvery)), changesAtOnce)}
}

func (l *requestLoop) run(ctx context.Context) {
	complain := rate.Sometimes{Interval: retryEvery}
	for pause := time.Duration(0); wait.For(ctx, pause); {
		err := l.step(ctx)
		if errors.Is(err, errOvertaken) || ctx.Err() != nil {
			err = nil
		}
		l.metrics.setRequestsFailing(err != nil)
		if err != nil {
			complain.Do(func() { l.Log.Error("cannot answer providers' requests", "error", err) })
		}
		if pause = l.within(0.1, requestPause); err != nil || l.reception.URL == "" {
			pause = l.within(0.25, lookEvery)
		}
	}
}

// step answers the requests that wait. It also keeps the reception's directory up to date.
func (l *requestLoop) step(ctx context.Context) error {
	a, err := l.Open()
	if err != nil {
		return err
	}
	mail, err := l.poll(ctx, a, nil)
	if err != nil || !l.isOurs(mail.Requests) {
		return err
	}
	batch, ids := l.verify(ctx, a.Version.Providers(), mail.Requests)
	answers, err := l.enroll(ctx, a, batch)
	if err != nil {
		return err
	}
	signed, err := l.signAnswers(a, answers, ids)
	if err != nil {
		return err
	}
	for i, answer := range answers {
		l.metrics.requests.WithLabelValues(string(answer.Outcome)).Inc()
		l.Log.Info("request", "provider", answer.Name, "asks", batch[i].Change.String(), "outcome", answer.Outcome, "reason", answer.Reason)
	}
	if _, err := l.poll(ctx, a, signed); err != nil || !a.Signed {
		return err
	}
	return l.changes.Wait(ctx)
}

// signAnswers signs the answers to some requests. A provider waits until a verdict adopts the change that its answer names, so that is never a scheduled one.
func (l *requestLoop) signAnswers(a *archive.Archive, answers []request.Answer, ids []mesh.Hash) ([]request.Signed[request.Answer], error) {
	outlook, err := a.SignedOutlook()
	if err != nil {
		return nil, err
	}
	change, err := a.Store.Header(outlook.Seq)
	signed := make([]request.Signed[request.Answer], len(answers))
	for i := 0; i < len(answers) && err == nil; i++ {
		answers[i].Request = ids[i]
		answers[i].RestOn(change.Ref())
		signed[i], err = request.Sign(a.Secret, l.meshID, answers[i])
	}
	return signed, err
}

// isOurs reports whether there are requests that this service should not leave to another.
func (l *requestLoop) isOurs(waiting []reception.Received) (ours bool) {
	due := map[mesh.Hash]time.Time{}
	for _, received := range waiting {
		id := received.Request.ID(l.meshID)
		if due[id] = l.due[id]; due[id].IsZero() {
			due[id] = time.Now()
		}
		ours = ours || !l.standby.defers(due[id])
	}
	l.due = due
	return ours
}

// poll calls the reception, if the policy names one, and sends it the directory if it asks.
func (l *requestLoop) poll(ctx context.Context, a *archive.Archive, answers []request.Signed[request.Answer]) (mail reception.Mail, err error) {
	if err := l.readCatalog(a); err != nil || l.reception.URL == "" {
		return mail, err
	}
	if err := a.LoadKey(); err != nil {
		return mail, err
	}
	poll := reception.Poll{Time: a.Now(), Seq: l.catalog.Seq, Digest: l.digest, Answers: answers}
	for {
		signed, err := request.Sign(a.Secret, l.meshID, poll)
		if err == nil {
			mail, err = l.reception.Poll(ctx, signed)
		}
		if err != nil || !mail.WantsDirectory || poll.Directory != nil {
			return mail, err
		}
		poll.Directory = l.directory
	}
}

func (l *requestLoop) readCatalog(a *archive.Archive) error {
	if a.Version.Ref() == l.catalog {
		return nil
	}
	if err := a.HoldNewest(); err != nil {
		return err
	}
	policy, err := settings.ReadPolicy(a.Version)
	if err != nil {
		return err
	}
	invitations, err := enroll.ListInvitations(a.Version, a.Now())
	if err != nil {
		return err
	}
	if err := a.LoadKey(); err != nil {
		return err
	}
	relays, err := request.Sign(a.Secret, a.Genesis.ID(), request.Relays{Hosts: policy.Relays})
	if err != nil {
		return err
	}
	d := &reception.Directory{Relays: relays, Closed: map[keys.SignKey]string{}}
	for _, inv := range invitations {
		if inv.Closed == "" {
			d.Invitations = append(d.Invitations, inv.Key)
		} else {
			d.Closed[inv.Key] = inv.Closed
		}
	}
	for _, p := range a.Version.Providers() {
		if p.Key != (keys.SignKey{}) {
			d.Providers = append(d.Providers, p.Key)
		}
	}
	encoded, err := json.Marshal(d)
	l.catalog, l.meshID, l.directory, l.digest = a.Version.Ref(), a.Genesis.ID(), d, mesh.Sum("request/directory", encoded)
	// The archive chose this URL itself, so it needs no guard.
	l.reception = reception.Client{URL: policy.Reception, HTTP: l.How.Fetcher.ChosenClient(http.DefaultTransport)}
	return err
}

// verify repeats the reception's checks, since that is not trusted. It returns the requests whose signatures hold, and their IDs.
func (l *requestLoop) verify(ctx context.Context, listed []catalog.Provider, waiting []reception.Received) (batch []enroll.Asked, ids []mesh.Hash) {
	for _, received := range waiting {
		if asked, err := received.Request.Open(l.meshID); err == nil {
			batch = append(batch, enroll.Asked{Request: asked, Key: received.Request.Key, From: received.From})
			ids = append(ids, received.Request.ID(l.meshID))
		}
	}
	var dials errgroup.Group
	dials.SetLimit(dialsAtOnce)
	listedAt := sync.OnceValue(func() map[string][]catalog.Provider { return byAddress(listed) })
	for i, q := range batch {
		if q.URL != nil {
			dials.Go(func() error {
				stillThere := func(p catalog.Provider) bool { return p.Key != q.Key && l.answers(ctx, p.Key, relayed.Ways(p.URL)[:1]) }
				batch[i].Vacated = !slices.ContainsFunc(listedAt()[archive.AddressOf(*q.URL)], stillThere)
				batch[i].Unreached = l.checkWays(ctx, *q.URL, q.Key, listed)
				return nil
			})
		}
	}
	_ = dials.Wait()
	return batch, ids
}

func byAddress(listed []catalog.Provider) map[string][]catalog.Provider {
	at := map[string][]catalog.Provider{}
	for _, p := range listed {
		if !p.Retired {
			address := archive.AddressOf(p.URL)
			at[address] = append(at[address], p)
		}
	}
	return at
}

// answers reports whether one of some ways leads to a daemon with the key.
func (s *Service) answers(ctx context.Context, key keys.SignKey, ways []string) bool {
	return len(reception.DialBack(ctx, s.DialBack, ways, key)) < len(ways)
}

// checkWays returns nil if the daemon answers on each way that is new for its key.
// The former relays of a provider that returns may be silent if another way answers, since a daemon keeps a closed one in its URL.
func (s *Service) checkWays(ctx context.Context, url string, key keys.SignKey, listed []catalog.Provider) error {
	var former []string
	for i := range listed {
		if p := &listed[i]; p.Key == key && p.Retired {
			former = append(former, relayed.Ways(p.URL)...)
		}
	}
	ways := newWays(url, key, listed)
	needed := slices.DeleteFunc(slices.Clone(ways), func(way string) bool { return relayed.OwnHost(way) == "" && slices.Contains(former, way) })
	if len(needed) > 0 {
		return errors.Join(reception.DialBack(ctx, s.DialBack, needed, key)...)
	}
	if failures := reception.DialBack(ctx, s.DialBack, ways, key); len(failures) == len(ways) {
		return errors.Join(failures...)
	}
	return nil
}

// newWays returns the ways in a URL that the catalog does not list for a key yet. A listed relay that is down must not hold up a change.
func newWays(url string, key keys.SignKey, listed []catalog.Provider) []string {
	var known []string
	for i := range listed {
		if p := &listed[i]; p.Key == key && !p.Retired {
			known = relayed.Ways(p.URL)
		}
	}
	return slices.DeleteFunc(relayed.Ways(url), func(way string) bool { return slices.Contains(known, way) })
}

// enroll decides requests and retires leavers. It returns the answers only once a quorum holds the catalog that they rest on.
func (s *Service) enroll(ctx context.Context, a *archive.Archive, batch []enroll.Asked) (answers []request.Answer, err error) {
	if err = s.checkCurrent(ctx, a); err == nil {
		answers, err = s.apply(a, batch)
	}
	if err == nil {
		err = s.submit(ctx, a)
	}
	return answers, s.finish(ctx, a, err)
}

func (s *Service) apply(a *archive.Archive, batch []enroll.Asked) ([]request.Answer, error) {
	answers, retired, err := enroll.Apply(a, batch, s.schedule.Start(mesh.Epoch(s.Epoch())+1))
	if err == nil && len(retired) > 0 {
		s.Log.Info("retired, as they asked", "providers", retired)
	}
	return answers, errors.Join(err, a.Close())
}

// retireVanished retires the idle providers that do not answer, which frees their places in the limits.
func (s *Service) retireVanished(ctx context.Context, a *archive.Archive) error {
	if err := a.Ready(); err != nil {
		return err
	}
	register, err := enroll.OpenRegister(a)
	if err != nil {
		return err
	}
	idle, err := register.Idle(a.Now())
	silent := s.silentOf(ctx, idle)
	if len(silent) == 0 || ctx.Err() != nil {
		return err
	}
	retired, err := enroll.RetireVanished(a, silent)
	if err == nil && len(retired) > 0 {
		s.Log.Info("retired, since they hold nothing and do not answer", "providers", retired)
	}
	return errors.Join(err, a.Close())
}

func (s *Service) silentOf(ctx context.Context, providers []catalog.Provider) (silent []catalog.Provider) {
	var dials errgroup.Group
	var mu sync.Mutex
	dials.SetLimit(dialsAtOnce)
	for _, p := range providers {
		dials.Go(func() error {
			if !s.answers(ctx, p.Key, relayed.Ways(p.URL)) {
				mu.Lock()
				defer mu.Unlock()
				silent = append(silent, p)
			}
			return nil
		})
	}
	_ = dials.Wait()
	return silent
}
