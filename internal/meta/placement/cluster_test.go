package placement

import (
	"context"
	"math"
	"path"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/meta/namespace"
	"github.com/tallowmere/shotfs/internal/rpc/transport"
	"github.com/tallowmere/shotfs/internal/rpc/transport/transporttest"
	"github.com/tallowmere/shotfs/proto/pb"
)

const (
	lon core.Location = iota + 1
	van
	mum
)

const locationTimeout = time.Duration(config.DefaultRepairDelay)

var testSites = []*pb.SiteInfo{{Id: 1, Name: "lon"}, {Id: 2, Name: "van"}, {Id: 3, Name: "mum"}}

// testCluster runs the production namespace and placement of three sites, with
// instant replication and simulated volumes. Its client writes at lon.
type testCluster struct {
	t              testing.TB
	sites          map[core.Location]*testSite
	lease          *pb.Lease
	requestCount   uint64
	usedInodeCount uint64

	mutex       sync.Mutex // Also guards the machines.
	unreachable core.LocationSet
	volumeState
}

type testSite struct {
	*testCluster
	location core.Location
	database *pebble.DB
	machine  *namespace.Machine
	service  *Service
	stop     func()
	backlog  atomic.Uint64
}

func openEndpoints(t testing.TB) (endpoints []*transport.Endpoint) {
	network := transporttest.NewCluster(t, transporttest.Options{Sites: []string{"lon", "van", "mum"}, VolumeCount: core.SiteCopyCount})
	for _, site := range testSites {
		endpoints = append(endpoints, network.NewEndpoint(site.GetName()+"-volume-1"))
	}
	return endpoints
}

// runWithCluster runs test under a fake clock, with placement running at every site.
func runWithCluster(t *testing.T, test func(*testing.T, *testCluster)) {
	endpoints := openEndpoints(t)
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, endpoints)
		for _, site := range c.sites {
			site.startPlacement()
			defer func() { site.stop() }()
		}
		advanceTime(10 * time.Second) // The initial scan and audit must not do a test's work.
		test(t, c)
	})
}

func advanceTime(duration time.Duration) {
	time.Sleep(duration)
	synctest.Wait()
}

func newTestCluster(t testing.TB, endpoints []*transport.Endpoint) *testCluster {
	return newTestClusterOn(t, endpoints, func() (*pebble.DB, error) { return pebble.Open("", &pebble.Options{FS: vfs.NewMem()}) })
}

func newTestClusterOn(t testing.TB, endpoints []*transport.Endpoint, openDatabase func() (*pebble.DB, error)) *testCluster {
	c := &testCluster{t: t, sites: map[core.Location]*testSite{}, volumeState: volumeState{generations: map[copyKey]uint32{}, incarnation: 1}}
	for _, endpoint := range endpoints {
		database, err := openDatabase()
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, database.Close()) })
		id := endpoint.Identity().Site
		site := &testSite{testCluster: c, location: id.Location(), database: database, machine: namespace.NewMachine(id)}
		site.service = New(Options{
			Endpoint: endpoint, View: site.readSnapshot, Submit: site.submitMutation, GetPeerStatus: site.getPeerStatus,
			GetPurgedPolicyRevision: func() uint64 { return math.MaxUint64 },
		})
		site.service.queueCapacity, site.service.transferWindow = 8, 2*batchedWeight
		site.applyCommand(&pb.Command{Step: &pb.Command_Bootstrap{Bootstrap: &pb.BootstrapCommand{Sites: testSites, ClusterVersion: core.MaxClusterVersion}}})
		c.sites[site.location] = site
	}
	result, err := c.sites[lon].submitMutation(t.Context(), &pb.Mutation{Operation: &pb.Mutation_GrantLease{GrantLease: &pb.GrantLease{}}})
	require.NoError(t, err)
	c.lease = result.GetLease()
	return c
}

// startPlacement starts a term as leader. Stopping it writes nothing, exactly like a crash.
func (s *testSite) startPlacement() {
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() { s.service.runReconcilers(ctx, simulatedVolumes{s}) })
	s.stop = func() {
		cancel()
		running.Wait()
	}
}

func (s *testSite) readSnapshot(read func(*namespace.View) error) error {
	snapshot := s.database.NewSnapshot()
	defer snapshot.Close()
	return read(namespace.NewView(snapshot))
}

func (s *testSite) applyCommand(command *pb.Command) *namespace.Result {
	batch := s.database.NewIndexedBatch()
	defer batch.Close()
	command.Time = time.Now().UnixNano()
	result, err := s.machine.Apply(batch, 1, command)
	assert.NoError(s.t, err)
	assert.NoError(s.t, batch.Commit(pebble.NoSync))
	s.service.HandleResults([]*namespace.Result{result})
	return result
}

func (s *testSite) submitMutation(ctx context.Context, mutation *pb.Mutation) (*pb.MutationResult, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	mutation.Origin = uint32(s.location)
	for owner := s; ctx.Err() == nil; {
		result := owner.applyCommand(&pb.Command{Step: &pb.Command_Mutation{Mutation: mutation}})
		for _, site := range s.sites {
			if site != owner && len(result.Records) > 0 {
				site.importRecords(owner)
			}
		}
		switch {
		case result.Required != nil:
			owner = s.sites[result.Required[0].Owner.Location()]
		case result.Remainder != nil:
			mutation = result.Remainder
		default:
			return result.Outcome, result.Refusal
		}
	}
	return nil, ctx.Err()
}

