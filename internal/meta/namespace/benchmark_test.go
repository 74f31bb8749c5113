package namespace

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/meta/consensus"
	"github.com/tallowmere/shotfs/proto/pb"
)

const (
	framesPerShot    = 240
	commandsPerBatch = 60
)

// openDiskSite returns a bootstrapped site stored as a meta node stores it.
func (c *testCluster) openDiskSite(id core.SiteID) *testSite {
	site := c.openSiteWithOptions(id, c.t.TempDir(), consensus.NewStateOptions(vfs.Default, nil))
	site.requireApply(&pb.BootstrapCommand{Sites: testSites, ClusterVersion: core.MaxClusterVersion})
	return site
}

// newShotCommands returns the commits of one directory of single-chunk frames, with
// the entropy of real ones: random IDs, checksums, sizes and nanosecond times. With isRenamed, each is
// committed under a temporary name.
func (s *testSite) newShotCommands(shotIndex int, isRenamed bool) (commands []*pb.Command) {
	directory := s.requireSuccess(s.newMkdir(fmt.Sprintf("/shows/kestrel/shots/sh%06d_lighting_v003", shotIndex))).Inode.Id
	addCommand := func(operation proto.Message) {
		mutation := s.newMutation(operation)
		mutation.RequestId.CompletedBelow = s.sequence
		commands = append(commands, setOneof(&pb.Command{Time: s.now}, mutation))
	}
	for index := range framesPerShot {
		s.advanceTime(time.Duration(s.random.Int64N(int64(time.Second))))
		link := &pb.Link{Parent: directory, Name: fmt.Appendf(nil, "sh%06d_beauty_v003.%d.exr", shotIndex, 1001+index)}
		firstLink := link
		if isRenamed {
			firstLink = &pb.Link{Parent: directory, Name: fmt.Appendf(nil, "%s.tmp", link.Name)}
		}
		chunk := s.newChunk("", lonVanLocations)
		chunk.Length, chunk.Checksum = 1+s.random.Uint32N(core.MaxChunkSize), s.random.Uint64()
		addCommand(&pb.CommitFile{
			Inode: s.allocateInode(), Version: s.newVersion(chunk),
			Link:              firstLink,
			InitialAttributes: &pb.AttributeChange{Mode: new(uint32(0o644)), Uid: new(uint32(1000)), Gid: new(uint32(1000))},
			Attributes:        &pb.AttributeChange{ModifyTime: new(s.now - s.random.Int64N(int64(time.Second)))},
		})
		if isRenamed {
			s.advanceTime(time.Duration(s.random.Int64N(int64(time.Second))))
			addCommand(&pb.RenameEntry{Source: firstLink, Destination: link})
		}
	}
	return commands
}

// applyTimed applies commands in one batch, and returns their records and the duration.
func (s *testSite) applyTimed(commands ...*pb.Command) (records []*pb.Record, duration time.Duration) {
	start, batch := time.Now(), s.db.NewIndexedBatch()
	defer batch.Close()
	for _, command := range commands {
		result := mustGet(s.machine.Apply(batch, 1, command))
		records = append(records, mustGet(result.Records, result.Refusal)...)
	}
	require.NoError(s.t, batch.Commit(pebble.NoSync))
	return records, time.Since(start)
}

// BenchmarkCommit reports the rates at which the owner commits frames and another site
// imports them, and the size on disk once the stream is trimmed. One iteration is one shot.
func BenchmarkCommit(b *testing.B) { measureSaves(b, false) }

// BenchmarkRenamedSave is BenchmarkCommit for frames that are then renamed. Its rates count frames.
func BenchmarkRenamedSave(b *testing.B) { measureSaves(b, true) }

func measureSaves(b *testing.B, isRenamed bool) {
	c := &testCluster{t: b, now: testStartTime, random: rand.New(rand.NewPCG(1, 1))}
	owner, importer := c.openDiskSite(1), c.openDiskSite(2)
	owner.renewLease()
	owner.applyPolicy("{name: frames, match: /shows/**/*.exr, place_on: [van]}")
	owner.makeDirectories("/shows", "/shows/kestrel", "/shows/kestrel/shots")
	var commitDuration, importDuration time.Duration
	for shotIndex := 0; b.Loop(); shotIndex++ {
		commands := owner.newShotCommands(shotIndex, isRenamed)
		importer.importFrom(owner)
		for batch := range slices.Chunk(commands, commandsPerBatch) {
			records, duration := owner.applyTimed(batch...)
			commitDuration += duration
			_, duration = importer.applyTimed(setOneof(&pb.Command{}, &pb.ImportCommand{Records: records}))
			importDuration += duration
		}
		owner.requireApply(&pb.StabilityCommand{StableVector: importer.getVector(), TrimBeforeTime: c.now + 1})
	}
	fileCount := float64(b.N * framesPerShot)
	require.NoError(b, owner.db.Compact(b.Context(), []byte{0}, []byte{0xff}, true))
	b.ReportMetric(fileCount/commitDuration.Seconds(), "commits/s")
	b.ReportMetric(fileCount/importDuration.Seconds(), "imports/s")
	b.ReportMetric(float64(owner.db.Metrics().Total().TablesSize)/fileCount, "disk-B/file")
}
