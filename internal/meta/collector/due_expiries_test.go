package collector

import (
	"context"
	"strconv"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/meta/namespace"
	"github.com/tallowmere/shotfs/proto/pb"
)

// expiringSite is the namespace of site 1, in which removed directories expire at once.
type expiringSite struct {
	t             *testing.T
	mutex         sync.Mutex
	batch         *pebble.Batch
	machine       *namespace.Machine
	lease         *pb.Lease
	sequence      uint64
	readPageCount int
}

func newExpiringSite(t *testing.T, database *pebble.DB) *expiringSite {
	s := &expiringSite{t: t, batch: database.NewIndexedBatch(), machine: namespace.NewMachine(1)}
	sites := []*pb.SiteInfo{{Id: 1, Name: "lon"}, {Id: 2, Name: "van"}}
	s.applyCommand(&pb.Command{Step: &pb.Command_Bootstrap{Bootstrap: &pb.BootstrapCommand{Sites: sites, ClusterVersion: core.MaxClusterVersion}}})
	s.applyMutation(&pb.Mutation{Operation: &pb.Mutation_ApplyPolicy{ApplyPolicy: &pb.ApplyPolicy{Source: []byte("rules: [{match: /**, keep_versions: 0}]")}}})
	s.lease = s.applyMutation(&pb.Mutation{Operation: &pb.Mutation_GrantLease{}}).GetLease()
	return s
}

func (s *expiringSite) applyCommand(command *pb.Command) *pb.MutationResult {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	command.Time = time.Now().UnixNano()
	result, err := s.machine.Apply(s.batch, 1, command)
	require.NoError(s.t, err)
	require.NoError(s.t, result.Refusal)
	return result.Outcome
}

func (s *expiringSite) applyMutation(mutation *pb.Mutation) *pb.MutationResult {
	if s.sequence++; s.lease != nil {
		mutation.RequestId = &pb.RequestId{Lease: s.lease.GetId(), Sequence: s.sequence}
	}
	return s.applyCommand(&pb.Command{Step: &pb.Command_Mutation{Mutation: mutation}})
}

func (s *expiringSite) addRemovedDirectory(owner uint32) core.InodeID {
	id := s.lease.GetFirstInode() + s.sequence
	link := &pb.Link{Parent: uint64(core.RootInode), Name: []byte(strconv.FormatUint(id, 10))}
	s.applyMutation(&pb.Mutation{Operation: &pb.Mutation_CreateInode{CreateInode: &pb.CreateInode{Link: link, Inode: id, Type: pb.FileType_FILE_TYPE_DIRECTORY}}})
	s.applyMutation(&pb.Mutation{Operation: &pb.Mutation_RemoveEntry{RemoveEntry: &pb.RemoveEntry{Link: link, Directory: true}}})
	s.applyCommand(&pb.Command{Step: &pb.Command_Transfer{Transfer: &pb.TransferCommand{Inodes: []uint64{id}, Site: owner}}})
	return core.InodeID(id)
}

func (s *expiringSite) viewNamespace(read func(*namespace.View) error) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.readPageCount++
	return read(namespace.NewView(s.batch))
}

func (s *expiringSite) getPageCount() int {
	synctest.Wait()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.readPageCount
}

func (s *expiringSite) countPagesDuring(duration time.Duration) int {
	initialCount := s.getPageCount()
	time.Sleep(duration)
	return s.getPageCount() - initialCount
}

func (s *expiringSite) hasExpired(id core.InodeID) bool {
	_, err := namespace.ReadView(s.viewNamespace, func(view *namespace.View) (*pb.Inode, error) { return view.GetInode(id, false) })
	return core.IsNotFound(err)
}

func TestDueExpiriesOfAnotherOwnerAreNotRescannedInEachPass(t *testing.T) {
	database, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem()})
	require.NoError(t, err)
	defer database.Close()
	synctest.Test(t, func(t *testing.T) {
		const foreignPageCount = 20
		s := newExpiringSite(t, database)
		var foreign core.InodeID
		for range foreignPageCount * expiryPageSize {
			foreign = s.addRemovedDirectory(2)
		}
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		collector := &Collector{site: 1, options: Options{View: s.viewNamespace, Submit: func(_ context.Context, mutation *pb.Mutation) (*pb.MutationResult, error) {
			return s.applyCommand(&pb.Command{Step: &pb.Command_Mutation{Mutation: mutation}}), nil
		}}}
		go func() { _ = collector.expireDueVersions(ctx) }()

		for range 3 {
			time.Sleep(rewindInterval / 3)
			own := s.addRemovedDirectory(1)
			time.Sleep(2 * pollInterval)
			require.True(t, s.hasExpired(own))
			const duration = 30 * time.Second
			require.Less(t, s.countPagesDuring(duration), 2*int(duration/pollInterval)+3*foreignPageCount)
		}

		require.False(t, s.hasExpired(foreign))
		s.applyCommand(&pb.Command{Step: &pb.Command_Fence{Fence: &pb.FenceCommand{Sites: []uint32{2}}}})
		s.applyCommand(&pb.Command{Step: &pb.Command_Retire{Retire: &pb.RetireSite{Site: 2, Heir: 1}}})
		time.Sleep(recentDuration)
		require.True(t, s.hasExpired(foreign), "the heir expires the backlog")
	})
}

func TestExpiryKeepsUpWithTenTimesThePeakWhileCommitsAreSlow(t *testing.T) {
	database, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem()})
	require.NoError(t, err)
	defer database.Close()
	synctest.Test(t, func(t *testing.T) {
		const entryCount, entriesPerSecond, commitLatency = 12 * expiryPageSize, 6667, 100 * time.Millisecond
		s := newExpiringSite(t, database)
		var ids []core.InodeID
		for range entryCount {
			ids = append(ids, s.addRemovedDirectory(1))
		}
		collector := &Collector{site: 1, options: Options{View: s.viewNamespace, Submit: func(_ context.Context, mutation *pb.Mutation) (*pb.MutationResult, error) {
			time.Sleep(commitLatency)
			return s.applyCommand(&pb.Command{Step: &pb.Command_Mutation{Mutation: mutation}}), nil
		}}}
		startTime := time.Now()
		_, err := collector.submitExpiries(t.Context(), expiryScan{endTime: startTime.UnixNano(), isSelected: selectAllExpiries})
		require.NoError(t, err)
		require.Less(t, time.Since(startTime), entryCount*time.Second/entriesPerSecond) // In virtual time.
		for _, id := range ids[expiryPageSize:] {                                       // The history of their directory fills the first page's command.
			require.True(t, s.hasExpired(id))
		}
	})
}
