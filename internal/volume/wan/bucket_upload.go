package wan

import (
	"bytes"
	"context"
	"io"
	"sync/atomic"
	"time"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/rpc/volumeclient"
	"github.com/tallowmere/shotfs/internal/volume/s3"
	"github.com/tallowmere/shotfs/internal/volume/store"
)

// readCheckInterval separates the saves whose objects are read back in the background.
const readCheckInterval = time.Second

// readCheck is the result of reading uploaded objects back. A bucket can accept what it then
// refuses to return, due to a storage class, a policy or an encryption key.
type readCheck struct {
	hasPassed     atomic.Bool
	lastStartTime atomic.Int64 // Of a background check, in Unix nanoseconds.
}

// uploadToBucket succeeds only for a copy that can be read. A further round trip in each save would
// delay every close, so a save waits for the check only until one has passed, and after one has failed.
func (n *Network) uploadToBucket(ctx context.Context, content store.Copy, upload s3.Upload) error {
	if err := n.admitBucket(ctx); err != nil {
		return err
	}
	chunk := content.DescribeChunk()
	chunk.BucketGeneration = content.Stamp.Generation
	info := s3.ObjectInfo{Table: content.Table, Lease: content.Stamp.Lease, Site: n.node.Site}
	if err := n.Bucket.PutChunk(ctx, s3.GetObjectKey(chunk), info, upload); err != nil {
		return err
	}
	check := &n.bucketReadCheck
	readBack := func(ctx context.Context) error {
		err := n.Bucket.CheckChunk(ctx, chunk)
		if kind := core.GetKind(err); err == nil || kind == core.KindCorrupt || kind == core.KindUnreachable {
			check.hasPassed.Store(err == nil)
		}
		return err
	}
	if content.Stamp.Lease == 0 || !check.hasPassed.Load() {
		return readBack(ctx)
	}
	if last, now := check.lastStartTime.Load(), time.Now().UnixNano(); now-last > int64(readCheckInterval) && check.lastStartTime.CompareAndSwap(last, now) {
		go func() {
			ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), core.RemoteTimeout)
			defer cancel()
			_ = readBack(ctx) // The bucket's client logs it.
		}()
	}
	return nil
}

// newPacedUpload calls acquire before each piece of data, except for the first grantedBytes of the first attempt.
func newPacedUpload(data []byte, grantedBytes int, acquire func(byteCount int) error) s3.Upload {
	return s3.Upload{Data: data, NewBody: func() io.Reader {
		body := &pacedReader{bytes.NewReader(data), grantedBytes, acquire}
		grantedBytes = 0
		return body
	}}
}

// pacedReader calls acquire before it returns the first byte of each further piece.
type pacedReader struct {
	source       *bytes.Reader
	grantedBytes int
	acquire      func(byteCount int) error
}

func (r *pacedReader) Read(buffer []byte) (int, error) {
	if pieceSize := min(r.source.Len(), volumeclient.PieceSize); r.grantedBytes == 0 && pieceSize > 0 {
		if err := r.acquire(pieceSize); err != nil {
			return 0, err
		}
		r.grantedBytes = pieceSize
	}
	byteCount, err := r.source.Read(buffer[:min(len(buffer), r.grantedBytes)])
	r.grantedBytes -= byteCount
	return byteCount, err
}
