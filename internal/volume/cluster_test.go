package volume

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log"
	"net"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/core/coretest"
	"github.com/tallowmere/shotfs/internal/devcluster/bucket"
	"github.com/tallowmere/shotfs/internal/devcluster/emulator"
	"github.com/tallowmere/shotfs/internal/rpc/transport/transporttest"
	"github.com/tallowmere/shotfs/internal/rpc/volumeclient"
	"github.com/tallowmere/shotfs/internal/rpc/volumeclient/peers"
	"github.com/tallowmere/shotfs/internal/volume/wan"
	"github.com/tallowmere/shotfs/proto/pb"
)

const (
	lon core.Location = iota + 1
	mtl
	van
	sel

	testLease = core.LeaseID(lon)<<core.SiteShift | 7
	frameSize = 100_000

	// bucketVariable holds a bucketProcess in the child process that serves the bucket.
	bucketVariable = "SHOTFS_TEST_BUCKET"
)

var siteNames = []string{"lon", "mtl", "van", "sel"}

type bucketProcess struct {
	Cluster       *config.Cluster
	DataDirectory string
}

func TestMain(m *testing.M) {
	var process bucketProcess
	if json.Unmarshal([]byte(os.Getenv(bucketVariable)), &process) == nil {
		log.Fatal(bucket.Run(context.Background(), process.Cluster, process.DataDirectory))
	}
	m.Run()
}

type chunkStatusFunction func(core.Location, *pb.ChunkStamp) (pb.ChunkStatus, error)

// fakeMetadata answers for every site. Without a chunkStatusFunction every copy is pending.
type fakeMetadata struct {
	mutex          sync.Mutex
	state          *pb.SiteState
	getChunkStatus chunkStatusFunction

	refusesDeletion atomic.Bool
}

func (m *fakeMetadata) GetSiteState(context.Context) (*pb.SiteState, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.state, nil
}

func (m *fakeMetadata) CheckDeletion(_ context.Context, request *pb.CheckChunksRequest) (response *pb.CheckChunksResponse, err error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	response = &pb.CheckChunksResponse{Statuses: make([]pb.ChunkStatus, len(request.Chunks)), MayDelete: !m.refusesDeletion.Load()}
	for index := 0; m.getChunkStatus != nil && err == nil && index < len(request.Chunks); index++ {
		response.Statuses[index], err = m.getChunkStatus(core.Location(request.Location), request.Chunks[index])
	}
	return response, err
}

func (m *fakeMetadata) setChunkStatusFunction(getChunkStatus chunkStatusFunction) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.getChunkStatus = getChunkStatus
}

func (m *fakeMetadata) setChunkStatus(chunkStatus pb.ChunkStatus) {
	m.setChunkStatusFunction(func(core.Location, *pb.ChunkStamp) (pb.ChunkStatus, error) { return chunkStatus, nil })
}

type clusterOptions struct {
	siteCount      int
	volumeCount    int
	withBucket     bool
	clusterVersion core.ClusterVersion
	initialVersion core.ClusterVersion
	edit           func(*config.Cluster)
}

// testCluster runs volumes in this process, behind the link emulator. Tests start their sweeps and scrubs.
type testCluster struct {
	*transporttest.Cluster
	t               testing.TB
	meta            fakeMetadata
	links           emulator.Client
	bucketDirectory string
	servers         map[string]*server
	stopByName      map[string]func()
	clients         map[core.Location]*volumeclient.Client
}

func startCluster(t testing.TB, options clusterOptions) *testCluster {
	t.Helper()
	c := &testCluster{
		Cluster:    transporttest.NewCluster(t, transporttest.Options{Sites: siteNames[:options.siteCount], VolumeCount: options.volumeCount, InitialVersion: options.initialVersion}),
		t:          t,
		meta:       fakeMetadata{state: &pb.SiteState{ClusterVersion: options.clusterVersion}},
		servers:    map[string]*server{},
		stopByName: map[string]func(){},
		clients:    map[core.Location]*volumeclient.Client{},
	}
	c.startEmulator()
	if options.withBucket {
		c.startBucket()
	}
	if options.edit != nil {
		c.Update(options.edit)
	}
	for _, site := range c.Config().Sites {
		for _, node := range site.Nodes {
			c.startVolume(node.Name)
		}
		c.clients[site.ID.Location()] = volumeclient.New(c.NewEndpoint(site.Name+"-mount"), site.ID)
	}
	c.waitForHeartbeats()
	return c
}

