package readahead

import (
	"sort"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/fsclient/chunkcache"
	"github.com/tallowmere/shotfs/internal/fsclient/pattern"
	"github.com/tallowmere/shotfs/proto/pb"
)

// File is a committed version of a regular file, as a lookup returned it.
type File struct {
	Link    core.Link // Zero if the inode was not found by name.
	Inode   *pb.Inode
	Allowed core.LocationSet // The locations that may hold its bytes.
	Index   uint64           // A Raft index at or after which Inode was current.
}

// countFragments returns how many more chunks version has than its size needs.
func countFragments(version *pb.Version) int {
	return len(version.GetChunks()) - int((version.GetSize()+core.MaxChunkSize-1)/core.MaxChunkSize)
}

// findChunkAfter returns the index of the first chunk that starts after offset.
func findChunkAfter(chunks []*pb.Chunk, offset int64) int {
	return sort.Search(len(chunks), func(index int) bool { return int64(chunks[index].GetOffset()) > offset })
}

// findWindowLimit returns the end of the longest range of version in which at most chunkCount chunks start after start.
func findWindowLimit(version *pb.Version, start int64, chunkCount int) int64 {
	chunks := version.GetChunks()
	if index := findChunkAfter(chunks, start) + chunkCount; index < len(chunks) {
		return int64(chunks[index].GetOffset())
	}
	return int64(version.GetSize())
}

// ListChunkRanges returns the parts of stored chunks within ranges of f.
func (f File) ListChunkRanges(ranges ...pattern.Range) (chunkRanges []chunkcache.Range) {
	chunks := f.Inode.GetVersion().GetChunks()
	for _, r := range ranges {
		for _, chunk := range chunks[max(findChunkAfter(chunks, r.Start)-1, 0):] {
			offset, end := max(r.Start-int64(chunk.GetOffset()), 0), min(r.End-int64(chunk.GetOffset()), int64(chunk.GetLength()))
			if end <= 0 {
				break
			}
			if offset < end && !core.IsInline(chunk) {
				chunkRanges = append(chunkRanges, chunkcache.Range{Chunk: chunk, Allowed: f.Allowed, Offset: int(offset), Length: int(end - offset)})
			}
		}
	}
	return chunkRanges
}
