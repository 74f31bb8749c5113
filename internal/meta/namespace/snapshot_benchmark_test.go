package namespace

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tallowmere/shotfs/proto/pb"
)

// BenchmarkRerender reports the time that the owner and an importer take to apply a shot of renamed saves, and one that replaces it
// after a snapshot. One iteration is one shot.
func BenchmarkRerender(b *testing.B) {
	for _, variant := range []struct{ name, directory string }{{"none", ""}, {"elsewhere", "/shows/heron"}, {"same-tree", "/shows/kestrel"}} {
		b.Run("snapshot="+variant.name, func(b *testing.B) { measureRerenders(b, variant.directory) })
	}
}

func measureRerenders(b *testing.B, snapshotDirectory string) {
	c := &testCluster{t: b, now: testStartTime, random: rand.New(rand.NewPCG(1, 1))}
	owner, importer := c.openDiskSite(1), c.openDiskSite(2)
	owner.renewLease()
	owner.makeDirectories("/shows", "/shows/heron", "/shows/kestrel", "/shows/kestrel/shots")
	var durations [2]time.Duration
	applyShot := func(pass int, commands []*pb.Command) {
		importer.importFrom(owner)
		for batch := range slices.Chunk(commands, commandsPerBatch) {
			records, commitDuration := owner.applyTimed(batch...)
			_, importDuration := importer.applyTimed(setOneof(&pb.Command{}, &pb.ImportCommand{Records: records}))
			durations[pass] += commitDuration + importDuration
		}
	}
	for shotIndex := 0; b.Loop(); shotIndex++ {
		commands := owner.newShotCommands(shotIndex, true)
		applyShot(0, commands)
		if snapshotDirectory != "" {
			directory, name := owner.statPath(snapshotDirectory).Id, fmt.Append(nil, shotIndex)
			owner.requireSuccess(&pb.CreateSnapshot{Directory: directory, Name: name, Nonce: 1})
			owner.requireSuccess(&pb.FinishSnapshot{Directory: directory, Id: owner.newView().findSnapshotByName(directory, name).Id})
		}
		for _, command := range commands {
			mutation := command.GetMutation()
			mutation.RequestId = owner.newMutation(&pb.Flush{}).RequestId
			mutation.RequestId.CompletedBelow = owner.sequence
			if commit := mutation.GetCommitFile(); commit != nil {
				commit.Inode, commit.Version = owner.allocateInode(), owner.newVersion(owner.newChunk("frame", lonVanLocations))
			}
		}
		applyShot(1, commands)
	}
	for pass, unit := range []string{"µs/new-frame", "µs/rerendered-frame"} {
		b.ReportMetric(float64(durations[pass].Microseconds())/float64(b.N*framesPerShot), unit)
	}
}
