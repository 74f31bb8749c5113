package meta

import (
	"context"
	"crypto/rand"
	"flag"
	"fmt"
	"log/slog"
	randv2 "math/rand/v2"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/meta/consensus"
	"github.com/tallowmere/shotfs/internal/meta/namespace"
	"github.com/tallowmere/shotfs/proto/pb"
)

const (
	benchmarkClientCount    = 8
	benchmarkRecordsPerPage = 512
)

var benchmarkShotCount = flag.Int("shots", 0, "spread the files of the apply benchmarks over this many directories at depth 5, instead of the root")

// benchmarkSite is a Raft group of one node with the production state machine, on a real disk.
type benchmarkSite struct {
	*testing.B
	group *consensus.Group
}

func startBenchmarkSite(b *testing.B, site core.SiteID) benchmarkSite {
	group, err := consensus.Open(consensus.Options{
		Name: "node", Directory: b.TempDir(), Logger: slog.New(slog.DiscardHandler), GetStorageAction: getStorageAction,
		GetMembers:   func() []consensus.Member { return []consensus.Member{{Name: "node"}} },
		StateMachine: &stateMachine{machine: namespace.NewMachine(site), onResults: func([]*namespace.Result) {}, onClusterVersion: func(core.ClusterVersion) {}},
	})
	require.NoError(b, err)
	stopped := make(chan error)
	go func() { stopped <- group.Run(b.Context()) }()
	b.Cleanup(func() { require.NoError(b, <-stopped) })
	for !group.GetStatus().Ready {
		time.Sleep(time.Millisecond)
	}
	s := benchmarkSite{b, group}
	bootstrap := &pb.BootstrapCommand{Sites: []*pb.SiteInfo{{Id: 1, Name: "lon"}, {Id: 2, Name: "mum"}}, ClusterVersion: core.MaxClusterVersion}
	s.commitCommand(&pb.Command{Step: &pb.Command_Bootstrap{Bootstrap: bootstrap}})
	return s
}

func (s benchmarkSite) encodeCommand(command *pb.Command) []byte {
	command.Time = time.Now().UnixNano()
	encoded, err := proto.Marshal(command)
	require.NoError(s, err)
	return encoded
}

func (s benchmarkSite) commitCommand(command *pb.Command) *namespace.Result {
	value, err := s.group.Propose(context.Background(), s.encodeCommand(command))
	require.NoError(s, err)
	result, _ := value.(*namespace.Result)
	require.NoError(s, result.Refusal)
	return result
}

// commitAll keeps windowSize commands in progress, and passes their records to onRecords in order.
func (s benchmarkSite) commitAll(commands [][]byte, windowSize int, onRecords func([]*pb.Record)) {
	slots := make(chan struct{}, windowSize)
	var pending sync.WaitGroup
	pending.Add(len(commands))
	for _, command := range commands {
		slots <- struct{}{}
		s.group.ProposeAsync(command, func(value any, err error) {
			if result, _ := value.(*namespace.Result); err != nil || len(result.Records) == 0 || result.Refusal != nil {
				s.Errorf("a command gave result %+v and error %v", result, err)
			} else {
				onRecords(result.Records)
			}
			<-slots
			pending.Done()
		})
	}
	pending.Wait()
}

// createShotDirectories returns the directories for the files, and the records that create them.
func (s benchmarkSite) createShotDirectories(lease *pb.Lease) (directories []uint64, records []*pb.Record) {
	const showCount = 10
	idByPath := map[string]uint64{}
	for shot := range *benchmarkShotCount {
		parent, path := uint64(core.RootInode), ""
		for _, name := range []string{"shows", fmt.Sprint(shot % showCount), "shots", fmt.Sprint(shot), "lighting"} {
			if path += "/" + name; idByPath[path] == 0 {
				sequence := uint64(1 + len(idByPath))
				create := &pb.CreateInode{Link: &pb.Link{Parent: parent, Name: []byte(name)}, Inode: lease.FirstInode + sequence, Type: pb.FileType_FILE_TYPE_DIRECTORY}
				mutation := &pb.Mutation{RequestId: &pb.RequestId{Lease: lease.Id, Sequence: sequence}, Operation: &pb.Mutation_CreateInode{CreateInode: create}}
				idByPath[path], records = create.Inode, append(records, s.commitCommand(&pb.Command{Step: &pb.Command_Mutation{Mutation: mutation}}).Records...)
			}
			parent = idByPath[path]
		}
		directories = append(directories, parent)
	}
	if len(directories) == 0 {
		directories = []uint64{uint64(core.RootInode)}
	}
	return directories, records
}

