package namespace

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/core/coretest"
	"github.com/tallowmere/shotfs/internal/storage/pebbleio"
	"github.com/tallowmere/shotfs/proto/pb"
)

var (
	testSites     = []*pb.SiteInfo{{Id: 1, Name: "lon"}, {Id: 2, Name: "van"}, {Id: 3, Name: "mum"}}
	testStartTime = time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC).UnixNano()
)

// testCluster is three sites that exchange records only when a test says so.
type testCluster struct {
	t             testing.TB
	now           int64
	random        *rand.Rand
	sites         []*testSite
	lon, van, mum *testSite
}

// testSite is one site's state machine, with one client.
type testSite struct {
	*testCluster
	id         core.SiteID
	db         *pebble.DB
	fileSystem vfs.FS
	machine    *Machine
	log        *commandLog

	appliedCommands []*pb.Command

	lease                    *pb.Lease
	sequence, usedInodeCount uint64
}

func newTestCluster(t testing.TB) *testCluster { return newTestClusterAt(t, core.MaxClusterVersion) }

func newTestClusterAt(t testing.TB, version core.ClusterVersion) *testCluster {
	c := &testCluster{t: t, now: testStartTime, random: rand.New(rand.NewPCG(1, 1))}
	for _, info := range testSites {
		site := c.openSite(core.SiteID(info.Id))
		site.requireApply(&pb.BootstrapCommand{Sites: testSites, ClusterVersion: version})
		site.renewLease()
	}
	c.lon, c.van, c.mum = c.sites[0], c.sites[1], c.sites[2]
	c.replicateAll()
	return c
}

type errorOnlyLogger struct{ pebble.Logger }

func (errorOnlyLogger) Infof(string, ...any) {}

func (c *testCluster) openSite(id core.SiteID) *testSite {
	return c.openSiteWithOptions(id, "", &pebble.Options{FS: vfs.NewMem()})
}

func (c *testCluster) openSiteWithOptions(id core.SiteID, directory string, options *pebble.Options) *testSite {
	options.Logger, options.FormatMajorVersion = errorOnlyLogger{pebble.DefaultLogger}, pebbleio.Format
	db, err := pebble.Open(directory, options)
	require.NoError(c.t, err)
	c.t.Cleanup(func() { require.NoError(c.t, db.Close()) })
	site := &testSite{testCluster: c, id: id, db: db, fileSystem: options.FS, machine: NewMachine(id)}
	c.sites = append(c.sites, site)
	return site
}

func (c *testCluster) getSite(id core.SiteID) *testSite {
	return c.sites[slices.IndexFunc(c.sites, func(site *testSite) bool { return site.id == id })]
}

func (c *testCluster) advanceTime(duration time.Duration) { c.now += int64(duration) }

func (c *testCluster) replicateAll() {
	for _, recipient := range c.sites {
		for _, sender := range c.sites {
			recipient.importFrom(sender)
		}
	}
}

// stabilizeAll makes every record stable.
func (c *testCluster) stabilizeAll(pins ...*pb.Pin) {
	c.replicateAll()
	for _, site := range c.sites {
		command := &pb.StabilityCommand{StableVector: site.getVector(), PinVector: site.getVector(), Pins: pins}
		for hasMore := true; hasMore; {
			hasMore = site.requireApply(command).MoreGarbage
		}
	}
}

func (c *testCluster) requireConvergence() {
	c.t.Helper()
	c.replicateAll()
	expectedHash := mustGet(c.sites[0].newView().ComputeStateHash(c.t.Context()))
	for _, site := range c.sites {
		require.NoError(c.t, site.newView().CheckInvariants(c.t.Context()), "site %d", site.id)
		require.Equal(c.t, expectedHash, mustGet(site.newView().ComputeStateHash(c.t.Context())), "state hash of site %d", site.id)
	}
}

// retireSite removes lost, after the survivors have adopted its longest prefix.
func (c *testCluster) retireSite(lost, heir *testSite) {
	c.sites = slices.DeleteFunc(c.sites, func(site *testSite) bool { return site == lost })
	c.replicateAll()
	heir.requireApply(&pb.FenceCommand{Sites: []uint32{uint32(lost.id)}})
	heir.requireApply(&pb.RetireSite{Site: uint32(lost.id), Heir: uint32(heir.id)})
}