func (s *testSite) getVector() core.Vector {
	vector, err := namespace.NewView(s.database).GetVector()
	assert.NoError(s.t, err)
	return vector
}

func (s *testSite) importRecords(source *testSite) {
	records, err := namespace.NewView(source.database).GetRecordsAfter(s.getVector(), math.MaxInt, core.SiteID(s.location))
	assert.NoError(s.t, err)
	s.applyCommand(&pb.Command{Step: &pb.Command_Import{Import: &pb.ImportCommand{Records: records}}})
}

// stabilizeRecords makes every record stable and trims it.
func (c *testCluster) stabilizeRecords() {
	c.runLocked(func() {
		for _, site := range c.sites {
			command := &pb.StabilityCommand{StableVector: site.getVector(), PinVector: site.getVector(), TrimBeforeTime: math.MaxInt64}
			site.applyCommand(&pb.Command{Step: &pb.Command_Stability{Stability: command}})
		}
	})
}

func (c *testCluster) runLocked(access func()) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	access()
}

func (s *testSite) canReach(other core.Location) bool {
	return other == s.location || !s.unreachable.Contains(other) && !s.unreachable.Contains(s.location)
}

func (s *testSite) getPeerStatus() (peers []*pb.PeerStatus) {
	s.runLocked(func() {
		for location := range s.sites {
			peers = append(peers, &pb.PeerStatus{BacklogRecords: s.backlog.Load(), Site: uint32(location), Reachable: s.canReach(location)})
		}
	})
	return peers
}

func (c *testCluster) submitRequest(mutation *pb.Mutation) {
	c.t.Helper()
	c.requestCount++
	mutation.RequestId = &pb.RequestId{Lease: c.lease.GetId(), Sequence: c.requestCount, CompletedBelow: c.requestCount}
	_, err := c.sites[lon].submitMutation(c.t.Context(), mutation)
	require.NoError(c.t, err)
}

func (c *testCluster) applyPolicy(rules string) {
	c.submitRequest(&pb.Mutation{Operation: &pb.Mutation_ApplyPolicy{ApplyPolicy: &pb.ApplyPolicy{Source: []byte("rules: [" + rules + "]")}}})
}

// findFile returns nil if filePath does not exist.
func (c *testCluster) findFile(filePath string) *pb.Inode {
	id, err := c.sites[lon].service.resolvePath(filePath)
	require.NoError(c.t, err)
	inode, err := namespace.NewView(c.sites[lon].database).GetInode(id, true)
	require.NoError(c.t, ignoreNotFound(err))
	return inode
}

func (c *testCluster) allocateInode() uint64 {
	c.usedInodeCount++
	return c.lease.GetFirstInode() + c.usedInodeCount
}

// makeLink creates the missing ancestors of filePath.
func (c *testCluster) makeLink(filePath string) *pb.Link {
	directory := path.Dir(filePath)
	if c.findFile(directory) == nil {
		request := &pb.CreateInode{Link: c.makeLink(directory), Inode: c.allocateInode(), Type: pb.FileType_FILE_TYPE_DIRECTORY}
		c.submitRequest(&pb.Mutation{Operation: &pb.Mutation_CreateInode{CreateInode: request}})
	}
	return &pb.Link{Parent: c.findFile(directory).GetId(), Name: []byte(path.Base(filePath))}
}

// saveFile commits a version of one chunk that is stored at locations.
func (c *testCluster) saveFile(filePath string, locations ...core.Location) core.ChunkID {
	data := []byte(filePath)
	chunk := core.NewChunk(0, data)
	chunk.Locations = uint64(core.NewLocationSet(locations...))
	if locations[0] == core.LocationInline {
		chunk.InlineData = data
	}
	id := core.ChunkID(chunk.GetId())
	for _, location := range locations {
		c.runLocked(func() { c.generations[copyKey{id, location}] = 0 })
	}
	c.submitRequest(&pb.Mutation{Operation: &pb.Mutation_CommitFile{CommitFile: &pb.CommitFile{
		Link: c.makeLink(filePath), Inode: c.allocateInode(), BaseVersionId: c.findFile(filePath).GetVersion().GetId(),
		Version: &pb.Version{Id: core.NewVersionID(), Size: uint64(len(data)), Chunks: []*pb.Chunk{chunk}},
	}}})
	return id
}

func (c *testCluster) renameEntry(source, destination string) {
	c.submitRequest(&pb.Mutation{Operation: &pb.Mutation_RenameEntry{RenameEntry: &pb.RenameEntry{Source: c.makeLink(source), Destination: c.makeLink(destination)}}})
}

func (c *testCluster) requireInstances(filePath string, expected ...core.Location) {
	c.t.Helper()
	require.ElementsMatch(c.t, expected, slices.Collect(core.GetInstances(c.findFile(filePath).GetVersion()).All()), "instances of %s", filePath)
}

func (c *testCluster) getSiteStatus(location core.Location) *pb.SitePlacementStatus {
	status, err := c.sites[location].service.reconciler.Load().getSiteStatus()
	require.NoError(c.t, err)
	return status
}