func (c *testCluster) startEmulator() {
	listener, err := net.Listen("tcp", c.AllocateAddress())
	require.NoError(c.t, err)
	c.Update(func(cluster *config.Cluster) {
		cluster.Proxy = &config.Proxy{Address: listener.Addr().String(), IntraSite: true}
	})
	links := emulator.New(c.Source)
	c.Start(func(ctx context.Context) error { return links.Serve(ctx, listener) })
	control := httptest.NewServer(links)
	c.t.Cleanup(control.Close)
	c.links.Address = control.Listener.Addr().String()
}

func (c *testCluster) startBucket() {
	c.bucketDirectory = c.t.TempDir()
	credentialsFile := filepath.Join(c.bucketDirectory, "credentials.yaml")
	require.NoError(c.t, config.WriteYAML(credentialsFile, config.BucketCredentials{AccessKey: "test", SecretKey: rand.Text()}, 0o600))
	c.Update(func(cluster *config.Cluster) {
		cluster.Bucket = &config.Bucket{
			Endpoint: "https://" + c.AllocateAddress(), Name: "chunks", Region: config.DefaultRegion, CredentialsFile: credentialsFile, MutualTLS: true,
		}
	})
	encoded, err := json.Marshal(bucketProcess{c.Config(), c.bucketDirectory})
	require.NoError(c.t, err)
	command := exec.Command(os.Args[0])
	command.Env, command.Stderr = append(os.Environ(), bucketVariable+"="+string(encoded)), os.Stderr
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	require.NoError(c.t, command.Start())
	c.t.Cleanup(func() { _, _ = command.Process.Kill(), command.Wait() })
}

func (c *testCluster) startVolume(name string) {
	s, err := openServer(c.NewEndpoint(name), &c.meta)
	require.NoError(c.t, err)
	c.servers[name] = s
	c.stopByName[name] = c.Start(func(ctx context.Context) error { return s.serveRequests(ctx) })
}

func (c *testCluster) stopVolume(name string) {
	c.stopByName[name]()
	delete(c.servers, name)
}

// wipeVolume restarts a volume with an empty disk.
func (c *testCluster) wipeVolume(name string) {
	c.stopVolume(name)
	require.NoError(c.t, os.RemoveAll(c.GetNode(name).DataDirectory))
	c.startVolume(name)
	c.waitForHeartbeats()
}

func (c *testCluster) waitUntil(description string, condition func() bool) {
	c.t.Helper()
	require.Eventually(c.t, condition, time.Minute, 10*time.Millisecond, description)
}

// waitForHeartbeats returns once every volume has a heartbeat from the current incarnation of every other.
func (c *testCluster) waitForHeartbeats() {
	c.waitUntil("heartbeats", func() bool {
		isConnected := true
		for _, s := range c.servers {
			for location := range c.Config().GetLocations().All() {
				for _, monitor := range s.network.ListMonitors(location) {
					monitor.StartProbe()
					isConnected = isConnected && monitor.HasRoundTripSamples() && !monitor.IsSuspected()
				}
				isConnected = isConnected && !slices.ContainsFunc(s.network.List(core.SiteID(location)), func(peer *peers.Peer) bool {
					return peer.GetStatus().GetIncarnation() != c.servers[peer.Node.Name].incarnation
				})
			}
		}
		return isConnected
	})
}

func (c *testCluster) cutLink(first, second string) {
	partitions := []emulator.Partition{{From: first, To: second}, {From: second, To: first}}
	require.NoError(c.t, c.links.AddPartitions(c.t.Context(), partitions...))
}

func (c *testCluster) healLinks() {
	require.NoError(c.t, c.links.ClearPartitions(c.t.Context()))
	c.waitForHeartbeats()
}

func (c *testCluster) setNodeStates(stateByNode map[string]pb.NodeState) {
	c.setSiteState(&pb.SiteState{NodeStates: stateByNode, ClusterVersion: c.meta.state.GetClusterVersion()})
}

func (c *testCluster) setSiteState(state *pb.SiteState) {
	c.meta.mutex.Lock()
	c.meta.state = state
	c.meta.mutex.Unlock()
	for _, s := range c.servers {
		c.waitUntil("site state", func() bool { return s.network.GetSiteState() == state })
	}
}

