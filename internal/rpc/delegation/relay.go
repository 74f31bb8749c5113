package delegation

import (
	"context"
	"sync"
	"time"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

// relayInterval is the least time between two renewals of a relay, however many mounts it has.
const relayInterval = 10 * time.Millisecond

// relay is a meta node's session with the leader, and the sessions of mounts that depend on it.
type relay struct {
	table          Table
	lifetime       context.Context
	endLifetime    context.CancelCauseFunc
	stream         *clientStream
	renewedIndexes chan uint64

	mutex                 sync.Mutex // Acquired after table.mutex.
	nextRenewal           *sharedRenewal
	acknowledgedPositions []uint64 // Not yet sent.
	changed               core.Signal
}

// sharedRenewal confirms the renewals of mounts that arrived before it was sent.
type sharedRenewal struct {
	done  chan struct{} // Closed once index is set.
	index uint64
}

// openRelay returns once the leader has accepted the session. The relay runs until that ends.
func openRelay(openStream func(context.Context) (pb.Delegation_HoldForMountsClient, error)) (*relay, error) {
	r := &relay{table: Table{unreportedKeys: map[keyHash]bool{}}, renewedIndexes: make(chan uint64, 1)}
	r.lifetime, r.endLifetime = context.WithCancelCause(context.Background())
	defer r.startTimeout().Stop()
	stream, err := openStream(r.lifetime)
	if err != nil {
		r.endLifetime(err)
		return nil, err
	}
	r.stream = &clientStream{stream: stream}
	for _, task := range []func() error{r.receiveResponses, r.sendAcknowledgments, r.sendRenewals} {
		go func() {
			r.endLifetime(core.Errorf(core.KindUnavailable, "the session with the leader ended: %v", task()))
		}()
	}
	return r, nil
}

// startTimeout ends the relay unless the timer is stopped in time. The leader may be paused.
func (r *relay) startTimeout() *time.Timer {
	return time.AfterFunc(confirmationTimeout, func() {
		r.endLifetime(core.Errorf(core.KindUnavailable, "the leader did not answer within %v", confirmationTimeout))
	})
}

// confirmRenewal is the confirmFunc of the relay's mounts.
func (r *relay) confirmRenewal(ctx context.Context) (uint64, error) {
	mountRenewalCount.Inc()
	r.mutex.Lock()
	if r.nextRenewal == nil {
		r.nextRenewal = &sharedRenewal{done: make(chan struct{})}
		r.changed.Broadcast()
	}
	renewal := r.nextRenewal
	r.mutex.Unlock()
	select {
	case <-renewal.done:
		return renewal.index, nil
	case <-ctx.Done():
		return 0, context.Cause(ctx)
	}
}

// waitUntil evaluates condition with the mutex held.
func (r *relay) waitUntil(condition func() bool) error {
	return r.changed.WaitUntil(r.lifetime, func() bool {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		return condition()
	})
}

func (r *relay) sendRenewals() error {
	for {
		var renewal *sharedRenewal
		if err := r.waitUntil(func() bool {
			renewal, r.nextRenewal = r.nextRenewal, nil
			return renewal != nil
		}); err != nil {
			return err
		}
		nextTime := time.Now().Add(relayInterval)
		if err := r.sendRenewal(renewal); err != nil {
			return err
		}
		time.Sleep(time.Until(nextTime))
	}
}

func (r *relay) sendRenewal(renewal *sharedRenewal) error {
	defer r.startTimeout().Stop()
	for isSent := false; !isSent; {
		request := r.table.takeUnreportedKeys()
		isSent = request.GetRenew()
		if err := r.stream.sendRequest(request); err != nil {
			return err
		}
	}
	select {
	case renewal.index = <-r.renewedIndexes:
		close(renewal.done)
		return nil
	case <-r.lifetime.Done():
		return r.lifetime.Err()
	}
}

// receiveResponses acknowledges each key by itself, so that a silent mount delays only the keys that it holds.
func (r *relay) receiveResponses() error {
	return r.stream.receiveResponses(r.renewedIndexes, func(keys []keyHash, previousCount uint64) error {
		for offset, key := range keys {
			acknowledge := func() { r.addAcknowledgment(previousCount + uint64(offset) + 1) }
			if !r.table.startRecalls(func(changes *changeSet) { changes.keys = []keyHash{key} }, acknowledge) {
				acknowledge()
			}
		}
		return nil
	})
}

func (r *relay) addAcknowledgment(position uint64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.acknowledgedPositions = append(r.acknowledgedPositions, position)
	r.changed.Broadcast()
}

func (r *relay) sendAcknowledgments() error {
	for {
		var positions []uint64
		if err := r.waitUntil(func() bool {
			count := min(len(r.acknowledgedPositions), maxMessageKeyCount)
			positions, r.acknowledgedPositions = r.acknowledgedPositions[:count], r.acknowledgedPositions[count:]
			return count > 0
		}); err != nil {
			return err
		}
		if err := r.stream.sendRequest(&pb.DelegationRequest{AcknowledgedPositions: positions}); err != nil {
			return err
		}
	}
}
