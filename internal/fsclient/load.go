package fsclient

import (
	"cmp"
	"os"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/core/load"
	"github.com/tallowmere/shotfs/proto/pb"
)

var processUID = uint32(os.Geteuid())

// newLoadSource takes a UID of zero for the process's user, because callers other than a mount leave it unset.
func newLoadSource(link Link, options OpenOptions) load.Source {
	return load.Source{UID: cmp.Or(options.UID, processUID), Directory: uint64(link.Parent)}
}

func (s *chunkStore) recordWrite(byteCount int) {
	if byteCount > 0 {
		s.client.meta.RecordLoad(s.loadSource, load.Amount{WrittenBytes: float64(byteCount)})
	}
}

func (s *chunkStore) recordUpload(locations core.LocationSet, byteCount int) {
	if copyCount := locations.Without(s.client.options.Site.Location()).Len(); copyCount > 0 {
		s.client.meta.RecordLoad(s.loadSource, load.Amount{WANSentBytes: float64(copyCount * byteCount)})
	}
}

func (s *chunkStore) recordRead(chunk *pb.Chunk, byteCount int) {
	amount := load.Amount{ReadBytes: float64(byteCount)}
	if !core.IsInline(chunk) && !core.GetLocations(chunk).Contains(s.client.options.Site.Location()) {
		amount.RemoteReadBytes = amount.ReadBytes
	}
	s.client.meta.RecordLoad(s.loadSource, amount)
}
