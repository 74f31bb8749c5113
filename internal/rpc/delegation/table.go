package delegation

import (
	"slices"
	"sync"
	"time"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

const (
	// Once the mounts of one relay together have maxTableKeyCount keys, each can grow only
	// to reservedKeyCount, which leaves every mount enough for its directories.
	maxTableKeyCount = 2 << 20
	reservedKeyCount = 512
	// maxMessageKeyCount keeps a message far below core.MaxMessageSize.
	maxMessageKeyCount = 1 << 16
)

// Table is a record of granted delegations: those of a leader to relays, or of a relay to mounts.
// It is not replicated: a new leader proposes nothing for MaxRecallDuration instead.
// The zero value is an empty table of a leader.
type Table struct {
	mutex         sync.Mutex // Also guards the fields of each session and recall.
	sessionsByKey map[keyHash][]*session
	keyCount      int
	// recallsByKey has the keys that cannot be granted now. recallQueue has its values, oldest first.
	recallsByKey map[keyHash]*recall
	recallQueue  []*recall
	// unreportedKeys is nil except at a relay. It has the keys that gained their first session (true) or lost their last.
	unreportedKeys map[keyHash]bool
}

// session is the grantor's state of one holder.
type session struct {
	keys       map[keyHash]keyHash // From the table's hash of each held key to the holder's.
	expiryTime time.Time
	unsent     *pb.DelegationResponse // Never nil.
	changed    core.Signal            // Broadcast when unsent changes.

	recalledCount  uint64
	unacknowledged []sessionRecall // In the order of their positions, which is also that of their expiry times.
	hasExpiryTimer bool
}

func newSession() *session {
	return &session{keys: map[keyHash]keyHash{}, unsent: &pb.DelegationResponse{}}
}

// sendRecall takes the holder's hash of a key.
func (s *session) sendRecall(key keyHash) {
	s.unsent.RecalledKeys = append(s.unsent.RecalledKeys, key)
	s.recalledCount++
	s.changed.Broadcast()
}

func (t *Table) isRelay() bool { return t.unreportedKeys != nil }

func (t *Table) setSessionsLocked(key keyHash, sessions []*session) {
	previousCount := len(t.sessionsByKey[key])
	t.keyCount += len(sessions) - previousCount
	if t.isRelay() {
		grantedKeyCount.Add(float64(len(sessions) - previousCount))
		if (previousCount == 0) != (len(sessions) == 0) {
			t.unreportedKeys[key] = len(sessions) > 0
		}
	}
	if len(sessions) == 0 {
		delete(t.sessionsByKey, key)
		return
	}
	if t.sessionsByKey == nil {
		t.sessionsByKey, t.recallsByKey = map[keyHash][]*session{}, map[keyHash]*recall{}
	}
	t.sessionsByKey[key] = sessions
}

// applyRequest records the acknowledgments, the keys and the renewal of request. tableKeys has the table's hash of each of its keys.
func (t *Table) applyRequest(holder *session, request *pb.DelegationRequest, tableKeys []keyHash) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	holder.applyAcknowledgments(request)
	for _, key := range request.GetReleasedKeys() {
		t.releaseKeyLocked(holder, key)
	}
	addedCount, limit := len(request.GetKeys()), maxSessionKeyCount
	if t.keyCount >= maxTableKeyCount {
		limit = reservedKeyCount
	}
	if t.isRelay() && addedCount > 0 && len(holder.keys)+len(holder.unsent.GetRecalledKeys())+addedCount > limit {
		return core.Errorf(core.KindTooLarge, "%d more keys exceed the session's limit of %d", addedCount, limit)
	}
	t.forgetOldRecallsLocked()
	for index, key := range tableKeys {
		if key == refusedKey || t.recallsByKey[key] != nil {
			holder.sendRecall(request.Keys[index])
		} else if _, isHeld := holder.keys[key]; !isHeld {
			holder.keys[key] = request.Keys[index]
			t.setSessionsLocked(key, append(t.sessionsByKey[key], holder))
		}
	}
	if request.GetRenew() {
		holder.expiryTime = time.Now().Add(MaxRecallDuration)
	}
	return nil
}

func (t *Table) releaseKeyLocked(holder *session, key keyHash) {
	delete(holder.keys, key)
	t.setSessionsLocked(key, slices.DeleteFunc(t.sessionsByKey[key], func(other *session) bool { return other == holder }))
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
	switch keys := response.GetRecalledKeys(); {
	case len(keys) > maxMessageKeyCount:
		response.RecalledKeys = keys[maxMessageKeyCount:]
		return &pb.DelegationResponse{RecalledKeys: keys[:maxMessageKeyCount]}
	case len(keys) == 0 && response.GetRenewedIndex() == 0:
		return nil
	}
	holder.unsent = &pb.DelegationResponse{}
	return response
}

// takeUnreportedKeys returns a request with unreported keys. It is a renewal if none remains.
func (t *Table) takeUnreportedKeys() *pb.DelegationRequest {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	request := &pb.DelegationRequest{}
	for key, isHeld := range t.unreportedKeys {
		switch {
		case len(request.Keys)+len(request.ReleasedKeys) == maxMessageKeyCount:
			return request
		case isHeld:
			request.Keys = append(request.Keys, key)
		default:
			request.ReleasedKeys = append(request.ReleasedKeys, key)
		}
		delete(t.unreportedKeys, key)
	}
	request.Renew = true
	return request
}

func (t *Table) removeSession(holder *session) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for key := range holder.keys {
		t.releaseKeyLocked(holder, key)
	}
}
