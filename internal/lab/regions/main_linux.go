// Command regions makes network namespaces on one Linux machine that are far apart, for comparing
// designs when separate machines are not at hand. Region i is the namespace PREFIXi, with the one
// address 198.18.0.(i+1). It needs root and iproute2, and removes the namespaces when it ends.
//
// Packets have 1,500 bytes and real TCP carries them, so windows and round trips are as on a wide
// network. There is no loss and no limit on bandwidth.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

const regions = 3

// roundTrips are those of three continents.
var roundTrips = [regions][regions]time.Duration{
	{0, 80 * time.Millisecond, 150 * time.Millisecond},
	{80 * time.Millisecond, 0, 200 * time.Millisecond},
	{150 * time.Millisecond, 200 * time.Millisecond, 0},
}

const (
	// A device hands over up to 64 KiB of one connection's segments at once, behind a header of 10
	// bytes. That keeps this program from being what is measured.
	headerBytes   = 10
	maxFrameBytes = headerBytes + 1<<16
	// lastAddressByte is where an IPv4 packet's destination ends.
	lastAddressByte = headerBytes + 19
	maxInFlight     = 30_000
	// A write runs the receiver's TCP, so one queue carries only about 30,000 frames a second.
	queues = 8
)

type frame struct {
	due   time.Time
	bytes []byte
}

func main() {
	prefix := flag.String("prefix", "region", "the start of each namespace's name")
	flag.Parse()
	if err := run(*prefix); err != nil {
		fmt.Fprintln(os.Stderr, "regions:", err)
		os.Exit(1)
	}
}

func run(prefix string) (err error) {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, unix.SIGTERM)
	defer stop()
	// A lane is one queue of each region's device. The kernel keeps a connection in one lane.
	var lanes [queues][regions]*os.File
	for region := range regions {
		name := fmt.Sprint(prefix, region)
		if err := ip("netns add " + name); err != nil {
			return err
		}
		defer func() { err = errors.Join(err, ip("netns delete "+name)) }()
		for lane := range lanes {
			if lanes[lane][region], err = openQueue(name); err != nil {
				return err
			}
		}
		if err := placeDevice(name, region); err != nil {
			return err
		}
	}
	for _, lane := range lanes {
		for from, device := range lane {
			var paths [regions]chan frame
			for to := range paths {
				paths[to] = make(chan frame, maxInFlight)
				go deliver(paths[to], lane[to])
			}
			go collect(device, roundTrips[from], paths)
		}
	}
	fmt.Println("ready")
	<-ctx.Done()
	return nil
}

func ip(arguments string) error {
	if output, err := exec.Command("ip", strings.Fields(arguments)...).CombinedOutput(); err != nil {
		return fmt.Errorf("ip %s: %w: %s", arguments, err, output)
	}
	return nil
}

// openQueue adds a queue to a tunnel device, which the first one makes.
func openQueue(name string) (*os.File, error) {
	request, err := unix.NewIfreq(name)
	if err != nil {
		return nil, err
	}
	descriptor, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI | unix.IFF_VNET_HDR | unix.IFF_MULTI_QUEUE)
	return os.NewFile(uintptr(descriptor), name), errors.Join(
		unix.IoctlIfreq(descriptor, unix.TUNSETIFF, request),
		unix.IoctlSetInt(descriptor, unix.TUNSETOFFLOAD, unix.TUN_F_CSUM|unix.TUN_F_TSO4),
	)
}

// placeDevice moves a device into the namespace of the same name.
func placeDevice(name string, region int) error {
	return errors.Join(
		ip(fmt.Sprintf("link set %s netns %[1]s", name)),
		ip(fmt.Sprintf("-n %s address add 198.18.0.%d/29 dev %[1]s", name, region+1)),
		ip(fmt.Sprintf("-n %s link set %[1]s mtu 1500 txqueuelen %d up", name, maxInFlight)),
		ip(fmt.Sprintf("-n %s link set lo up", name)),
	)
}

func collect(device *os.File, roundTrip [regions]time.Duration, paths [regions]chan frame) {
	buffer := make([]byte, maxFrameBytes)
	for {
		size, err := device.Read(buffer)
		if err != nil {
			return
		}
		if to := int(buffer[lastAddressByte]) - 1; buffer[headerBytes]>>4 == 4 && to >= 0 && to < regions {
			paths[to] <- frame{time.Now().Add(roundTrip[to] / 2), slices.Clone(buffer[:size])}
		}
	}
}

func deliver(path <-chan frame, device *os.File) {
	for next := range path {
		time.Sleep(time.Until(next.due))
		// A frame that the kernel refuses is lost, and TCP sends it again.
		_, _ = device.Write(next.bytes)
	}
}
