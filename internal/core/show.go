package core

import (
	"encoding/binary"
	"strings"

	"github.com/cespare/xxhash/v2"
)

// Show identifies the files that share one queue at a full link: those below the same first two
// directories, such as /shows/kestrel. It has showBitCount bits. Zero is every unknown show.
type Show uint16

const (
	showBitCount = 12
	showMask     = 1<<showBitCount - 1
	// A ChunkID that names a show has showMarker at showOffset, and the show in the low bits of the next two bytes.
	// One in 256 of the other IDs has it by chance, which only queues that chunk apart from the rest.
	showOffset = 12
	showMarker = 0xa5
)

// GetShow returns the show of the file at the absolute path.
func GetShow(path string) Show {
	end := 0
	for range 2 {
		end += 1 + strings.IndexByte(path[min(end+1, len(path)):], '/')
	}
	return Show(xxhash.Sum64String(path[:end])%showMask + 1)
}

// WithShow returns id with 20 of its random bits replaced by show, which then reaches every queue that the chunk passes.
func (id ChunkID) WithShow(show Show) ChunkID {
	if show != 0 {
		bits := id[showOffset+1:]
		id[showOffset] = showMarker
		binary.BigEndian.PutUint16(bits, binary.BigEndian.Uint16(bits)&^showMask|uint16(show))
	}
	return id
}

// GetShow returns the show that WithShow has set, or zero.
func (id ChunkID) GetShow() Show {
	if id[showOffset] != showMarker {
		return 0
	}
	return Show(binary.BigEndian.Uint16(id[showOffset+1:]) & showMask)
}
