package volume

import (
	"context"
	"sync"
	"time"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/rpc/pacer"
	"github.com/tallowmere/shotfs/internal/rpc/transport"
)

// Limits of the save memory that is reserved for data which has yet to arrive. That memory is at least 2 * minLinkMemory.
const (
	certificateShareSize = minLinkMemory
	connectionShareSize  = certificateShareSize / 2 // The machines of a farm may share a certificate.
	uploadIdleTimeout    = 10 * time.Second
	silentSenderTimeout  = 2 * time.Second
)

var errUploadIdle = core.Errorf(core.KindUnavailable, "the connection sent no chunk data for %v", uploadIdleTimeout)

type uploadShare struct {
	memory         *pacer.Budget
	progress       core.Progress
	referenceCount int // Guarded by uploadShares.mutex.
}

// uploadShares keeps a client that announces uploads and sends nothing from blocking the others. The zero value is ready.
type uploadShares struct {
	mutex      sync.Mutex
	shareByKey map[any]*uploadShare
}

// reserveBytes takes byteCount from the shares of the caller's connection and certificate, until release
// is first called. It returns the progress of the connection's uploads.
func (s *uploadShares) reserveBytes(ctx context.Context, id core.ChunkID, byteCount int64) (progress *core.Progress, release func(), err error) {
	connection, releaseConnection, err := s.acquireShare(ctx, getCallerAddress(ctx), connectionShareSize, id, byteCount)
	if err != nil {
		return nil, nil, err
	}
	_, releaseCertificate, err := s.acquireShare(ctx, transport.GetPeerIdentity(ctx).Name, certificateShareSize, id, byteCount)
	if err != nil {
		releaseConnection()
		return nil, nil, err
	}
	return &connection.progress, sync.OnceFunc(func() {
		releaseCertificate()
		releaseConnection()
	}), nil
}

func (s *uploadShares) acquireShare(ctx context.Context, key any, size int64, id core.ChunkID, byteCount int64) (share *uploadShare, release func(), err error) {
	share = s.addReferences(key, size, 1)
	if err := share.memory.AcquireForChunk(ctx, classDemand, id, int(byteCount)); err != nil {
		s.addReferences(key, size, -1)
		return nil, nil, err
	}
	return share, func() {
		share.memory.Release(int(byteCount))
		s.addReferences(key, size, -1)
	}, nil
}

func (s *uploadShares) addReferences(key any, size int64, count int) *uploadShare {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.shareByKey == nil {
		s.shareByKey = map[any]*uploadShare{}
	}
	if s.shareByKey[key] == nil {
		s.shareByKey[key] = &uploadShare{memory: pacer.NewBudget(int(size))}
	}
	share := s.shareByKey[key]
	share.referenceCount += count
	if share.referenceCount == 0 {
		delete(s.shareByKey, key)
	}
	return share
}

// receiveUnlessIdle returns the result of receive, or errUploadIdle once progress stops.
func receiveUnlessIdle(ctx context.Context, progress *core.Progress, receive func() (chunkCopy, error)) (chunkCopy, error) {
	idle, cancel := progress.WithIdleTimeout(context.WithoutCancel(ctx), uploadIdleTimeout, errUploadIdle)
	defer cancel()
	return receiveUntilDone(idle, receive)
}

// watchSender returns a context that ends once the calling volume answers no probe, and progress has stopped for silentSenderTimeout.
// A stop alone proves nothing, because a sender's pacer can hold back a transfer for any time.
func (s *server) watchSender(ctx context.Context, progress *core.Progress) (context.Context, context.CancelFunc) {
	progress.Record()
	return core.CancelOnFailure(ctx, silentSenderTimeout/4, func() error {
		if time.Since(progress.GetTime()) < silentSenderTimeout {
			return nil
		}
		sender := transport.GetPeerIdentity(ctx)
		for _, peer := range s.network.List(sender.Site) {
			if peer.Node.Name == sender.Name && peer.IsSilent() && peer.GetOutageDuration() >= silentSenderTimeout {
				return core.Errorf(core.KindUnavailable, "volume %s sends no chunk data and answers no probe", sender.Name)
			}
		}
		return nil
	})
}

// receiveUntilDone returns the result of receive, or the cause of the end of ctx. gRPC then ends receive when the handler returns.
func receiveUntilDone(ctx context.Context, receive func() (chunkCopy, error)) (chunkCopy, error) {
	var content chunkCopy
	received := make(chan error, 1)
	go func() {
		var err error
		content, err = receive()
		received <- err
	}()
	select {
	case err := <-received:
		return content, err
	case <-ctx.Done():
		return chunkCopy{}, context.Cause(ctx)
	}
}