// newSaveCommands returns what the Go client sends for saveCount small new files, and the records that precede them.
func (s benchmarkSite) newSaveCommands(saveCount int) (commands [][]byte, records []*pb.Record) {
	const requestsInProgress = 250
	var leases []*pb.Lease
	for range 1 + benchmarkClientCount {
		result := s.commitCommand(&pb.Command{Step: &pb.Command_Mutation{Mutation: &pb.Mutation{Operation: &pb.Mutation_GrantLease{GrantLease: &pb.GrantLease{}}}}})
		leases, records = append(leases, result.Outcome.Lease), append(records, result.Records...)
	}
	directories, directoryRecords := s.createShotDirectories(leases[0])
	leases, records = leases[1:], append(records, directoryRecords...)
	saveIDs := make([]*pb.SaveId, saveCount)
	for index := range saveCount {
		lease, sequence := leases[index%len(leases)], uint64(1+index/len(leases))
		chunkID := core.NewChunkID()
		chunk := &pb.Chunk{Id: chunkID[:], InlineData: make([]byte, 16), Length: 16, New: true, Locations: uint64(core.NewLocationSet(core.LocationInline))}
		rand.Read(chunk.InlineData)
		chunk.Checksum, saveIDs[index] = core.ComputeChecksumTable(chunk.InlineData).Digest(), &pb.SaveId{Time: time.Now().UnixNano(), Nonce: randv2.Uint64()}
		commit := &pb.CommitFile{
			Inode: lease.FirstInode + sequence, Link: &pb.Link{Parent: directories[randv2.N(len(directories))], Name: fmt.Appendf(nil, "beauty.%08d.exr", index)},
			Mode: pb.CommitMode_COMMIT_MODE_REPLACE, Version: &pb.Version{Id: randv2.Uint64(), Size: 16, Chunks: []*pb.Chunk{chunk}},
			InitialAttributes: &pb.AttributeChange{Mode: new(uint32(0o644)), Uid: new(uint32(1000)), Gid: new(uint32(1000))}, SaveId: saveIDs[index],
		}
		id := &pb.RequestId{Lease: lease.Id, Sequence: sequence}
		if sequence > requestsInProgress {
			commit.AcknowledgedSaves, id.CompletedBelow = []*pb.SaveId{saveIDs[index-requestsInProgress*len(leases)]}, (sequence-requestsInProgress)/8*8
		}
		author := &pb.Author{Uid: 1000, Machine: fmt.Appendf(nil, "lon-render-%04d", index%len(leases))}
		mutation := &pb.Mutation{RequestId: id, Durable: true, Author: author, Operation: &pb.Mutation_CommitFile{CommitFile: commit}}
		commands = append(commands, s.encodeCommand(&pb.Command{Step: &pb.Command_Mutation{Mutation: mutation}}))
	}
	return commands, records
}

func (s benchmarkSite) measureCommands(commands [][]byte, windowSize int) {
	readCPUTime := func() time.Duration {
		var usage syscall.Rusage
		require.NoError(s, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
		return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
	}
	startCPUTime, recordCount := readCPUTime(), 0
	s.ResetTimer()
	s.commitAll(commands, windowSize, func(records []*pb.Record) { recordCount += len(records) })
	s.StopTimer()
	require.GreaterOrEqual(s, recordCount, s.N)
	s.ReportMetric(float64(s.N)/s.Elapsed().Seconds(), "records/s")
	s.ReportMetric(float64((readCPUTime()-startCPUTime).Microseconds())/float64(s.N), "CPU-µs/op")
}

// BenchmarkApplyCommits measures a replica at the files' own site, from its Raft log to its state. Use -benchtime 300000x.
func BenchmarkApplyCommits(b *testing.B) {
	site := startBenchmarkSite(b, 1)
	commands, _ := site.newSaveCommands(b.N)
	site.measureCommands(commands, 2048)
}

// BenchmarkApplyImports is BenchmarkApplyCommits for a site that catches up.
func BenchmarkApplyImports(b *testing.B) {
	origin := startBenchmarkSite(b, 1)
	commands, records := origin.newSaveCommands(b.N)
	origin.commitAll(commands, 2048, func(emitted []*pb.Record) { records = append(records, core.PackRecords(emitted)...) })
	var imports [][]byte
	for page := range slices.Chunk(records, benchmarkRecordsPerPage) {
		imports = append(imports, origin.encodeCommand(&pb.Command{Step: &pb.Command_Import{Import: &pb.ImportCommand{Records: core.PackRecords(page)}}}))
	}
	startBenchmarkSite(b, 2).measureCommands(imports, 32)
}
