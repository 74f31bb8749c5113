package content

import (
	"context"
	"sync"

	"golang.org/x/sync/semaphore"
)

// maxLightFlowBytes is how much a flow can have waiting or uploading while it still overtakes the others. It exceeds a large frame.
const maxLightFlowBytes = 32 << 20

// lightUploads is a second budget, for the flows that have few bytes in progress. In the first, a
// single frame would wait behind all that other programs have queued. It is safe for concurrent use.
type lightUploads struct {
	budget *semaphore.Weighted

	mutex       sync.Mutex
	bytesByFlow map[uint64]int64
}

// addBytes returns the flow's new total.
func (l *lightUploads) addBytes(flow uint64, byteCount int64) int64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	total := l.bytesByFlow[flow] + byteCount
	if l.bytesByFlow[flow] = total; total == 0 {
		delete(l.bytesByFlow, flow)
	}
	return total
}

// admitUpload waits until byteCount bytes may be uploaded to target. The caller calls release after that upload.
func (b *Buffer) admitUpload(ctx context.Context, target Target, byteCount int64) (isLight bool, release func(), err error) {
	light, flow, budget := &b.pool.lightUploads, b.store.GetFlow(), b.pool.getUploadBudget(target).Weighted
	isLight = light.addBytes(flow, byteCount) <= maxLightFlowBytes && flow != 0 && !target.SiteOnly && light.budget.TryAcquire(byteCount)
	if isLight {
		budget = light.budget
	} else if err := b.pool.getUploadBudget(target).acquireBytes(ctx, byteCount, b.store.RecordProgress); err != nil {
		light.addBytes(flow, -byteCount)
		return false, nil, err
	}
	return isLight, func() {
		budget.Release(byteCount)
		light.addBytes(flow, -byteCount)
	}, nil
}