// mustGet unwraps a call that is not the subject of the test.
func mustGet[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// setOneof sets the field of container that has the type of value.
func setOneof[M proto.Message](container M, value proto.Message) M {
	fields := container.ProtoReflect().Descriptor().Fields()
	for index := range fields.Len() {
		if field := fields.Get(index); field.Message() == value.ProtoReflect().Descriptor() {
			container.ProtoReflect().Set(field, protoreflect.ValueOfMessage(value.ProtoReflect()))
			return container
		}
	}
	panic(fmt.Sprintf("%T has no field of type %T", container, value))
}

func (s *testSite) newView() *View { return NewView(s.db) }

func (s *testSite) getVector() core.Vector { return mustGet(s.newView().GetVector()) }

func (s *testSite) applyStep(step proto.Message) *Result {
	s.t.Helper()
	s.advanceTime(time.Microsecond)
	command := setOneof(&pb.Command{Time: s.now}, proto.Clone(step))
	defer s.recordCommand(command)
	return s.commitCommand(command)
}

func (s *testSite) commitCommand(command *pb.Command) *Result {
	s.t.Helper()
	batch := s.db.NewIndexedBatch()
	defer batch.Close()
	s.appliedCommands = append(s.appliedCommands, command)
	result, err := s.machine.Apply(batch, 1, command)
	require.NoError(s.t, err)
	if result.Replacement != nil {
		require.NoError(s.t, result.Replacement.Apply(s.db, s.fileSystem, "page"))
	}
	require.NoError(s.t, batch.Commit(pebble.NoSync))
	return result
}

func (s *testSite) requireApply(step proto.Message) *Result {
	s.t.Helper()
	result := s.applyStep(step)
	require.NoError(s.t, result.Refusal)
	require.Empty(s.t, result.Required)
	return result
}

func (s *testSite) restartMachine() {
	s.machine = NewMachine(s.id)
	require.NoError(s.t, s.machine.Reset(s.db))
}

func (s *testSite) importFrom(sender *testSite) { s.importBytesFrom(sender, math.MaxInt) }

func (s *testSite) importBytesFrom(sender *testSite, maxBytes int) {
	s.t.Helper()
	records := mustGet(sender.newView().GetRecordsAfter(s.getVector(), maxBytes, s.id))
	require.Len(s.t, s.requireApply(&pb.ImportCommand{Records: records}).Records, len(records))
}

// renewLease gives the site's client a new lease.
func (s *testSite) renewLease() {
	s.lease = s.requireApply(setOneof(&pb.Mutation{}, &pb.GrantLease{})).Outcome.Lease
	s.sequence, s.usedInodeCount = 0, 0
}

func (s *testSite) endLease() { s.requireSuccess(&pb.EndLease{Leases: []uint64{s.lease.Id}}) }

func (s *testSite) newMutation(operation proto.Message) *pb.Mutation {
	s.sequence++
	return setOneof(&pb.Mutation{Origin: uint32(s.id), RequestId: &pb.RequestId{Lease: s.lease.Id, Sequence: s.sequence}}, operation)
}

// submitMutation is a synchronous model of the replication protocol: it forwards to a
// single owner, or borrows from several. It exchanges only the records that this needs.
func (s *testSite) submitMutation(mutation *pb.Mutation) (*pb.MutationResult, error) {
	s.t.Helper()
	executor := s
	for {
		result := executor.applyStep(mutation)
		if result.Required == nil {
			executor.returnBorrowed()
			s.importFrom(executor)
			if result.Remainder != nil {
				return s.submitMutation(result.Remainder)
			}
			return result.Outcome, result.Refusal
		}
		missing := result.Required[slices.IndexFunc(result.Required, func(object Object) bool { return object.Owner != executor.id })]
		owner := s.getSite(missing.Owner)
		owner.importFrom(executor)
		if slices.ContainsFunc(result.Required, func(object Object) bool { return object.Owner != owner.id }) {
			owner.requireApply(missing.ID().NewLoan(executor.id))
			executor.importFrom(owner)
		} else {
			executor = owner
		}
	}
}

func (s *testSite) returnBorrowed() {
	for _, object := range mustGet(s.newView().ListBorrowed(s.id)) {
		s.requireApply(object.ID().NewLoan(object.Home))
	}
}

func (s *testSite) requireSuccess(operation proto.Message) *pb.MutationResult {
	s.t.Helper()
	outcome, err := s.submitMutation(s.newMutation(operation))
	require.NoError(s.t, err)
	return outcome
}

func (s *testSite) requireRefusal(expected core.ErrorKind, operation proto.Message) {
	s.t.Helper()
	_, err := s.submitMutation(s.newMutation(operation))
	coretest.RequireKind(s.t, expected, err)
}

// statPath returns nil if path does not exist.
func (s *testSite) statPath(path string) *pb.Inode {
	node := mustGet(s.newView().GetInode(core.RootInode, false))
	for name := range strings.FieldsFuncSeq(path, func(r rune) bool { return r == '/' }) {
		child, err := s.newView().Lookup(core.InodeID(node.Id), []byte(name), true)
		if kind := core.GetKind(err); kind == core.KindNotFound || kind == core.KindNotDirectory {
			return nil
		}
		node = mustGet(child, err)
	}
	return node
}

func (s *testSite) getInodeID(path string) core.InodeID { return core.InodeID(s.statPath(path).Id) }
