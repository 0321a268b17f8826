package cheat

import (
	"net/http"
	"sync/atomic"
	"time"
)

// longestSilence ends a request whose sender never gives up.
const longestSilence = 2 * time.Minute

// Reply answers with a status and nothing else. 429 claims that the month's downloads are used up.
func Reply(status int) Conduct {
	return func(w http.ResponseWriter, _ *Request, _ Handler) { w.WriteHeader(status) }
}

// Silence never answers.
func Silence(_ http.ResponseWriter, r *Request, _ Handler) {
	sleep(r.Context(), longestSilence)
	hangUp()
}

// Truncate hangs up after about that many bytes of an answer.
func Truncate(after uint64) Conduct {
	return func(w http.ResponseWriter, r *Request, next Handler) {
		next(meter(w, after, func(sent uint64) bool { return sent == 0 }), r)
	}
}

// Trickle sends an answer at a rate, in bytes a second.
func Trickle(rate uint64) Conduct {
	const steps = 10 // a second
	return func(w http.ResponseWriter, r *Request, next Handler) {
		next(meter(w, max(1, rate/steps), func(uint64) bool { return sleep(r.Context(), time.Second/steps) }), r)
	}
}

// meter returns a writer that calls admit before each step of the body, with the bytes sent so
// far. It hangs up once that returns false.
func meter(w http.ResponseWriter, step uint64, admit func(sent uint64) bool) http.ResponseWriter {
	return &metered{ResponseWriter: w, step: step, admit: admit}
}

type metered struct {
	http.ResponseWriter
	step, sent uint64
	admit      func(sent uint64) bool
}

func (m *metered) Write(p []byte) (written int, err error) {
	for written < len(p) && err == nil {
		if m.sent%m.step == 0 && !m.admit(m.sent) {
			hangUp()
		}
		n := min(len(p)-written, int(m.step-m.sent%m.step))
		n, err = m.ResponseWriter.Write(p[written : written+n])
		written += n
		m.sent += uint64(n)
		m.Flush()
	}
	return written, err
}

func (m *metered) Flush() { _ = http.NewResponseController(m.ResponseWriter).Flush() }

// Power is a machine's switch. The zero value is on.
type Power struct{ offUntil atomic.Pointer[time.Time] }

// OffFor switches the machine off from now, as a sleeper does at night.
func (p *Power) OffFor(d time.Duration) {
	until := time.Now().Add(d)
	p.offUntil.Store(&until)
}

func (p *Power) off() bool {
	until := p.offUntil.Load()
	return until != nil && time.Now().Before(*until)
}

// Conduct answers nothing while the machine is off, and stops the answers that are under way.
func (p *Power) Conduct(w http.ResponseWriter, r *Request, next Handler) {
	const step = 16 << 10
	if p.off() {
		Silence(w, r, next)
	}
	next(meter(w, step, func(uint64) bool {
		if p.off() {
			Silence(w, r, next)
		}
		return true
	}), r)
}
