package delegation

import (
	"context"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

// Once all sessions together have maxTableKeyCount keys, a session can grow only
// to reservedKeyCount, which leaves every mount enough for its directories.
const (
	maxTableKeyCount = 4 << 20
	reservedKeyCount = 512
)

// Table is a meta node's record of the delegations that it granted. It is not
// replicated: a new leader proposes nothing for MaxRecallDuration instead.
// The zero value is empty.
type Table struct {
	mutex         sync.Mutex // Also guards the fields of each session.
	sessionsByKey map[Key][]*session
	keyCount      int
}

// session is the leader's state of one Holder.
type session struct {
	keys              map[Key]struct{}
	expiryTime        time.Time
	unsent            *pb.DelegationResponse // Never nil.
	recalledCount     uint64
	acknowledgedCount uint64
	changed           core.Signal // Broadcast when unsent or acknowledgedCount changes.
}

func newSession() *session {
	return &session{keys: map[Key]struct{}{}, unsent: &pb.DelegationResponse{}}
}

// recall is complete once a session has acknowledged keyCount keys, or at expiryTime.
// A later renewal does not extend it, because the holder receives the recall first.
type recall struct {
	keyCount   uint64
	expiryTime time.Time
}

// RecallKeys recalls all that a marshaled pb.Command may change. It returns nil if
// the command can be proposed now, and otherwise a function that blocks until it can.
func (t *Table) RecallKeys(encodedCommand []byte) (waitForHolders func()) {
	if t.isEmpty() {
		return nil
	}
	command := &pb.Command{}
	changes := changeSet{coversAll: proto.Unmarshal(encodedCommand, command) != nil}
	changes.addCommand(command)
	recalls := t.startRecalls(changes)
	if len(recalls) == 0 {
		return nil
	}
	return func() {
		startTime := time.Now()
		for holder, pending := range recalls {
			t.waitForRecall(holder, pending)
		}
		recallDuration.Observe(time.Since(startTime).Seconds())
	}
}

func (t *Table) isEmpty() bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.keyCount == 0
}

// startRecalls returns the recalls of the sessions whose leases have not expired.
func (t *Table) startRecalls(changes changeSet) map[*session]recall {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if changes.coversAll {
		for key := range t.sessionsByKey {
			changes.keys = append(changes.keys, key)
		}
	}
	recalls, now := map[*session]recall{}, time.Now()
	for _, key := range changes.keys {
		for _, holder := range t.sessionsByKey[key] {
			delete(holder.keys, key)
			holder.unsent.RecalledKeys = append(holder.unsent.RecalledKeys, key)
			holder.recalledCount++
			holder.changed.Broadcast()
			if now.Before(holder.expiryTime) {
				recalls[holder] = recall{keyCount: holder.recalledCount, expiryTime: holder.expiryTime}
			}
		}
		t.setSessionsLocked(key, nil)
	}
	return recalls
}

func (t *Table) setSessionsLocked(key Key, sessions []*session) {
	t.keyCount += len(sessions) - len(t.sessionsByKey[key])
	grantedKeyCount.Set(float64(t.keyCount))
	if len(sessions) == 0 {
		delete(t.sessionsByKey, key)
		return
	}
	if t.sessionsByKey == nil {
		t.sessionsByKey = map[Key][]*session{}
	}
	t.sessionsByKey[key] = sessions
}

func (t *Table) waitForRecall(holder *session, pending recall) {
	ctx, cancel := context.WithDeadline(context.Background(), pending.expiryTime)
	defer cancel()
	if holder.changed.WaitUntil(ctx, func() bool {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		return holder.acknowledgedCount >= pending.keyCount
	}) != nil {
		expiredRecallCount.Inc()
	}
}

// applyRequest records the acknowledgment, the keys and the renewal of request.
func (t *Table) applyRequest(holder *session, request *pb.DelegationRequest) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if count := request.GetAcknowledgedCount(); count > holder.acknowledgedCount {
		holder.acknowledgedCount = count
		holder.changed.Broadcast()
	}
	addedCount, limit := len(request.GetKeys()), maxSessionKeyCount
	if t.keyCount >= maxTableKeyCount {
		limit = reservedKeyCount
	}
	if addedCount > 0 && len(holder.keys)+len(holder.unsent.GetRecalledKeys())+addedCount > limit {
		return core.Errorf(core.KindTooLarge, "%d more keys exceed the session's limit of %d", addedCount, limit)
	}
	for _, key := range request.GetKeys() {
		if _, isHeld := holder.keys[key]; !isHeld {
			holder.keys[key] = struct{}{}
			t.setSessionsLocked(key, append(t.sessionsByKey[key], holder))
		}
	}
	if request.GetRenew() {
		holder.expiryTime = time.Now().Add(MaxRecallDuration)
	}
	return nil
}

func (t *Table) confirmRenewal(holder *session, index uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	holder.unsent.RenewedIndex = index
	holder.changed.Broadcast()
}

// takeResponse returns nil if there is nothing to send.
func (t *Table) takeResponse(holder *session) *pb.DelegationResponse {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	response := holder.unsent
	if len(response.GetRecalledKeys()) == 0 && response.GetRenewedIndex() == 0 {
		return nil
	}
	holder.unsent = &pb.DelegationResponse{}
	return response
}

func (t *Table) removeSession(holder *session) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for key := range holder.keys {
		t.setSessionsLocked(key, slices.DeleteFunc(t.sessionsByKey[key], func(other *session) bool { return other == holder }))
	}
}
