package auditor

import (
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"testing"
	"testing/synctest"
	"time"
)

// A slowSender is a connection that brings so many bytes each second, until its deadline.
type slowSender struct {
	http.ResponseWriter
	rate     int
	deadline time.Time
}

func (s *slowSender) SetReadDeadline(at time.Time) error {
	s.deadline = at
	return nil
}

func (s *slowSender) Read(buf []byte) (int, error) {
	if time.Sleep(time.Second); time.Now().After(s.deadline) {
		return 0, os.ErrDeadlineExceeded
	}
	return min(len(buf), s.rate), nil
}

func TestAnUploadOverASlowLineIsTakenAndADripIsNot(t *testing.T) {
	for rate, taken := range map[int]bool{8000: true, 4000: true, 3000: false, 1: false} {
		synctest.Test(t, func(t *testing.T) {
			sender := &slowSender{rate: rate}
			body := paced(sender, httptest.NewRequest(http.MethodPost, "/", sender))
			if _, err := io.CopyN(io.Discard, body, 1<<20); (err == nil) != taken {
				t.Errorf("at %d bytes a second: %v", rate, err)
			}
		})
	}
}
