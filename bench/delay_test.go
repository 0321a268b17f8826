//go:build e2e && linux

package bench

import (
	"net"
	"os"
	"os/exec"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// A packet from nearHost to farHost comes back after oneWay, from farHost to nearHost.
	// So a server that listens on the one is a round trip away at the other, with TCP's handshake and slow start.
	nearHost, farHost = "10.9.0.1", "10.9.0.2"
	farNetwork        = "10.9.0.0/30"
	oneWay            = 50 * time.Millisecond
)

// startDelay makes the device that does it. The process must have a network namespace of its own.
var startDelay = sync.OnceFunc(func() {
	fd, request := must(unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_CLOEXEC, 0)), must(unix.NewIfreq("far"))
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
	must(0, unix.IoctlIfreq(fd, unix.TUNSETIFF, request))
	must(0, exec.Command("ip", "address", "add", nearHost+"/30", "dev", "far").Run())
	must(0, exec.Command("ip", "link", "set", "far", "up", "txqueuelen", "10000").Run())
	type packet struct {
		data []byte
		due  time.Time
	}
	device, queue := os.NewFile(uintptr(fd), "far"), make(chan packet, 1<<16)
	go func() {
		for {
			data := make([]byte, 1500)
			if data = data[:must(device.Read(data))]; data[0]>>4 == 4 {
				source, target := [4]byte(data[12:]), [4]byte(data[16:])
				copy(data[12:], target[:]) // a swap changes no checksum
				copy(data[16:], source[:])
				queue <- packet{data, time.Now().Add(oneWay)}
			}
		}
	}()
	go func() {
		for p := range queue {
			time.Sleep(time.Until(p.due))
			must(device.Write(p.data))
		}
	}()
})

// listenFar returns a listener, and the address at which it is a round trip away.
func listenFar() (_ net.Listener, address string) {
	startDelay()
	listener := must(net.Listen("tcp", nearHost+":0"))
	return listener, strings.Replace(listener.Addr().String(), nearHost, farHost, 1)
}
