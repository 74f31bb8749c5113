package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/shotfs/internal/core/coretest"
	"github.com/tallowmere/shotfs/proto/pb"
)

// limitBulkRate gives the bulk channel of each link to receiver an unbounded FIFO queue. It returns the count of the bytes that enter them.
func (s *scenario) limitBulkRate(receiver actor, bytesPerSecond int) (byteCount *int) {
	byteCount = new(int)
	idleTimes := map[link]time.Duration{}
	s.dropsMessage = func(path link, envelope *pb.Envelope) bool {
		if path.to != receiver.id || envelope.GetChannel() == 0 {
			return false
		}
		size := proto.Size(envelope)
		*byteCount += size
		idleTimes[path] = max(idleTimes[path], s.now) + time.Duration(size)*time.Second/time.Duration(bytesPerSecond)
		s.scheduleEvent(idleTimes[path]-s.now+s.getLatency(path), func() { s.deliverMessage(path, "", envelope) })
		return true
	}
	return byteCount
}

func TestCatchUpOverSlowLinksFetchesEachRecordOnce(t *testing.T) {
	const recordCount, recordSize, bytesPerSecond = 300, 60 << 10, 600_000 // One fetch takes 14 s.
	for _, streamCount := range []int{1, 2} {
		t.Run(fmt.Sprint(streamCount, " streams over one link"), func(t *testing.T) {
			s := newScenario(t)
			heal := s.isolateSite(s.van.site)
			writers := []actor{s.lon, s.mum}[:streamCount]
			for _, writer := range writers {
				for range recordCount / streamCount {
					attributes := &pb.AttributeChange{SetXattrs: []*pb.Xattr{{Name: []byte("user.data"), Value: coretest.GenerateData(recordSize)}}}
					writer.requireSuccess(&pb.Mutation{Operation: &pb.Mutation_SetAttributes{
						SetAttributes: &pb.SetAttributes{Inode: uint64(writer.directory), Attributes: attributes},
					}})
				}
			}
			s.runFor(outageDuration)
			expected := s.lon.getStatus().Vector
			s.cutLink(s.mum.site, s.van.site)
			s.cutLink(s.syd.site, s.van.site)
			byteCount := s.limitBulkRate(s.van, bytesPerSecond)
			heal()
			s.runFor(recordCount * recordSize * time.Second / bytesPerSecond * 5 / 4)
			require.Less(t, *byteCount, recordCount*recordSize*5/4)
			require.True(t, s.van.getStatus().Vector.Covers(expected))
		})
	}
}
