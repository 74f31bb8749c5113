package s3

import (
	"context"
	"time"

	"github.com/tallowmere/shotfs/internal/core"
)

// maxRequestDelay is how long S3 accepts the signature of a request.
const maxRequestDelay = 15 * time.Minute

// TemporaryCopy is an object of VerifyChunk that exists, or that a delayed request may still create.
type TemporaryCopy struct{ Source, Destination ObjectKey }

// ListTemporaryCopies returns those that this client has requested.
func (b *Bucket) ListTemporaryCopies() (copies []TemporaryCopy) {
	for temporary := range b.temporaryCopies.Range {
		copies = append(copies, temporary.(TemporaryCopy))
	}
	return copies
}

// deleteTemporaryCopy deletes the object of temporary. If its request mayBeDelayed, it does so again after maxRequestDelay.
func (b *Bucket) deleteTemporaryCopy(ctx context.Context, temporary TemporaryCopy, mayBeDelayed bool) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), core.RemoteTimeout)
	defer cancel()
	if core.GetKind(b.deleteObject(ctx, temporary.Destination.String())) == core.KindUnreachable {
		b.refusesDeletion.Store(true)
	}
	if mayBeDelayed {
		time.AfterFunc(maxRequestDelay, func() { b.deleteTemporaryCopy(ctx, temporary, false) })
	} else {
		b.temporaryCopies.Delete(temporary)
	}
}
