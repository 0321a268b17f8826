package winservice

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"runtime/debug"
	"time"

	"golang.org/x/sys/windows/svc"
	"gopkg.in/natefinch/lumberjack.v2"

	"github.com/auditmesh/auditmesh/internal/system/osfile"
)

// stopLimit is how long a service may take to finish its requests.
const stopLimit = time.Minute

func logPath(home string) string { return filepath.Join(home, "log", "service.log") }

func run(work Work) int {
	program, _ := os.Executable()                                                                   // it does not fail on Windows
	log := &lumberjack.Logger{Filename: logPath(filepath.Dir(program)), MaxSize: 10, MaxBackups: 2} // in megabytes
	defer log.Close()
	// A service has no standard error for a panic to go to.
	if crashes, err := osfile.OpenFile(log.Filename+".crashes", os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644); err == nil {
		_ = debug.SetCrashOutput(crashes, debug.CrashOptions{})
		defer crashes.Close()
	}

	ctx, stop := context.WithCancel(context.Background())
	defer stop()
	h, reported := handler{stop: stop, ended: make(chan struct{})}, make(chan struct{})
	go func() {
		defer close(reported)
		defer stop()
		if err := svc.Run("", h); err != nil {
			fmt.Fprintln(log, "not started as a service:", err)
		}
	}()
	code := work(ctx, log)
	// Work that ends unasked reports nothing. Windows takes that for a crash, and starts the service again.
	if ctx.Err() != nil {
		close(h.ended)
		<-reported
	}
	return code
}

// handler answers Windows' service manager.
type handler struct {
	stop  func()
	ended chan struct{}
}

func (h handler) Execute(_ []string, requests <-chan svc.ChangeRequest, status chan<- svc.Status) (bool, uint32) {
	status <- svc.Status{State: svc.Running, Accepts: svc.AcceptStop | svc.AcceptShutdown}
	for {
		select {
		case <-h.ended:
			return false, 0
		case request := <-requests:
			if request.Cmd == svc.Stop || request.Cmd == svc.Shutdown {
				status <- svc.Status{State: svc.StopPending, WaitHint: uint32(stopLimit.Milliseconds())}
				h.stop()
			} else {
				status <- request.CurrentStatus
			}
		}
	}
}
