package protocol

import "github.com/tallowmere/shotfs/internal/core"

// Archive is the copy of the own stream in the bucket. It has the role of the peers in a cluster of one site.
type Archive interface {
	// GetStablePosition returns the highest position that may become stable.
	GetStablePosition() uint64
	// IsConfirmed reports whether the archive is known to have nothing that this site lacks.
	IsConfirmed() bool
}

func (e *Engine) limitToArchive(stable core.Vector) core.Vector {
	if e.Archive == nil || !e.isOnlySite() {
		return stable
	}
	return stable.With(e.Site, min(stable.Get(e.Site), e.Archive.GetStablePosition()))
}

func (e *Engine) isArchiveConfirmed() bool {
	return e.Archive == nil || !e.isOnlySite() || e.Archive.IsConfirmed()
}
