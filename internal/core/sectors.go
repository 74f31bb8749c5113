package core

import "github.com/tallowmere/shotfs/proto/pb"

// CountSectors returns the st_blocks of a file whose content is version.
func CountSectors(version *pb.Version) uint64 {
	const sectorSize = 512
	count := version.GetOmittedSectorCount()
	for _, chunk := range version.GetChunks() {
		count += (uint64(chunk.GetLength()) + sectorSize - 1) / sectorSize
	}
	return count
}
