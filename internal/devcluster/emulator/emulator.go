// Package emulator is a SOCKS5 proxy that gives connections the delay, bandwidth
// and outages of the links between sites.
//
// All connections between two locations share one FIFO queue per direction, with
// no priorities. The emulator relays byte streams, so it does not reproduce TCP's
// congestion window or its retransmission backoff.
package emulator

import (
	"context"
	"net"
	"strings"
	"sync"
	"time"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/core"
)

// connectTimeout bounds a connection attempt across a partition. It exceeds the
// clients' own timeout, so that a client never learns of a partition from an error.
const connectTimeout = 10 * time.Second

// Emulator relays connections to the nodes and the bucket of one cluster, and to no other address.
type Emulator struct {
	source     *config.Source
	partitions partitionTable

	mutex sync.Mutex
	links map[[2]core.Location]*link
}

// host is one end of a connection.
type host struct {
	name         string
	location     core.Location
	locationName string
}

// New returns an Emulator of the links in source. It follows changes to them.
func New(source *config.Source) *Emulator {
	return &Emulator{source: source, links: map[[2]core.Location]*link{}}
}

// Serve accepts SOCKS5 connections until ctx ends, and then closes them all.
func (e *Emulator) Serve(ctx context.Context, listener net.Listener) error {
	var connections sync.WaitGroup
	defer connections.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { _ = listener.Close() })
	for {
		client, err := listener.Accept()
		if err != nil {
			if ctx.Err() != nil {
				return nil
			}
			return err
		}
		connections.Go(func() { e.relayConnection(ctx, client.(*net.TCPConn)) })
	}
}

func (e *Emulator) relayConnection(ctx context.Context, client *net.TCPConn) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { _ = client.Close() })
	request, err := readSOCKSRequest(client)
	if err != nil {
		return
	}
	from, to, known := e.resolveHosts(request)
	if !known {
		writeSOCKSReply(client, replyNotAllowed)
		return
	}
	server, err := e.dialServer(ctx, from, to, request.address)
	if err != nil {
		writeSOCKSReply(client, replyRefused)
		return
	}
	context.AfterFunc(ctx, func() { _ = server.Close() })
	writeSOCKSReply(client, replySucceeded)
	var directions sync.WaitGroup
	directions.Go(func() { e.newFlow(from, to).relayStream(ctx, client, server) })
	e.newFlow(to, from).relayStream(ctx, server, client)
	directions.Wait()
}

// resolveHosts takes the source's name and site from the SOCKS5 user name and password.
func (e *Emulator) resolveHosts(request socksRequest) (from, to host, known bool) {
	cluster := e.source.Get()
	sourceSite, err := cluster.FindSite(request.password)
	if err != nil {
		return host{}, host{}, false
	}
	from = host{request.user, sourceSite.ID.Location(), sourceSite.Name}
	for _, site := range cluster.Sites {
		for _, node := range site.Nodes {
			if node.Address == request.address {
				return from, host{node.Name, site.ID.Location(), site.Name}, true
			}
		}
	}
	isBucket := cluster.Bucket != nil && strings.HasSuffix(cluster.Bucket.Endpoint, "://"+request.address)
	return from, host{config.BucketName, core.LocationBucket, config.BucketName}, isBucket
}

// dialServer emulates the TCP handshake: it needs both directions and takes one round trip.
func (e *Emulator) dialServer(ctx context.Context, from, to host, address string) (*net.TCPConn, error) {
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	for _, direction := range []*flow{e.newFlow(from, to), e.newFlow(to, from)} {
		if err := direction.waitUntilConnected(ctx); err != nil {
			return nil, err
		}
		if err := core.Sleep(ctx, direction.link.getDelay()); err != nil {
			return nil, err
		}
	}
	server, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	return server.(*net.TCPConn), nil
}

func (e *Emulator) newFlow(from, to host) *flow {
	return &flow{from: from, to: to, link: e.getLink(from.location, to.location), partitions: &e.partitions}
}

func (e *Emulator) getLink(from, to core.Location) *link {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	key := [2]core.Location{from, to}
	if e.links[key] == nil {
		e.links[key] = &link{source: e.source, from: from, to: to}
	}
	return e.links[key]
}

// LinkCounter is the number of bytes delivered in one direction of a link since the emulator started.
type LinkCounter struct {
	From  string `json:"from"`
	To    string `json:"to"`
	Bytes int64  `json:"bytes"`
}

// Status is the state of an Emulator.
type Status struct {
	Links      []LinkCounter `json:"links"`
	Partitions []Partition   `json:"partitions,omitempty"`
}

// GetStatus returns the counters of all links and the active partitions.
func (e *Emulator) GetStatus() Status {
	cluster := e.source.Get()
	status := Status{Partitions: e.partitions.listPartitions()}
	for from := range cluster.GetLocations().All() {
		for to := range cluster.GetLocations().Without(from).All() {
			byteCount := e.getLink(from, to).deliveredBytes.Load()
			status.Links = append(status.Links, LinkCounter{cluster.GetLocationName(from), cluster.GetLocationName(to), byteCount})
		}
	}
	return status
}
