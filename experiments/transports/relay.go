//go:build linux

package main

import (
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

// The relay is a mirror. What is sent to far comes back from it, to near.
const near, far = "10.9.0.1", "10.9.0.2"

// relay is the network: a tunnel that delays and loses packets.
func relay() {
	fd, err := unix.Open("/dev/net/tun", unix.O_RDWR, 0)
	check(err)
	device, err := unix.NewIfreq("race")
	check(err)
	device.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
	check(unix.IoctlIfreq(fd, unix.TUNSETIFF, device))
	check(exec.Command("sh", "-c", fmt.Sprintf("ip addr add %s/24 dev race && ip link set race up mtu %d txqueuelen 10000", near, *mtu)).Run())
	fmt.Println(0)

	type packet struct {
		bytes []byte
		due   time.Time
	}
	queue := make(chan packet, 1<<16)
	go func() {
		for p := range queue {
			time.Sleep(time.Until(p.due))
			_, _ = unix.Write(fd, p.bytes)
		}
	}()
	go func() {
		for buf := make([]byte, 1<<16); ; {
			n, err := unix.Read(fd, buf)
			if check(err); buf[0]>>4 == 4 && rand.Float64()*100 >= *loss {
				mirrored := slices.Concat(buf[:12], buf[16:20], buf[12:16], buf[20:n]) // no checksum changes
				queue <- packet{mirrored, time.Now().Add(*roundTrip / 2)}
			}
		}
	}()
	_, _ = os.Stdin.Read(make([]byte, 1)) // until the race ends
}