// sweepUntil sweeps every volume repeatedly until condition holds.
func (c *testCluster) sweepUntil(description string, condition func() bool) {
	c.t.Helper()
	c.waitUntil(description, func() bool {
		for name, s := range c.servers {
			if err := errors.Join(s.sweeper.SweepDisk(c.t.Context()), s.rebalancer.RebalanceDisk(c.t.Context())); err != nil {
				c.t.Logf("sweep of %s: %v", name, err)
			}
		}
		return condition()
	})
}

func (c *testCluster) newAdministrator(site core.Location) *volumeclient.Client {
	return volumeclient.New(c.NewEndpoint(config.AdminName), core.SiteID(site))
}

// testChunk is a chunk with its content.
type testChunk struct {
	*pb.Chunk
	data []byte
}

func newTestChunk(length int) testChunk {
	data := coretest.GenerateData(length)
	return testChunk{core.NewChunk(0, data), data}
}

// trySave saves chunk from lon, with its off-site copy at one of offSite, or with none.
func (c *testCluster) trySave(ctx context.Context, chunk testChunk, offSite ...core.Location) error {
	locations, err := c.clients[lon].Save(ctx, volumeclient.SaveRequest{
		Chunk: chunk.Chunk, Data: chunk.data, Lease: testLease, Allowed: core.NewLocationSet(offSite...).With(lon), SiteOnly: len(offSite) == 0,
	})
	chunk.Locations = uint64(locations)
	return err
}

func (c *testCluster) saveChunk(length int, offSite ...core.Location) testChunk {
	c.t.Helper()
	chunk := newTestChunk(length)
	require.NoError(c.t, c.trySave(c.t.Context(), chunk, offSite...))
	return chunk
}

// checkRead reads all of chunk at site and compares its content.
func (c *testCluster) checkRead(site core.Location, chunk testChunk) error {
	data, err := c.clients[site].Read(c.t.Context(), chunk.Chunk, core.AllLocations, 0, len(chunk.data))
	if err == nil && !bytes.Equal(data, chunk.data) {
		return fmt.Errorf("chunk %x has the wrong content", chunk.GetId())
	}
	return err
}

// listHolders returns the running volumes of site that have a durable copy, in rendezvous order.
func (c *testCluster) listHolders(site core.Location, chunk testChunk) []string {
	return slices.DeleteFunc(c.rankVolumes(site, chunk), func(name string) bool {
		s, isRunning := c.servers[name]
		if !isRunning {
			return true
		}
		return len(s.disk.listCopies(chunk.Chunk)) == 0
	})
}

func (c *testCluster) rankVolumes(site core.Location, chunk testChunk) (names []string) {
	for _, peer := range c.clients[site].GetDirectory().Rank(core.SiteID(site), chunk.GetId()) {
		names = append(names, peer.Node.Name)
	}
	return names
}

// getReceivedBytes returns the chunk bytes that site has fetched over its link to source.
func (c *testCluster) getReceivedBytes(site, source core.Location) (byteCount int) {
	for _, s := range c.servers {
		if s.location == site {
			byteCount += int(s.network.GetLink(source, wan.Inbound).TransferredBytes.Load())
		}
	}
	return byteCount
}

// findPattern returns the position of pattern in each file under directory that contains it.
func findPattern(t testing.TB, directory string, pattern []byte) map[string]int {
	t.Helper()
	positionByPath := map[string]int{}
	require.NoError(t, filepath.WalkDir(directory, func(path string, _ fs.DirEntry, err error) error {
		content, _ := os.ReadFile(path)
		if position := bytes.Index(content, pattern); position >= 0 {
			positionByPath[path] = position
		}
		return err
	}))
	return positionByPath
}

// flipBit corrupts the byte at offset of each copy of chunk under directory.
func flipBit(t testing.TB, directory string, chunk testChunk, offset int) {
	t.Helper()
	positionByPath := findPattern(t, directory, chunk.data[offset:][:32])
	require.NotEmpty(t, positionByPath)
	for path, position := range positionByPath {
		file, err := os.OpenFile(path, os.O_WRONLY, 0)
		require.NoError(t, err)
		_, err = file.WriteAt([]byte{chunk.data[offset] ^ 1}, int64(position))
		require.NoError(t, err)
		require.NoError(t, file.Close())
	}
}
