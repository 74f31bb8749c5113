package main

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"os"
	"runtime"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"
	"google.golang.org/grpc/mem"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/devcluster"
)

const (
	deviceName = "wan"
	// A device's packet is a virtio header and an IPv4 packet of up to 64 KiB, which stands for several
	// segments of an MTU of 1,500. TCP counts those segments, and this program copies them only once.
	virtioHeaderSize  = 10
	segmentSizeOffset = 4
	destinationOffset = virtioHeaderSize + 16
	maxPacketSize     = virtioHeaderSize + 64<<10
	// Of IP and TCP with timestamps, and of Ethernet.
	segmentHeaderSize, frameHeaderSize = 52, 14
	maxPacketsInFlight                 = 1 << 16
)

// host is a network namespace whose only way out is a TUN device of this process.
type host struct {
	address       netip.Addr
	namespacePath string
	device        int
	links         map[netip.Addr]*link // By destination.
}

type hostsByLocation map[string]*host

// startNetwork connects a new host for each location, until the process exits. The
// namespace of this process reaches each of them without delay.
func startNetwork(ctx context.Context, topology devcluster.Topology) (hostsByLocation, error) {
	own := &host{address: netip.MustParseAddr("198.18.0.1"), links: map[netip.Addr]*link{}}
	if err := own.openDevice(ctx); err != nil {
		return nil, err
	}
	connectHosts := func(first, second *host, roundTrip time.Duration) {
		first.links[second.address] = startLink(second.device, topology.Bandwidth, roundTrip/2)
		second.links[first.address] = startLink(first.device, topology.Bandwidth, roundTrip/2)
	}
	hosts, address := hostsByLocation{}, own.address
	for _, location := range append(slices.Clone(topology.Sites), config.BucketName) {
		address = address.Next()
		hosts[location] = &host{address: address, links: map[netip.Addr]*link{}}
		created := make(chan error)
		go hosts[location].holdNamespace(ctx, created)
		if err := <-created; err != nil {
			return nil, fmt.Errorf("create the network namespace of %s: %w", location, err)
		}
		connectHosts(own, hosts[location], 0)
	}
	for _, configured := range topology.ListLinks() {
		connectHosts(hosts[configured.Between[0]], hosts[configured.Between[1]], time.Duration(configured.RoundTrip))
	}
	go own.forwardPackets()
	for _, h := range hosts {
		go h.forwardPackets()
	}
	return hosts, nil
}

// holdNamespace moves its thread to a new network namespace, and never returns.
func (h *host) holdNamespace(ctx context.Context, created chan<- error) {
	runtime.LockOSThread()
	h.namespacePath = fmt.Sprintf("/proc/%d/task/%d/ns/net", os.Getpid(), unix.Gettid())
	err := unix.Unshare(unix.CLONE_NEWNET)
	if err == nil {
		err = h.openDevice(ctx)
	}
	created <- err
	select {}
}

// openDevice creates and configures the device in the namespace of the calling thread.
func (h *host) openDevice(ctx context.Context) (err error) {
	h.device, err = unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_CLOEXEC, 0)
	if err != nil {
		return fmt.Errorf("open /dev/net/tun: %w", err)
	}
	request, _ := unix.NewIfreq(deviceName) // It fails only for a long name.
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI | unix.IFF_VNET_HDR)
	command := newCommand(ctx, "ip", "-batch", "-")
	command.Stdin = strings.NewReader(fmt.Sprintf("link set lo up\nlink set %[1]s txqueuelen 20000 up\naddress add %[2]s/24 dev %[1]s\n", deviceName, h.address))
	return errors.Join(
		unix.IoctlIfreq(h.device, unix.TUNSETIFF, request),
		unix.IoctlSetInt(h.device, unix.TUNSETOFFLOAD, unix.TUN_F_CSUM|unix.TUN_F_TSO4),
		command.Run(),
	)
}

func (h *host) forwardPackets() {
	for buffer := make([]byte, maxPacketSize); ; {
		size, err := unix.Read(h.device, buffer)
		if err != nil && !errors.Is(err, unix.EINTR) {
			return
		}
		if l := h.links[netip.AddrFrom4([4]byte(buffer[destinationOffset:]))]; err == nil && l != nil {
			l.sendPacket(buffer[:size])
		}
	}
}

// link is one direction between two hosts: a queue that drops at its tail, and a constant delay.
type link struct {
	bandwidth config.Rate
	idleTime  time.Time // When the queue will be empty.
	packets   chan delayedPacket
}

type delayedPacket struct {
	content       *[]byte
	departureTime time.Time
}

func startLink(destinationDevice int, bandwidth config.Rate, delay time.Duration) *link {
	l := &link{bandwidth: bandwidth, packets: make(chan delayedPacket, maxPacketsInFlight)}
	go func() {
		for packet := range l.packets {
			time.Sleep(time.Until(packet.departureTime) + delay)
			_, _ = unix.Write(destinationDevice, *packet.content) // A failure is a lost packet.
			mem.DefaultBufferPool().Put(packet.content)
		}
	}()
	return l
}

func (l *link) sendPacket(packet []byte) {
	now := time.Now()
	waitDuration := max(l.idleTime.Sub(now), 0)
	if waitDuration > *queueDelay || rand.Float64() < *lossRate {
		return
	}
	l.idleTime = now.Add(waitDuration + time.Duration(float64(getWireSize(packet))/float64(l.bandwidth)*float64(time.Second)))
	content := mem.DefaultBufferPool().Get(len(packet))
	copy(*content, packet)
	l.packets <- delayedPacket{content, l.idleTime}
}

func getWireSize(packet []byte) int {
	payloadSize, segmentCount := len(packet)-virtioHeaderSize-segmentHeaderSize, 1
	if segmentSize := int(binary.NativeEndian.Uint16(packet[segmentSizeOffset:])); segmentSize > 0 {
		segmentCount = (payloadSize + segmentSize - 1) / segmentSize
	}
	return payloadSize + segmentCount*(segmentHeaderSize+frameHeaderSize)
}
